"""Upgrades with real supervisors and images: refusals, defective images and spares."""

import os
import signal
import sys
from pathlib import Path

import pytest

from lab_harness import BUILD_DIRECTORY, CURRENT_IMAGE, DYAD, DYAD_IMAGE, run_program, wait_until

CONTROLLER = BUILD_DIRECTORY / "dyad-controller.stripped"
SIGNING_KEY = BUILD_DIRECTORY / "keys/signing-key.pem"
NEW_VERSION = "99.0.0"


def pack_image(directory, program=CONTROLLER, key=SIGNING_KEY, describing_program=CONTROLLER):
    image = directory / "new.img"
    flags = ["--describe-with", describing_program, "--firmware-version", NEW_VERSION]
    run_program(DYAD_IMAGE, "pack", program, "--key", key, "-o", image, *flags)
    return image


def write_script(directory, body):
    script = directory / "script"
    script.write_text(f"#!/bin/sh\n{body}\n")
    script.chmod(0o700)
    return script


def make_corrupt_image(directory):
    image = pack_image(directory)
    contents = bytearray(image.read_bytes())
    contents[len(contents) // 2] ^= 1
    image.write_bytes(contents)
    return image


def make_untrusted_image(directory):
    key = directory / "other.pem"
    run_program(DYAD_IMAGE, "keygen", "--key", key, "--public-key", directory / "other.pub")
    return pack_image(directory, key=key)


def make_too_new_image(directory):
    body = f"'{CONTROLLER}' --describe | sed -E 's/(format_level.:)[0-9]+/\\199/g'"
    return pack_image(directory, describing_program=write_script(directory, body))


def get_versions(status):
    return [controller["firmware"] for controller in status["controllers"]]


def wait_for_versions(lab, versions):
    lab.wait_for_status(
        lambda status: status["state"] == "redundant" and get_versions(status) == versions,
        f"a redundant array with firmware {versions}",
    )


@pytest.fixture
def old_version(lab):
    """Starts the lab, and returns the version that it runs."""
    lab.create(firmware=CURRENT_IMAGE)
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
    wrapper = Path(__file__).with_name("crash_under_load.py")
    body = f"exec '{sys.executable}' '{wrapper}' '{DYAD}' '{CONTROLLER}' \"$@\""
    image = pack_image(tmp_path, program=write_script(tmp_path, body))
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


def test_machine_failures_and_spares_keep_the_new_firmware(lab, old_version, tmp_path):
    lab.run_command("upgrade", "start", pack_image(tmp_path), "--wait")
    for recovery, node in [("restart", "both"), ("replace", "a"), ("replace", "b")]:
        lab.inject_fault("kill", node)
        lab.inject_fault(recovery, node)
        wait_for_versions(lab, [NEW_VERSION] * 2)
    lab.run_command("upgrade", "rollback", "--wait")
    assert get_versions(lab.get_status()) == [old_version] * 2
