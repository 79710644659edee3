#!/usr/bin/python3
"""Compares the obstacle load_too_high of `dyad upgrade check` with what one controller carries.

Offers each workload at rising rates, with controller b drained and then to both controllers.
Under overload, the printed rates omit the backlog of the first second, so they are too low.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace

from command_line import add_lab_arguments, make_lab_options, run_program
from hosts import HostSet, write_volumes
from targets import Lab, read_cpu_seconds, start_lab
from workloads import MIXED, SKEWED, ArraySpec, HostGroup

ROW_FORMAT = "{:<14}{:>9}{:>9}{:>8}{:>5}{:>5}{:>10}{:>9}{:>9}{:>5}"
HEADINGS = "workload offered mirrored p99_ms a% b% obstacle solo p99_ms a%"
# The settings of an installed array.
LAB_FLAGS = ["--shared-cpus", '--setting=poll_duration="300us"']
RATE_FACTORS = [1, 1.5, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 24, 32]
# The array averages its load over about 10 s.
MIRRORED_SECONDS = 12
SOLO_SECONDS = 4


@dataclass(frozen=True)
class OpenLoad:
    host_count: int
    job_options: str
    write_fraction: float
    first_rate_per_core: int
    volume_count: int = 96


LOADS = {
    "60-hosts": OpenLoad(60, SKEWED, 0.6, 25_000),
    "4-hosts": OpenLoad(4, SKEWED, 0.6, 50_000),
    "reads": OpenLoad(4, MIXED, 0.01, 75_000),
    "writes": OpenLoad(4, MIXED, 0.99, 30_000),
    "writes-64k": OpenLoad(4, f"{MIXED} bs=64k", 0.99, 3_000),
    "one-volume": OpenLoad(4, MIXED, 0.6, 25_000, volume_count=1),
}


@dataclass
class Measurement:
    busy_percents: list[int]
    rate: int = 0
    p99_ms: float = 0


def read_busy_seconds(lab: Lab) -> list[float]:
    return [
        read_cpu_seconds([lab.get_controller_id(slot)]) - lab.read_idle_polling_seconds(slot)
        for slot in "ab"
    ]


def is_load_reported(lab: Lab) -> bool:
    build = lab.options.build_directory
    command = [build / "bin/dyad", "--json", "--array", lab.directory, "upgrade", "check"]
    arguments = [*map(str, command), str(build / "firmware/current.img")]
    output = subprocess.run(arguments, capture_output=True, check=False).stdout
    return any(entry["code"] == "load_too_high" for entry in json.loads(output)["obstacles"])


@dataclass
class RateSweep:
    lab: Lab
    name: str
    core_count: int

    @contextmanager
    def offer_load(self, rate: int, seconds: int) -> Iterator[Measurement]:
        """Runs the block in the last second of the load. `rate` and `p99_ms` are set after it."""
        load = LOADS[self.name]
        write_rate = round(rate * load.write_fraction / load.host_count)
        options = (
            f"iodepth=128 rate_iops={rate // load.host_count - write_rate},{write_rate} "
            f"rate_process=poisson time_based ramp_time=1s runtime={seconds - 1}s"
        )
        program = self.lab.options.build_directory / "bin/dyad-host"
        with HostSet(program, self.lab, os.sched_getaffinity(0)) as hosts:
            hosts.start_group(HostGroup(load.host_count, load.job_options), options)
            hosts.wait_until_ready()
            start_values = read_busy_seconds(self.lab)
            time.sleep(seconds - 1)
            pairs = zip(start_values, read_busy_seconds(self.lab), strict=True)
            core_seconds = self.core_count * (seconds - 1)
            result = Measurement(
                [round(100 * (end - start) / core_seconds) for start, end in pairs]
            )
            yield result
            summaries = hosts.collect_summaries()
        result.rate = round(sum(host["operations"] / host["seconds"] for host in summaries))
        result.p99_ms = round(max(host["p99_ms"] for host in summaries), 1)

    def print_rows(self) -> None:
        solo_rows = {}
        self.lab.run_cli("controller", "drain", "b")
        for factor in RATE_FACTORS:
            rate = round(factor * self.core_count * LOADS[self.name].first_rate_per_core)
            with self.offer_load(rate, SOLO_SECONDS) as solo:
                pass
            solo_rows[rate] = [solo.rate, solo.p99_ms, solo.busy_percents[0]]
            if solo.p99_ms > 1000:
                break
        self.lab.run_cli("controller", "rejoin", "b")
        for rate, solo_row in solo_rows.items():
            with self.offer_load(rate, MIRRORED_SECONDS) as mirrored:
                verdict = "yes" if is_load_reported(self.lab) else "no"
            row = [mirrored.rate, mirrored.p99_ms, *mirrored.busy_percents, verdict, *solo_row]
            print(ROW_FORMAT.format(self.name, rate, *row), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=LOADS)
    parser.add_argument("--cores", type=int, default=1, help="of each controller")
    parser.add_argument("--drive-write-rate", default="0", help="such as 1GB; 0 is no cap")
    add_lab_arguments(parser)
    arguments = parser.parse_args()
    options = replace(make_lab_options(arguments), flags=LAB_FLAGS + arguments.lab_flag)
    print(ROW_FORMAT.format(*HEADINGS.split()), flush=True)
    for name in arguments.workloads:
        volume_count = LOADS[name].volume_count
        spec = ArraySpec(arguments.cores, volume_count, 384 // volume_count, cache_mib=1024)
        spec = spec.apply_scale(arguments.scale)
        with start_lab(options, spec) as lab:
            write_volumes(options.build_directory / "bin/dyad-host", lab, os.sched_getaffinity(0))
            lab.wait_until_clean()
            lab.run_cli("lab", "drive-rate", lab.directory, arguments.drive_write_rate)
            RateSweep(lab, name, spec.core_count).print_rows()


if __name__ == "__main__":
    run_program(main)
