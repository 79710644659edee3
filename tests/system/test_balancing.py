"""Host connections move between I/O threads, and partitions between the controllers."""

import re
import subprocess
from contextlib import ExitStack

import pytest

from api_harness import send_request
from conformance.iscsi.client import HOST_IQN, get_portal
from lab_harness import BUILD_DIRECTORY, DYAD, run_program, wait_until

# Every load counts as high, so the tests do not need a saturated core.
OPTIONS = {
    "drive_size": "2GiB",
    "cores": 2,
    "setting": "balance_threshold_percent=0",
}


def wait_for_moves(lab, slot, move_count):
    def count_moves():
        metrics = send_request(lab, slot, "GET", "/metrics")[1].decode()
        return int(re.search(r"^dyad_connection_moves_total\S* (\d+)", metrics, re.MULTILINE)[1])

    expected_count = count_moves() + move_count
    wait_until(lambda: count_moves() >= expected_count, f"{move_count} moves on {slot}")


def get_owners(status):
    return [volume["owner"] for volume in status["volumes"]]


@pytest.mark.duration(seconds=20)
def test_nvme_queues_move_under_load_and_faults(lab):
    lab.create(**OPTIONS)
    job = "rw=randrw bssplit=4k/90:128k/10 iodepth=4 numjobs=4 rate_iops=150"
    job += " file_service_type=zipf:5 hot_set_period=700ms"
    flags = ("--io-queues=4", "--path-policy=all-paths", "--data-digest", "--seed=1")
    with lab.run_load("load", job, *flags) as history:
        for slot, partner, fault in (("a", "b", "restart"), ("b", "a", "replace")):
            lab.wait_until_balanced()
            wait_for_moves(lab, slot, 4)
            lab.inject_fault("kill", slot)
            wait_for_moves(lab, partner, 4)
            lab.inject_fault(fault, slot)
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))


def test_iscsi_sessions_leave_the_thread_of_their_volume(lab):
    lab.create(volumes=1, volume_size="64MiB", block_size=512, host_iqn=HOST_IQN, **OPTIONS)
    status = lab.wait_until_balanced()
    portal = get_portal(status, "a")
    # It checks each read, and exits if a session closes.
    command = [BUILD_DIRECTORY / "test/iscsi_load", portal, HOST_IQN, status["iqn"], "0", "8", "2"]
    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(process.terminate)
        wait_for_moves(lab, "a", 1)
        lab.wait_for_writes(10_000)
        assert process.poll() is None


def test_a_busy_partition_moves_unless_it_is_pinned(lab):
    lab.create(**OPTIONS)
    assert get_owners(lab.wait_until_balanced()) == ["a", "b", "a", "b"]
    for name in ("vol1", "vol3"):
        assert lab.run_json("volume", "move", name, "a")["pinned"]
    job = "rw=randwrite bs=16k iodepth=8 rate_iops=1000 filename=vol1:vol3"
    with lab.run_load("load", job) as history:
        assert not lab.run_json("volume", "move", "vol3", "auto")["pinned"]
        status = lab.wait_for_status(lambda status: get_owners(status)[2] == "b", "vol3 to move")
        assert get_owners(status) == ["a", "b", "b", "b"]
        lab.wait_for_writes(500)
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))
