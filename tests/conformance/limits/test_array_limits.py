"""Exceeds the limits of the array's configuration and of input files, with capped memory."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_harness import send_request
from conformance.limits.memory_cap import MIB
from lab_harness import BUILD_DIRECTORY, DYAD, DYAD_HOST, DYAD_IMAGE, run_program, wait_until

CAP_COMMAND = ["prlimit", f"--data={256 * MIB}"]
NQN_PREFIX = "nqn.2025-01.com.example:"


def post_change(lab, path, body, headers=None):
    """Returns the error message, or None after a success."""
    _, reply = send_request(lab, "a", "POST", f"/v1{path}", body, headers)
    return reply.get("error", {}).get("message")


def get_capped_error(*command):
    result = run_program(*CAP_COMMAND, *command, check=False)
    assert result.returncode in (1, 2), result.stderr
    return result.stderr


def test_volume_and_host_counts_are_limited(lab, start_capped_lab):
    host_nqns = [f"{NQN_PREFIX}{index}" for index in range(255)]
    start_capped_lab("a", 64 * MIB, volumes=1024, volume_size="1MiB", host_nqn=host_nqns)
    lab.expect_failure("1024", "volume", "create", "extra", "--size=1MiB")
    lab.run_command("host", "add", "last", "--nqn", f"{NQN_PREFIX}last")
    lab.expect_failure("256", "host", "add", "extra", "--nqn", f"{NQN_PREFIX}extra")
    lab.run_command("host", "remove", "last")


def test_snapshot_and_schedule_counts_are_limited(lab, start_capped_lab):
    start_capped_lab("a", 96 * MIB, volumes=1024, volume_size="1MiB")
    names = [volume["name"] for volume in lab.wait_until_balanced()["volumes"]]
    for index in range(64):
        assert not post_change(lab, "/snapshots", {"name": f"s{index}", "volumes": names})
    assert "65536" in post_change(lab, "/snapshots", {"name": "extra", "volumes": names[:1]})
    snapshots = lab.run_json("snapshot", "list")["snapshots"]
    assert [len(snapshot["volumes"]) for snapshot in snapshots] == [1024] * 64

    schedule = {"volumes": names, "interval_seconds": 3600, "retention_seconds": 3600}
    for index in range(8):
        assert not post_change(lab, "/schedules", schedule | {"name": f"hourly{index}"})
    assert "8192" in post_change(lab, "/schedules", schedule | {"name": "extra"})
    lab.wait_for_status(
        lambda status: any("limit of 65536" in warning["cause"] for warning in status["warnings"]),
        "the warning that a schedule has skipped a snapshot",
    )


def test_restore_without_room_in_the_partition_is_refused_before_it_stops_a_volume(lab):
    lab.create(volumes=1024, volume_size="1MiB", cores=1)
    names = [volume["name"] for volume in lab.wait_until_balanced()["volumes"]]
    histories = [lab.run_job("write", "filename=vol1:vol1024 rw=write bs=128k")]
    lab.run_command("snapshot", "create", "first", *names)

    def is_idle():
        return not any(volume["restoring"] for volume in lab.run_json("volume", "list")["volumes"])

    restore_count = 0
    while not (error := post_change(lab, "/snapshots/first/restore", {"force": True})):
        wait_until(is_idle, "the end of the restore")
        restore_count += 1
    assert "too many clones and restores" in error and restore_count > 1 and is_idle()
    histories.append(lab.run_job("read", "filename=vol1:vol1024 rw=read bs=128k"))
    run_program(DYAD, "check", *histories)

    for number in range(1, restore_count + 1):
        lab.run_command("snapshot", "delete", f"before-restore.{number}")
    wait_until(lambda: not post_change(lab, "/snapshots/first/restore", {"force": True}), "room")
    wait_until(is_idle, "the end of the restore")


def test_concurrent_lists_of_a_full_array_leave_the_status_available(lab):
    host_nqns = [f"{NQN_PREFIX}{index}" for index in range(256)]
    lab.create(volumes=1024, volume_size="1MiB", host_nqn=host_nqns)
    lab.wait_until_balanced()
    with ThreadPoolExecutor(8) as executor:
        tables = [executor.submit(lab.run_command, "host", "list") for _ in range(8)]
        assert lab.get_status()["state"] == "redundant"
        assert [table.result().stdout.count("(all)") for table in tables] == 8 * [256]
    _, reply = send_request(lab, "a", "GET", "/v1/hosts")
    assert {(len(host["volumes"]), len(host["luns"])) for host in reply["hosts"]} == {(1024, 1024)}


def test_sizes_names_and_portals_are_limited(lab, start_capped_lab):
    start_capped_lab("a", 32 * MIB)
    assert not post_change(lab, "/volumes", {"name": "v" * 64, "size_bytes": 64 << 40})
    assert "64 TiB" in post_change(lab, "/volumes", {"name": "v", "size_bytes": (64 << 40) + 4096})
    assert "1 to 64" in post_change(lab, "/volumes", {"name": "v" * 65, "size_bytes": MIB})
    assert not post_change(lab, "/hosts", {"name": "h1", "nqn": NQN_PREFIX.ljust(223, "x")})
    for key, prefix in [("nqn", NQN_PREFIX), ("iqn", "iqn.2025-01.example:")]:
        assert "223" in post_change(lab, "/hosts", {"name": "h2", key: prefix.ljust(224, "x")})
    port = lab.get_status()["controllers"][0]["iscsi_portals"][0].split(":")[1]
    portals = [f"127.0.0.{index}:{port}" for index in range(1, 10)]
    lab.expect_failure(" 8", "controller", "set-iscsi-portals", "a", *portals)


def test_extent_count_is_limited(lab, start_capped_lab):
    start_capped_lab("a", 32 * MIB, format_level=3)  # A volume in the store has no extents.
    # Each resize takes the space after the other volume's last extent.
    for index in range(1, 66):
        size = {"size_bytes": index << 30}
        errors = [post_change(lab, f"/volumes/{name}/resize", size) for name in ("vol1", "vol2")]
        if errors[0]:
            break
    assert index > 60
    assert "extents" in errors[0]


def test_only_the_latest_changes_are_recognized_as_retries(lab, start_capped_lab):
    def send_change(index, path, body):
        return post_change(lab, path, body, {"Idempotency-Key": f"{index:032}"})

    start_capped_lab("a", 32 * MIB)
    creation = (0, "/volumes", {"name": "ledger", "size_bytes": MIB})
    assert not send_change(*creation)
    for index in range(1, 256):
        assert not send_change(index, "/volumes/vol1/limits", {"max_iops": 1000 + index})
    assert not send_change(*creation)
    assert not send_change(256, "/volumes/vol1/limits", {"max_iops": 1000})
    assert "exists" in send_change(*creation)


def test_oversized_files_are_refused(tmp_path):
    path = tmp_path / "oversized"
    path.touch()
    os.truncate(path, 8 << 30)
    for *command, max_bytes in [
        (DYAD, "status", "--array", MIB),
        (DYAD, "init", MIB),
        (DYAD, "fleet", "status", "--inventory", MIB),
        (DYAD, "lab", "run", MIB),
        (DYAD_HOST, "--array", tmp_path, MIB),
        (BUILD_DIRECTORY / "bin/dyad-enclosure", "--config", MIB),
        (BUILD_DIRECTORY / "bin/dyad-supervisor", "--config", MIB),
        (DYAD_IMAGE, "inspect", 128 * MIB),
    ]:
        assert str(max_bytes) in get_capped_error(*command, path)


def test_inventory_and_job_sizes_are_limited(tmp_path):
    path = tmp_path / "input"
    path.write_text("".join(map('[[array]]\nname="a{0}"\nprofile="p{0}"\n'.format, range(4097))))
    assert "4096" in get_capped_error(DYAD, "fleet", "status", "--inventory", path)
    for options, expected_text in [
        ("numjobs=4097", "4096"),
        ("iodepth=65537", "65536"),
        ("bs=4m\niodepth=1025", "4 GiB"),
    ]:
        path.write_text(f"[job]\n{options}\n")
        assert expected_text in get_capped_error(DYAD_HOST, "--array", tmp_path, path)


@pytest.mark.parametrize(
    "cache_size, portal_count, expected_text",
    [("1025GiB", 1, "cache"), ("1GiB", 9, "1 to 8")],
    ids=["size", "portals"],
)
def test_array_file_values_are_limited(tmp_path, cache_size, portal_count, expected_text):
    text = f"""
        name = "ledger-01"
        cache_size = "{cache_size}"
        [enclosure]
        address = "127.0.7.3:7400"
        drive_directory = "/srv/drives"
        drive_size = "1TiB"
    """
    for slot, address in [("a", "127.0.7.1"), ("b", "127.0.7.2")]:
        portals = [f"{address}:{4420 + index}" for index in range(portal_count)]
        text += f"""
            [controller.{slot}]
            management_address = "{address}:8443"
            mirror_address = "{address}:7401"
            image_address = "{address}:7402"
            nvme_portals = {json.dumps(portals)}
            cache_directory = "/srv/cache"
        """
    path = tmp_path / "array.toml"
    path.write_text(text)
    assert expected_text in get_capped_error(DYAD, "init", path, "--timeout=0s")
    assert list(tmp_path.iterdir()) == [path]
