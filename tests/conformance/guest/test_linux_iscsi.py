"""Unmodified open-iscsi and multipathd as a host of a lab array."""

import re
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from conformance.guest import iscsi_initiator, nvme_initiator
from conformance.guest.ext4_workload import Ext4Workload
from conformance.guest.iscsi_initiator import (
    list_disks,
    list_portals,
    log_in_to_all_portals,
    start_iscsid,
)
from conformance.guest.login_proxy import LoginProxy
from conformance.guest.postgres_workload import PostgresWorkload
from conformance.iscsi.client import HOST_IQN
from firmware_images import pack_image
from lab_harness import wait_until

pytestmark = pytest.mark.parametrize("guest", ["6.1"], indirect=True)

# An error on a path (sdX, nvme0c0n1) is retried on another. These are errors that a program sees.
KERNEL_ERROR_PATTERN = re.compile(
    r".*(?:error, dev dm-|Buffer I/O error|EXT4-fs error|failing I/O|WARNING:).*"
)


def restart_controller(lab, slot):
    lab.inject_fault("kill", slot)
    lab.inject_fault("restart", slot)
    lab.wait_until_balanced()


def connect_iscsi_disk(guest, lab):
    guest.forward_portals(list_portals(lab))
    log_in_to_all_portals(guest, lab)
    return list_disks(guest)[0]


def connect_nvme_disk(guest, lab):
    nvme_initiator.connect_all(guest, lab, "--reconnect-delay=1 --ctrl-loss-tmo=-1")
    wait_for_nvme_paths(guest, lab)
    return nvme_initiator.find_disk(guest, nsid=1)


def wait_for_nvme_paths(guest, lab):
    nvme_initiator.wait_for_all_paths(guest, lab, io_timeout_ms=30_000)


# A database keeps the emulated CPUs too busy for the short NVMe timeouts.
@pytest.mark.duration(seconds=120)
@pytest.mark.parametrize(("cpu_count", "has_nvme_rules"), [(2, False)])
@pytest.mark.parametrize(
    ("workload_type", "connect_disk", "wait_for_paths"),
    [
        (PostgresWorkload, connect_iscsi_disk, iscsi_initiator.wait_for_all_paths),
        (PostgresWorkload, connect_nvme_disk, wait_for_nvme_paths),
        (Ext4Workload, connect_iscsi_disk, iscsi_initiator.wait_for_all_paths),
    ],
    ids=["postgres-iscsi", "postgres-nvme", "fio-iscsi"],
)
def test_workload_has_no_error_through_crash_swap_upgrade_and_rollback(
    guest, lab, tmp_path, workload_type, connect_disk, wait_for_paths
):
    # Controller a owns the workload's volume. The other one stays on controller b.
    lab.create(volumes=2, volume_size="256MiB", host_iqn=HOST_IQN, host_nqn=nvme_initiator.HOST_NQN)
    workload = workload_type(guest, connect_disk(guest, lab))
    guest.start_all_cpus()
    workload.start_io()

    for recovery in ["restart", "replace"]:
        lab.inject_fault("kill", "a")
        workload.wait_for_progress()
        lab.inject_fault(recovery, "a")
        lab.wait_until_balanced()
        wait_for_paths(guest, lab)
    for arguments in [["start", pack_image(tmp_path)], ["rollback"]]:
        lab.run_command("upgrade", *arguments, "--wait")
        workload.wait_for_progress()

    workload.stop_and_verify()
    assert KERNEL_ERROR_PATTERN.findall(guest.run_command("dmesg")) == []
    assert lab.get_status()["takeover_count"] >= 2


@pytest.mark.slow
@pytest.mark.parametrize(("cpu_count", "has_nvme_rules"), [(2, False)])
@pytest.mark.parametrize(
    ("connect_disk", "wait_for_paths"),
    [
        (connect_iscsi_disk, iscsi_initiator.wait_for_all_paths),
        (connect_nvme_disk, wait_for_nvme_paths),
    ],
    ids=["iscsi", "nvme"],
)
def test_database_survives_two_drive_failures_and_a_swap(guest, lab, connect_disk, wait_for_paths):
    # The cache is smaller than the database, so its pages come from the drives.
    lab.create(
        drive_size="2GiB",
        volumes=2,
        volume_size="512MiB",
        cache_size="16MiB",
        host_iqn=HOST_IQN,
        host_nqn=nvme_initiator.HOST_NQN,
    )
    lab.wait_until_balanced()
    lab.run_job("fill", "filename=vol2 rw=write bs=128k")
    workload = PostgresWorkload(guest, connect_disk(guest, lab))
    guest.start_all_cpus()
    workload.start_io()

    lab.set_drive_rate("1MB")  # The rebuild then outlasts the swap.
    lab.inject_fault("remove-drive", "3")
    lab.inject_fault("hang-drive", "16")
    workload.wait_for_progress()
    lab.wait_until_drives_are_out_of_use([3, 16])
    lab.inject_fault("kill", "a")
    workload.wait_for_progress()
    lab.inject_fault("replace", "a")
    assert lab.wait_until_balanced()["pool"]["rebuild"] is not None
    wait_for_paths(guest, lab)
    workload.wait_for_progress()
    lab.set_drive_rate("0")
    lab.wait_until_protected()

    # Without two more drives, the verification depends on the rebuilt data.
    for index in ("4", "17"):
        lab.inject_fault("remove-drive", index)
    workload.wait_for_progress()
    workload.stop_and_verify()
    assert KERNEL_ERROR_PATTERN.findall(guest.run_command("dmesg")) == []
    lab.wait_until_protected()
    assert lab.run_json("pool", "scrub", "--wait")["scrub"]["lost_pages"] == 0


def wait_for_nvme_disk(guest, nsid):
    command = f"cat /sys/class/nvme-subsystem/*/nvme*n*/nsid | grep -cx {nsid} || true"
    wait_until(lambda: int(guest.run_command(command)) > 0, f"namespace {nsid}")
    disk = nvme_initiator.find_disk(guest, nsid)
    wait_until(lambda: guest.run_command(f"[ -b {disk} ] && echo found || true"), disk)
    return disk


@pytest.mark.slow
@pytest.mark.parametrize(("cpu_count", "has_nvme_rules"), [(2, False)])
def test_database_recovers_from_snapshots_that_were_taken_through_a_crash(guest, lab):
    # Controller a owns the data, and b the write-ahead log.
    lab.create(volumes=2, volume_size="256MiB", host_nqn=nvme_initiator.HOST_NQN)
    lab.wait_until_balanced()
    workload = PostgresWorkload(guest, connect_nvme_disk(guest, lab), wait_for_nvme_disk(guest, 2))
    guest.start_all_cpus()
    workload.start_io()

    expected_counts = {}
    for name, fault in [("before", None), ("during", "kill"), ("rejoining", "restart")]:
        workload.wait_for_progress()
        first_count = workload.count_transactions()
        with ThreadPoolExecutor() as executor:
            snapshot = executor.submit(lab.run_command, "snapshot", "create", name, "vol1", "vol2")
            if fault:
                lab.inject_fault(fault, "a")
            snapshot.result()
        # Each of the two clients can have a commit that is durable, and not yet visible.
        expected_counts[name] = range(first_count, workload.count_transactions() + 3)
    lab.wait_until_balanced()

    for name, counts in expected_counts.items():
        clones = [
            lab.run_json("volume", "clone", f"{volume}@{name}", f"{volume}-{name}")
            for volume in ("vol1", "vol2")
        ]
        disks = [wait_for_nvme_disk(guest, clone["nsid"]) for clone in clones]
        assert workload.verify_copy(*disks) in counts, name
    workload.stop_and_verify()
    assert KERNEL_ERROR_PATTERN.findall(guest.run_command("dmesg")) == []


@pytest.mark.duration(seconds=50)
def test_host_follows_volume_changes(guest, lab):
    lab.create(volumes=1, block_size=512, host_iqn=HOST_IQN)
    guest.forward_portals(list_portals(lab))
    log_in_to_all_portals(guest, lab)
    assert guest.run_command("cat /sys/kernel/rcu_expedited").strip() == "1"

    lab.run_command("volume", "create", "added", "--size", "16MiB")
    iscsi_initiator.wait_for_all_paths(guest, lab)
    disk = list_disks(guest)[1]
    lab.run_command("volume", "resize", "added", "--size", "32MiB")
    guest.run_command(f"""
        until [ "$(blockdev --getsize64 {disk})" = {32 << 20} ]; do sleep 0.5; done
        dd if=/dev/urandom of=/tmp/expected bs=1M count=1
        dd if=/tmp/expected of={disk} bs=1M seek=31 oflag=direct
        dd if={disk} bs=1M skip=31 iflag=direct | cmp /tmp/expected -
    """)


@pytest.mark.duration(seconds=30)
def test_session_recovers_from_a_restart_at_each_login_step(guest, lab, tmp_path):
    lab.create(volumes=1, host_iqn=HOST_IQN)
    secret_path = tmp_path / "secret"
    secret_path.touch(mode=0o600)
    secret_path.write_text(secrets.token_hex(8))
    lab.run_command("host", "set-chap", "host1", "--user=db", "--secret-file", secret_path)
    with LoginProxy(list_portals(lab)[0]) as proxy:
        guest.forward_portals([proxy.portal])
        start_iscsid(guest)
        guest.run_command(f"""
            iscsiadm -m node -T {lab.get_status()["iqn"]} -p {proxy.portal},1 -o new
            iscsiadm -m node -o update -n node.session.auth.authmethod -v CHAP \\
              -n node.session.auth.username -v db \\
              -n node.session.auth.password -v {secret_path.read_text()} \\
              -n 'node.conn[0].iscsi.HeaderDigest' -v CRC32C
            iscsiadm -m node --login
            until [ -e /dev/sda ]; do sleep 0.5; done
        """)
        has_restarted = threading.Event()

        def restart_during_login():
            restart_controller(lab, "a")
            has_restarted.set()

        # The responses carry the method, the challenge, the verdict and the operational keys.
        for response_index in range(4):
            has_restarted.clear()
            proxy.interrupt_login(response_index, restart_during_login)
            restart_controller(lab, "a")
            assert has_restarted.wait(timeout=180)
            guest.run_command("""
                dd if=/dev/urandom of=/tmp/expected bs=64k count=1
                dd if=/tmp/expected of=/dev/sda bs=64k oflag=direct
                dd if=/dev/sda bs=64k count=1 iflag=direct | cmp /tmp/expected -
            """)
