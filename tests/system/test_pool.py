"""The partitions, the parity and the capacity of the pool, through the command line."""

import pytest

from lab_harness import CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE, run_program

MIB = 1 << 20
GIB = 1 << 30
# With one core, the odd volumes share one partition, and the even ones the other.
STORE_OPTIONS = {"drive_size": "2GiB", "map_cache_size": "8MiB", "cores": 1}


def get_owners(status):
    return [volume["owner"] for volume in status["volumes"]]


def test_a_move_names_the_other_volumes_of_the_partition(lab):
    lab.create(**STORE_OPTIONS)
    lab.wait_until_balanced()
    assert "moved with it: vol3" in lab.run_command("volume", "move", "vol1", "b").stdout
    assert get_owners(lab.wait_until_balanced()) == ["b"] * 4
    assert lab.run_json("volume", "move", "vol4", "a")["also_moved"] == ["vol2"]
    assert get_owners(lab.wait_until_balanced()) == ["b", "a", "b", "a"]


def test_sizes_exceed_the_usable_capacity_only_with_overcommitment(lab):
    lab.create(**STORE_OPTIONS)
    pool = lab.get_status()["pool"]
    assert pool["raw_bytes"] == 48 * GIB
    # Each of two partitions takes 1 MiB of a drive for its roots, and 32 to work in.
    data_bytes = 23 * (2 * GIB - 2 * 33 * MIB) * 10 / 12
    assert pool["usable_bytes"] == pytest.approx(0.8 * (data_bytes - 3 * GIB / 16), abs=4096)
    assert (pool["tolerated_drive_failures"], pool["unconverted_bytes"]) == (2, 0)

    create_large_volume = ("volume", "create", "large", "--size", "64TiB")
    lab.expect_failure("exceeds the usable capacity", *create_large_volume)
    lab.expect_failure("expected on or off", "pool", "set", "--overcommit", "yes")
    assert lab.run_json("pool", "set", "--overcommit", "on")["overcommit"]
    lab.run_command(*create_large_volume)
    lab.expect_failure("cannot turn overcommitment off", "pool", "set", "--overcommit", "off")
    lab.run_command("volume", "delete", "large")
    assert not lab.run_json("pool", "set", "--overcommit", "off")["overcommit"]


def test_an_array_of_level_3_is_unprotected(lab):
    lab.create(format_level=3)
    pool = lab.get_status()["pool"]
    assert pool["tolerated_drive_failures"] == 0
    assert pool["unconverted_bytes"] == pool["provisioned_bytes"]


def test_parity_is_chosen_before_the_activation_and_then_fixed(lab):
    lab.create(firmware=PREVIOUS_IMAGE)
    history = lab.run_job("fill", "rw=write bs=128k size=1m")
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    assert lab.run_json("pool", "set")["parity"] == 2
    lab.expect_failure("expected 0 or 2", "pool", "set", "--parity", "1")
    assert lab.run_json("pool", "set", "--parity", "0")["parity"] == 0
    lab.run_command("upgrade", "rollback", "--wait")
    lab.run_command("volume", "create", "new", "--size=1MiB")
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")

    lab.run_command("upgrade", "activate")

    status = lab.get_status()
    assert (status["format_level"], status["pool"]["parity"]) == (4, 0)
    assert "parity 0, tolerates 0 drive failure(s)" in lab.run_command("status").stdout
    lab.expect_failure("was fixed", "pool", "set", "--parity", "2")
    run_program(DYAD, "check", history, lab.run_job("verify", "rw=read bs=128k size=1m"))


def test_a_spare_of_the_previous_release_fetches_firmware_and_joins(lab):
    # The previous release refuses the key map_cache_size.
    lab.create(drive_size="2GiB", cores=1)
    image_id = lab.wait_until_balanced()["controllers"][0]["image_id"]
    lab.run_command("controller", "drain", "b")
    lab.inject_fault("replace", "b", "--firmware", PREVIOUS_IMAGE)
    lab.run_command("controller", "rejoin", "b")
    # `balanced` is also true while the convergence keeps b evacuated.
    status = lab.wait_for_status(
        lambda status: (
            status["state"] == "redundant"
            and status["balanced"]
            and not status["upgrade"]["in_progress"]
        ),
        "a redundant, balanced array after the convergence",
    )
    assert status["controllers"][1]["image_id"] == image_id
    assert get_owners(status) == ["a", "b", "a", "b"]
    assert "this firmware cannot read format level 4" in (lab.directory / "b.log").read_text()


def test_granted_regions_survive_a_takeover(lab):
    # Each partition begins with about 150 MiB for data.
    lab.create(
        drive_size="64MiB",
        volumes=1,
        volume_size="256MiB",
        cache_size="16MiB",
        cores=1,
    )
    lab.wait_until_balanced()
    history = lab.run_job("fill", "rw=write bs=128k")
    lab.wait_until_writes_are_destaged(256 * 8)
    assert "region_granted" in (lab.directory / "a.log").read_text()
    status = lab.wait_for_status(
        lambda status: status["pool"]["used_bytes"] >= GIB // 4, "used_bytes to count the data"
    )
    assert status["controllers"][0]["drive_traffic"]["destage"]["write_bytes"] >= GIB // 4

    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    run_program(DYAD, "check", history, lab.run_job("verify", "rw=read bs=128k"))


def test_failed_drives_are_rebuilt_replaced_and_scrubbed(lab):
    lab.create(**STORE_OPTIONS, volumes=1, volume_size="256MiB", cache_size="16MiB")
    assert lab.wait_until_balanced()["health"] == "ok"
    history = lab.run_job("fill", "rw=write bs=128k")
    lab.wait_until_writes_are_destaged(256 * 8)
    lab.expect_failure("is in use", "drive", "replace", "3")
    lab.expect_failure("there is no drive 24", "drive", "fail", "24")

    for index in ("3", "16", "5"):
        pool = lab.run_json("drive", "fail", index, "--wait")
        assert (pool["rebuild"], pool["tolerated_drive_failures"]) == (None, 2)
    status = lab.run_json("status")
    assert status["health"] == "degraded"
    assert status["controllers"][0]["drive_traffic"]["rebuild"]["write_bytes"] > 0
    assert lab.run_json("drive", "list")["drives"][3]["health"] == "failed"

    for index in ("3", "16", "5"):
        lab.run_command("drive", "replace", index, "--wait")
    assert lab.run_json("status")["health"] == "ok"
    scrub = lab.run_json("pool", "scrub", "--wait")["scrub"]
    assert scrub["verified_bytes"] >= GIB // 4
    assert (scrub["repaired_pages"], scrub["lost_pages"]) == (0, 0)
    run_program(DYAD, "check", history, lab.run_job("verify", "rw=read bs=128k"))
