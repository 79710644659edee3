"""One image upgrades and rolls back the supervisors, the enclosure and dyad-portals."""

import json
import os
import signal
from pathlib import Path

import pytest

from firmware_images import (
    FIRMWARE,
    NEW_VERSION,
    make_defective_component_image,
    pack_full_image,
    pack_image,
    read_manifest,
)
from lab_harness import (
    BUILD_DIRECTORY,
    CURRENT_IMAGE,
    DYAD,
    DYAD_IMAGE,
    PREVIOUS_IMAGE,
    run_program,
    wait_until,
)
from upgrade_harness import (
    ARRAY_OPTIONS,
    get_component_versions,
    run_upgrade_command,
    run_verified_load,
    wait_for_components,
)

COMPONENTS = {
    *((slot, program) for slot in "ab" for program in ("dyad-controller", "dyad-supervisor")),
    ("enclosure", "dyad-enclosure"),
}


@pytest.fixture(scope="module")
def old_version():
    return read_manifest(CURRENT_IMAGE)["version"]


def find_image_process(lab, node, name):
    """Returns the ID of the image's process, which is the child of the package's."""
    (process_id,) = [
        process.pid
        for process in lab.list_processes(node)
        if process.name == name and "memfd:" in str(Path(f"/proc/{process.pid}/exe").readlink())
    ]
    return process_id


def wait_for_failure(lab, old_version):
    status = lab.wait_for_status(lambda status: status["upgrade"]["failure"], "a failure")
    wait_for_components(lab, old_version)
    return status["upgrade"]["failure"]


def run_fleet_command(lab, *arguments):
    inventory = lab.directory / "inventory.toml"
    inventory.write_text('[[array]]\nname = "lab"\nprofile = "profile.toml"\n')
    return run_program(DYAD, "fleet", *arguments, "--inventory", inventory, check=False)


@pytest.mark.timing
def test_every_component_steps_forwards_and_back_within_the_pause_limit(lab, old_version, tmp_path):
    lab.create(**ARRAY_OPTIONS)
    with run_verified_load(lab) as check_result:
        for version in (NEW_VERSION, "99.1.0"):
            lab.run_command("upgrade", "start", pack_full_image(tmp_path, version), "--wait")
            assert get_component_versions(lab.get_status()) == dict.fromkeys(COMPONENTS, version)
        find_image_process(lab, "a", "dyad-supervisor")
        find_image_process(lab, "enclosure", "dyad-enclosure")
        lab.run_command("upgrade", "rollback", "--wait")
        assert get_component_versions(lab.get_status()) == dict.fromkeys(COMPONENTS, NEW_VERSION)
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
        assert get_component_versions(lab.get_status()) == dict.fromkeys(COMPONENTS, old_version)
    print(check_result)
    assert check_result["longest_wait_ms"] < 1000
    assert lab.get_status()["takeover_count"] == 0


def test_every_report_lists_the_components(lab, old_version, tmp_path):
    lab.create(**ARRAY_OPTIONS)
    assert set(wait_for_components(lab, old_version)) == COMPONENTS
    lines = [line.split() for line in lab.run_command("status").stdout.splitlines()]
    assert all([*component, old_version] in lines for component in COMPONENTS)
    assert (
        f"enclosure {old_version}, supervisor {old_version}"
        in run_fleet_command(lab, "status").stdout
    )
    lab.run_command("support-bundle", tmp_path / "bundle.json")
    status = json.loads((tmp_path / "bundle.json").read_text())["controllers"]["b"]["status"]
    assert get_component_versions(status) == dict.fromkeys(COMPONENTS, old_version)


@pytest.mark.parametrize("node", ["a", "both", "enclosure"])
def test_enclosure_step_continues_after_a_kill(lab, old_version, tmp_path, node):
    lab.create(**ARRAY_OPTIONS)
    commands = [(["start", pack_full_image(tmp_path)], NEW_VERSION), (["rollback"], old_version)]
    with run_verified_load(lab):
        for command, version in commands:
            lab.run_command("upgrade", *command, "--pause-at=restart-enclosure", "--wait")
            versions = get_component_versions(lab.get_status())
            assert versions["enclosure", "dyad-enclosure"] != version
            run_upgrade_command(lab, "resume")
            lab.inject_fault("restart", node)
            wait_for_components(lab, version)
            lab.inject_fault("restart", node)
            wait_for_components(lab, version)


@pytest.mark.parametrize(
    ("node", "name"), [("a", "dyad-supervisor"), ("enclosure", "dyad-enclosure")]
)
def test_one_kill_of_an_image_process_keeps_the_firmware(lab, tmp_path, node, name):
    lab.create(**ARRAY_OPTIONS)
    lab.run_command("upgrade", "start", pack_full_image(tmp_path), "--wait")
    log_path = lab.directory / f"{node}.log"
    boot_count = log_path.read_text().count("booted firmware")
    os.kill(find_image_process(lab, node, name), signal.SIGKILL)
    wait_until(lambda: log_path.read_text().count("booted firmware") > boot_count, "a boot")
    lab.run_job("write", "rw=write bs=64k")
    wait_for_components(lab, NEW_VERSION)
    assert lab.get_status()["upgrade"]["failure"] == ""


@pytest.mark.parametrize(
    ("program_name", "commands", "cause"),
    [
        ("dyad-enclosure", "exit 3", "in the enclosure exited with code 3"),
        ("dyad-enclosure", "exec sleep 600", "in the enclosure hung during boot"),
        ("dyad-supervisor", "exit 3", "has a supervisor that exited with code 3"),
    ],
)
def test_component_that_does_not_boot_is_rolled_back(
    lab, old_version, tmp_path, program_name, commands, cause
):
    lab.create(**ARRAY_OPTIONS)
    history = lab.run_job("write", "rw=write bs=64k")
    image = make_defective_component_image(tmp_path, program_name, commands)
    assert cause in lab.run_command("upgrade", "start", image, "--wait", check=False).stderr
    wait_for_components(lab, old_version)
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))


@pytest.mark.timing
@pytest.mark.parametrize(
    ("signal_number", "cause"), [(signal.SIGUSR2, "crashed"), (signal.SIGSTOP, "hung")]
)
def test_enclosure_failure_on_trial_rolls_every_component_back(
    lab, old_version, tmp_path, signal_number, cause
):
    lab.create(**ARRAY_OPTIONS)
    with run_verified_load(lab) as check_result:
        lab.run_command("upgrade", "start", pack_full_image(tmp_path), "--wait")
        os.kill(find_image_process(lab, "enclosure", "dyad-enclosure"), signal_number)
        assert f"in the enclosure {cause}" in wait_for_failure(lab, old_version)
    print(check_result)
    assert check_result["longest_wait_ms"] < 2000


def test_enclosure_with_a_damaged_image_serves_and_fetches_it_again(lab, tmp_path):
    lab.create(**ARRAY_OPTIONS)
    lab.run_command("upgrade", "start", pack_full_image(tmp_path), "--wait")
    lab.run_command("upgrade", "activate")
    lab.inject_fault("kill", "enclosure")
    (path,) = (lab.directory / "enclosure.firmware").glob("*.img")
    contents = path.read_bytes()
    path.write_bytes(contents[:-1])
    lab.inject_fault("restart", "enclosure")
    wait_until(lambda: path.exists() and path.stat().st_size == len(contents), "a new copy")
    wait_for_components(lab, NEW_VERSION)


def test_shutdown_stops_both_supervisors(lab, tmp_path):
    lab.create(**ARRAY_OPTIONS)
    lab.run_command("upgrade", "start", pack_full_image(tmp_path), "--wait")
    lab.run_command("shutdown")
    wait_until(lambda: not lab.list_processes("a") and not lab.list_processes("b"), "the exits")


def test_check_names_a_key_that_only_the_enclosure_does_not_trust(lab, tmp_path):
    lab.create(**ARRAY_OPTIONS)
    key, public_key = tmp_path / "other.pem", tmp_path / "other.pub"
    run_program(DYAD_IMAGE, "keygen", "--key", key, "--public-key", public_key)
    for slot in "ab":
        path = lab.directory / f"{slot}.toml"
        path.write_text(path.read_text().replace("key_files = [", f'key_files = ["{public_key}", '))
    lab.inject_fault("restart", "both")
    lab.wait_for_state("redundant")
    image = pack_image(tmp_path, program=FIRMWARE, describing_program=FIRMWARE, key=key)
    cause = "the enclosure does not trust the key"
    assert cause in lab.run_command("upgrade", "check", image, check=False).stdout
    assert cause in run_fleet_command(lab, "upgrade", image, "--dry-run").stdout


def test_checks_name_the_package_that_the_activation_needs(lab, old_version):
    def expect_obstacle(cause, *other_results):
        for result in (run_fleet_command(lab, "check", CURRENT_IMAGE), *other_results):
            assert result.returncode != 0
            assert "the activation would be refused: format level 4 needs" in result.stdout
            assert cause in result.stdout
        assert cause in run_fleet_command(lab, "upgrade", CURRENT_IMAGE, "--dry-run").stdout

    program_directory = BUILD_DIRECTORY / "previous/bin"
    lab.create(firmware=PREVIOUS_IMAGE, program_dir=program_directory, **ARRAY_OPTIONS)
    expect_obstacle("the running firmware cannot confirm")
    # Release 1.3.0 can never confirm the package, so this check names it and passes.
    output = lab.run_command("upgrade", "check", CURRENT_IMAGE).stdout
    assert "to activate: format level 4 needs the package" in output
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    assert get_component_versions(lab.get_status()) == {
        **{(slot, "dyad-controller"): old_version for slot in "ab"},
        **{(slot, "dyad-supervisor"): "1.3.0 or older" for slot in "ab"},
        ("enclosure", "dyad-enclosure"): "1.3.0",
    }
    cause = "these lack it: a, b, enclosure"
    expect_obstacle(cause, lab.run_command("upgrade", "check", CURRENT_IMAGE, check=False))
    assert cause in run_fleet_command(lab, "activate", "--dry-run").stdout
    assert cause in lab.run_command("upgrade", "activate", check=False).stderr
    lab.run_command("upgrade", "rollback", "--wait")
