"""The previous release's controller, enclosure and supervisor beside the current ones."""

import json
import re
import shutil
from contextlib import contextmanager

import pytest

from firmware_images import read_manifest
from lab_harness import (
    BUILD_DIRECTORY,
    CURRENT_IMAGE,
    DYAD,
    PREVIOUS_IMAGE,
    PREVIOUS_PROGRAM_DIRECTORY,
    run_program,
)
from upgrade_harness import (
    ARRAY_OPTIONS,
    get_versions,
    run_verified_load,
    wait_for_versions,
)

# An array that was installed with the previous release keeps its enclosure and supervisors.
PREVIOUS_PACKAGE_OPTIONS = {"firmware": PREVIOUS_IMAGE, "program_dir": PREVIOUS_PROGRAM_DIRECTORY}
parametrize_mixed_array = pytest.mark.parametrize(
    ("old_options", "new_slot"),
    [
        pytest.param({"firmware": PREVIOUS_IMAGE}, "a", id="previous-a"),
        pytest.param(PREVIOUS_PACKAGE_OPTIONS, "b", id="previous-b-with-previous-package"),
        pytest.param({"firmware": PREVIOUS_IMAGE, "format_level": 2}, "b", id="level-2-b"),
    ],
)


def run_on_controller(lab, slot, command):
    """Runs a `dyad` command through a profile that has only one controller's address."""
    profile = (lab.directory / "profile.toml").read_text()
    pattern = re.compile("management_address = .*")
    path = lab.directory / f"profile-{slot}.toml"
    path.write_text(pattern.sub(pattern.findall(profile)["ab".index(slot)], profile))
    return json.loads(run_program(DYAD, "--array", path, "--json", *command.split()).stdout)


@contextmanager
def run_mixed_array(lab, old_options, new_slot):
    """Yields the versions of an array under load, in which only new_slot is upgraded."""
    lab.create(**old_options, **ARRAY_OPTIONS)
    with run_verified_load(lab):
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--controller", new_slot, "--wait")
        status = lab.wait_until_balanced()
        assert len(set(get_versions(status))) == 2
        assert (
            status["mirror_protocol"]
            == read_manifest(old_options["firmware"])["max_mirror_protocol"]
        )
        yield get_versions(status)


@pytest.fixture(scope="module", autouse=True)
def refuse_substitute_image():
    if read_manifest(PREVIOUS_IMAGE)["substitute"]:
        pytest.skip("previous.img is a substitute: copy the real release's image over it")


@parametrize_mixed_array
def test_each_version_takes_over_from_and_resyncs_the_other(lab, old_options, new_slot):
    with run_mixed_array(lab, old_options, new_slot) as versions:
        for slot in "ab":
            for recovery in ("restart", "replace"):
                takeover_count = lab.wait_until_balanced()["takeover_count"]
                lab.inject_fault("kill", slot)
                assert lab.wait_for_state("solo")["takeover_count"] > takeover_count
                lab.wait_for_writes(50)
                image = CURRENT_IMAGE if slot == new_slot else old_options["firmware"]
                flags = ["--firmware", image] if recovery == "replace" else []
                lab.inject_fault(recovery, slot, *flags)
                wait_for_versions(lab, versions)


@parametrize_mixed_array
def test_each_version_recovers_alone_after_both_are_killed(lab, old_options, new_slot):
    with run_mixed_array(lab, old_options, new_slot) as versions:
        # From the second round on, the survivor replays the journal that the other version wrote.
        for slot in "aba":
            lab.inject_fault("kill", "both")
            lab.inject_fault("restart", slot)
            lab.wait_for_state("solo")
            lab.wait_for_writes(100)
        lab.inject_fault("restart", "b")
        wait_for_versions(lab, versions)


@parametrize_mixed_array
def test_each_version_applies_the_configuration_changes_of_the_other(lab, old_options, new_slot):
    with run_mixed_array(lab, old_options, new_slot) as versions:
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


def test_current_firmware_runs_under_the_previous_enclosure_and_supervisor(lab):
    old, new = (read_manifest(image)["version"] for image in (PREVIOUS_IMAGE, CURRENT_IMAGE))
    lab.create(**PREVIOUS_PACKAGE_OPTIONS, **ARRAY_OPTIONS)
    with run_verified_load(lab):
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
        lab.expect_failure("needs the package of release 2.0.0", "upgrade", "activate")
        for node in ("enclosure", "a", "b"):
            lab.inject_fault("restart", node)
            wait_for_versions(lab, [new, new])
            lab.wait_for_writes(50)
            program = f"/proc/{lab.list_processes(node)[0].group_id}/exe"
            assert run_program(program, "--version").stdout.strip() == old
        lab.wait_until_balanced()
        lab.run_command("upgrade", "rollback", "--wait")
        wait_for_versions(lab, [old, old])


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
        # Level 4 retains a converted volume otherwise, and that refuses the rollback.
        flags = ["--now"] if name == "activate" else []
        lab.run_command("volume", "delete", name, "--force", *flags)
        lab.run_command("host", "remove", name)

    lab.create(firmware=PREVIOUS_IMAGE, format_level=1, **ARRAY_OPTIONS)
    with run_verified_load(lab):
        oldest_history = create_objects("oldest")
        for command in [["start", CURRENT_IMAGE, "--wait"], ["activate"], ["rollback", "--wait"]]:
            history = create_objects(command[0])
            lab.run_command("upgrade", *command)
            change_and_delete_objects(command[0], history)
        change_and_delete_objects("oldest", oldest_history)


@pytest.mark.parametrize("format_level", [1, 2, 3])
def test_current_version_opens_the_dirty_cache_of_the_previous_one(lab, format_level):
    lab.create(firmware=PREVIOUS_IMAGE, format_level=format_level, **ARRAY_OPTIONS)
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
