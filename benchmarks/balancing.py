#!/usr/bin/python3
"""Measures the op/s of closed-loop, skewed traffic at format level 4, with and without balancing.

A row also has the load of each I/O thread of controller a and of controller b, in percent.
It needs 32 idle CPUs.
"""

import argparse
import json
import tempfile
from dataclasses import dataclass
from pathlib import Path

from command_line import run_program
from trace_waits import Interval, add_trace_arguments, list_event_loads, trace_scenario

SCENARIO_TEMPLATE = '''
steps = [{{ do = "run {settle_seconds}s" }}, {{ do = "run 2s", name = "measured" }}]
[array]
cores = {case.shard_count}
setting = ["cores = {case.thread_count}", "balance_threshold_percent = {case.threshold_percent}"]
volume_size = "16MiB"
cache_size = "2GB"
drive_write_rate = 0
[load]
hosts = 24
prefill = true
job_text = """
[load]
rw=randrw
bs=4k
iodepth=64
norandommap
time_based
runtime=1h
{traffic}
"""
'''
TRAFFIC = {
    "one-volume": "filename=vol1",
    "one-controller": "filename=vol1:vol3:vol5:vol7:vol9:vol11",
    "zipf-1.2": "file_service_type=zipf:1.2",
    "uniform": "file_service_type=random",
}


@dataclass(frozen=True)
class Case:
    traffic_name: str
    threshold_percent: int = 70
    shard_count: int = 6
    thread_count: int = 6


CASES = [
    *(Case(name, percent) for name in list(TRAFFIC)[:3] for percent in (100, 70)),
    *(Case(name, 70, count, 3) for name in list(TRAFFIC)[2:] for count in (3, 6)),
]


def run_case(arguments: argparse.Namespace, case: Case) -> str:
    # Three partitions move one after the other.
    settle_seconds = 8 if case == Case("one-controller") else 2
    text = SCENARIO_TEMPLATE.format(
        case=case, settle_seconds=settle_seconds, traffic=TRAFFIC[case.traffic_name]
    )
    intervals: list[Interval] = []
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "scenario.toml"
        path.write_text(text)
        with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w") as log:
            trace_scenario(arguments, [path, "--json"], intervals.append, output, log)
            output.seek(0)
            report = json.load(output)
    if not report.get("passed"):
        return f"failed: {report}"[:200]
    event = report["events"][-1]
    loads = ("/".join(f"{load:.0f}" for load in row) for row in list_event_loads(intervals, event))
    longest_wait_ms = max(entry["longest_wait_ms"] for entry in report["events"])
    rate = event["breakdown"]["operations_per_second"]
    return f"{rate:.0f} {longest_wait_ms:.0f} {' '.join(loads)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_trace_arguments(parser, interval_seconds=0.25)
    arguments = parser.parse_args()
    print("TRAFFIC THRESHOLD SHARDS THREADS OP/S LONGEST_MS LOADS")
    for case in CASES:
        print(*vars(case).values(), run_case(arguments, case), flush=True)


if __name__ == "__main__":
    run_program(main)
