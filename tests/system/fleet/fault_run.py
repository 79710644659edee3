"""Upgrades, activates and rolls back a fleet of real arrays under verified load and faults.

Usage, in tests/: python3 -m system.fleet.fault_run DIRECTORY [--arrays 200] [--seed N]
"""

import argparse
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from firmware_images import make_crashing_image, read_manifest
from lab_harness import CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE, Lab, run_program, wait_until
from system.fleet.fleet_commands import Fleet, read_events

ARRAY_OPTIONS = {"volumes": 96, "volume_size": "128KiB", "cache_size": "8MiB", "cores": 1}
LOAD_OPTIONS = "rw=randrw bs=4k iodepth=8 rate_iops=40,60 rate_process=poisson"
MAX_DURATION_SECONDS = 600


def map_in_parallel(function, items):
    with ThreadPoolExecutor(16) as executor:
        return list(executor.map(function, items))


@contextmanager
def run_loads(labs):
    """Runs one host per array. Yields a dictionary that gets their summaries after the block."""
    processes = {}
    summaries = {}

    def start_host(name):
        command, history = labs[name].write_job(name, f"{LOAD_OPTIONS} time_based runtime=1h")
        ready_file = history.with_suffix(".ready")
        command += ["--ready-file", ready_file, "--json"]
        processes[name] = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        wait_until(ready_file.exists, f"the host of {name} to begin I/O")

    try:
        map_in_parallel(start_host, labs)
        yield summaries
    finally:
        for process in processes.values():
            process.terminate()
    for name, process in processes.items():
        output, errors = process.communicate()
        assert process.returncode == 0, f"the host of {name} failed: {errors}{output}"
        summaries[name] = json.loads(output)


def verify_data(lab):
    history = lab.directory.with_suffix(".history")
    run_program(DYAD, "check", history, lab.run_job(f"{history.stem}-read", "rw=read bs=128k"))


class FaultRun:
    def __init__(self, directory, array_count, seed):
        self.lab = Lab(directory)
        self.fleet = Fleet(directory)
        names = [f"array{number}" for number in range(1, array_count + 1)]
        self.labs = {name: Lab(directory / name) for name in names}
        self.random = random.Random(seed)
        self.faulted_names = set()

    def stop_defective_image_at_canary(self):
        image = make_crashing_image(self.fleet.report_directory)
        report = self.fleet.run_json("upgrade", image, "--report=defective", expected_exit_code=1)
        results = [array["result"] for array in report["arrays"]]
        assert "crashed" in report["cause"], report["cause"]
        assert results == ["rolled-back"] + ["pending"] * (len(results) - 1), results
        return {"seconds": report["duration_seconds"], "cause": report["cause"]}

    def kill_and_restart(self, name, slot, delay_seconds, downtime_seconds):
        time.sleep(delay_seconds)
        self.labs[name].inject_fault("kill", slot)
        time.sleep(downtime_seconds)
        self.labs[name].inject_fault("restart", slot)
        self.labs[name].wait_until_balanced()

    def run_with_faults(self, *arguments):
        """Kills a controller in a quarter of the arrays as they run, and the command halfway."""
        faults = {
            name: (self.random.choice("ab"), self.random.uniform(0, 1), self.random.uniform(0, 2))
            for name in self.random.sample(list(self.labs), (len(self.labs) + 3) // 4)
        }
        self.faulted_names.update(faults)
        futures = []
        start_time = time.monotonic()

        def follow_command(process, max_done_count):
            done_count = 0
            for name, state in read_events(process):
                if state == "running" and name in faults:
                    futures.append(executor.submit(self.kill_and_restart, name, *faults.pop(name)))
                done_count += state == "done"
                if done_count == max_done_count:
                    return

        with ThreadPoolExecutor(len(faults)) as executor:
            with self.fleet.start_command(*arguments) as process:
                follow_command(process, len(self.labs) // 2)
                assert process.poll() is None, "the command ended before it could be killed"
            with self.fleet.start_command(*arguments) as process:
                follow_command(process, None)
                assert process.wait() == 0
            seconds = time.monotonic() - start_time
        for future in futures:
            future.result()
        assert seconds < MAX_DURATION_SECONDS
        assert {array["result"] for array in self.fleet.load_report(arguments[0])["arrays"]} == {
            "done"
        }
        return {"seconds": round(seconds, 1), "controller_kills": len(futures)}

    def run_operations(self):
        result = {"defective_image": self.stop_defective_image_at_canary()}
        result["upgrade"] = self.run_with_faults("upgrade", CURRENT_IMAGE, "--soak=0")
        result["activation"] = {"seconds": self.fleet.run_json("activate")["duration_seconds"]}
        self.check_firmware(CURRENT_IMAGE)
        result["rollback"] = self.run_with_faults("rollback")
        self.check_firmware(PREVIOUS_IMAGE)
        return result

    def check_firmware(self, image):
        manifest = read_manifest(image)
        levels = {status["format_level"] for status in self.fleet.list_statuses()}
        assert self.fleet.list_versions() == {manifest["version"]}
        assert levels == {manifest["max_format_level"]}

    def run_and_verify(self):
        """Creates the lab, and returns the measurements. The caller stops the lab."""
        self.lab.start(
            arrays=len(self.labs), firmware=PREVIOUS_IMAGE, format_level=2, **ARRAY_OPTIONS
        )
        with run_loads(self.labs) as summaries:
            result = self.run_operations()
        map_in_parallel(verify_data, self.labs.values())
        for key in ("operations", "host_errors", "verification_failures"):
            result[key] = sum(summary[key] for summary in summaries.values())
        for key, names in [
            ("longest_wait_ms_without_kill", summaries.keys() - self.faulted_names),
            ("longest_wait_ms_with_kill", self.faulted_names),
        ]:
            waits = sorted(summaries[name]["longest_wait_ms"] for name in names)
            result[key] = {"median": waits[len(waits) // 2], "worst": waits[-1]}
        return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="gets the lab, its logs and the reports")
    parser.add_argument("--arrays", type=int, default=200, choices=range(3, 501), metavar="3..500")
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    arguments = parser.parse_args()
    print(f"seed: {arguments.seed}", flush=True)
    run = FaultRun(arguments.directory.resolve() / "lab", arguments.arrays, arguments.seed)
    try:
        print(json.dumps(run.run_and_verify(), indent=2))
    finally:
        run.lab.stop(check=False)


if __name__ == "__main__":
    main()
