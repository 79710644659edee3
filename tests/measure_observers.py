"""Measures host latency with and without consoles, metrics scrapes and the fleet grid.

The observers repeat the pages' requests without a browser, which would compete for the CPUs.
It needs about 20 cores: python3 tests/measure_observers.py
"""

import argparse
import json
import tempfile
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from api_harness import send_request
from lab_harness import Lab, run_fleet_console, run_program

CONSOLE_PATHS = ["/v1/status", "/v1/timeline", "/v1/events?limit=100"]
HOST_COUNT = 6


def fetch_paths(lab, slot, paths):
    for path in paths:
        assert send_request(lab, slot, "GET", path)[0] == 200


def fetch_grid(address):
    origin, _, key = address.partition("/#")
    request = urllib.request.Request(f"{origin}/v1/grid", None, {"Authorization": f"Bearer {key}"})
    with urllib.request.urlopen(request) as response:
        assert json.load(response)["arrays"]


def repeat_each_second(observer, stop_event):
    refresh_count = 0
    while not stop_event.wait(1):
        observer()
        refresh_count += 1
    return refresh_count


def measure_hosts(lab, observers, job_options):
    """Returns the total rate, and the worst of the hosts' figures."""
    command = [*lab.write_job("load", job_options)[0][:-2], "--json"]  # Without a history.
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(observers) + HOST_COUNT) as executor:
        counts = [executor.submit(repeat_each_second, entry, stop_event) for entry in observers]
        try:
            results = list(executor.map(lambda _: run_program(*command), range(HOST_COUNT)))
        finally:
            stop_event.set()
    summaries = [json.loads(result.stdout) for result in results]
    return {
        "iops": round(sum(summary["operations_per_second"] for summary in summaries)),
        **{key: max(entry[key] for entry in summaries) for key in summaries[0] if "_ms" in key},
        "refresh_count": sum(count.result() for count in counts),
    }


def compare_runs(lab, grid_address, arguments):
    observers = [partial(fetch_grid, grid_address)]
    for slot in "ab":
        observers += [partial(fetch_paths, lab, slot, CONSOLE_PATHS)] * 4
        observers.append(partial(fetch_paths, lab, slot, ["/metrics"]))
    rate = arguments.iops // HOST_COUNT // 5
    job_options = f"""rw=randrw iodepth=128 rate_iops={2 * rate},{3 * rate} rate_process=poisson
        file_service_type=zipf:0.99 random_distribution=zipf:0.99
        time_based ramp_time=2s runtime={arguments.runtime}"""
    runs = [("warm-up", []), *[("alone", []), ("observed", observers)] * arguments.repeats]
    for label, active_observers in runs:
        print(label, measure_hosts(lab, active_observers, job_options), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--iops", type=int, default=150_000)
    parser.add_argument("--cores", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--runtime", default="15s", help="of each run")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        lab = Lab(Path(directory) / "lab")
        inventory_path = Path(directory) / "fleet.toml"
        inventory_path.write_text('[[array]]\nname = "lab"\nprofile = "lab"\n')
        try:
            lab.create(volumes=96, cache_size="1GiB", cores=arguments.cores)
            lab.run_job("prefill", "rw=write bs=128k iodepth=8")
            with run_fleet_console(inventory_path) as grid_address:
                compare_runs(lab, grid_address, arguments)
        finally:
            lab.stop("--remove", check=False)


if __name__ == "__main__":
    main()
