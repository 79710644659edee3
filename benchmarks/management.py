#!/usr/bin/python3
"""Measures an idle array, controller memory, the CLI on a full array, and dyad check."""

import math
import re
import statistics
import time
from pathlib import Path

from command_line import run_measurements, run_program
from hosts import HostSet
from targets import Lab, LabOptions, read_cpu_seconds, start_lab
from workloads import CACHED_ARRAY, MIXED, SKEWED, ArraySpec, HostGroup

MIB_PER_TIB = 1024 * 1024
REFERENCE_OPERATION_COUNT = 150_000 * 600  # Ten minutes of the reference load.
CLI_COMMANDS = [
    "volume create extra --size 1GiB --owner a",
    "status",
    "volume list",
    "volume resize extra --size 2GiB",
    "volume move extra b",
    "host add extra --nqn nqn.2025-01.example.dyad:extra",
    "host map extra --all",
    "host list",
    "host unmap extra extra",
    "host remove extra",
    "upgrade status",
    "controller drain a",
    "controller rejoin a",
    "volume delete extra",
]


def read_controller_mib(lab: Lab) -> float:
    """Returns the larger controller's resident memory, without its cache file on tmpfs."""
    statuses = [Path(f"/proc/{lab.get_controller_id(slot)}/status").read_text() for slot in "ab"]
    pattern = re.compile(r"^(?:RssAnon|RssFile|VmPTE):\s+(\d+)", re.MULTILINE)
    return max(sum(map(int, pattern.findall(status))) for status in statuses) / 1024


def start_hosts(lab: Lab, spec: ArraySpec, group: HostGroup) -> HostSet:
    program = lab.options.build_directory / "bin/dyad-host"
    hosts = HostSet(program, lab, lab.select_host_cpus())
    hosts.start_group(group)
    return hosts


def measure_idle_array(options: LabOptions, scale: float) -> None:
    seconds = max(1, 20 * scale)
    spec = ArraySpec(math.ceil(6 * scale), volume_count=96, volume_mib=16384, cache_mib=256)
    with start_lab(options, spec) as lab:
        process_ids = [lab.get_process_id(node) for node in ("a", "b", "enclosure")]
        process_ids += [lab.get_controller_id(slot) for slot in "ab"]
        start_cpu_seconds = read_cpu_seconds(process_ids)
        time.sleep(seconds)
        cpu_percent = 100 * (read_cpu_seconds(process_ids) - start_cpu_seconds) / seconds
        print(f"idle: {cpu_percent:.2f}% of a core, {read_controller_mib(lab):.0f} MiB")


def measure_memory(options: LabOptions, scale: float) -> None:
    cache_mib = math.ceil(8192 * scale)
    spec = ArraySpec(math.ceil(6 * scale), 96, volume_mib=2 * MIB_PER_TIB, cache_mib=cache_mib)
    jobs = {"4 KiB": "iodepth=128", "4 KiB to 4 MiB": "bsrange=4k-4m iodepth=8"}
    with start_lab(options, spec) as lab:
        for name, job in jobs.items():
            limits = f"size={3 * cache_mib // 2 + 384}m time_based runtime={math.ceil(15 * scale)}"
            group = HostGroup(math.ceil(60 * scale), f"{MIXED} {job} {limits}")
            peak_mib = 0.0
            with start_hosts(lab, spec, group) as hosts:
                while any(process.poll() is None for process in hosts.processes):
                    peak_mib = max(peak_mib, read_controller_mib(lab))
                    time.sleep(0.1)
                hosts.collect_summaries()
            print(f"memory with cache_mib={cache_mib}, requests of {name}: {peak_mib:.0f} MiB")


def measure_cli(options: LabOptions, scale: float) -> None:
    spec = ArraySpec(math.ceil(6 * scale), math.ceil(1023 * scale), 16384, cache_mib=256)
    durations_ms: dict[str, list[float]] = {command: [] for command in CLI_COMMANDS}
    with start_lab(options, spec) as lab:
        for command in 5 * CLI_COMMANDS:
            start_time = time.monotonic()
            lab.run_cli(*command.split())
            durations_ms[command].append(1000 * (time.monotonic() - start_time))
    for command, values in durations_ms.items():
        name = " ".join(command.split()[:2])
        print(f"{name}: median {statistics.median(values):.0f} ms, worst {max(values):.0f} ms")


def measure_check(options: LabOptions, scale: float) -> None:
    spec = CACHED_ARRAY.apply_scale(scale)
    host_count = math.ceil(60 * scale)
    count = round(scale * REFERENCE_OPERATION_COUNT / 60)
    with start_lab(options, spec) as lab:
        job = f"{SKEWED} iodepth=32 io_size={4 * count}k"
        group = HostGroup(host_count, job, f"--history={lab.directory.parent}/{{index}}.history")
        with start_hosts(lab, spec, group) as hosts:
            hosts.collect_summaries()
        for _ in range(3):
            start_time = time.monotonic()
            lab.run_cli("check", *lab.directory.parent.glob("*.history"))
            print(
                f"check of {host_count * count} operations: {time.monotonic() - start_time:.1f} s"
            )


def main() -> None:
    measurements = {
        "idle": measure_idle_array,
        "memory": measure_memory,
        "cli": measure_cli,
        "check": measure_check,
    }
    run_measurements(__doc__, measurements)


if __name__ == "__main__":
    run_program(main)
