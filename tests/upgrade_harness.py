"""The load and the checks of the tests that change an array's firmware."""

import json
from contextlib import contextmanager

from lab_harness import DYAD, run_program

ARRAY_OPTIONS = {"volume_size": "1MiB", "block_size": 512, "cache_size": "16MiB"}
# At format level 2, zeroing a part of a page writes a pattern record.
LOAD_JOBS = """
    rw=randrw bsrange=512-16k iodepth=8 rate_iops=200,300 time_based runtime=1h
    [trim] rw=randtrim bsrange=512-16k rate_iops=20 time_based runtime=1h
    [zeroes] rw=randwrite write_mode=zeroes bsrange=512-8k rate_iops=100 fsync=16
"""


def get_versions(status):
    return [controller["firmware"] for controller in status["controllers"]]


def wait_for_versions(lab, versions):
    return lab.wait_for_status(
        lambda status: (
            status["state"] == "redundant"
            and not status["upgrade"]["in_progress"]
            and get_versions(status) == versions
        ),
        f"a redundant, idle array with firmware {versions}",
    )


@contextmanager
def run_verified_load(lab):
    """Sends every kind of I/O through all paths during the block. Then checks data and logs.

    Yields a dictionary that gets the result of `dyad check` after the block.
    """
    check_result = {}
    with lab.run_load("load", LOAD_JOBS, "--path-policy=all-paths") as history:
        lab.wait_for_writes(50)
        yield check_result
        lab.wait_for_writes(50)
    read_history = lab.run_job("read", "rw=read bs=128k")
    check_result |= json.loads(run_program(DYAD, "check", "--json", history, read_history).stdout)
    for slot in "ab":
        assert " error supervisor: " not in (lab.directory / f"{slot}.log").read_text()
