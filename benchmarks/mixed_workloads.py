#!/usr/bin/python3
"""Runs the workloads of scenarios/mixed/ with and without a battery, and prints a row for each run.

Times are in milliseconds. The load's first second does not count.

  SMALL     The longest wait of a request below 64 KiB before the double kill, and its event
  EXCESS    The most by which such a wait exceeded the takeover or handover of its event
  COLD      The longest small wait after the double kill, and the boot that it includes
  ANY       The longest wait of any request
  P99       Of small requests: beside the bulk traffic without a fault, and alone
  BULK      The bulk writes' share of the drive bandwidth that small writes leave, and all bulk MB/s
  CORES     The highest and the lowest load of a controller's I/O threads without a fault, in %
  CAUSE     What small requests waited for most during SMALL, and large ones during the longest wait
"""

import argparse
import json
import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path
from typing import Any

from command_line import parse_scale, run_program
from trace_waits import Interval, add_trace_arguments, list_event_loads, trace_scenario

SCENARIO_DIRECTORY = Path(__file__).parent.parent / "scenarios"
PAUSE_PHASES = ("detect", "drain", "fence", "recover")
ROW_FORMAT = "{:14} {:4} {:15} {:6} {:9} {:4} {:10} {:9} {:5} {}"
HEADER = ("WORKLOAD", "BATT", "SMALL", "EXCESS", "COLD", "ANY", "P99", "BULK", "CORES", "CAUSE")

Event = dict[str, Any]


def find_leading_cause(intervals: list[Interval], event: Event, size: str) -> str:
    """Returns the cause that had the most wait time around the event's longest wait."""
    begin_time = event["longest_wait_start_ms"] / 1000
    end_time = begin_time + event["longest_wait_ms"] / 1000
    totals: Counter[str] = Counter()
    for interval in intervals:
        if interval.first.time < end_time and interval.last.time > begin_time:
            totals.update(interval.count_waiting_requests(size))
    return next((cause for cause, count in totals.most_common(1) if count > 0), "-")


def get_small_wait_ms(event: Event) -> float:
    return float(event["small"]["longest_wait_ms"])


def compute_excess_ms(event: Event) -> float:
    interruptions = event["breakdown"]["interruptions_ms"].values()
    pauses_ms = [sum(phases.get(name, 0) for name in PAUSE_PHASES) for phases in interruptions]
    return get_small_wait_ms(event) - float(max(pauses_ms, default=0))


def format_bulk_share(event: Event, drive_bytes_per_second: float) -> str:
    seconds = event["duration_ms"] / 1000
    small, large = event["small"], event["large"]
    drive_bytes = event["drive_written_bytes"]
    bulk_bytes = (
        drive_bytes
        * large["written_bytes"]
        / (large["written_bytes"] + small["written_bytes"] or 1)
    )
    unused_bytes = max(drive_bytes_per_second * seconds - drive_bytes, 0)
    megabytes = (large["written_bytes"] + large["read_bytes"]) / seconds / 1e6
    return f"{bulk_bytes / (bulk_bytes + unused_bytes or 1):.0%} {megabytes:.0f}"


def format_core_loads(intervals: list[Interval], event: Event) -> str:
    loads = [load for row in list_event_loads(intervals, event) for load in row]
    return f"{max(loads, default=0):.0f}/{min(loads, default=0):.0f}"


def format_figures(report: dict[str, Any], intervals: list[Interval], scale: float) -> list[str]:
    events = [event for event in report["events"] if event["name"] != "start"]
    by_name = {event["name"]: event for event in events}
    if "later" not in by_name:
        return ["-"] * (len(HEADER) - 2)
    kill_index = events.index(by_name["double-kill"])
    worst_small = max(events[:kill_index], key=get_small_wait_ms)
    cold_wait_ms = max(map(get_small_wait_ms, events[kill_index:]))
    worst = max(events, key=lambda event: float(event["longest_wait_ms"]))
    settings = tomllib.loads((SCENARIO_DIRECTORY / "common/mixed.toml").read_text())
    return [
        f"{get_small_wait_ms(worst_small):.0f} {worst_small['name']}",
        f"{max(map(compute_excess_ms, events[:kill_index])):.0f}",
        f"{cold_wait_ms:.0f}/{by_name['cold-restart']['first_transfer_ms'] or 0:.0f}",
        f"{worst['longest_wait_ms']:.0f}",
        "/".join(f"{by_name[name]['small']['p99_ms']:.1f}" for name in ("none", "alone")),
        format_bulk_share(by_name["none"], scale * settings["array"]["drive_write_rate"]),
        format_core_loads(intervals, by_name["none"]),
        find_leading_cause(intervals, worst_small, "small")
        + "/"
        + find_leading_cause(intervals, worst, "large"),
    ]


def run_workload(arguments: argparse.Namespace, name: str, has_battery: bool) -> bool:
    """Prints the run's row, and returns whether it kept every promise."""
    flags = ["--json", f"--scale={arguments.scale}", *([] if has_battery else ["--no-battery"])]
    stem = arguments.output_dir / (name if has_battery else f"{name}-no-battery")
    report_path = stem.with_suffix(".json")
    intervals: list[Interval] = []
    with report_path.open("w") as report_file, stem.with_suffix(".log").open("w") as log:

        def record_interval(interval: Interval) -> None:
            intervals.append(interval)
            print(interval.format_row(), file=log, flush=True)

        exit_code = trace_scenario(
            arguments,
            [SCENARIO_DIRECTORY / f"mixed/{name}.toml", *flags],
            record_interval,
            stdout=report_file,
            stderr=log,
        )
    if report_path.stat().st_size == 0:
        raise subprocess.CalledProcessError(exit_code, f"the run of {stem}.log")
    report = json.loads(report_path.read_text())
    figures = format_figures(report, intervals, arguments.scale)
    print(ROW_FORMAT.format(name, "yes" if has_battery else "no", *figures), flush=True)
    for failure in report.get("failures", []):
        if "exceeded the pause limit" not in failure:
            print(f"  {failure[:160]}", flush=True)
    return exit_code == 0


def main() -> None:
    names = sorted(path.stem for path in SCENARIO_DIRECTORY.glob("mixed/*.toml"))
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--workload", action="append", choices=names, help="repeatable; the default is all")
    add("--battery", choices=["yes", "no", "both"], default="both")
    add("--scale", type=parse_scale, default=1, help="1 needs 32 CPUs and 60 GB of memory")
    add("--output-dir", type=Path, default=Path("mixed"), help="for each run's report and trace")
    add_trace_arguments(parser, interval_seconds=0.25)
    arguments = parser.parse_args()

    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    print(ROW_FORMAT.format(*HEADER))
    results = [
        run_workload(arguments, name, battery == "yes")
        for name in arguments.workload or names
        for battery in ("yes", "no")
        if arguments.battery in (battery, "both")
    ]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    run_program(main)
