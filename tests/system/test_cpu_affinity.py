"""A lab sizes itself from its CPU affinity mask, and keeps every thread within it."""

import os
import subprocess
import tomllib
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from lab_harness import DYAD, list_processes

SCENARIO = """
steps = [{ do = "restart a" }, { do = "wait balanced" }, { do = "run 1h", timeout = "2h" }]
[array]
volumes = 4
volume_size = "16MiB"
cache_size = "48MiB"
cache_dir = "data"
drive_dir = "data"
link_faults = true
[load]
hosts = 2
job_text = "[load]\\nrw=randrw\\nbs=4k\\nrate_iops=100,100\\ntime_based\\nruntime=2h"
"""
NODE_PROGRAMS = {"dyad-supervisor", "dyad-enclosure", "dyad-link-proxy"}


@pytest.fixture(params=["last", "upper_half", "alternate"])
def lab_cpus(request):
    """Returns a subset of this process's CPUs."""
    cpus = sorted(os.sched_getaffinity(0))
    subsets = {"last": cpus[-1:], "upper_half": cpus[len(cpus) // 2 :], "alternate": cpus[::-2]}
    return set(subsets[request.param])


@contextmanager
def restrict_affinity(cpus):
    original_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, original_cpus)


def read_allowed_cpus(thread_directory):
    lines = (thread_directory / "status").read_text().splitlines()
    cpu_list = next(line.split()[1] for line in lines if line.startswith("Cpus_allowed_list:"))
    ranges = [item.split("-") for item in cpu_list.split(",")]
    return {cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)}


def check_threads(directory, expected_cpus, expected_programs):
    processes = list_processes(directory)
    assert expected_programs <= {process.name for process in processes}
    for process in processes:
        for thread in Path(f"/proc/{process.pid}/task").glob("*"):
            with suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
                name = (thread / "comm").read_text().strip()
                assert read_allowed_cpus(thread) <= expected_cpus, (process.name, name)


@pytest.mark.all_cpus
def test_lab_stays_within_its_mask_after_restarts_from_outside_it(lab, lab_cpus):
    with restrict_affinity(lab_cpus):
        lab.create(link_faults=True)
    config = tomllib.loads((lab.directory / "a.toml").read_text())
    assert config["cores"] == min(max(len(lab_cpus) // 5, 1), 8)
    check_threads(lab.directory, lab_cpus, NODE_PROGRAMS)

    lab.stop()
    lab.start()
    lab.inject_fault("restart", "a")
    lab.wait_until_balanced()
    lab.run_job("write", "rw=write bs=128k iodepth=8")
    lab.wait_until_writes_are_destaged(1)
    check_threads(lab.directory, lab_cpus, NODE_PROGRAMS)


@pytest.mark.all_cpus
def test_scenario_stays_within_its_mask(tmp_path, lab_cpus):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    command = [DYAD, "lab", "run", "scenario.toml", "--directory", tmp_path / "run"]
    with restrict_affinity(lab_cpus):
        process = subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True)
    with process:
        try:
            assert any("run 1h" in line for line in process.stderr)
            check_threads(tmp_path, lab_cpus, NODE_PROGRAMS | {"dyad", "dyad-host"})
        finally:
            process.terminate()
