"""Reservations and an online resize, with nvme-cli on an unmodified Linux kernel."""

import re

import pytest

from conformance.guest.nvme_initiator import HOST_NQN, connect_all, find_disk, wait_for_all_paths
from lab_harness import wait_until


@pytest.mark.duration(seconds=20)
def test_linux_host_reserves_a_volume_and_sees_it_grow(guest, lab):
    lab.create(volumes=1, host_nqn=HOST_NQN)
    connect_all(guest, lab)
    wait_for_all_paths(guest, lab)
    disk = find_disk(guest, 1)

    guest.run_command(f"nvme resv-register {disk} --nrkey=0xa1")
    guest.run_command(f"nvme resv-acquire {disk} --crkey=0xa1 --rtype=3")
    guest.run_command(f"nvme resv-acquire {disk} --crkey=0xa1 --prkey=0xa1 --rtype=2 --racqa=2")
    report = guest.run_command(f"nvme resv-report {disk} --eds")
    fields = dict(re.findall(r"(\w+) *: (\w+)", report))
    assert [fields[name] for name in ("gen", "rtype", "rcsts", "rkey")] == ["2", "2", "1", "a1"]
    document = lab.run_json("volume", "reservations", "vol1")
    assert document["type"] == "exclusive-access"

    lab.run_command("volume", "resize", "vol1", "--size=32MiB")
    wait_until(
        lambda: int(guest.run_command(f"blockdev --getsize64 {disk}")) == 32 << 20, "the new size"
    )
    guest.run_command(f"dd if=/dev/zero of={disk} bs=4096 seek=8188 count=4 oflag=direct")
