#!/usr/bin/python3
"""Runs a scenario, and prints what its requests wait for and how busy each I/O thread is.

A row has one controller's averages over one interval: its host writes in MB/s, its retries per
second, the load of each I/O thread in percent, and how many small and large requests wait for what.
"""

import argparse
import http.client
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import IO, Any

from command_line import run_program
from targets import Lab, LabOptions

WAIT_PATTERN = re.compile(
    r'^dyad_request_wait_seconds_total.*cause="(\w+)",size="(\w+)"} (\S+)', re.M
)
WRITE_PATTERN = re.compile(r'^dyad_transferred_bytes_total.*"write"} (\S+)', re.M)
RETRY_PATTERN = re.compile(r"^dyad_retries_total\S* (\S+)", re.M)
BUSY_PATTERN = re.compile(r"^dyad_io_thread_busy_seconds_total\S* (\S+)", re.M)
MAX_CAUSE_COUNT = 3
METRICS_TIMEOUT_SECONDS = 0.5
START_TIME = time.monotonic()


@dataclass(frozen=True)
class Sample:
    time: float
    written_bytes: float
    retry_count: float
    busy_seconds: list[float]
    wait_seconds: dict[tuple[str, str], float]  # By size and cause.


def read_sample(lab: Lab, slot: str) -> Sample | None:
    """Returns None while the controller is down, paused or booting."""
    try:
        text = lab.read_metrics(slot, METRICS_TIMEOUT_SECONDS)
        return Sample(
            time=time.monotonic(),
            written_bytes=float(WRITE_PATTERN.findall(text)[0]),
            retry_count=float(RETRY_PATTERN.findall(text)[0]),
            busy_seconds=[float(value) for value in BUSY_PATTERN.findall(text)],
            wait_seconds={
                (size, cause): float(value) for cause, size, value in WAIT_PATTERN.findall(text)
            },
        )
    except (OSError, IndexError, KeyError, http.client.HTTPException):
        return None


@dataclass(frozen=True)
class Interval:
    slot: str
    first: Sample
    last: Sample

    def compute_rate(self, first_value: float, last_value: float) -> float:
        return (last_value - first_value) / (self.last.time - self.first.time)

    def list_loads(self) -> list[float]:
        pairs = zip(self.first.busy_seconds, self.last.busy_seconds, strict=True)
        return [100 * self.compute_rate(*pair) for pair in pairs]

    def count_waiting_requests(self, size: str) -> dict[str, int]:
        return {
            key[1]: round(self.compute_rate(self.first.wait_seconds[key], value))
            for key, value in self.last.wait_seconds.items()
            if key[0] == size
        }

    def format_row(self) -> str:
        first, last = self.first, self.last
        columns = [
            f"{last.time - START_TIME:.1f} {self.slot}",
            f"{self.compute_rate(first.written_bytes, last.written_bytes) / 1e6:.0f}",
            f"{self.compute_rate(first.retry_count, last.retry_count):.0f}",
            "/".join(f"{load:.0f}" for load in self.list_loads()),
        ]
        for size in ("small", "large"):
            top = Counter(self.count_waiting_requests(size)).most_common(MAX_CAUSE_COUNT)
            columns.append(",".join(f"{cause}={count}" for cause, count in top if count) or "-")
        return " ".join(columns)


def list_event_loads(intervals: list[Interval], event: dict[str, Any]) -> list[list[float]]:
    """Returns the loads of each controller's threads during an event of a scenario's report."""
    begin_time = event["begin_time_ms"] / 1000
    end_time = begin_time + event["duration_ms"] / 1000
    inside = [row for row in intervals if begin_time <= row.first.time <= row.last.time <= end_time]
    return [
        Interval(slot, rows[0].first, rows[-1].last).list_loads()
        for slot in "ab"
        if (rows := [row for row in inside if row.slot == slot])
    ]


def add_trace_arguments(parser: argparse.ArgumentParser, interval_seconds: float) -> None:
    add = parser.add_argument
    add("--interval", type=float, default=interval_seconds, help="seconds between two samples")
    add("--build-dir", type=Path, default=Path(__file__).parent.parent / "build")
    add("--memory-dir", type=Path, default=Path("/dev/shm"), help="for the lab")


def trace_scenario(
    arguments: argparse.Namespace,
    run_arguments: Sequence[str | Path],
    on_interval: Callable[[Interval], None],
    stdout: IO[str] | None = None,
    stderr: IO[str] | None = None,
) -> int:
    """Returns the exit code of `dyad lab run`."""
    with tempfile.TemporaryDirectory(prefix="dyad-", dir=arguments.memory_dir) as parent:
        program = arguments.build_dir / "bin/dyad"
        command = [program, "lab", "run", *run_arguments, "--directory", parent]
        options = LabOptions(arguments.build_dir, arguments.memory_dir, Path(parent))
        samples: dict[str, Sample | None] = {}
        with subprocess.Popen(command, stdout=stdout, stderr=stderr) as run:
            try:
                while run.poll() is None:
                    for profile, slot in product(Path(parent).glob("*/array/profile.toml"), "ab"):
                        first, last = (
                            samples.get(slot),
                            read_sample(Lab(options, profile.parent), slot),
                        )
                        samples[slot] = last
                        if first and last and sum(last.busy_seconds) > sum(first.busy_seconds):
                            on_interval(Interval(slot, first, last))
                    time.sleep(arguments.interval)
            finally:
                run.terminate()
    return run.returncode


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    add_trace_arguments(parser, interval_seconds=2)
    arguments = parser.parse_args()

    print("SECONDS SLOT MB/s RETRIES/s LOADS SMALL LARGE")
    sys.exit(
        trace_scenario(
            arguments, [arguments.scenario], lambda row: print(row.format_row(), flush=True)
        )
    )


if __name__ == "__main__":
    run_program(main)
