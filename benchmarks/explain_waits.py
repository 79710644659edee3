#!/usr/bin/python3
"""Prints what each CPU did during the longest waits of a benchmark that ran under `perf record`."""

import argparse
import json
import re
import subprocess
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from command_line import run_program

SAMPLE_PATTERN = re.compile(r"\s*(.*?)\s+\[(\d+)\]\s+([\d.]+):\s+[0-9a-f]+ (.*)")
# A CPU yields a sample each millisecond, unless its hypervisor has descheduled it.
MIN_STALL_MS = 4


@dataclass(frozen=True)
class Wait:
    event_name: str
    start_ms: float
    length_ms: float

    @property
    def end_ms(self) -> float:
        return self.start_ms + self.length_ms


@dataclass(frozen=True)
class Sample:
    thread_name: str
    cpu: int
    time_ms: float
    symbol: str


def load_longest_waits(report_path: Path, count: int) -> list[Wait]:
    """Returns the `count` longest waits of each kind of event."""
    waits = defaultdict(list)
    for event in json.loads(report_path.read_bytes())["events"]:
        if event["operation_count"] > 0:
            wait = Wait(event["name"], event["longest_wait_start_ms"], event["longest_wait_ms"])
            waits[wait.event_name].append(wait)
    return [
        wait
        for event_waits in waits.values()
        for wait in sorted(event_waits, key=lambda wait: -wait.length_ms)[:count]
    ]


def load_samples(profile_path: Path, waits: list[Wait]) -> list[Sample]:
    ranges: list[list[float]] = []  # perf refuses ranges that overlap.
    for wait in sorted(waits, key=lambda wait: wait.start_ms):
        if ranges and wait.start_ms <= ranges[-1][1] + 1:
            ranges[-1][1] = max(ranges[-1][1], wait.end_ms)
        else:
            ranges.append([wait.start_ms, wait.end_ms])
    times = " ".join(f"{start / 1000:.6f},{end / 1000:.6f}" for start, end in ranges)
    fields = "comm,cpu,time,ip,sym"
    command = ["perf", "script", f"--input={profile_path}", "-G", "-F", fields, "--time", times]
    lines = subprocess.check_output(command, text=True).splitlines()
    return [
        Sample(match[1], int(match[2]), float(match[3]) * 1000, match[4])
        for line in lines
        if (match := SAMPLE_PATTERN.match(line))
    ]


def describe_cpu(wait: Wait, samples: list[Sample]) -> str:
    times = [wait.start_ms, *sorted(sample.time_ms for sample in samples), wait.end_ms]
    stall_ms = max(end - start for start, end in pairwise(times))
    parts = [f"NO SAMPLE FOR {stall_ms:.0f} ms"] if stall_ms >= MIN_STALL_MS else []
    counts = Counter((sample.thread_name, sample.symbol[-40:]) for sample in samples)
    parts += [f"{count} {thread} {symbol}" for (thread, symbol), count in counts.most_common(3)]
    return "; ".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the output of 'dyad lab benchmark --json'")
    parser.add_argument("profile", type=Path, help="the perf.data of the same run")
    parser.add_argument("--count", type=int, default=1, help="cycles of each kind of event")
    arguments = parser.parse_args()
    try:
        waits = load_longest_waits(arguments.report, arguments.count)
    except (ValueError, KeyError, TypeError) as error:
        sys.exit(f"error: {arguments.report} is not a benchmark's JSON report: {error!r}")

    samples_by_cpu = defaultdict(list)
    for sample in load_samples(arguments.profile, waits):
        samples_by_cpu[sample.cpu].append(sample)
    if not samples_by_cpu:
        sys.exit(f"error: {arguments.profile} is of another run, or lacks '-k CLOCK_MONOTONIC'")
    for wait in waits:
        print(f"{wait.event_name}: {wait.length_ms:.1f} ms from {wait.start_ms / 1000:.6f}")
        for cpu, samples in sorted(samples_by_cpu.items()):
            window = [s for s in samples if wait.start_ms <= s.time_ms <= wait.end_ms]
            print(f"  CPU {cpu}: {describe_cpu(wait, window)}")


if __name__ == "__main__":
    run_program(main)
