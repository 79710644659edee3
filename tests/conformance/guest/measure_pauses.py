"""Prints the longest I/O latency that a Linux guest sees in each kind of controller failure."""

import argparse
import json
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from conformance.guest.guest_image import KERNEL_METAPACKAGES, build_guest_image
from conformance.guest.linux_guest import Guest
from conformance.guest.nvme_initiator import (
    CONNECT_OPTIONS,
    HOST_NQN,
    IO_TIMEOUT_MS,
    connect_all,
    find_disk,
    list_live_paths,
    start_path_monitor,
    wait_for_all_paths,
)
from lab_harness import CURRENT_IMAGE, PREVIOUS_IMAGE, Lab

DEFAULT_IO_TIMEOUT_MS = 30_000
# The arguments of `dyad lab fault` that start and end each fault.
FAULTS = {
    "crash": (["kill", "a"], ["restart", "a"]),
    "hang": (["pause", "a"], ["resume", "a"]),
    "cut": (["cut", "hosts-a"], ["heal"]),
}
EVENTS = ["none", *FAULTS, "upgrade"]


def wait_for_writes(guest: Guest) -> None:
    guest.run_command("""
        read_written_kib() { set -- $(grep pgpgout /proc/vmstat); written_kib=$2; }
        read_written_kib
        expected_kib=$((written_kib + 400))
        read pid </run/fio.pid
        while [ $written_kib -lt $expected_kib ]; do
          [ -e /proc/$pid/exe ] || { cat /run/fio.json; exit 1; }
          sleep 0.5
          read_written_kib
        done
    """)


def measure_latency_ms(
    guest: Guest, disks: str, queue_depth: int, run_event: Callable[[], None]
) -> float:
    """Returns the longest write latency on disks, a colon-separated list, around run_event."""
    # With disk_util, fio searches sysfs for each path, which takes minutes for 96 volumes.
    guest.run_command(f"""
        fio --name=pause --thread --filename={disks} --rw=randwrite --direct=1 \\
          --invalidate=0 --disk_util=0 \\
          --ioengine=psync --numjobs={queue_depth} --rate_iops={max(1, 120 // queue_depth)} \\
          --time_based --runtime=1h --group_reporting --output-format=json >/run/fio.json 2>&1 &
        echo $! >/run/fio.pid
    """)
    wait_for_writes(guest)
    time.sleep(random.uniform(0, 1.3))  # Varies the phase of the kernel's request timer.
    run_event()
    time.sleep(1)
    wait_for_writes(guest)
    output = guest.run_command("""
        read pid </run/fio.pid
        kill $pid
        while [ -e /proc/$pid/exe ]; do sleep 0.2; done
        cat /run/fio.json
    """)
    (job,) = json.loads(output[output.index("{") :])["jobs"]
    if job["error"] != 0:
        raise RuntimeError(f"fio failed with error={job['error']}")
    return job["write"]["lat_ns"]["max"] / 1e6


def measure_pause_ms(guest: Guest, lab: Lab, event: str, queue_depth: int) -> float:
    """Runs event under load on a volume of controller a, and then reverses it."""
    nsid = next(item["nsid"] for item in lab.get_status()["volumes"] if item["owner"] == "a")

    def run_event() -> None:
        if event == "upgrade":
            lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
        elif event in FAULTS:
            lab.inject_fault(*FAULTS[event][0])

    pause_ms = measure_latency_ms(guest, find_disk(guest, nsid), queue_depth, run_event)
    if event == "upgrade":
        lab.run_command("upgrade", "rollback", "--wait")
    elif event in FAULTS:
        lab.inject_fault(*FAULTS[event][1])
    return pause_ms


def measure_events(guest: Guest, lab: Lab, arguments: argparse.Namespace) -> None:
    guest.start_all_cpus()
    if not arguments.linux_defaults and not arguments.no_monitor:
        start_path_monitor(guest)
    connect_all(guest, lab, "" if arguments.linux_defaults else arguments.connect_options)
    io_timeout_ms = DEFAULT_IO_TIMEOUT_MS if arguments.linux_defaults else IO_TIMEOUT_MS
    guest.run_command(f"udevadm settle; {arguments.guest_command}")
    for event in arguments.events:
        pauses_ms = []
        for _ in range(arguments.cycles):
            lab.wait_until_balanced()
            wait_for_all_paths(guest, lab, io_timeout_ms)
            pauses_ms.append(round(measure_pause_ms(guest, lab, event, arguments.queue_depth)))
        print(f"{event}: longest latency per cycle in ms: {sorted(pauses_ms)}", flush=True)


def print_diagnostics(guest: Guest, lab: Lab) -> None:
    lab.print_log_tails()
    print(lab.run_command("status", check=False).stdout)
    print(guest.console_log.read_text(errors="replace"))
    print(list_live_paths(guest))
    print(guest.run_command("ps; cat /run/fio.json"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kernel", choices=KERNEL_METAPACKAGES, default="6.12")
    parser.add_argument("--events", choices=EVENTS, nargs="+", default=EVENTS)
    parser.add_argument("--cycles", type=int, default=5)
    parser.add_argument("--queue-depth", type=int, default=4)
    parser.add_argument("--linux-defaults", action="store_true", help="omit the host settings")
    parser.add_argument("--no-monitor", action="store_true", help="omit dyad-nvme-monitor")
    parser.add_argument("--connect-options", default=CONNECT_OPTIONS)
    parser.add_argument(
        "--guest-command", default="", help="runs in the guest once it is connected"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        image = build_guest_image(arguments.kernel, directory, not arguments.linux_defaults)
        lab = Lab(directory / "lab")
        try:
            lab.create(volumes=2, host_nqn=HOST_NQN, firmware=PREVIOUS_IMAGE, link_faults=True)
            with Guest(image, directory / "console.log", cpu_count=2) as guest:
                try:
                    measure_events(guest, lab, arguments)
                except (AssertionError, RuntimeError):
                    print_diagnostics(guest, lab)
                    raise
        finally:
            lab.stop("--remove", check=False)


if __name__ == "__main__":
    main()
