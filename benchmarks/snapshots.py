#!/usr/bin/python3
"""Measures the snapshot commands at the array's limits, and what hosts wait for them."""

import math
import statistics
import time
from collections import defaultdict

from command_line import run_measurements, run_program
from hosts import HostSet
from targets import Lab, LabOptions, start_lab
from workloads import DESTAGING_ARRAY, SKEWED, ArraySpec, HostGroup

MAX_SNAPSHOT_COUNT = 65_536
REPEAT_COUNT = 10


def time_command(lab: Lab, command: str) -> float:
    start_time = time.monotonic()
    lab.run_cli(*command.split())
    return 1000 * (time.monotonic() - start_time)


def format_durations(durations_ms: list[float]) -> str:
    return f"median {statistics.median(durations_ms):.0f} ms, worst {max(durations_ms):.0f} ms"


def list_volume_names(lab: Lab) -> str:
    return " ".join(volume["name"] for volume in lab.query_json("volume", "list")["volumes"])


def measure_commands(options: LabOptions, scale: float) -> None:
    spec = ArraySpec(math.ceil(6 * scale), 1023, 16384, cache_mib=256)
    with start_lab(options, spec) as lab:
        all_volumes = list_volume_names(lab)
        for index in range(MAX_SNAPSHOT_COUNT // 1024 - 1):
            lab.run_cli("snapshot", "create", f"old{index}", *all_volumes.split())
        commands = {
            "create, one volume": "snapshot create one vol1",
            "create, all volumes": f"snapshot create all {all_volumes}",
            "list, one volume": "snapshot list vol1",
            "list, all volumes": "snapshot list",
            "clone": "volume clone vol1@one copy --force",
            "erase the clone": "volume delete copy --now --force",
            "restore, one volume": "snapshot restore one",
            "delete, one volume": "snapshot delete one",
            "delete, all volumes": "snapshot delete all",
        }
        durations_ms = defaultdict(list)
        for _ in range(REPEAT_COUNT):
            for name, command in commands.items():
                durations_ms[name].append(time_command(lab, command))
    for name, values in durations_ms.items():
        print(f"{name}: {format_durations(values)}")


def measure_waits(options: LabOptions, scale: float) -> None:
    host_count = math.ceil(60 * scale)
    job = f"{SKEWED} iodepth=128 rate_iops=1000,1500 rate_process=poisson time_based"
    with start_lab(options, DESTAGING_ARRAY.apply_scale(scale)) as lab:
        cases = {"no snapshot": "", "one volume": "vol1", "all volumes": list_volume_names(lab)}
        for name, volumes in 3 * list(cases.items()):
            program = options.build_directory / "bin/dyad-host"
            with HostSet(program, lab, lab.select_host_cpus()) as hosts:
                hosts.start_group(HostGroup(host_count, f"{job} runtime=5s"))
                hosts.wait_until_ready()
                durations_ms = []
                for _ in range(REPEAT_COUNT if volumes else 0):
                    time.sleep(0.2)
                    durations_ms.append(time_command(lab, f"snapshot create new {volumes}"))
                    lab.run_cli("snapshot", "delete", "new")
                wait_ms = max(summary["longest_wait_ms"] for summary in hosts.collect_summaries())
            command = f"; the command: {format_durations(durations_ms)}" if volumes else ""
            print(f"{name}: longest wait {wait_ms:.1f} ms{command}", flush=True)


def main() -> None:
    measurements = {"commands": measure_commands, "waits": measure_waits}
    run_measurements(__doc__, measurements)


if __name__ == "__main__":
    run_program(main)
