#!/usr/bin/python3
"""Measures the conversion of full volumes to format level 4 and back, and what hosts wait."""

import math
import time
from dataclasses import replace
from functools import partial

from command_line import run_measurements, run_program
from hosts import HostSet, write_volumes
from targets import Lab, LabOptions, start_lab, wait_until
from workloads import SKEWED, ArraySpec, HostGroup

ARRAY = ArraySpec(core_count=6, volume_count=12, volume_mib=2048, cache_mib=1024)
DRIVE_MB_PER_SECOND = 1000
HOST_COUNT = 60
HOST_JOB = f"{SKEWED} iodepth=128 rate_iops=1000,1500 rate_process=poisson time_based runtime=1h"


def time_conversion(lab: Lab, command: str, format_level: int) -> float:
    def is_converted() -> bool:
        status = lab.query_json("status")
        return status["format_level"] == format_level and not status["pool"].get("conversion")

    start_time = time.monotonic()
    lab.run_cli("upgrade", command)
    wait_until(is_converted, f"format level {format_level}", timeout=3600, interval=0.1)
    return time.monotonic() - start_time


def measure_conversion(options: LabOptions, scale: float, has_load: bool) -> None:
    spec = ARRAY.apply_scale(scale)
    data_mb = spec.volume_count * spec.volume_mib * 2**20 / 1e6
    program = options.build_directory / "bin/dyad-host"
    with start_lab(replace(options, flags=["--firmware=previous", *options.flags]), spec) as lab:
        write_volumes(program, lab, lab.select_host_cpus())
        lab.run_cli("upgrade", "start", options.build_directory / "firmware/current.img", "--wait")
        lab.wait_until_clean()
        lab.run_cli(
            "lab", "drive-rate", lab.directory, f"{math.ceil(DRIVE_MB_PER_SECOND * scale)}MB"
        )
        for command, format_level in (("activate", 4), ("rollback", 3)):
            with HostSet(program, lab, lab.select_host_cpus()) as hosts:
                if has_load:
                    hosts.start_group(HostGroup(math.ceil(HOST_COUNT * scale), HOST_JOB))
                hosts.wait_until_ready()
                seconds = time_conversion(lab, command, format_level)
                for process in hosts.processes:
                    process.terminate()
                waits_ms = [summary["longest_wait_ms"] for summary in hosts.collect_summaries()]
            wait = f", longest wait {max(waits_ms):.0f} ms" if waits_ms else ""
            print(f"{command}: {seconds:.1f} s, {data_mb / seconds:.0f} MB/s{wait}", flush=True)
        lab.print_warnings()


def main() -> None:
    measurements = {
        "idle": partial(measure_conversion, has_load=False),
        "loaded": partial(measure_conversion, has_load=True),
    }
    run_measurements(__doc__, measurements)


if __name__ == "__main__":
    run_program(main)
