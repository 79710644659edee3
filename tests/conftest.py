"""The fixtures of every system test, and the isolation of tests that run in parallel."""

import os
import tempfile

import pytest

from lab_harness import Lab

MIN_WORKER_CPU_COUNT = 2
# A small array that no stall of a busy machine makes take over. It still detects a kill at once.
FUNCTIONAL_LAB_OPTIONS = {"cores": 1, "shared_cpus": True, "setting": 'failure_timeout="2s"'}


def pytest_configure(config):
    """Gives each xdist worker its own CPUs. Its labs size themselves from this affinity mask."""
    if worker := getattr(config, "workerinput", None):
        cpus = sorted(os.sched_getaffinity(0))
        set_count = max(1, min(worker["workercount"], len(cpus) // MIN_WORKER_CPU_COUNT))
        set_size = len(cpus) // set_count
        first_index = int(worker["workerid"].removeprefix("gw")) % set_count * set_size
        os.sched_setaffinity(0, cpus[first_index : first_index + set_size])


def pytest_collection_modifyitems(items):
    """Starts the longest tests first, so that the workers finish together."""

    def get_expected_seconds(item):
        marker = item.get_closest_marker("duration")
        return marker.kwargs["seconds"] if marker else 0

    items.sort(key=get_expected_seconds, reverse=True)


@pytest.fixture(autouse=True)
def set_default_lab_options(request, monkeypatch):
    if request.node.get_closest_marker("timing") or request.node.get_closest_marker("all_cpus"):
        # On a shared disk, a sync would also wait for the writes of the other workers' labs.
        with tempfile.TemporaryDirectory(prefix="dyad-test-", dir="/dev/shm") as directory:
            monkeypatch.setattr(Lab, "default_options", {"drive_dir": directory})
            yield
    else:
        monkeypatch.setattr(Lab, "default_options", FUNCTIONAL_LAB_OPTIONS)
        yield


@pytest.fixture
def make_lab(tmp_path):
    """Returns a factory of labs that are not started yet, and removes them after the test."""
    labs = []

    def add_lab(name="lab"):
        labs.append(Lab(tmp_path / name))
        return labs[-1]

    yield add_lab
    for lab in labs:
        lab.print_log_tails()  # pytest shows them if the test failed.
        lab.stop("--remove", check=False)


@pytest.fixture
def lab(make_lab):
    """Returns a lab that is not started yet."""
    return make_lab()
