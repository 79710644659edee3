"""An unmodified Linux kernel as an NVMe/TCP host of a lab array."""

import re

import pytest

from conformance.guest.ext4_workload import Ext4Workload
from conformance.guest.nvme_initiator import (
    CONNECT_OPTIONS,
    HOST_NQN,
    connect_all,
    find_disk,
    list_live_paths,
    start_path_monitor,
    wait_for_all_paths,
)
from lab_harness import CURRENT_IMAGE, PREVIOUS_IMAGE, wait_until

KERNEL_ERROR_PATTERN = re.compile(
    r".*(?:error, dev nvme|I/O error|EXT4-fs error|failing I/O|async event result|WARNING:).*"
)
# Linux never fails a readahead request over: it logs the failure on the path, and reads the page
# again when a program needs it. The flags are REQ_RAHEAD and the three REQ_FAILFAST bits.
READAHEAD_PATTERN = re.compile(
    r"(?:I/O|recoverable transport) error, "
    r"dev nvme\d+c\d+n\d+, sector \d+ op 0x0:\(READ\) flags 0x\w*8\w700 "
)


def list_kernel_errors(guest):
    lines = KERNEL_ERROR_PATTERN.findall(guest.run_command("dmesg"))
    return [line for line in lines if not READAHEAD_PATTERN.search(line)]


@pytest.mark.duration(seconds=60)
def test_ext4_has_no_error_through_crash_swap_and_upgrade(guest, lab):
    lab.create(volumes=2, volume_size="64MiB", host_nqn=HOST_NQN, firmware=PREVIOUS_IMAGE)
    connect_all(guest, lab)
    wait_for_all_paths(guest, lab)
    volume = lab.get_status()["volumes"][0]
    workload = Ext4Workload(guest, find_disk(guest, volume["nsid"]))
    workload.start_io()

    for recovery in ["restart", "replace"]:
        lab.inject_fault("kill", volume["owner"])
        workload.wait_for_progress()
        lab.inject_fault(recovery, volume["owner"])
        lab.wait_until_balanced()
        wait_for_all_paths(guest, lab)
        workload.wait_for_progress()

    old_versions = {controller["firmware"] for controller in lab.get_status()["controllers"]}
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    wait_for_all_paths(guest, lab)
    workload.wait_for_progress()

    workload.stop_and_verify()
    assert list_kernel_errors(guest) == []
    status = lab.get_status()
    assert status["takeover_count"] >= 2
    assert old_versions.isdisjoint(controller["firmware"] for controller in status["controllers"])


@pytest.mark.duration(seconds=25)
def test_monitor_makes_the_kernel_leave_idle_silent_paths(guest, lab):
    lab.create(volumes=1, host_nqn=HOST_NQN, link_faults=True)
    # Without I/O or Keep Alive commands, only the monitor's command can time out.
    connect_all(guest, lab, "--keep-alive-tmo=3600 --reconnect-delay=1")
    wait_for_all_paths(guest, lab)
    guest.run_command("udevadm settle")
    start_path_monitor(guest)
    expected_portals = sorted(lab.get_status()["controllers"][1]["nvme_portals"])

    lab.inject_fault("cut", "hosts-a")
    wait_until(
        lambda: [path.portal for path in list_live_paths(guest)] == expected_portals,
        "only the paths to controller b",
    )


@pytest.mark.duration(seconds=25)
@pytest.mark.parametrize("guest", ["6.1"], indirect=True)
def test_monitor_connects_a_controller_that_was_down_at_boot(guest, lab):
    lab.create(volumes=1, host_nqn=HOST_NQN)
    address, port = lab.get_status()["controllers"][0]["nvme_portals"][0].split(":")
    line = f"--transport=tcp --traddr={address} --trsvcid={port} {CONNECT_OPTIONS}"
    guest.run_command(f"echo '{line}' >/etc/nvme/discovery.conf")
    lab.inject_fault("kill", "b")
    connect_all(guest, lab)
    # A stall of the emulated CPU can exceed the keep-alive timeout, and cause a reconnect.
    wait_until(
        lambda: guest.run_command("cat /sys/class/nvme/*/state").split() == ["live"] * 2,
        "only the two associations with controller a",
    )
    start_path_monitor(guest)

    lab.inject_fault("replace", "b")
    wait_for_all_paths(guest, lab)


@pytest.mark.duration(seconds=25)
def test_host_with_digests_follows_volume_changes(guest, lab):
    lab.create(volumes=1, block_size=512, host_nqn=HOST_NQN)
    connect_all(guest, lab, f"{CONNECT_OPTIONS} --hdr-digest --data-digest")
    wait_for_all_paths(guest, lab)

    lab.run_command("volume", "create", "added", "--size", "16MiB")
    wait_for_all_paths(guest, lab)
    disk = find_disk(guest, nsid=2)
    lab.run_command("volume", "resize", "added", "--size", "32MiB")
    guest.run_command(f"""
        until [ $(blockdev --getsize64 {disk}) = {32 << 20} ]; do sleep 0.5; done
        dd if=/dev/urandom of=/tmp/expected bs=64k count=4
        dd if=/tmp/expected of={disk} bs=64k seek=400 oflag=direct
        blkdiscard -o {401 << 16} -l {1 << 16} {disk}
        dd if=/dev/zero of=/tmp/expected bs=64k seek=1 count=1 conv=notrunc
        dd if={disk} of=/tmp/actual bs=64k skip=400 count=4 iflag=direct
        cmp /tmp/expected /tmp/actual
    """)

    guest.run_command("nvme disconnect-all")
    assert list_live_paths(guest) == []
    assert list_kernel_errors(guest) == []
