"""Measures a quiet volume beside a flooded one, and a resync at each priority.

It needs about 24 cores and 48 GiB of memory: python3 tests/measure_sharing.py
"""

import argparse
import json
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from lab_harness import Lab, run_program

FLOODS = {
    "4 KiB x 128": "rw=randwrite bs=4k iodepth=128",
    "256 KiB x 8": "rw=write bs=256k iodepth=8",
}


@contextmanager
def start_lab(**options):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        lab = Lab(Path(directory) / "lab")
        try:
            lab.create(**options)
            yield lab
        finally:
            lab.stop("--remove", check=False)


def run_summarized_job(lab, name, job_options):
    command, _ = lab.write_job(name, f"{job_options} rate_process=poisson time_based")
    return json.loads(run_program(*command, "--json").stdout)


def print_quiet_waits(lab, label, arguments):
    # The flooded volume is vol1. Both of these are on its controller.
    quiet_volumes = {"its core": f"vol{2 * arguments.cores + 1}", "another core": "vol3"}
    job = f"rw=randrw size=64m iodepth=16 rate_iops=800,1200 runtime={arguments.runtime}"
    results = [
        f"{placement} {run_summarized_job(lab, 'quiet', f'filename={name} {job}')['p99_ms']:.3f}"
        for placement, name in quiet_volumes.items()
    ]
    dirty_mib = lab.get_status()["dirty_bytes"] >> 20
    print(f"{label}: p99 in ms on {', on '.join(results)}; {dirty_mib} MiB dirty", flush=True)


def measure_noisy_neighbor(arguments):
    def is_cache_full(status):
        # Each shard keeps 4 MiB that other shards cannot use.
        return status["dirty_bytes"] > 0.9 * (status["cache_bytes"] - arguments.cores * (4 << 20))

    cache_mib = 1024 // arguments.scale_down
    with start_lab(
        cores=arguments.cores,
        volumes=2 * arguments.cores + 2,
        volume_size=f"{8 * cache_mib}MiB",
        cache_size=f"{cache_mib}MiB",
        drive_write_rate=f"{500 // arguments.scale_down}MB",
    ) as lab:
        for index in range(arguments.repeats):
            lab.wait_for_status(lambda status: status["dirty_bytes"] == 0, "an empty cache")
            print_quiet_waits(lab, "alone", arguments)
            for flood_index, (name, job) in enumerate(FLOODS.items()):
                with lab.run_load(f"flood-{index}-{flood_index}", f"filename=vol1 {job}"):
                    lab.wait_for_status(is_cache_full, "a full cache")
                    print_quiet_waits(lab, name, arguments)
                    lab.run_command("volume", "limit", "vol1", "--bandwidth=100MB")
                    print_quiet_waits(lab, f"{name} at 100 MB/s", arguments)
                    lab.run_command("volume", "limit", "vol1", "--bandwidth=none")


def measure_resync(arguments):
    # The volumes fit below the destage threshold, so all their data stays dirty.
    volume_mib, rate = 240 // arguments.scale_down, 10_000 // arguments.scale_down
    job = f"rw=randrw iodepth=128 rate_iops={2 * rate},{3 * rate} rate_process=poisson"
    with (
        start_lab(
            cores=arguments.cores,
            volumes=16,
            drive_write_rate="250MB",
            volume_size=f"{volume_mib}MiB",
            cache_size=f"{34 * volume_mib}MiB",
        ) as lab,
        lab.run_load("load", job),
    ):
        lab.run_job("fill", "rw=write bs=64k iodepth=8")
        for priority in ["low", "normal", "high"] * arguments.repeats:
            lab.run_command("controller", "resync-priority", priority)
            lab.run_job("fill", "rw=write bs=64k iodepth=8")
            lab.inject_fault("kill", "b")
            lab.wait_for_state("solo")
            lab.inject_fault("replace", "b")
            status = lab.wait_for_status(lambda status: status["mirror_connected"], "a session")
            dirty_mib = status["dirty_bytes"] >> 20
            start_time = time.monotonic()
            lab.wait_for_state("redundant")
            duration = time.monotonic() - start_time
            print(f"{priority}: {dirty_mib} MiB resynced in {duration:.2f} s", flush=True)
            lab.wait_until_balanced()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4, help="of each controller; at least 2")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--runtime", default="3s", help="of each measurement of the quiet volume")
    parser.add_argument("--scale-down", type=int, default=1, help="divides sizes and rates")
    arguments = parser.parse_args()
    measure_noisy_neighbor(arguments)
    measure_resync(arguments)


if __name__ == "__main__":
    main()
