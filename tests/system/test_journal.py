"""Journal damage, and power loss without batteries, on real processes."""

import os

import pytest

from lab_harness import DYAD, run_program

HOST_NQN = "nqn.2025-01.com.example:db1"
HOST_FLAG = f"--host-nqn={HOST_NQN}"
DESCRIPTOR_BYTES = 32


def flip_descriptor_bit(lab, lsn):
    """The ring of the first volume begins at the start of the first drive."""
    with next(lab.directory.rglob("drive-00.img")).open("r+b") as drive:
        descriptor = os.pread(drive.fileno(), DESCRIPTOR_BYTES, lsn * DESCRIPTOR_BYTES)
        assert int.from_bytes(descriptor[:8], "little") == lsn
        os.pwrite(drive.fileno(), bytes([descriptor[24] ^ 1]), lsn * DESCRIPTOR_BYTES + 24)


def test_damaged_record_is_named_and_only_that_write_is_lost(lab):
    options = {"format_level": 2, "setting": "solo_write_through=false"}
    lab.create(volumes=1, volume_size="8MiB", host_nqn=HOST_NQN, **options)
    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    # Continuous writes to the second half keep the volume from destaging while idle.
    with lab.run_load("lost", "rw=write bs=4k offset=4m size=1m rate_iops=100", HOST_FLAG):
        history = lab.run_job("kept", "rw=write bs=4k size=2m", HOST_FLAG)
        lab.inject_fault("kill", "a")
        flip_descriptor_bit(lab, 1)
        lab.inject_fault("restart", "b")
        status = lab.wait_for_status(lambda status: "damaged" in status["cause"], "the cause")
        assert status["state"] == "offline"
        assert "volume 'vol1' is damaged at lsn=1," in status["cause"]
        lab.expect_failure("--accept-data-loss", "volume", "recover", "vol1")
        lab.run_command("volume", "recover", "vol1", "--accept-data-loss")
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k size=2m", HOST_FLAG))


@pytest.mark.parametrize("order", [("both", "enclosure"), ("b", "enclosure", "a")], ids="-".join)
def test_power_loss_without_batteries_loses_nothing(lab, order):
    lab.create(no_battery=True, host_nqn=HOST_NQN)
    assert lab.get_status()["power_loss_protection"] == "journal"
    with lab.run_load("load", "rw=randrw rate_iops=1000", HOST_FLAG) as history:
        lab.wait_for_writes(500)
        for node in order:
            lab.inject_fault("kill" if node == "enclosure" else "power-loss", node)
            if node == "b":
                lab.wait_for_state("solo")
        lab.inject_fault("restart", "enclosure")
        lab.inject_fault("restart", "both")
        lab.wait_until_balanced()
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k", HOST_FLAG))
