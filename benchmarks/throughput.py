#!/usr/bin/python3
"""Measures throughput, latency and CPU cost of lab arrays, and of a peer in turn with them.

Every read is verified. docs/throughput.md describes the method.
"""

import argparse
import fnmatch
import itertools
import json
import math
import statistics
import time
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from command_line import add_lab_arguments, make_lab_options, run_program
from hosts import HostSet, write_volumes
from targets import Lab, Peer, start_lab
from workloads import Workload, list_workloads

ROW_FORMAT = "{:<24}{:<5}{:>9}{:>9}{:>7}{:>8}{:>8}{:>8}{:>8}{:>8}"
HEADINGS = ["workload", "", "op/s", "worst", "MB/s", "p50_us", "p99_us", "cpu_us", "worst", "host"]


@dataclass(frozen=True)
class Measurement:
    workload: str
    target: str
    operations_per_second: float  # Without flushes.
    bytes_per_second: float  # With the background hosts'.
    p50_us: float  # The median over the hosts.
    p99_us: float  # Of the slowest host.
    busy_us_per_operation: float  # Of both controllers.
    host_us_per_operation: float


def measure_workload(
    arguments: argparse.Namespace, workload: Workload, target: Lab | Peer, cpus: set[int]
) -> Measurement:
    ramp_seconds, seconds = arguments.ramp_seconds, arguments.seconds
    timing = f"time_based ramp_time={ramp_seconds * 1000:.0f}ms runtime={seconds * 1000:.0f}ms"
    with HostSet(arguments.host_program, target, cpus) as hosts:
        measured_indexes = hosts.start_group(workload.hosts, timing)
        if workload.background_hosts:
            hosts.start_group(workload.background_hosts, timing)
        hosts.wait_until_ready()
        # The hosts start in turn, so the first may end before the full duration is over.
        time.sleep(ramp_seconds)
        start_busy_seconds, start_time = target.read_busy_seconds(), time.monotonic()
        time.sleep(0.75 * seconds)
        busy_seconds = target.read_busy_seconds() - start_busy_seconds
        busy_core_count = busy_seconds / (time.monotonic() - start_time)
        all_summaries = hosts.collect_summaries()

    summaries = [all_summaries[index] for index in measured_indexes]
    if any(host["operations"] == 0 for host in summaries):
        raise TimeoutError(f"{workload.name}: a host of {target.name} issued no I/O in {seconds} s")
    rate = sum((host["reads"] + host["writes"]) / host["seconds"] for host in summaries)
    host_core_count = sum(host["cpu_seconds"] for host in summaries) / (ramp_seconds + seconds)
    return Measurement(
        workload=workload.name,
        target=target.name,
        operations_per_second=rate,
        bytes_per_second=sum(host["bytes_per_second"] for host in all_summaries),
        p50_us=1000 * statistics.median(host["p50_ms"] for host in summaries),
        p99_us=1000 * max(host["p99_ms"] for host in summaries),
        busy_us_per_operation=1e6 * busy_core_count / rate,
        host_us_per_operation=1e6 * host_core_count / rate,
    )


def format_row(runs: list[Measurement]) -> str:
    rates = [run.operations_per_second for run in runs]
    costs = [run.busy_us_per_operation for run in runs]
    return ROW_FORMAT.format(
        runs[0].workload,
        runs[0].target,
        round(statistics.median(rates)),
        round(min(rates)),
        round(statistics.median(run.bytes_per_second for run in runs) / 1e6),
        f"{statistics.median(run.p50_us for run in runs):.1f}",
        round(statistics.median(run.p99_us for run in runs)),
        f"{statistics.median(costs):.2f}",
        f"{max(costs):.2f}",
        f"{statistics.median(run.host_us_per_operation for run in runs):.1f}",
    )


def run_workload(arguments: argparse.Namespace, workload: Workload, lab: Lab) -> None:
    targets: list[Lab | Peer] = [lab]
    if arguments.peer and workload.name.startswith("peer/"):
        targets.append(
            Peer(
                arguments.peer, arguments.peer_nqn, arguments.peer_pid, arguments.peer_busy_command
            )
        )
    spec = workload.array
    is_cached = spec.volume_count * spec.volume_mib < spec.cache_mib
    runs: dict[str, list[Measurement]] = {target.name: [] for target in targets}
    for _, target in itertools.product(range(arguments.repeats), targets):
        if is_cached:
            write_volumes(arguments.host_program, target, lab.select_host_cpus())
        if workload.starts_clean:
            lab.wait_until_clean()
        measurement = measure_workload(arguments, workload, target, lab.select_host_cpus())
        runs[target.name].append(measurement)
        if arguments.output:
            with arguments.output.open("a") as output:
                print(json.dumps(asdict(measurement)), file=output)
    for target_runs in runs.values():
        print(format_row(target_runs), flush=True)


def scale_workload(workload: Workload, scale: float) -> Workload:
    return replace(
        workload,
        array=workload.array.apply_scale(scale),
        hosts=replace(workload.hosts, host_count=math.ceil(scale * workload.hosts.host_count)),
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("patterns", nargs="*", default=["*"], help="workload names, with wildcards (default: all)")
    add_lab_arguments(parser)
    add("--seconds", type=float, default=5, help="measured time of one run")
    add("--ramp-seconds", type=float, default=1)
    add("--repeats", type=int, default=3)
    add("--output", type=Path, help="append each run to this file, as one line of JSON")
    add("--host-program", type=Path, help="a dyad-host other than the build's")
    add("--peer", metavar="IP:PORT", help="an NVMe/TCP target, whose namespace is overwritten")
    add("--peer-nqn")
    add("--peer-pid", type=int, action="append", help="count this process's CPU time; repeatable")
    add("--peer-busy-command", help="or run this shell command, which prints total busy seconds")
    arguments = parser.parse_args()
    has_cpu_source = arguments.peer_pid or arguments.peer_busy_command
    if arguments.peer and not (arguments.peer_nqn and has_cpu_source):
        parser.error("--peer needs --peer-nqn, and --peer-pid or --peer-busy-command")
    if arguments.repeats < 1 or arguments.seconds <= 0:
        parser.error("--repeats and --seconds must be positive")
    names = [workload.name for workload in list_workloads()]
    for pattern in arguments.patterns:
        if not fnmatch.filter(names, pattern):
            parser.error(f"'{pattern}' matches none of: {' '.join(names)}")
    arguments.host_program = arguments.host_program or arguments.build_dir / "bin/dyad-host"
    return arguments


def main() -> None:
    arguments = parse_arguments()
    workloads = [
        scale_workload(workload, arguments.scale)
        for workload in list_workloads()
        if any(fnmatch.fnmatch(workload.name, pattern) for pattern in arguments.patterns)
    ]
    print(ROW_FORMAT.format(*HEADINGS), flush=True)
    for spec, group in itertools.groupby(workloads, lambda workload: workload.array):
        with start_lab(make_lab_options(arguments), spec) as lab:
            write_volumes(arguments.host_program, lab, lab.select_host_cpus())
            lab.wait_until_clean()  # The first write of a drive block also allocates it.
            lab.wait_until_preallocated()
            for workload in group:
                run_workload(arguments, workload, lab)


if __name__ == "__main__":
    run_program(main)
