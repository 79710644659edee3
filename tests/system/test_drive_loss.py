"""At format level 4, a third drive fails, and controllers fail or are upgraded in a rebuild."""

import pytest

from lab_harness import NEXT_IMAGE, wait_until
from upgrade_harness import ARRAY_OPTIONS, get_versions, run_verified_load

DEAD_DRIVES = ("3", "9", "16", "17", "21")


@pytest.mark.duration(seconds=25)
def test_lost_blocks_are_listed_until_they_are_overwritten(lab):
    def list_lost_blocks():
        return lab.run_json("volume", "lost-blocks", "vol1")

    def get_events():
        return lab.run_command("events").stdout

    lab.create(drive_size="2GiB", volumes=1, volume_size="512MiB", cache_size="16MiB")
    lab.wait_until_balanced()
    lab.run_job("fill", "rw=write bs=128k")
    lab.wait_until_writes_are_destaged(512 * 8)
    assert "No block of volume vol1" in lab.run_command("volume", "lost-blocks", "vol1").stdout
    lab.expect_failure("drive 3 answers", "drive", "abandon", "3", "--accept-data-loss")

    for index in DEAD_DRIVES:
        lab.inject_fault("fail-drive", index)
    wait_until(
        lambda: (
            sum(drive["health"] != "ok" for drive in lab.run_json("drive", "list")["drives"])
            == len(DEAD_DRIVES)
        ),
        "the faulty drives",
    )
    lab.expect_failure("last copy", "drive", "fail", "3")
    lab.expect_failure("--accept-data-loss", "drive", "abandon", *DEAD_DRIVES)
    pool = lab.run_json("drive", "abandon", *DEAD_DRIVES, "--accept-data-loss", "--wait")
    assert pool["tolerated_drive_failures"] == 2
    lost = list_lost_blocks()
    assert lost["lost_bytes"] > 1024 * 4096
    wait_until(lambda: "rebuild has restored the protection" in get_events(), "the event")
    assert get_events().count("Drive 9 was abandoned, and the data") == 1

    lab.run_command("volume", "move", "vol1", "b")
    lab.wait_until_balanced()
    assert list_lost_blocks() == lost
    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    assert list_lost_blocks() == lost
    message = f"{lost['lost_bytes'] // 4096} block(s) of 4 KiB are lost"
    wait_until(lambda: message in lab.run_command("status").stdout, "the warning")

    lab.run_job("restore", "rw=write bs=128k")
    assert list_lost_blocks()["ranges"] == []
    assert lab.run_json("pool", "scrub", "--wait")["scrub"]["lost_pages"] == 0
    wait_until(lambda: "The scrub verified" in get_events(), "the scrub's event")


def test_upgrade_waits_for_the_rebuild_but_not_for_a_replacement(lab):
    lab.create(drive_size="2GiB", volumes=1, volume_size="64MiB", cache_size="16MiB")
    lab.wait_until_balanced()
    lab.run_job("fill", "rw=write bs=128k")
    lab.wait_until_writes_are_destaged(64 * 8)
    lab.inject_fault("hang-drive", "3")
    lab.set_drive_rate("100KB")
    lab.run_command("drive", "fail", "3")
    result = lab.run_command("upgrade", "check", NEXT_IMAGE, check=False)
    assert result.returncode == 1 and "the rebuild has not yet" in result.stdout + result.stderr

    lab.set_drive_rate("1GB")
    lab.run_command("drive", "fail", "3", "--wait")
    lab.run_command("upgrade", "check", NEXT_IMAGE)
    lab.run_command("upgrade", "start", NEXT_IMAGE, "--wait")


@pytest.mark.duration(seconds=40)
def test_crash_swap_and_upgrade_during_the_rebuild_of_two_drives_lose_nothing(lab):
    def list_obstacles(status):
        return [obstacle["code"] for obstacle in status["upgrade"]["obstacles"]]

    lab.create(drive_size="2GiB", volumes=2, **ARRAY_OPTIONS)
    old_versions = get_versions(lab.wait_until_balanced())
    with run_verified_load(lab):
        lab.run_command("volume", "create", "large", "--size", "1GiB")
        lab.run_job("fill", "filename=large rw=write bs=128k")
        lab.run_command("upgrade", "start", NEXT_IMAGE, "--pause-at=rejoin")
        status = lab.wait_for_status(
            lambda status: status["upgrade"]["paused"] and status["state"] == "redundant",
            "one upgraded controller",
        )
        assert len(set(get_versions(status))) == 2
        lab.set_drive_rate("2MB")
        for index in ("3", "16"):
            lab.inject_fault("fail-drive", index)
            lab.run_command("drive", "fail", index)
        lab.run_command("upgrade", "resume")
        lab.wait_for_status(
            lambda status: (
                status["state"] == "redundant" and "rebuild_running" in list_obstacles(status)
            ),
            "the upgrade to wait for the rebuild",
        )

        for slot, recovery in [("a", "restart"), ("b", "replace")]:
            lab.inject_fault("kill", slot)
            lab.wait_for_state("solo")
            lab.wait_for_writes(20)
            lab.inject_fault(recovery, slot)
            status = lab.wait_for_state("redundant")
            assert status["pool"]["rebuild"] is not None and status["upgrade"]["in_progress"]

        lab.set_drive_rate("0")
        lab.wait_until_protected()
        status = lab.wait_for_status(
            lambda status: not status["upgrade"]["in_progress"], "the end of the upgrade"
        )
        assert set(get_versions(status)).isdisjoint(old_versions)
    assert lab.run_json("pool", "scrub", "--wait")["scrub"]["lost_pages"] == 0
