"""Upgrades with real supervisors and images: refusals, defective images and spares."""

import os
import re
import signal
import tomllib

import pytest

from firmware_images import (
    NEW_VERSION,
    make_corrupt_image,
    make_crashing_image,
    make_outdated_image,
    make_too_new_image,
    make_untrusted_image,
    pack_image,
    write_script,
)
from lab_harness import CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE, run_program, wait_until
from upgrade_harness import (
    ARRAY_OPTIONS,
    get_versions,
    run_verified_load,
    wait_for_versions,
)


@pytest.fixture(params=["previous", "current"])
def old_version(lab, request):
    """Starts the lab, and returns the version that it runs."""
    lab.create(firmware=request.param)
    return get_versions(lab.get_status())[0]


@pytest.mark.parametrize(
    ("make_image", "cause"),
    [
        (make_corrupt_image, "SHA-256"),
        (make_untrusted_image, "untrusted"),
        (make_too_new_image, "too new"),
    ],
)
def test_unusable_image_is_refused(lab, old_version, tmp_path, make_image, cause):
    result = lab.run_command("upgrade", "start", make_image(tmp_path), check=False)
    assert result.returncode != 0
    assert cause in result.stderr
    assert get_versions(lab.get_status()) == [old_version] * 2


def test_commands_roll_the_named_controllers_without_takeover(lab, old_version, tmp_path):
    image = pack_image(tmp_path)
    for arguments, expected_versions in [
        (["start", image, "--controller", "b", "--wait"], [old_version, NEW_VERSION]),
        (["start", image, "--wait"], [NEW_VERSION] * 2),
        (["activate"], [NEW_VERSION] * 2),
        (["rollback", "--controller", "b", "--wait"], [NEW_VERSION, old_version]),
        (["rollback", "--wait"], [old_version] * 2),
    ]:
        lab.run_command("upgrade", *arguments)
        status = lab.get_status()
        assert get_versions(status) == expected_versions
        assert (status["state"], status["takeover_count"]) == ("redundant", 0)


def test_image_that_does_not_boot_is_rolled_back(lab, old_version, tmp_path):
    image = pack_image(tmp_path, program=write_script(tmp_path, "exit 3"))
    result = lab.run_command("upgrade", "start", image, "--wait", check=False)
    assert result.returncode != 0
    assert "exited with code 3" in result.stderr
    assert get_versions(lab.get_status()) == [old_version] * 2


@pytest.mark.timing
@pytest.mark.parametrize(
    ("signal_number", "cause"), [(signal.SIGUSR2, "crashed"), (signal.SIGSTOP, "hung")]
)
def test_failure_on_trial_rolls_both_back(lab, old_version, tmp_path, signal_number, cause):
    lab.run_command("upgrade", "start", pack_image(tmp_path), "--wait")
    [controller] = [entry for entry in lab.list_processes("b") if entry.name == "dyad-controller"]
    os.kill(controller.pid, signal_number)
    wait_for_versions(lab, [old_version] * 2)
    assert f"on controller b {cause}" in lab.run_command("upgrade", "status", check=False).stdout


@pytest.mark.parametrize("load_start", ["before_upgrade", "after_upgrade"])
def test_image_that_crashes_under_load_is_rolled_back(lab, old_version, tmp_path, load_start):
    image = make_crashing_image(tmp_path)
    if load_start == "after_upgrade":
        lab.run_command("upgrade", "start", image, "--wait")
        assert get_versions(lab.get_status()) == [NEW_VERSION] * 2

    job_options = "rw=randrw bs=4k iodepth=16"
    with lab.run_load("load", job_options, "--path-policy=all-paths") as history:
        if load_start == "before_upgrade":
            lab.run_command("upgrade", "start", image)
        wait_until(
            lambda: "crashed" in lab.run_command("upgrade", "status", check=False).stdout,
            "the upgrade status to report the crash",
        )
        wait_for_versions(lab, [old_version] * 2)
        lab.wait_for_writes(1000)

    lab.wait_for_status(lambda status: status["dirty_bytes"] == 0, "a clean cache")
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))


def is_supervisor_on_trial(lab, slot):
    """Returns the stored BootState.on_trial, which is field 4."""
    config = tomllib.loads((lab.directory / f"{slot}.toml").read_text())
    with (lab.directory / config["firmware_directory"] / "boot-state").open("rb") as state_file:
        return "4: 1" in run_program("protoc", "--decode_raw", stdin=state_file).stdout.splitlines()


def test_rolled_back_image_does_not_replace_one_that_fails_verification(lab, old_version, tmp_path):
    image_id = lab.get_status()["controllers"][0]["image_id"]
    lab.run_command("upgrade", "start", pack_image(tmp_path), "--wait")
    assert is_supervisor_on_trial(lab, "a")
    lab.run_command("upgrade", "rollback", "--wait")
    wait_until(lambda: not is_supervisor_on_trial(lab, "a"), "the end of a's trial")
    lab.inject_fault("kill", "a")
    for path in lab.directory.glob(f"a*/**/{image_id}*"):
        path.write_bytes(b"damaged")
    log_path = lab.directory / "a.log"
    log_length = len(log_path.read_text())
    lab.inject_fault("restart", "a")
    pattern = "could not be loaded|booted firmware"
    wait_until(lambda: len(re.findall(pattern, log_path.read_text()[log_length:])) > 1, "two boots")
    assert "booted firmware" not in log_path.read_text()[log_length:]


def test_machine_failures_and_spares_keep_the_new_firmware(lab, old_version, tmp_path):
    lab.run_command("upgrade", "start", pack_image(tmp_path), "--wait")
    for recovery, node in [("restart", "both"), ("replace", "a"), ("replace", "b")]:
        lab.inject_fault("kill", node)
        lab.inject_fault(recovery, node)
        wait_for_versions(lab, [NEW_VERSION] * 2)
    lab.run_command("upgrade", "rollback", "--wait")
    assert get_versions(lab.get_status()) == [old_version] * 2


def test_spare_of_the_other_release_gets_the_firmware_of_the_array(lab, tmp_path):
    def replace_controllers(image):
        versions = get_versions(lab.get_status())
        for slot in "ab":
            lab.inject_fault("kill", slot)
            lab.wait_for_state("solo")
            lab.inject_fault("replace", slot, "--firmware", image)
            wait_for_versions(lab, versions)

    lab.create(firmware=PREVIOUS_IMAGE, format_level=2, **ARRAY_OPTIONS)
    with run_verified_load(lab):
        replace_controllers(CURRENT_IMAGE)
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
        lab.run_command("upgrade", "activate")
        replace_controllers(PREVIOUS_IMAGE)
        replace_controllers(make_outdated_image(tmp_path, max_format_level=2))
        lab.run_command("upgrade", "rollback", "--wait")


def test_status_names_firmware_that_cannot_read_the_format_level(lab, tmp_path):
    def wait_for_cause(slot):
        pattern = rf"Controller {slot} runs firmware \S+, which cannot read format level 2"
        return lab.wait_for_status(lambda status: re.search(pattern, status["cause"]), pattern)

    lab.create(**ARRAY_OPTIONS, format_level=2)
    outdated_image = make_outdated_image(tmp_path, max_format_level=1)
    versions = get_versions(lab.get_status())
    history = lab.run_job("write", "rw=write bs=64k")
    lab.wait_until_hosts_have_left()
    lab.run_command("shutdown")
    lab.inject_fault("kill", "both")
    for slot in "ab":
        lab.inject_fault("replace", slot, "--firmware", outdated_image)
        status = wait_for_cause(slot)
        assert status["state"] == "offline"
        assert "newer firmware" in status["remedy"]

    lab.inject_fault("replace", "a", "--firmware", CURRENT_IMAGE)
    assert wait_for_versions(lab, versions)["cause"] == ""
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))


def test_check_names_each_obstacle_and_its_remedy(lab, old_version, tmp_path):
    def check_upgrade():
        result = lab.run_command("upgrade", "check", image, check=False)
        assert (result.returncode == 0) == ("ready: yes" in result.stdout)
        return result.stdout

    image = pack_image(tmp_path)
    assert "ready: yes" in check_upgrade()
    portal = lab.get_status()["controllers"][0]["nvme_portals"][0]
    with lab.run_load("load", "rw=randread bs=4k rate_iops=10", "--portal", portal):
        wait_until(
            lambda: "a restarts\n      remedy: connect it to controller b" in check_upgrade(),
            "the check to name the host with one path",
        )
    lab.inject_fault("kill", "b")
    lab.wait_for_status(lambda status: not status["controllers"][1]["online"], "b to be offline")
    assert "not redundant\n      remedy: unless it is restarting, start it" in check_upgrade()
