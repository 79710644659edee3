#!/usr/bin/python3
"""Plots the CSV time series of `dyad lab benchmark`, with one column of panels for each file."""

import argparse
import csv
import math
import sys
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

try:
    from matplotlib.figure import Figure
except ImportError:
    sys.exit("plot_time_series: matplotlib is missing: install python3-matplotlib")


class InputError(Exception):
    """A failure whose message is complete without a traceback."""


@dataclass(frozen=True)
class Sample:
    time_s: float
    operations_per_second: float
    p99_ms: float
    longest_wait_ms: float
    single_copy_bytes: float  # NaN if no controller reported its status in the interval.
    event: str


def parse_sample(row: dict[str, str]) -> Sample:
    return Sample(
        time_s=float(row["time_s"]),
        operations_per_second=float(row["operations_per_second"]),
        p99_ms=float(row["p99_ms"]),
        longest_wait_ms=float(row["longest_wait_ms"]),
        single_copy_bytes=float(row["single_copy_bytes"] or math.nan),
        event=row["event"],
    )


def read_samples(path: Path, begin_s: float, end_s: float) -> list[Sample]:
    with path.open(encoding="utf-8-sig", newline="") as file:
        reader = csv.DictReader(file, restval="")
        try:
            samples = [parse_sample(row) for row in reader]
        except KeyError as error:
            raise InputError(f"{path}: column {error} is missing") from error
        except (ValueError, csv.Error) as error:
            raise InputError(f"{path}:{reader.line_num}: {error}") from error
    samples = [sample for sample in samples if begin_s <= sample.time_s <= end_s]
    if not samples:
        raise InputError(f"{path}: no row has a time_s between {begin_s} and {end_s}")
    return samples


def draw_events(panels: Any, samples: list[Sample]) -> None:
    for previous, sample in pairwise(samples):
        if sample.event == previous.event:
            continue
        for panel in panels:
            panel.axvline(sample.time_s, color="gray", linestyle="--", linewidth=0.8)
        transform = panels[0].get_xaxis_transform()
        style = {"rotation": 90, "horizontalalignment": "right", "parse_math": False}
        panels[0].text(sample.time_s, 0.05, sample.event, transform=transform, **style)


def draw_samples(panels: Any, samples: list[Sample]) -> None:
    rate_panel, wait_panel, single_copy_panel = panels
    times = [sample.time_s for sample in samples]
    rates = [sample.operations_per_second / 1e3 for sample in samples]
    longest_waits = [sample.longest_wait_ms for sample in samples]
    p99_waits = [sample.p99_ms for sample in samples]
    single_copy_sizes = [sample.single_copy_bytes / 1e9 for sample in samples]
    rate_panel.step(times, rates, where="post")
    wait_panel.step(times, longest_waits, where="post", color="tab:red", label="longest")
    wait_panel.step(times, p99_waits, where="post", label="p99")
    single_copy_panel.step(times, single_copy_sizes, where="post")
    single_copy_panel.set_xlabel("Time (s)")
    for panel in panels:
        panel.grid(axis="y", alpha=0.3)


def format_vertical_axes(panels: Any) -> None:
    rate_panel, wait_panel, single_copy_panel = panels
    rate_panel.set(ylabel="1,000 op/s", ylim=(0, 1.2 * rate_panel.get_ylim()[1]))
    wait_panel.set(ylabel="Wait (ms)", yscale="log")
    wait_panel.set_ylim(0.1, max(100, wait_panel.get_ylim()[1]))
    wait_panel.yaxis.set_major_formatter("{x:g}")
    wait_panel.legend(loc="upper right", ncol=2)
    single_copy_panel.set_ylabel("single_copy_bytes (GB)")


def write_plot(series: list[tuple[str, list[Sample]]], output_path: Path) -> None:
    figure = Figure(figsize=(5 * len(series), 6), layout="constrained")
    columns = figure.subplots(3, len(series), sharex="col", sharey="row", squeeze=False).T
    for panels, (title, samples) in zip(columns, series, strict=True):
        panels[0].set_title(title, parse_math=False)
        draw_samples(panels, samples)
        draw_events(panels, samples)
    format_vertical_axes(columns[0])
    figure.savefig(output_path)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", metavar="CSV", type=Path, nargs="+", help="its stem is the title")
    parser.add_argument("-o", "--output", type=Path, required=True, help="a PNG, SVG or PDF file")
    parser.add_argument("--begin", type=float, default=-math.inf, help="the first time_s to plot")
    parser.add_argument("--end", type=float, default=math.inf, help="the last time_s to plot")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    try:
        series = [
            (path.stem, read_samples(path, arguments.begin, arguments.end))
            for path in arguments.paths
        ]
        write_plot(series, arguments.output)
    except (InputError, OSError, ValueError) as error:
        sys.exit(f"plot_time_series: {error}")


if __name__ == "__main__":
    main()
