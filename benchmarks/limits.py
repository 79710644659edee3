#!/usr/bin/python3
"""Measures an array at its limits: 1,024 volumes, 256 hosts and 65,536 snapshots of volumes.

`commands` times listings, changes and restarts. `crash` compares the longest wait of a crash under
the reference load with 96 volumes and 60 hosts, with 1,024 volumes, and with 256 hosts.
"""

import math
import resource
import statistics
import subprocess
import time
from collections import defaultdict

from command_line import run_measurements, run_program
from targets import MAX_HOST_COUNT, Lab, LabOptions, read_cpu_seconds, start_lab, wait_until
from workloads import ArraySpec

MAX_VOLUME_COUNT = 1024
MAX_ARRAY_HOST_COUNT = 256
SNAPSHOTS_PER_VOLUME = 64
REPEAT_COUNT = 5
# The cycle adds one volume, one host and one snapshot, and leaves the array as it was.
COMMANDS = [
    "volume create extra --size 1GiB --force",
    "status",
    "volume list",
    "volume resize extra --size 2GiB",
    "host add extra --iqn iqn.2025-01.example.dyad:extra",
    "host map extra --all --force",
    "host list",
    "--json host list",
    "host remove extra",
    "snapshot create extra extra",
    "snapshot list",
    "snapshot delete extra",
    "drive list",
    "upgrade status",
    "volume delete extra --now",
]
CRASH_SIZES = [(96, 60), (MAX_VOLUME_COUNT, 60), (96, MAX_ARRAY_HOST_COUNT)]


def fill_array(lab: Lab, scale: float) -> None:
    """Maps every volume to every host. The added hosts use iSCSI, and list their volumes."""
    names = [volume["name"] for volume in lab.query_json("volume", "list")["volumes"]]
    for index in range(math.ceil(scale * (MAX_ARRAY_HOST_COUNT - MAX_HOST_COUNT - 1))):
        lab.run_cli("host", "add", f"db{index}", "--iqn", f"iqn.2025-01.example.dyad:db{index}")
        lab.run_cli("host", "map", f"db{index}", *names)
    for index in range(math.ceil(scale * SNAPSHOTS_PER_VOLUME)):
        lab.run_cli("snapshot", "create", f"all{index}", *names)


def read_total_cpu_seconds(lab: Lab) -> float:
    """Returns the CPU time of both controllers and of all finished commands."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    controller_seconds = read_cpu_seconds([lab.get_controller_id(slot) for slot in "ab"])
    return usage.ru_utime + usage.ru_stime + controller_seconds


def time_commands(lab: Lab) -> None:
    durations_ms = defaultdict(list)
    cpu_ms: dict[str, float] = defaultdict(float)
    for command in REPEAT_COUNT * COMMANDS:
        start_cpu_seconds, start_time = read_total_cpu_seconds(lab), time.monotonic()
        lab.run_cli(*command.split())
        durations_ms[command].append(1000 * (time.monotonic() - start_time))
        cpu_ms[command] += 1000 * (read_total_cpu_seconds(lab) - start_cpu_seconds) / REPEAT_COUNT
    print("command: median; worst; CPU time, in ms")
    for command, values in durations_ms.items():
        name = command.split(" extra")[0]
        print(f"{name}: {statistics.median(values):.0f}; {max(values):.0f}; {cpu_ms[command]:.0f}")


def is_redundant(lab: Lab) -> bool:
    program = lab.options.build_directory / "bin/dyad"
    result = subprocess.run([program, "--array", lab.directory, "status"], capture_output=True)
    return b" redundant" in result.stdout


def measure_commands(options: LabOptions, scale: float) -> None:
    volume_count = math.ceil(scale * (MAX_VOLUME_COUNT - 1))
    spec = ArraySpec(math.ceil(6 * scale), volume_count, volume_mib=16384, cache_mib=256)
    with start_lab(options, spec) as lab:
        fill_array(lab, scale)
        time_commands(lab)
        lab.run_cli("lab", "down", lab.directory)
        start_time = time.monotonic()
        lab.run_cli("lab", "up", lab.directory)
        wait_until(lambda: is_redundant(lab), "the array to be redundant")
        print(f"start of all nodes: {1000 * (time.monotonic() - start_time):.0f}")


def measure_crashes(options: LabOptions, scale: float) -> None:
    for volume_count, host_count in CRASH_SIZES:
        print(f"{volume_count} volumes, {host_count} hosts", flush=True)
        subprocess.run(
            [
                options.build_directory / "bin/dyad",
                *["lab", "benchmark", "--events=crash", "--cycles=5", "--event-duration=1s"],
                "--no-fill",
                f"--scale={scale}",
                f"--volumes={volume_count}",
                f"--hosts={host_count}",
                f"--data-dir={options.memory_directory}",
                *options.flags,
            ],
            check=True,
        )


def main() -> None:
    measurements = {"commands": measure_commands, "crash": measure_crashes}
    run_measurements(__doc__, measurements)


if __name__ == "__main__":
    run_program(main)
