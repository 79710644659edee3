"""Faults and rollbacks at each step of an upgrade from the previous release, under load.

Each step gets one fault before a resume and another before a rollback. With DYAD_FULL_MATRIX=1,
each step gets every fault.
"""

import itertools
import os
import subprocess

import pytest

from firmware_images import read_manifest
from lab_harness import CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE
from upgrade_harness import (
    ARRAY_OPTIONS,
    run_upgrade_command,
    run_verified_load,
    wait_for_versions,
)

# The CLI is killed in every case.
KILLED_NODES = ["a", "b", "both", "enclosure"]
# test_upgrade_components.py has the steps of the other components.
CONTROLLER_STEPS = [
    "stage",
    "precheck",
    "evacuate",
    "restart",
    "rejoin",
    "restore-paths",
    "rebalance",
]
IS_FULL_MATRIX = bool(os.environ.get("DYAD_FULL_MATRIX"))


def pause_and_kill_cli(lab, command, step):
    """Leaves the operation paused at step, after killing a CLI that waits for its end."""
    lab.run_command("upgrade", *command, "--pause-at", step)
    waiting_command = [DYAD, "--array", lab.directory, "upgrade", *command]
    with subprocess.Popen(waiting_command, stdout=subprocess.PIPE, text=True) as process:
        progress_line = process.stdout.readline()
        process.kill()
    assert f"step: {step}" in progress_line


def wait_for_image(lab, image, format_level=3):
    status = wait_for_versions(lab, [read_manifest(image)["version"]] * 2)
    assert status["format_level"] == format_level


def run_case(lab, step, node, continuation, is_second_controller):
    print(f"{step=} {node=} {is_second_controller=}")
    if is_second_controller:
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--controller=a", "--wait")
    pause_and_kill_cli(lab, ["start", CURRENT_IMAGE, "--wait"], step)
    if node:
        lab.inject_fault("restart", node)
    if continuation == "resume":
        run_upgrade_command(lab, "resume")
        wait_for_image(lab, CURRENT_IMAGE)
    run_upgrade_command(lab, "rollback")
    wait_for_image(lab, PREVIOUS_IMAGE)


@pytest.fixture
def steps(lab):
    """Starts the lab, and returns the steps to test, by their index in its state machine's list."""
    lab.create(firmware=PREVIOUS_IMAGE, **ARRAY_OPTIONS)
    all_steps = [step for step in lab.get_status()["upgrade"]["steps"] if step != "idle"]
    assert "restart" in all_steps
    return {index: step for index, step in enumerate(all_steps) if step in CONTROLLER_STEPS}


@pytest.mark.timing
def test_rollback_at_each_step_pauses_no_volume_for_a_second(lab, steps):
    with run_verified_load(lab) as check_result:
        for step in steps.values():
            run_case(lab, step, None, "rollback", is_second_controller=False)
    assert check_result["longest_wait_ms"] < 1000


@pytest.mark.duration(seconds=25)
@pytest.mark.parametrize("continuation", ["resume", "rollback"])
def test_operation_continues_after_a_fault_at_each_step(lab, steps, continuation):
    all_faults = list(itertools.product([False, True], KILLED_NODES))
    first_fault_index = 5 if continuation == "resume" else 0
    with run_verified_load(lab):
        for index, step in steps.items():
            faults = [all_faults[(first_fault_index + index) % len(all_faults)]]
            for is_second, node in all_faults if IS_FULL_MATRIX else faults:
                run_case(lab, step, node, continuation, is_second)


@pytest.mark.parametrize("node", KILLED_NODES)
def test_activation_continues_after_a_fault(lab, node):
    lab.create(firmware=PREVIOUS_IMAGE, format_level=1, **ARRAY_OPTIONS)
    with run_verified_load(lab):
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
        lab.wait_for_writes(50)
        pause_and_kill_cli(lab, ["activate"], "raise-format")
        lab.inject_fault("restart", node)
        run_upgrade_command(lab, "resume")
        wait_for_image(lab, CURRENT_IMAGE, format_level=4)
        lab.wait_for_writes(50)
        run_upgrade_command(lab, "rollback")
        wait_for_image(lab, PREVIOUS_IMAGE)
