"""The load and the checks of the tests that change an array's firmware."""

import json
from contextlib import contextmanager

from lab_harness import DYAD, run_program, wait_until

ARRAY_OPTIONS = {"volume_size": "1MiB", "block_size": 512, "cache_size": "16MiB"}
# At format level 2, zeroing a part of a page writes a pattern record.
LOAD_JOBS = """
    rw=randrw bsrange=512-16k iodepth=8 rate_iops=200,300 time_based runtime=1h
    [trim] rw=randtrim bsrange=512-16k rate_iops=20 time_based runtime=1h
    [zeroes] rw=randwrite write_mode=zeroes bsrange=512-8k rate_iops=100 fsync=16
"""


def get_versions(status):
    return [controller["firmware"] for controller in status["controllers"]]


def get_component_versions(status):
    return {(entry["node"], entry["program"]): entry["version"] for entry in status["components"]}


def wait_for_components(lab, version):
    """Returns the components' versions once the array is idle, and all of them are version."""
    status = lab.wait_for_status(
        lambda status: (
            status["state"] == "redundant"
            and not status["upgrade"]["in_progress"]
            and set(get_component_versions(status).values()) == {version}
        ),
        f"a redundant, idle array whose components all run {version}",
    )
    return get_component_versions(status)


def wait_for_versions(lab, versions):
    return lab.wait_for_status(
        lambda status: (
            status["state"] == "redundant"
            and not status["upgrade"]["in_progress"]
            and get_versions(status) == versions
        ),
        f"a redundant, idle array with firmware {versions}",
    )


def run_upgrade_command(lab, *arguments):
    """Repeats the command while the array is restarting."""

    def try_command():
        result = lab.run_command("upgrade", *arguments, check=False)
        assert result.returncode == 0 or "nothing was changed" in result.stderr, result.stderr
        return result.returncode == 0

    wait_until(try_command, f"the array to accept 'upgrade {arguments[0]}'")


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
