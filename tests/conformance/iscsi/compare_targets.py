"""Prints the CPU cost of an operation over iSCSI, over NVMe, and on another iSCSI target."""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from conformance.iscsi.client import HOST_IQN, get_portal
from lab_harness import BUILD_DIRECTORY, Lab

# Connections, and the queue depth of each.
SHAPES = [(1, 128), (60, 3)]


def read_cpu_seconds(pids: list[int]) -> float:
    statuses = [Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split() for pid in pids]
    return sum(int(fields[11]) + int(fields[12]) for fields in statuses) / os.sysconf("SC_CLK_TCK")


def measure_interval(
    wait_for_count: Callable[[], int], pids: list[int], seconds: int
) -> tuple[float, float]:
    """Returns op/s, and CPU microseconds per operation. wait_for_count takes a second."""
    samples = [
        (wait_for_count(), read_cpu_seconds(pids), time.monotonic()) for _ in range(seconds + 1)
    ]
    count, cpu_seconds, duration = (
        end - start for start, end in zip(samples[0], samples[-1], strict=True)
    )
    return count / duration, 1e6 * cpu_seconds / count


def measure_iscsi(
    unit: list[str], pids: list[int], shape: tuple[int, int], seconds: int
) -> tuple[float, float]:
    portal, target_iqn, lun = unit
    command = [
        BUILD_DIRECTORY / "test/iscsi_load",
        portal,
        HOST_IQN,
        target_iqn,
        lun,
        *map(str, shape),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        try:
            return measure_interval(lambda: int(load.stdout.readline()), pids, seconds)
        finally:
            load.terminate()


def measure_nvme(
    lab: Lab, pids: list[int], shape: tuple[int, int], seconds: int
) -> tuple[float, float]:
    def wait_for_count() -> int:
        time.sleep(1)
        controller = lab.get_status()["controllers"][0]
        return controller["read_count"] + controller["write_count"]

    job = f"filename=vol3 rw=randrw rwmixwrite=60 bs=4k numjobs={shape[0]} iodepth={shape[1]}"
    with lab.run_load(f"load-{time.monotonic_ns()}", job, f"--io-queues={shape[0]}"):
        return measure_interval(wait_for_count, pids, seconds)


def compare_targets(lab: Lab, arguments: argparse.Namespace) -> None:
    status = lab.wait_until_balanced()
    # Controller a owns both vol1, for iSCSI, and vol3, for NVMe.
    lab.run_job("fill", "filename=vol3 rw=write bs=4k iodepth=32")
    processes = [process for slot in "ab" for process in lab.list_processes(slot)]
    pids = [process.pid for process in processes]
    targets = {
        "iSCSI": (measure_iscsi, [get_portal(status, "a"), status["iqn"], "0"], pids),
        "NVMe": (measure_nvme, lab, pids),
    }
    if arguments.peer:
        targets["peer"] = (measure_iscsi, arguments.peer[:3], [int(arguments.peer[3])])
    for shape in SHAPES:
        results = {name: [] for name in targets}
        for _ in range(arguments.repeats):
            for name, (measure, target, target_pids) in targets.items():
                results[name].append(measure(target, target_pids, shape, arguments.seconds))
        for name, samples in results.items():
            rates, costs = zip(*samples, strict=True)
            print(
                f"{shape[0]} x {shape[1]} {name}: {statistics.median(rates):.0f} op/s, "
                f"{statistics.median(costs):.2f} us/op ({min(costs):.2f} to {max(costs):.2f})",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--peer",
        nargs=4,
        metavar=("PORTAL", "IQN", "LUN", "PID"),
        help="a target on this machine; the first 64 MiB of its LUN are overwritten",
    )
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        lab = Lab(Path(directory) / "lab")
        try:
            lab.create(
                volumes=3,
                volume_size="64MiB",
                block_size=512,
                cache_size="512MiB",
                cores=1,
                host_iqn=HOST_IQN,
                cache_dir="/dev/shm",
                drive_dir="/dev/shm",
            )
            compare_targets(lab, arguments)
        finally:
            lab.stop("--remove", check=False)


if __name__ == "__main__":
    main()
