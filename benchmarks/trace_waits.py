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
from dataclasses import dataclass
from pathlib import Path

from command_line import run_program
from targets import Lab, LabOptions

WAIT_PATTERN = re.compile(
    r'^dyad_request_wait_seconds_total.*cause="(\w+)",size="(\w+)"} (\S+)', re.M
)
WRITE_PATTERN = re.compile(r'^dyad_transferred_bytes_total.*"write"} (\S+)', re.M)
RETRY_PATTERN = re.compile(r"^dyad_retries_total\S* (\S+)", re.M)
MAX_CAUSE_COUNT = 3


@dataclass(frozen=True)
class Sample:
    time: float
    process_id: int
    written_bytes: float
    retry_count: float
    busy_seconds: list[float]
    wait_seconds: dict[tuple[str, str], float]  # By size and cause.


def read_sample(lab: Lab, slot: str) -> Sample | None:
    """Returns None while the controller is down."""
    lab.controller_ids.clear()
    try:
        text = lab.read_metrics(slot)
        return Sample(
            time=time.monotonic(),
            process_id=lab.get_controller_id(slot),
            written_bytes=float(WRITE_PATTERN.findall(text)[0]),
            retry_count=float(RETRY_PATTERN.findall(text)[0]),
            busy_seconds=lab.read_thread_busy_seconds(slot),
            wait_seconds={
                (size, cause): float(value) for cause, size, value in WAIT_PATTERN.findall(text)
            },
        )
    except (OSError, http.client.HTTPException, subprocess.CalledProcessError):
        return None


def format_interval(first: Sample, last: Sample) -> str:
    seconds = last.time - first.time
    loads = [
        f"{100 * (end - start) / seconds:.0f}"
        for start, end in zip(first.busy_seconds, last.busy_seconds, strict=True)
    ]
    columns = [
        f"{(last.written_bytes - first.written_bytes) / seconds / 1e6:.0f}",
        f"{(last.retry_count - first.retry_count) / seconds:.0f}",
        "/".join(loads),
    ]
    for size in ("small", "large"):
        counts = [
            (round((value - first.wait_seconds[key]) / seconds), key[1])
            for key, value in last.wait_seconds.items()
            if key[0] == size
        ]
        highest = sorted(counts, reverse=True)[:MAX_CAUSE_COUNT]
        columns.append(",".join(f"{cause}={count}" for count, cause in highest if count) or "-")
    return " ".join(columns)


def trace_array(lab: Lab, run: subprocess.Popen[bytes], interval_seconds: float) -> None:
    print("SECONDS SLOT MB/s RETRIES/s LOADS SMALL LARGE")
    start_time = time.monotonic()
    samples: dict[str, Sample | None] = {}
    while run.poll() is None:
        for slot in "ab":
            first, last = samples.get(slot), read_sample(lab, slot)
            samples[slot] = last
            if first and last and first.process_id == last.process_id:
                row = format_interval(first, last)
                print(f"{last.time - start_time:.0f} {slot} {row}", flush=True)
        time.sleep(interval_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--interval", type=float, default=2, help="seconds between two rows")
    parser.add_argument("--build-dir", type=Path, default=Path(__file__).parent.parent / "build")
    parser.add_argument("--memory-dir", type=Path, default=Path("/dev/shm"), help="for the lab")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="dyad-", dir=arguments.memory_dir) as parent:
        program = arguments.build_dir / "bin/dyad"
        command = [program, "lab", "run", arguments.scenario, "--directory", parent]
        with subprocess.Popen(command) as run:
            try:
                while not (profiles := list(Path(parent).glob("*/array/profile.toml"))):
                    if run.poll() is not None:
                        sys.exit(run.returncode)
                    time.sleep(0.1)
                options = LabOptions(arguments.build_dir, arguments.memory_dir, Path(parent))
                trace_array(Lab(options, profiles[0].parent), run, arguments.interval)
            finally:
                run.terminate()
    sys.exit(run.returncode)


if __name__ == "__main__":
    run_program(main)
