"""Upgrades and rollbacks under load. Each ends on the firmware that it started with."""

import json

from lab_harness import CURRENT_IMAGE, NEXT_IMAGE, PREVIOUS_IMAGE, wait_until

from .audited_array import JOURNALED_PROFILES, LEVEL_4_PROFILES
from .catalog import register_scenario


def get_image_ids(array):
    return [controller["image_id"] for controller in array.lab.get_status()["controllers"]]


def get_new_image(array):
    """The previous release lacks format level 4, so such an array upgrades to the next build."""
    return NEXT_IMAGE if array.format_level == 4 else CURRENT_IMAGE


@register_scenario(profiles=LEVEL_4_PROFILES, firmware=PREVIOUS_IMAGE, format_level=2)
def upgrade_activate_and_roll_back(array):
    original_ids = get_image_ids(array)
    array.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    assert set(get_image_ids(array)).isdisjoint(original_ids)
    array.run_command("upgrade", "activate")
    array.wait_for_io()
    array.run_command("upgrade", "rollback", "--wait")
    assert get_image_ids(array) == original_ids


@register_scenario(
    modes=("mixed",),
    profiles=LEVEL_4_PROFILES,
    firmware=PREVIOUS_IMAGE,
    format_level=1,
    is_repeatable=False,
)
def add_iscsi_after_activation(array):
    original_ids = get_image_ids(array)
    array.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    array.run_command("upgrade", "activate")
    level = array.format_level
    array.lab.wait_for_status(lambda status: status["format_level"] == level, f"format {level=}")
    for host_definition in array.list_level_2_hosts():
        array.add_host(*host_definition)
    array.start_level_2_load()
    array.inject_fault("restart", array.choose_slots()[0])
    array.wait_for_recovery()
    array.run_command("upgrade", "rollback", "--wait")
    assert get_image_ids(array) == original_ids


def pause_upgrade(array, step):
    def is_paused():
        upgrade = json.loads(array.lab.run_command("upgrade", "status", "--json").stdout)
        return upgrade["paused"] and upgrade["step"] == step

    array.run_command("upgrade", "start", get_new_image(array), f"--pause-at={step}")
    wait_until(is_paused, f"an upgrade paused at step={step}")


UPGRADE_STEPS = ("stage", "precheck", "evacuate", "restart", "rejoin", "restore-paths", "rebalance")


@register_scenario(profiles=JOURNALED_PROFILES, is_upgrade=True)
def roll_back_at_each_step(array):
    original_ids = get_image_ids(array)
    for step in UPGRADE_STEPS:
        pause_upgrade(array, step)
        array.run_command("upgrade", "rollback", "--wait")
        array.wait_for_recovery()
        assert get_image_ids(array) == original_ids


@register_scenario(profiles=JOURNALED_PROFILES, is_upgrade=True)
def kill_with_mixed_versions(array):
    original_ids = get_image_ids(array)
    slot, _ = array.choose_slots()
    pause_upgrade(array, "restore-paths")
    array.wait_for_paths()
    array.inject_fault("kill", slot)
    array.wait_for_io()
    array.inject_fault(array.random.choice(["restart", "replace"]), slot)
    array.run_command("upgrade", "rollback", "--wait")
    array.wait_for_recovery()
    assert get_image_ids(array) == original_ids


@register_scenario(modes=("mixed",), profiles=JOURNALED_PROFILES, is_upgrade=True)
def move_volumes_with_mixed_versions(array):
    original_ids = get_image_ids(array)
    slots = array.choose_slots()
    array.run_command(
        "upgrade", "start", get_new_image(array), f"--controller={slots[0]}", "--wait"
    )
    array.wait_for_recovery()
    for slot in slots * 25:
        for volume in array.volumes:
            array.run_command("volume", "move", volume.name, slot)
    array.run_command("upgrade", "rollback", "--wait")
    assert get_image_ids(array) == original_ids
