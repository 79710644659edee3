"""Runs every audit scenario with NVMe hosts, with iSCSI hosts and with both, in parallel."""

import argparse
import json
import os
import re
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from lab_harness import CURRENT_IMAGE, DYAD_IMAGE, PREVIOUS_IMAGE, run_program

from .audited_array import PROFILES
from .catalog import SCENARIOS
from .runner import Case, run_logged_case


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 -m conformance.audit", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for logs and evidence")
    job_count = max(1, len(os.sched_getaffinity(0)) // 3)
    parser.add_argument("--jobs", type=int, default=job_count, help="default: a third of the CPUs")
    parser.add_argument("--seeds", nargs="+", default=["1"], help="run each case with each seed")
    parser.add_argument("--profiles", nargs="+", choices=PROFILES, default=list(PROFILES))
    parser.add_argument("--seconds", type=float, default=0, help="repeat each scenario this long")
    parser.add_argument(
        "--filter", type=re.compile, default="", help="regex for PROFILE-MODE-SCENARIO-SEED"
    )
    parser.add_argument("--no-pause-limits", action="store_true", help="check only data and errors")
    return parser.parse_args()


def list_cases(arguments):
    cases = (
        Case(name, mode, seed, arguments.seconds, not arguments.no_pause_limits, profile)
        for seed in dict.fromkeys(arguments.seeds)
        for name, scenario in reversed(SCENARIOS.items())  # The upgrades take longest.
        for mode in scenario.modes
        for profile in scenario.profiles
        if profile in arguments.profiles
    )
    return [case for case in cases if arguments.filter.search(str(case))]


def check_images():
    for image in (PREVIOUS_IMAGE, CURRENT_IMAGE):
        if not image.exists():
            sys.exit(f"error: {image} does not exist; run `make firmware`")
        manifest = json.loads(run_program(DYAD_IMAGE, "inspect", image).stdout)
        if manifest["substitute"]:
            sys.exit(f"error: {image} is a substitute; build it in a clone with the full history")
        print(f"{image.name}: version={manifest['version']} id={manifest['id']}", flush=True)


def run_cases(cases, job_count, output_directory):
    """Prints each result and the totals of valid records, and returns the failure count."""
    failure_count, total_counts, longest_waits = 0, Counter(), Counter()
    with ProcessPoolExecutor(job_count) as pool:
        futures = {
            pool.submit(run_logged_case, case, output_directory / str(case)): case for case in cases
        }
        for future in as_completed(futures):
            error, counts, waits = future.result()
            failure_count += bool(error)
            if not SCENARIOS[futures[future].scenario_name].expected_violation:
                total_counts += counts
                longest_waits |= waits
            result = error or f"commands={counts.total()} longest_wait={max(waits.values()):.3f}"
            print("FAIL" if error else "pass", futures[future], result, flush=True)
    for (kind, outcome), count in sorted(total_counts.items()):
        print(f"{kind} {outcome}: {count}")
    for limit, duration in sorted(longest_waits.items()):
        print(f"longest wait under a limit of {limit} s: {duration:.3f} s")
    print(f"{len(cases)} cases, {failure_count} failed, {total_counts.total()} commands")
    return failure_count


def main():
    arguments = parse_arguments()
    if not (cases := list_cases(arguments)):
        sys.exit(f"error: no case matches --filter={arguments.filter.pattern}")
    if arguments.output_directory.exists():
        sys.exit(f"error: output_directory={arguments.output_directory} already exists")
    check_images()
    arguments.output_directory.mkdir(parents=True)
    sys.exit(1 if run_cases(cases, arguments.jobs, arguments.output_directory) else 0)


if __name__ == "__main__":
    main()
