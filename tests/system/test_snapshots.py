"""Snapshots, clones, restores and schedules, through the command line."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest

from api_harness import send_request
from conformance.iscsi.client import GOOD, HOST_IQN, log_in, make_block_cdb
from lab_harness import CURRENT_IMAGE, DYAD, run_program, wait_until
from manual_harness import read_code_blocks

OPTIONS = {"drive_size": "512MiB", "block_size": 512, "host_iqn": HOST_IQN}
NOT_READY, UNIT_ATTENTION = 2, 6
WRITE_PROTECTED = 0x072700


class Host:
    """Stores a number in a block, over iSCSI."""

    def __init__(self, lab, session):
        self.lab = lab
        self.session = session
        self.luns = {}

    def execute(self, volume, cdb, **buffers):
        if volume not in self.luns:
            volumes = self.lab.run_json("volume", "list")["volumes"]
            self.luns = {entry["name"]: entry["lun"] for entry in volumes}
        while True:
            outcome, data = self.session.execute(self.luns[volume], cdb, **buffers)
            if outcome >> 16 not in (NOT_READY, UNIT_ATTENTION):
                return outcome, data

    def write_number(self, volume, number, block=0, expected_outcome=GOOD):
        cdb = make_block_cdb(0x8A, block, 1)
        assert self.execute(volume, cdb, data_out=number.to_bytes(512))[0] == expected_outcome

    def read_number(self, volume, block=0):
        outcome, data = self.execute(volume, make_block_cdb(0x88, block, 1), data_in_bytes=512)
        assert outcome == GOOD
        return int.from_bytes(data)


@contextmanager
def connect_host(lab, slot="b"):
    session = log_in(lab.get_status(), slot)
    with closing(session.socket):
        yield Host(lab, session)


def list_snapshots(lab, *volume):
    return [entry["name"] for entry in lab.run_json("snapshot", "list", *volume)["snapshots"]]


@pytest.fixture
def array(lab):
    """vol1 and vol3 are on controller a, and vol2 and vol4 on b."""
    lab.create(**OPTIONS)
    lab.wait_until_balanced()
    return lab


class OrderedWriter:
    """Writes each number to vol1, and only then to vol2."""

    def __init__(self, host):
        self.host = host
        self.completed_number = 0
        self.should_stop = False

    def write_numbers(self):
        while not self.should_stop:
            for volume in ("vol1", "vol2"):
                self.host.write_number(volume, self.completed_number + 1)
            self.completed_number += 1


def take_snapshots_through_a_crash(lab, writer):
    """Returns the range of numbers that each snapshot may have."""
    ranges = {}
    with ThreadPoolExecutor() as executor:
        for index in range(24):
            if index in (6, 14):
                fault = executor.submit(lab.inject_fault, "kill" if index == 6 else "restart", "a")
            elif index == 13:
                fault.result()
            first_number = writer.completed_number
            lab.run_command("snapshot", "create", f"s{index}", "vol1", "vol2", "vol3", "vol4")
            ranges[f"s{index}"] = range(first_number, writer.completed_number + 2)
        fault.result()
    return ranges


def test_group_snapshots_keep_the_write_order_under_load_through_a_crash(array):
    job = "filename=vol3:vol4 rw=randrw bs=4k iodepth=16 rate_iops=1000,2000"
    with array.run_load("load", job) as history, connect_host(array) as host:
        writer = OrderedWriter(host)
        with ThreadPoolExecutor() as executor:
            writing = executor.submit(writer.write_numbers)
            try:
                wait_until(lambda: writer.completed_number > 0, "the first write")
                ranges = take_snapshots_through_a_crash(array, writer)
            finally:
                writer.should_stop = True
            writing.result()
    run_program(DYAD, "check", history)

    array.wait_until_balanced()
    array.inject_fault("kill", "both")
    array.inject_fault("restart", "both")
    array.wait_until_balanced()
    assert list_snapshots(array) == list(ranges)
    for name, volume in itertools.product(ranges, ("vol1", "vol2")):
        array.run_command("volume", "clone", f"{volume}@{name}", f"{volume}-{name}")
    with connect_host(array) as host:
        for name, expected_numbers in ranges.items():
            first, second = (host.read_number(f"{volume}-{name}") for volume in ("vol1", "vol2"))
            assert first - second in (0, 1), name
            assert second in expected_numbers, name


def test_a_clone_is_independent_of_its_source_and_its_snapshot(array):
    with connect_host(array) as host:
        host.write_number("vol1", 1)
        array.run_command("snapshot", "create", "first", "vol1")
        host.write_number("vol1", 2)
        array.run_command("volume", "resize", "vol1", "--size", "32MiB")
        old = array.run_json("volume", "clone", "vol1@first", "old", "--read-only")
        live = array.run_json("volume", "clone", "vol1", "live")
        host.write_number("vol1", 3)
        host.write_number("live", 4, block=9)
        host.write_number("old", 5, expected_outcome=WRITE_PROTECTED)
        assert host.read_number("vol1", block=9) == 0
    assert (old["size_bytes"] >> 20, live["size_bytes"] >> 20) == (16, 32)
    assert (old["clone_source"], live["clone_source"]) == ("vol1@first", "vol1")
    assert len({volume["uuid"] for volume in array.get_status()["volumes"]}) == 6
    assert list_snapshots(array) == ["first"]

    array.run_command("volume", "delete", "vol1", "--now", "--force")
    assert list_snapshots(array) == []
    array.inject_fault("kill", "a")
    array.wait_for_state("solo")
    with connect_host(array) as host:
        assert [host.read_number(volume) for volume in ("old", "live")] == [1, 2]
        assert host.read_number("live", block=9) == 4


def test_a_restore_keeps_the_identity_and_the_size_and_can_be_undone(array):
    last_block = (32 << 20) // 512 - 1
    with connect_host(array) as host:
        host.write_number("vol1", 1)
        host.write_number("vol2", 1)
        array.run_command("snapshot", "create", "good", "vol1", "vol2")
        original = array.run_json("volume", "resize", "vol1", "--size", "32MiB")
        host.write_number("vol1", 2, last_block)
        host.write_number("vol2", 2)
        array.wait_for_status(lambda status: status["hosts"][0]["paths"], "the host's path")
        array.expect_failure("is connected", "snapshot", "restore", "good")
    array.wait_until_hosts_have_left()

    restore = array.run_json("snapshot", "restore", "good")
    assert restore["volumes"] == ["vol1", "vol2"]
    restored = array.get_status()["volumes"][0]
    assert all(restored[key] == original[key] for key in ("uuid", "nsid", "size_bytes"))
    with connect_host(array) as host:
        assert [host.read_number(volume) for volume in ("vol1", "vol2")] == [1, 1]
        assert host.read_number("vol1", last_block) == 0

        array.run_command("snapshot", "restore", restore["undo_snapshot"], "vol1", "--force")
        assert (host.read_number("vol1", last_block), host.read_number("vol2")) == (2, 1)
    wait_until(
        lambda: "returned to snapshot 'good'" in array.run_command("events").stdout, "events"
    )


def test_a_schedule_takes_each_snapshot_once_through_failovers(array):
    array.run_command("schedule", "create", "often", "vol1", "vol2", "--every=1s", "--retain=2m")
    for fault, slot in [("kill", "a"), ("restart", "a"), ("kill", "b")]:
        count = len(list_snapshots(array))
        array.inject_fault(fault, slot)
        array.wait_for_state("solo" if fault == "kill" else "redundant")
        wait_until(lambda count=count: len(list_snapshots(array)) > count + 1, "two more snapshots")
    array.run_command("schedule", "delete", "often")
    names = list_snapshots(array, "vol2")
    assert names == [f"often.{number + 1}" for number in range(len(names))]
    assert array.run_json("schedule", "list")["schedules"] == []


def test_a_lock_protects_the_snapshot_and_its_volume_until_it_expires(array):
    array.run_command("snapshot", "create", "long", "vol1", "--retain", "7d", "--locked")
    array.run_command("snapshot", "create", "short", "vol2", "--retain", "1s", "--locked")
    array.expect_failure("is locked for another 6d23h", "snapshot", "delete", "long")
    for flags in [["--force"], ["--force", "--now"]]:
        array.expect_failure("has a snapshot that is locked", "volume", "delete", "vol1", *flags)
    wait_until(lambda: list_snapshots(array) == ["long"], "the short lock to expire")
    array.run_command("volume", "delete", "vol2", "--force")


@pytest.mark.duration(seconds=20)
def test_a_nearly_full_pool_erases_only_what_may_expire_early(lab):
    lab.create(drive_size="128MiB", cache_size="16MiB", volumes=1)
    usable_mib = lab.wait_until_balanced()["pool"]["usable_bytes"] >> 20
    lab.run_command("snapshot", "create", "manual", "vol1")
    for name, percent in [("gone", 20), ("large", 78)]:
        lab.run_command("volume", "create", name, f"--size={usable_mib * percent // 100}MiB")
        lab.run_job(name, f"filename={name} rw=write bs=1m iodepth=4")
        if name == "gone":
            lab.run_command("volume", "delete", name, "--force")
    lab.wait_for_status(
        lambda status: "expired_early" in [warning["code"] for warning in status["warnings"]],
        "the warning",
    )
    assert lab.run_json("volume", "list", "--deleted")["volumes"] == []
    assert list_snapshots(lab) == ["manual"]
    assert "under 5% free" in lab.run_command("events").stdout


def test_snapshots_follow_their_volume_through_its_deletion(array):
    array.run_command("snapshot", "create", "pair", "vol1", "vol2")
    array.run_command("volume", "delete", "vol1")
    assert "vol1 (deleted), vol2" in array.run_command("snapshot", "list").stdout
    array.expect_failure("includes a deleted volume", "snapshot", "restore", "pair")
    array.run_command("volume", "undelete", "vol1")
    array.run_command("volume", "delete", "vol2", "--now")
    assert array.run_json("snapshot", "restore", "pair")["volumes"] == ["vol1"]


def test_a_retried_command_is_applied_once_on_either_controller(array):
    for path, body in [
        ("/v1/snapshots", {"name": "once", "volumes": ["vol1", "vol2"]}),
        ("/v1/volumes/vol1/clone", {"name": "copy"}),
        ("/v1/snapshots/once/restore", {}),
    ]:
        for slot in "ab":
            status, reply = send_request(array, slot, "POST", path, body, {"Idempotency-Key": "k"})
            assert status == 200, reply
    wait_until(lambda: list_snapshots(array) == ["once", "before-restore.1"], "the restore")
    assert not any(volume["restoring"] for volume in array.get_status()["volumes"])


def test_the_manual_runs_as_written(array):
    array.run_script(read_code_blocks("snapshots", "Snapshots, clones and deleted volumes")[0])
    wait_until(lambda: "hourly.1" in list_snapshots(array), "the schedule's first snapshot")
    for heading in ("Clones", "Deleted volumes"):
        array.run_script(read_code_blocks("snapshots", heading)[0])
    assert list_snapshots(array, "data") == ["before-restore.1", "hourly.1"]


def test_a_bad_command_names_its_cause_and_changes_nothing(array):
    array.run_command("snapshot", "create", "taken", "vol1")
    for command, cause in {
        "snapshot create taken vol2": "snapshot 'taken' already exists",
        "snapshot create new vol1 vol9": "volume 'vol9' does not exist",
        "snapshot create new vol1 vol1": "volume 'vol1' is listed twice",
        "snapshot create new vol1 --locked": "needs a retention",
        "snapshot create new vol1 --retain 0s": "invalid retention of 0 seconds",
        "snapshot create new vol1 --retain soon": "--retain: invalid duration 'soon'",
        "snapshot create a@b vol1": "invalid snapshot name",
        "snapshot delete new": "snapshot 'new' does not exist",
        "snapshot restore taken vol2": "does not include volume 'vol2'",
        "volume clone vol2@taken copy": "does not include volume 'vol2'",
        "volume clone vol1@ copy": "invalid snapshot name",
        "volume clone vol1@taken vol2": "volume 'vol2' already exists",
        "schedule create often vol1 --every 1m --retain 1d": "would keep 1441 snapshots",
        "schedule delete often": "schedule 'often' does not exist",
    }.items():
        array.expect_failure(cause, *command.split())
    assert list_snapshots(array) == ["taken"]
    assert len(array.get_status()["volumes"]) == 4


def test_format_level_3_refuses_snapshots_and_erases_at_once(lab):
    lab.create(format_level=3)
    for command in ["snapshot create new vol1", "volume clone vol1 copy"]:
        lab.expect_failure("need format level 4", *command.split())
    assert "expiry_time" not in lab.run_json("volume", "delete", "vol1")
    assert lab.run_json("volume", "list", "--deleted")["volumes"] == list_snapshots(lab) == []


def test_a_rollback_names_each_use_and_then_keeps_a_clone(lab):
    lab.create(firmware="previous", volumes=2, block_size=512, host_iqn=HOST_IQN)
    lab.wait_until_balanced()
    with connect_host(lab) as host:
        host.write_number("vol1", 1)
    lab.wait_until_hosts_have_left()
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    lab.run_command("upgrade", "activate")
    lab.wait_for_status(
        lambda status: not status["pool"]["unconverted_bytes"] and not status["pool"]["conversion"],
        "the conversion",
    )
    for command in [
        "snapshot create first vol1",
        "volume clone vol1@first frozen --read-only",
        "volume clone vol1@first copy",
        "schedule create daily vol2 --every 1d --retain 7d",
        "volume delete vol2",
    ]:
        lab.run_command(*command.split())
    refusal = lab.expect_failure("lacks features that are in use", "upgrade", "rollback").stderr
    for use, remedy, arguments in [
        ("snapshots (volume 'vol1')", "snapshot delete", "first"),
        ("snapshot schedules (schedule 'daily')", "schedule delete", "daily"),
        ("deleted volumes (volume 'vol2')", "volume delete --now", "vol2"),
        ("read-only clones (volume 'frozen')", "volume delete --now", "frozen"),
    ]:
        assert use in refusal
        assert f"'dyad {remedy}'" in refusal
        lab.run_command(*remedy.split(), arguments)

    lab.run_command("upgrade", "rollback", "--wait")
    assert lab.wait_until_balanced()["format_level"] == 3
    with connect_host(lab) as host:
        assert [host.read_number(volume) for volume in ("vol1", "copy")] == [1, 1]
