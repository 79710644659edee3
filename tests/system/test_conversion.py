"""Volumes move into the store of format level 4 and back, between real releases."""

import re
import shutil
from contextlib import contextmanager

import pytest

from api_harness import send_request
from firmware_images import read_manifest
from lab_harness import (
    CURRENT_IMAGE,
    DYAD,
    PREVIOUS_IMAGE,
    PREVIOUS_PROGRAM_DIRECTORY,
    run_program,
    wait_until,
)
from system.fleet.fleet_commands import Fleet
from upgrade_harness import LOAD_JOBS, run_upgrade_command, wait_for_versions

OPTIONS = {"volumes": 4, "volume_size": "32MiB", "block_size": 512, "cache_size": "16MiB"}
# The conversion of all volumes then takes about 10 s.
SLOW_DRIVE_RATE = "16MB"
FIRMWARE_SETTINGS = """firmware_directory = "enclosure.firmware"
trusted_key_files = ["trusted-keys/1.pub"]
"""


@pytest.fixture(scope="module", autouse=True)
def refuse_substitute_image():
    if read_manifest(PREVIOUS_IMAGE)["substitute"]:
        pytest.skip("previous.img is a substitute: copy the real release's image over it")


def wait_for_image(lab, image):
    return wait_for_versions(lab, [read_manifest(image)["version"]] * 2)


def link_programs(lab, source_directory):
    """Selects the enclosure and the supervisor of later restarts. Returns their directory."""
    directory = lab.directory.with_name("programs")
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    for name in ("dyad-enclosure", "dyad-supervisor"):
        (directory / name).symlink_to(source_directory / name)
    return directory


def install_current_package(lab):
    link_programs(lab, DYAD.parent)
    with (lab.directory / "enclosure.toml").open("a") as file:
        file.write(FIRMWARE_SETTINGS)
    (lab.directory / "enclosure.firmware").mkdir(exist_ok=True)


def install_previous_package(lab):
    link_programs(lab, PREVIOUS_PROGRAM_DIRECTORY)
    path = lab.directory / "enclosure.toml"
    path.write_text(re.sub("(firmware_directory|trusted_key_files) = .*", "", path.read_text()))


def restart_all_nodes_with_dirty_caches(lab):
    lab.wait_for_status(lambda status: status["dirty_bytes"] > 0, "a dirty cache")
    lab.inject_fault("kill", "both")
    lab.inject_fault("restart", "enclosure")
    lab.inject_fault("restart", "both")
    lab.wait_until_balanced()


@contextmanager
def run_load_on_filled_volumes(lab):
    """Verifies every sector after the block. The load changes only a small part of them."""
    fill_history = lab.run_job("fill", "rw=write bs=128k")
    with lab.run_load("load", LOAD_JOBS, "--path-policy=all-paths") as load_history:
        lab.wait_for_writes(50)
        yield
        lab.wait_for_writes(50)
    run_program(DYAD, "check", fill_history, load_history, lab.run_job("read", "rw=read bs=128k"))


def wait_for_running_copy(lab):
    def is_copying(status):
        conversion = status.get("pool", {}).get("conversion")
        return conversion and conversion["bytes_per_second"] > 0

    return lab.wait_for_status(is_copying, "a running copy")


def wait_until_converted(lab):
    status = lab.wait_for_status(
        lambda status: status.get("format_level") == 4 and status["pool"]["conversion"] is None,
        "the end of the conversion",
    )
    assert status["pool"]["unconverted_bytes"] == 0
    lab.wait_until_protected()


def run_command_with_faults(lab, command):
    """Starts an activation or a rollback, and injects faults while its copies run."""
    lab.set_drive_rate(SLOW_DRIVE_RATE)
    run_upgrade_command(lab, command)
    for fault, target in [("kill", "a"), ("kill", "enclosure"), ("power-loss", "both")]:
        wait_for_running_copy(lab)
        lab.inject_fault(fault, target)
        lab.inject_fault("restart", target)
        lab.wait_for_writes(50)
    lab.set_drive_rate("0")


@pytest.mark.duration(seconds=40)
@pytest.mark.parametrize("options", [{}, {"no_battery": True}], ids=["battery", "no-battery"])
def test_array_of_the_previous_release_converts_and_returns_to_it(lab, options):
    program_directory = link_programs(lab, PREVIOUS_PROGRAM_DIRECTORY)
    lab.create(firmware=PREVIOUS_IMAGE, program_dir=program_directory, **OPTIONS, **options)
    with run_load_on_filled_volumes(lab):
        install_current_package(lab)
        restart_all_nodes_with_dirty_caches(lab)
        lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
        run_command_with_faults(lab, "activate")
        wait_until_converted(lab)

        lab.inject_fault("replace", "b", "--firmware", PREVIOUS_IMAGE)
        wait_for_image(lab, CURRENT_IMAGE)
        lab.run_command("volume", "create", "new", "--size=4MiB")
        new_history = lab.run_job("new", "filename=new rw=randwrite bs=4k size=1m")

        run_command_with_faults(lab, "rollback")
        assert wait_for_image(lab, PREVIOUS_IMAGE)["format_level"] == 3
        install_previous_package(lab)
        restart_all_nodes_with_dirty_caches(lab)
        run_program(DYAD, "check", new_history, lab.run_job("read", "filename=new rw=read bs=64k"))
        lab.run_command("volume", "delete", "new", "--force")


def create_upgraded_array(lab):
    lab.create(firmware=PREVIOUS_IMAGE, **OPTIONS)
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")


@pytest.mark.duration(seconds=20)
def test_rollback_reverses_a_conversion_and_can_be_withdrawn(lab):
    create_upgraded_array(lab)
    with run_load_on_filled_volumes(lab):
        lab.set_drive_rate(SLOW_DRIVE_RATE)
        run_upgrade_command(lab, "activate")
        lab.wait_for_status(
            lambda status: status["pool"]["conversion"]["remaining_volumes"] < 4, "a switch"
        )
        run_upgrade_command(lab, "rollback")
        assert wait_for_running_copy(lab)["pool"]["conversion"]["format_level"] == 3
        run_upgrade_command(lab, "pause")
        run_upgrade_command(lab, "start", CURRENT_IMAGE)
        lab.set_drive_rate("0")
        wait_until_converted(lab)

        # Parity now protects what the previous release wrote.
        for index in (3, 16):
            lab.inject_fault("fail-drive", str(index))


def test_status_fleet_status_and_metrics_show_the_progress(lab, tmp_path):
    create_upgraded_array(lab)
    fleet = Fleet(tmp_path)
    fleet.inventory.write_text("[[array]]\nname = 'lab'\nprofile = 'lab'\n")
    lab.run_job("fill", "rw=write bs=128k")
    lab.wait_until_writes_are_destaged(4 * 32 * 8)
    lab.set_drive_rate("4MB")
    run_upgrade_command(lab, "activate")

    progress = r"4 volume\(s\) to level 4, .* at .*/s, .* ETA \d"
    wait_until(lambda: re.search(progress, lab.run_command("status").stdout), "an ETA")
    assert re.search(progress, fleet.run_command("status").stdout)
    pool = lab.get_status()["pool"]
    assert (pool["tolerated_drive_failures"], pool["unconverted_bytes"] > 0) == (0, True)
    metrics = send_request(lab, "a", "GET", "/metrics")[1].decode()
    assert 'dyad_pool_converting{controller="a"} 1' in metrics
    assert "dyad_pool_conversion_eta_seconds{" in metrics
    lab.expect_failure("is not yet converted", "snapshot", "create", "first", "vol4")

    lab.set_drive_rate("0")
    wait_until_converted(lab)
    lab.run_command("snapshot", "create", "first", "vol4")
    lab.expect_failure("snapshots (volume 'vol4')", "upgrade", "rollback")


def replace_lost_drive(lab):
    lab.inject_fault("kill", "enclosure")
    lab.inject_fault("kill", "both")
    (lab.get_drive_directory() / "drive-07.img").unlink()
    assert "drive-07.img" in lab.inject_fault("restart", "enclosure", check=False).stderr
    config_path = lab.directory / "enclosure.toml"
    run_program(DYAD.with_name("dyad-enclosure"), "--config", config_path, "--accept-data-loss")
    for target in ("enclosure", "both"):
        lab.inject_fault("restart", target)
    lab.set_drive_rate("0")


def test_lost_drive_costs_only_blocks_of_unconverted_volumes(lab):
    create_upgraded_array(lab)
    history = lab.run_job("fill", "rw=write bs=128k")
    lab.wait_until_writes_are_destaged(4 * 32 * 8)
    lab.set_drive_rate(SLOW_DRIVE_RATE)
    run_upgrade_command(lab, "activate")
    lab.wait_for_status(
        lambda status: status["pool"]["conversion"]["remaining_volumes"] < 4, "a switch"
    )
    replace_lost_drive(lab)
    wait_until_converted(lab)
    assert lab.run_json("pool", "scrub", "--wait")["scrub"]["lost_pages"] == 0

    names = [f"vol{number}" for number in range(1, 5)]
    lost_bytes = {name: lab.run_json("volume", "lost-blocks", name)["lost_bytes"] for name in names}
    assert min(lost_bytes.values()) == 0
    assert 0 < max(lost_bytes.values()) <= 2 * 2**20
    for index in (3, 16):
        lab.inject_fault("fail-drive", str(index))
    for name in (name for name in names if lost_bytes[name] == 0):
        run_program(DYAD, "check", history, lab.run_job(name, f"filename={name} rw=read bs=128k"))


def test_lost_drive_costs_no_block_of_a_copy_back(lab):
    create_upgraded_array(lab)
    history = lab.run_job("fill", "rw=write bs=128k")
    run_upgrade_command(lab, "activate")
    wait_until_converted(lab)
    lab.wait_for_status(lambda status: status["dirty_bytes"] == 0, "a clean cache")
    lab.set_drive_rate("8MB")
    log_path = lab.directory / "a.log"
    log_offset = len(log_path.read_text())
    run_upgrade_command(lab, "rollback")
    wait_until(lambda: "cursor_advanced" in log_path.read_text()[log_offset:], "a stored cursor")
    replace_lost_drive(lab)
    wait_for_image(lab, PREVIOUS_IMAGE)
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))
