"""The previous release's controller beside the current one, on the current enclosure."""

import json
import re
import shutil
from contextlib import contextmanager

import pytest

from firmware_images import read_manifest
from lab_harness import BUILD_DIRECTORY, CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE, run_program
from upgrade_harness import ARRAY_OPTIONS, get_versions, run_verified_load, wait_for_versions


def run_on_controller(lab, slot, command):
    """Runs a `dyad` command through a profile that has only one controller's address."""
    profile = (lab.directory / "profile.toml").read_text()
    pattern = re.compile("management_address = .*")
    path = lab.directory / f"profile-{slot}.toml"
    path.write_text(pattern.sub(pattern.findall(profile)["ab".index(slot)], profile))
    return json.loads(run_program(DYAD, "--array", path, "--json", *command.split()).stdout)


@contextmanager
def run_mixed_array(lab, new_slot):
    """Yields the versions of an array under load, in which only new_slot is upgraded."""
    lab.create(firmware=PREVIOUS_IMAGE, **ARRAY_OPTIONS)
    with run_verified_load(lab):
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--controller", new_slot, "--wait")
        status = lab.wait_until_balanced()
        assert len(set(get_versions(status))) == 2
        assert status["mirror_protocol"] == read_manifest(PREVIOUS_IMAGE)["max_mirror_protocol"]
        yield get_versions(status)


@pytest.fixture(scope="module", autouse=True)
def refuse_substitute_image():
    if read_manifest(PREVIOUS_IMAGE)["substitute"]:
        pytest.skip("previous.img is a substitute: copy the real release's image over it")


def test_releases_differ_in_mirror_protocol_and_format_level():
    previous, current = read_manifest(PREVIOUS_IMAGE), read_manifest(CURRENT_IMAGE)
    for key in ("max_mirror_protocol", "max_format_level"):
        assert current[key] == previous[key] + 1


@pytest.mark.parametrize("new_slot", "ab")
def test_each_version_takes_over_from_and_resyncs_the_other(lab, new_slot):
    with run_mixed_array(lab, new_slot) as versions:
        for slot in "ab":
            for recovery in ("restart", "replace"):
                takeover_count = lab.wait_until_balanced()["takeover_count"]
                lab.inject_fault("kill", slot)
                assert lab.wait_for_state("solo")["takeover_count"] > takeover_count
                lab.wait_for_writes(50)
                image = CURRENT_IMAGE if slot == new_slot else PREVIOUS_IMAGE
                flags = ["--firmware", image] if recovery == "replace" else []
                lab.inject_fault(recovery, slot, *flags)
                wait_for_versions(lab, versions)


@pytest.mark.parametrize("new_slot", "ab")
def test_each_version_recovers_alone_after_both_are_killed(lab, new_slot):
    with run_mixed_array(lab, new_slot) as versions:
        # From the second round on, the survivor replays the journal that the other version wrote.
        for slot in "aba":
            lab.inject_fault("kill", "both")
            lab.inject_fault("restart", slot)
            lab.wait_for_state("solo")
            lab.wait_for_writes(100)
        lab.inject_fault("restart", "b")
        wait_for_versions(lab, versions)


@pytest.mark.parametrize("new_slot", "ab")
def test_each_version_applies_the_configuration_changes_of_the_other(lab, new_slot):
    with run_mixed_array(lab, new_slot) as versions:
        for first, second in ("ab", "ba"):
            for slot, command in [
                (first, f"volume create extra --size 1MiB --owner {second}"),
                (second, "host add db --nqn nqn.2030-01.example:db"),
                (first, "host map db extra"),
                (first, "volume resize extra --size 2MiB"),
                (first, f"volume move vol1 {second}"),
                (first, f"controller drain {second}"),
                (first, f"controller rejoin {second}"),
            ]:
                run_on_controller(lab, slot, command)
            assert run_on_controller(lab, second, "status")["volumes"][-1]["size_bytes"] == 2**21
            run_on_controller(lab, second, "volume delete extra --force")
            run_on_controller(lab, first, "host remove db")
        wait_for_versions(lab, versions)


def test_objects_of_one_version_are_changed_and_deleted_by_the_other(lab):
    def create_objects(name):
        lab.run_command("volume", "create", name, "--size=1MiB")
        lab.run_command("host", "add", name, "--nqn", f"nqn.2030-01.example:{name}")
        lab.run_command("host", "map", name, name)
        return lab.run_job(name, f"rw=write bs=64k filename={name}")

    def change_and_delete_objects(name, history):
        lab.run_command("volume", "resize", name, "--size=4MiB")
        for slot in "ab":
            lab.run_command("volume", "move", name, slot)
        read_history = lab.run_job(f"{name}-read", f"rw=read bs=64k filename={name}")
        run_program(DYAD, "check", history, read_history)
        lab.run_command("host", "unmap", name, name)
        lab.run_command("volume", "delete", name, "--force")
        lab.run_command("host", "remove", name)

    lab.create(firmware=PREVIOUS_IMAGE, **ARRAY_OPTIONS)
    with run_verified_load(lab):
        oldest_history = create_objects("oldest")
        for command in [["start", CURRENT_IMAGE, "--wait"], ["activate"], ["rollback", "--wait"]]:
            history = create_objects(command[0])
            lab.run_command("upgrade", *command)
            change_and_delete_objects(command[0], history)
        change_and_delete_objects("oldest", oldest_history)


def test_current_version_opens_the_dirty_cache_of_the_previous_one(lab):
    lab.create(firmware=PREVIOUS_IMAGE, **ARRAY_OPTIONS)
    lab.run_command("host", "add", "db", "--nqn=nqn.2030-01.example:db")
    lab.run_command("host", "map", "db", "--all")
    run_program(DYAD, "lab", "drive-rate", lab.directory, "100KB")
    history = lab.run_job(
        "fill", "rw=randwrite bs=4k iodepth=8", "--host-nqn=nqn.2030-01.example:db"
    )
    lab.wait_for_status(lambda status: status["dirty_bytes"] >= 2**21, "a dirty cache")
    lab.inject_fault("kill", "both")
    run_program(DYAD, "lab", "drive-rate", lab.directory, "0")

    shutil.rmtree(lab.directory / "a.firmware")
    supervisor = BUILD_DIRECTORY / "bin/dyad-supervisor"
    run_program(supervisor, "--config", lab.directory / "a.toml", "--install", CURRENT_IMAGE)
    lab.inject_fault("restart", "a")

    assert get_versions(lab.wait_for_state("solo"))[0] == read_manifest(CURRENT_IMAGE)["version"]
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))
