"""Faults and rollbacks at each step of an upgrade from an older release, under load.

Each step gets one fault before a resume and another before a rollback. With DYAD_FULL_MATRIX=1,
each step gets every fault, from each release.
"""

import itertools
import os
import subprocess

import pytest

from firmware_images import read_manifest
from lab_harness import CURRENT_IMAGE, DYAD, LEVEL_1_IMAGE, wait_until
from upgrade_harness import (
    ARRAY_OPTIONS,
    parametrize_old_image,
    run_verified_load,
    wait_for_versions,
)

# The CLI is killed in every case.
KILLED_NODES = ["a", "b", "both", "enclosure"]
# These negotiate the mirror protocol or convert the formats, so they also run from level-1.img.
LEVEL_1_STEPS = {"lower-format", "restart", "rejoin", "raise-format"}
IS_FULL_MATRIX = bool(os.environ.get("DYAD_FULL_MATRIX"))


def run_upgrade_command(lab, *arguments):
    """Repeats the command while the array is restarting."""

    def try_command():
        result = lab.run_command("upgrade", *arguments, check=False)
        assert result.returncode == 0 or "nothing was changed" in result.stderr, result.stderr
        return result.returncode == 0

    wait_until(try_command, f"the array to accept 'upgrade {arguments[0]}'")


def prepare_operation(lab, step):
    """Returns the command that passes through step, after running those that must precede it."""
    commands = [["start", CURRENT_IMAGE, "--wait"], ["activate"], ["rollback", "--wait"]]
    index = {"raise-format": 1, "lower-format": 2}.get(step, 0)
    for command in commands[:index]:
        lab.run_command("upgrade", *command)
        lab.wait_for_writes(50)
    return commands[index]


def pause_and_kill_cli(lab, command, step):
    """Leaves the operation paused at step, after killing a CLI that waits for its end."""
    lab.run_command("upgrade", *command, "--pause-at", step)
    waiting_command = [DYAD, "--array", lab.directory, "upgrade", *command]
    with subprocess.Popen(waiting_command, stdout=subprocess.PIPE, text=True) as process:
        progress_line = process.stdout.readline()
        process.kill()
    assert f"step: {step}" in progress_line


def run_case(lab, old_image, step, node, continuation, is_second_controller):
    print(f"{step=} {node=} {is_second_controller=}")
    old, current = read_manifest(old_image), read_manifest(CURRENT_IMAGE)
    if is_second_controller:
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--controller=a", "--wait")
    pause_and_kill_cli(lab, prepare_operation(lab, step), step)
    if node:
        lab.inject_fault("restart", node)
    if continuation == "resume" or step == "lower-format":
        run_upgrade_command(lab, "resume")
        expected_image = old if step == "lower-format" else current
        status = wait_for_versions(lab, [expected_image["version"]] * 2)
        activated_image = current if step == "raise-format" else old
        assert status["format_level"] == activated_image["max_format_level"]
    run_upgrade_command(lab, "rollback")
    status = wait_for_versions(lab, [old["version"]] * 2)
    assert status["format_level"] == old["max_format_level"]


@pytest.fixture
def steps(lab, old_image):
    """Starts the lab, and returns the steps to test, by their index in its state machine's list."""
    lab.create(firmware=old_image, **ARRAY_OPTIONS)
    upgrade = lab.get_status()["upgrade"]
    all_steps = [step for step in upgrade["steps"] if step != "idle"]
    selected_steps = set(all_steps)
    assert selected_steps >= LEVEL_1_STEPS
    if upgrade["format_level"] == read_manifest(CURRENT_IMAGE)["max_format_level"]:
        selected_steps -= {"raise-format", "lower-format"}
    elif old_image == LEVEL_1_IMAGE and not IS_FULL_MATRIX:
        selected_steps = LEVEL_1_STEPS
    return {index: step for index, step in enumerate(all_steps) if step in selected_steps}


@parametrize_old_image
def test_rollback_at_each_step_pauses_no_volume_for_a_second(lab, old_image, steps):
    with run_verified_load(lab) as check_result:
        for step in steps.values():
            run_case(lab, old_image, step, None, "rollback", is_second_controller=False)
    assert check_result["longest_wait_ms"] < 1000


@parametrize_old_image
@pytest.mark.parametrize("continuation", ["resume", "rollback"])
def test_operation_continues_after_a_fault_at_each_step(lab, old_image, steps, continuation):
    all_faults = list(itertools.product([False, True], KILLED_NODES))
    first_fault_index = 5 if continuation == "resume" else 0
    with run_verified_load(lab):
        for index, step in steps.items():
            faults = [all_faults[(first_fault_index + index) % len(all_faults)]]
            for is_second, node in all_faults if IS_FULL_MATRIX else faults:
                run_case(lab, old_image, step, node, continuation, is_second)
