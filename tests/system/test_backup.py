"""`dyad snapshot diff`, `export` and `import`, between two arrays."""

import random
import subprocess
import time
from contextlib import contextmanager

import pytest

from api_harness import send_request
from conformance.iscsi.client import HOST_IQN, get_host_name, get_qemu_disk, log_in
from lab_harness import DYAD, run_program, wait_until
from manual_harness import read_code_blocks

MIB = 1 << 20
OPTIONS = {"drive_size": "512MiB", "block_size": 512, "host_iqn": HOST_IQN, "volumes": 2}


def create_array(make_lab, name, **options):
    lab = make_lab(name)
    lab.create(**(OPTIONS | options))
    lab.wait_until_balanced()
    return lab


@pytest.fixture
def source(make_lab):
    return create_array(make_lab, "source", volume_size="96MiB")


@pytest.fixture
def target(make_lab):
    return create_array(make_lab, "target")


def get_disk(lab, volume, slot="b"):
    status = lab.get_status()
    lun = lab.run_json("host", "luns", get_host_name(status))[volume]
    return get_qemu_disk(status, slot, lun)


def change_volume(lab, volume, *commands):
    arguments = [word for command in commands for word in ("-c", command)]
    run_program("qemu-io", "-d", "unmap", *arguments, get_disk(lab, volume))
    lab.wait_until_hosts_have_left()


def fill_volume(lab, volume, byte_count, seed=1):
    path = lab.directory.parent / "data.img"
    path.write_bytes(random.Random(seed).randbytes(byte_count))
    change_volume(lab, volume, f"write -q -s {path} 0 {byte_count}")


def read_volume(lab, volume, slot="b"):
    path = lab.directory.parent / "read.img"
    run_program("qemu-img", "convert", "-O", "raw", get_disk(lab, volume, slot), path)
    lab.wait_until_hosts_have_left()
    return Image(path.read_bytes())


class Image(bytes):
    def __repr__(self):
        return f"<{len(self)} bytes>"


def export_snapshot(lab, snapshot, *flags, volume="vol1"):
    path = lab.directory.parent / f"{volume}-{snapshot}-{len(flags)}.stream"
    lab.run_command("snapshot", "export", f"{volume}@{snapshot}", *flags, path)
    return path


def list_snapshots(lab):
    snapshots = lab.run_json("snapshot", "list")["snapshots"]
    return {entry["name"]: [member["name"] for member in entry["volumes"]] for entry in snapshots}


def list_imports(lab):
    return send_request(lab, "b", "GET", "/v1/imports")[1]["imports"]


def describe_objects(lab):
    volumes = lab.run_json("volume", "list")["volumes"]
    deleted_volumes = lab.run_json("volume", "list", "--deleted")["volumes"]
    sizes = {volume["name"]: volume["size_bytes"] for volume in volumes + deleted_volumes}
    return sizes, list_snapshots(lab)


@contextmanager
def start_command(lab, *arguments, **pipes):
    with subprocess.Popen([DYAD, "--array", lab.directory, *arguments], **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


def test_increments_carry_writes_discards_and_growth_to_another_array(source, target):
    fill_volume(source, "vol1", 20 * MIB)
    source.run_command("snapshot", "create", "s1", "vol1")
    whole_stream = export_snapshot(source, "s1")
    assert whole_stream.stat().st_size < 20 * MIB + 4096
    assert target.run_json("snapshot", "import", "copy", whole_stream)["snapshot"] == "s1"
    assert read_volume(target, "copy") == read_volume(source, "vol1")

    change_volume(source, "vol1", "write -q -P 7 4608 512", "discard -q 1m 2m")
    source.run_command("snapshot", "create", "between", "vol1")
    source.run_command("volume", "resize", "vol1", "--size", 100 * MIB + 512)
    change_volume(source, "vol1", "write -q -P 8 100m 512")
    source.run_command("snapshot", "create", "s2", "vol1")
    source.run_command("snapshot", "delete", "between")
    expected_image = read_volume(source, "vol1")
    change_volume(source, "vol1", "write -q -P 9 0 8m")
    ranges = source.run_json("snapshot", "diff", "vol1@s1", "vol1@s2")["ranges"]
    assert [tuple(entry.values()) for entry in ranges] == [
        (4096, 4096, "data"),
        (MIB, 2 * MIB, "zeros"),
        (100 * MIB, 512, "data"),
    ]
    increment = export_snapshot(source, "s2", "--since", "s1")
    assert increment.stat().st_size < 8192
    target.run_command("snapshot", "import", "copy", increment)
    assert read_volume(target, "copy") == expected_image
    assert list_snapshots(target) == {"s1": ["copy"], "s2": ["copy"]}

    # The imported snapshot has its source's identity, so changes can return.
    change_volume(target, "copy", "write -q -P 10 5m 1m")
    target.run_command("snapshot", "create", "s3", "copy")
    returned = export_snapshot(target, "s3", "--since", "s2", volume="copy")
    result = source.run_json("snapshot", "import", "vol1", returned)
    assert read_volume(source, "vol1") == read_volume(target, "copy")
    source.run_command("volume", "clone", f"vol1@{result['undo_snapshot']}", "replaced")
    assert read_volume(source, "replaced")[: 8 * MIB] == bytes([9]) * 8 * MIB


def test_the_manual_runs_as_written(source, target, tmp_path):
    source.run_command("volume", "rename", "vol1", "data")
    fill_volume(source, "data", MIB)
    for block in read_code_blocks("backup", "Backup, export and import"):
        source.run_script(block, {"OTHER": str(target.directory)}, cwd=tmp_path)
    assert list(list_snapshots(target)) == ["monday", "tuesday", "wednesday"]
    assert read_volume(target, "copy") == read_volume(source, "data")


def test_increment_across_a_restore_undoes_the_abandoned_changes(source, target):
    fill_volume(source, "vol1", 4 * MIB)
    source.run_command("snapshot", "create", "s1", "vol1")
    change_volume(source, "vol1", "write -q -P 1 3m 2m", "discard -q 0 1m")
    source.run_command("snapshot", "create", "s2", "vol1")
    target.run_command("snapshot", "import", "copy", export_snapshot(source, "s2"))
    source.run_command("snapshot", "restore", "s1")
    change_volume(source, "vol1", "write -q -P 2 50m 4k")
    source.run_command("snapshot", "create", "s3", "vol1")
    target.run_command("snapshot", "import", "copy", export_snapshot(source, "s3", "--since", "s2"))
    assert read_volume(target, "copy") == read_volume(source, "vol1")


def test_whole_stream_replaces_a_larger_volume_and_keeps_its_identity(source, target):
    change_volume(target, "vol1", "write -q -P 3 8m 4k")
    target.run_command("snapshot", "create", "s1", "vol1")
    stream = export_snapshot(target, "s1")
    fill_volume(source, "vol1", 40 * MIB)
    source.run_command("snapshot", "create", "s1", "vol2")
    uuid = source.get_status()["volumes"][0]["uuid"]
    session = log_in(source.get_status(), "a")
    source.wait_for_status(lambda status: any(host["paths"] for host in status["hosts"]), "a path")
    source.expect_failure("is connected", "snapshot", "import", "vol1", stream)
    session.socket.close()
    source.wait_until_hosts_have_left()
    assert source.run_json("snapshot", "import", "vol1", stream)["snapshot"] == "s1.1"
    assert read_volume(source, "vol1") == read_volume(target, "vol1") + bytes(80 * MIB)
    assert source.get_status()["volumes"][0]["uuid"] == uuid


def test_volumes_of_one_snapshot_form_one_snapshot_again(source, target):
    source.run_command("snapshot", "create", "both", "vol1", "vol2")
    for volume in ("vol1", "vol2"):
        stream = export_snapshot(source, "both", volume=volume)
        target.run_command("snapshot", "import", f"copy-{volume}", stream)
    assert list_snapshots(target) == {"both": ["copy-vol1", "copy-vol2"]}


def test_bad_streams_are_refused_and_change_nothing(source, target, tmp_path):
    for number in (1, 2, 3):
        fill_volume(source, "vol1", 20 * MIB, seed=number)
        source.run_command("snapshot", "create", f"s{number}", "vol1")
    whole_stream = export_snapshot(source, "s1")
    increment = export_snapshot(source, "s2", "--since", "s1")
    target.run_command("snapshot", "import", "copy", whole_stream)
    target.run_command("volume", "create", "large-blocks", "--size", "96MiB", "--block-size", 4096)
    expected = read_volume(target, "copy"), describe_objects(target)
    bad_path = tmp_path / "bad.stream"
    for volume, stream in (("copy", increment), ("copy", whole_stream), ("new", whole_stream)):
        data = stream.read_bytes()
        for message, bad_data in (
            ("truncated", data[:-64]),
            ("truncated", data[: 19 * MIB]),
            ("corrupt", data[: 19 * MIB] + bytes(16) + data[19 * MIB + 16 :]),
            ("follows the stream's end", data + data),
            ("not a stream", data[512:]),
        ):
            bad_path.write_bytes(bad_data)
            target.expect_failure(message, "snapshot", "import", volume, bad_path)
    later_increment = export_snapshot(source, "s3", "--since", "s2")
    for message, volume, stream in (
        ("import the earlier streams", "copy", later_increment),
        ("import the earlier streams", "vol1", increment),
        ("import a whole stream first", "new", increment),
        ("blocks of 4096 bytes", "large-blocks", whole_stream),
    ):
        target.expect_failure(message, "snapshot", "import", volume, stream)
    assert (read_volume(target, "copy"), describe_objects(target)) == expected
    assert list_imports(target) == []
    target.run_command("snapshot", "import", "copy", increment)
    target.expect_failure("already has", "snapshot", "import", "copy", increment)


@pytest.mark.parametrize("slot", ["a", "b"])
def test_pipe_continues_through_a_crash_on_both_arrays(source, target, slot):
    fill_volume(source, "vol1", 96 * MIB)
    source.run_command("snapshot", "create", "s1", "vol1")
    expected_image = read_volume(source, "vol1")
    with (
        start_command(source, "snapshot", "export", "vol1@s1", "-", stdout=subprocess.PIPE) as out,
        start_command(target, "snapshot", "import", "copy", "-", stdin=subprocess.PIPE) as into,
    ):
        into.stdin.write(out.stdout.read(20 * MIB))
        source.inject_fault("kill", slot)
        into.stdin.write(out.stdout.read(20 * MIB))
        target.inject_fault("kill", slot)
        into.communicate(out.stdout.read(), timeout=120)
        assert (out.wait(), into.returncode) == (0, 0)
    assert read_volume(target, "copy", "b" if slot == "a" else "a") == expected_image


@pytest.mark.timing
@pytest.mark.parametrize("direction", ["export", "import"])
def test_transfer_leaves_a_hung_controller_before_its_requests_time_out(source, direction):
    fill_volume(source, "vol1", 96 * MIB)
    source.run_command("snapshot", "create", "s1", "vol1")
    data = export_snapshot(source, "s1").read_bytes()
    volume = "vol1" if direction == "export" else "vol2"
    owner = next(
        entry["owner"] for entry in source.get_status()["volumes"] if entry["name"] == volume
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    operand = "vol1@s1" if direction == "export" else volume
    with start_command(source, "snapshot", direction, operand, "-", **pipes) as process:
        if direction == "export":
            first_byte, remaining_input = process.stdout.read(1), None
        else:
            remaining_input = data[process.stdin.write(data[:MIB]) :]
        source.inject_fault("pause", owner)
        start_time = time.monotonic()
        output, _ = process.communicate(remaining_input, timeout=60)
        assert process.returncode == 0
        # A request for 8 MiB times out after 14 s.
        assert time.monotonic() - start_time < 10
    if direction == "export":
        assert Image(first_byte + output) == Image(data)
    else:
        partner = "b" if owner == "a" else "a"
        assert read_volume(source, "vol2", partner) == read_volume(source, "vol1", partner)


def test_export_fails_if_its_snapshot_is_replaced(source, tmp_path):
    fill_volume(source, "vol1", 96 * MIB)
    source.run_command("snapshot", "create", "s1", "vol1")
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with start_command(source, "snapshot", "export", "vol1@s1", "-", **pipes) as export:
        data = export.stdout.read(MIB)
        source.run_command("snapshot", "delete", "s1")
        source.run_command("snapshot", "create", "s1", "vol1")
        data += export.stdout.read()
        assert export.wait() == 1 and b"snapshot" in export.stderr.read()
    (tmp_path / "partial.stream").write_bytes(data)
    source.expect_failure("truncated", "snapshot", "import", "new", tmp_path / "partial.stream")


@pytest.mark.duration(seconds=70)
def test_killed_import_expires_and_a_stalled_one_does_not(source):
    fill_volume(source, "vol1", 20 * MIB)
    source.run_command("snapshot", "create", "s1", "vol1")
    data = export_snapshot(source, "s1").read_bytes()
    expected_objects = describe_objects(source)
    with start_command(source, "snapshot", "import", "slow", "-", stdin=subprocess.PIPE) as slow:
        slow.stdin.write(data[: 10 * MIB])
        with start_command(source, "snapshot", "import", "x", "-", stdin=subprocess.PIPE) as killed:
            killed.stdin.write(data[: 10 * MIB])
        assert len(list_imports(source)) == 2
        assert describe_objects(source) == expected_objects
        wait_until(lambda: len(list_imports(source)) == 1, "the expiry", timeout=100)
        slow.communicate(data[10 * MIB :], timeout=60)
        assert slow.returncode == 0
    assert read_volume(source, "slow") == read_volume(source, "vol1")


def test_only_an_administrator_reads_a_snapshot(source):
    source.run_command("snapshot", "create", "s1", "vol1")
    token_path = source.directory / "automation.token"
    source.run_command("token", "create", "x", "--role", "provisioner", "--output", token_path)
    headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}
    for method, action, expected_status in (("GET", "changes", 200), ("POST", "export-data", 403)):
        path = f"/v1/volumes/vol1/{action}?snapshot=s1"
        assert send_request(source, "b", method, path, headers=headers)[0] == expected_status
