"""A drive that returns errors, and a full file system under the drive or cache files."""

import errno
import json
import os
import shutil
import subprocess
from contextlib import contextmanager

import pytest

from api_harness import send_request
from firmware_images import pack_image
from lab_harness import DYAD, has_warning, run_program, wait_until

HOST_NQN = "nqn.2025-01.example.dyad:storage-faults"
HOST_FLAGS = [f"--host-nqn={HOST_NQN}", "--path-policy=all-paths"]
ARRAY_OPTIONS = {"block_size": 512, "host_nqn": HOST_NQN}
MIXED_SIZES = "bsrange=512-16k blockalign=512 iodepth=8"
UNRECOVERED_READ_ERROR = 0x281
BOTH_LAYOUTS = pytest.mark.parametrize("format_level", [3, 4])


@pytest.fixture
def file_system(lab, tmp_path):
    """Returns the mount point of a new tmpfs."""
    directory = tmp_path / "tmpfs"
    directory.mkdir()
    result = run_program("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory, check=False)
    if result.returncode != 0:
        pytest.skip(f"cannot mount a tmpfs: {result.stderr}")
    yield directory
    lab.stop(check=False)
    run_program("umount", "--lazy", directory)


@contextmanager
def fill_file_system(directory):
    path = directory / "filler"
    with path.open("ab", buffering=0) as file, pytest.raises(OSError) as error:
        while True:
            file.write(bytes(1 << 20))
    assert error.value.errno == errno.ENOSPC
    try:
        yield
    finally:
        path.unlink()


@contextmanager
def fail_drives(lab, pattern):
    sizes = {path: path.stat().st_size for path in lab.directory.glob(f"drives/{pattern}")}
    assert sizes
    for path, size_bytes in sizes.items():
        os.truncate(path, size_bytes - 1)
    yield
    for path, size_bytes in sizes.items():
        os.truncate(path, size_bytes)


def wait_for_log_message(lab, message):
    wait_until(
        lambda: any(message in path.read_text() for path in lab.directory.glob("[ab].log")),
        f"a controller to log '{message}'",
    )


def restart_node(lab, fault, node):
    """Injects the fault restart or replace, and waits until both controllers are online."""
    old_boot_ids = [
        entry["boot_id"]
        for slot, entry in zip("ab", lab.get_status()["controllers"], strict=True)
        if node in (slot, "both")
    ]
    lab.inject_fault(fault, node)
    lab.wait_for_status(
        lambda status: all(
            entry["online"] and entry["boot_id"] not in old_boot_ids
            for entry in status["controllers"]
        ),
        f"node {node} to return",
    )


def wait_until_destaged(lab):
    lab.wait_for_status(
        lambda status: status["state"] == "redundant" and status["dirty_bytes"] == 0,
        "a redundant array with a clean cache",
    )


def verify_drives(lab, *histories):
    wait_until_destaged(lab)
    run_program(DYAD, "check", *histories, lab.run_job("verify", "rw=read bs=128k", *HOST_FLAGS))


def run_writer(lab):
    return lab.run_load("writer", f"rw=randwrite rate_iops=1000 {MIXED_SIZES}", *HOST_FLAGS)


@pytest.mark.parametrize("format_level", [2, 3])
def test_failed_drive_fails_only_reads_whose_data_it_holds(lab, format_level):
    lab.create(**ARRAY_OPTIONS, volume_size="12MiB", format_level=format_level)
    prefill_history = lab.run_job("prefill", "rw=write bs=128k", *HOST_FLAGS)
    lab.wait_until_writes_are_destaged(4 * 12 * 8)
    wait_until_destaged(lab)  # The restart also needs a redundant array.
    lab.inject_fault("restart", "both")  # Drops clean cached pages.
    lab.wait_until_balanced()

    command, history = lab.write_job("read", "rw=read bs=4k iodepth=16 continue_on_error=all")
    with fail_drives(lab, "drive-07.img"):
        run_program(*command, *HOST_FLAGS, check=False)

    result = run_program(DYAD, "check", "--json", prefill_history, history, check=False)
    report = json.loads(result.stdout)
    counts = {kind: count for kind, count in report["violation_counts"].items() if count > 0}
    assert counts == {"host_error": report["reads"] / 24}
    assert report["violations"]
    assert all(f"status {UNRECOVERED_READ_ERROR:#x} " in text for text in report["violations"])
    verify_drives(lab, prefill_history)


def wait_for_failed_write(lab, format_level):
    if format_level == 3:
        wait_for_log_message(lab, "a drive failed its destage")
    else:  # Hosts' writes may be held before a partition has waited long enough to log it.
        path = lab.directory / "enclosure.log"
        wait_until(lambda: ".img: No space left on device" in path.read_text(), "a failed write")


@BOTH_LAYOUTS
@pytest.mark.parametrize("restarted_node", [None, "a", "both", "enclosure"])
def test_writes_survive_a_full_drive_file_system(lab, file_system, restarted_node, format_level):
    lab.create(**ARRAY_OPTIONS, drive_dir=file_system, format_level=format_level)
    with lab.run_load("load", f"rw=randrw {MIXED_SIZES}", *HOST_FLAGS) as history:
        with fill_file_system(file_system):
            wait_for_failed_write(lab, format_level)
            if restarted_node:
                restart_node(lab, "restart", restarted_node)
        lab.wait_until_balanced()
        lab.wait_for_writes(500)
    verify_drives(lab, history)


def test_full_tmpfs_holds_writes_until_a_discard(lab, file_system):
    sizes = {"volumes": 2, "volume_size": "256MiB", "cache_size": "16MiB", "drive_size": "256MiB"}
    lab.create(**ARRAY_OPTIONS | sizes, drive_dir=file_system)
    lab.run_job("prefill", "filename=vol2 rw=write bs=128k size=100m", *HOST_FLAGS)
    command, history = lab.write_job(
        "fill", "filename=vol1 rw=write bs=128k size=100m rate_iops=250"
    )
    with subprocess.Popen([*command, *HOST_FLAGS]) as process:
        try:
            status = lab.wait_for_status(
                lambda status: (
                    has_warning(status, "drive_space_exhausted") and status["dirty_bytes"] == 0
                ),
                "all admitted writes to be destaged",
            )
            assert status["pool"]["tolerated_drive_failures"] == 2
            lab.run_job("discard", "filename=vol2 rw=trim bs=128m", *HOST_FLAGS)
            assert process.wait(timeout=60) == 0
        finally:
            process.kill()
    read_history = lab.run_job("read", "filename=vol1 rw=read bs=128k size=100m", *HOST_FLAGS)
    run_program(DYAD, "check", history, read_history)


@BOTH_LAYOUTS
def test_service_resumes_when_the_owner_returns_to_a_full_drive_file_system(
    lab, file_system, format_level
):
    lab.create(**ARRAY_OPTIONS, drive_dir=file_system, format_level=format_level)
    with lab.run_load("load", f"rw=randrw {MIXED_SIZES}", *HOST_FLAGS) as history:
        with fill_file_system(file_system):
            wait_for_failed_write(lab, format_level)
            restart_node(lab, "restart", "a")
            lab.wait_for_status(lambda status: status["state"] == "redundant", "redundancy", 10)
        lab.wait_until_balanced()
        lab.wait_for_writes(500)
    verify_drives(lab, history)


@BOTH_LAYOUTS
@pytest.mark.parametrize("fault", ["", "replace a", "restart both"])
def test_writes_survive_a_failed_drive(lab, fault, format_level):
    lab.create(**ARRAY_OPTIONS, format_level=format_level)
    with run_writer(lab) as history:
        with fail_drives(lab, "drive-07.img"):
            if format_level == 3:
                wait_for_failed_write(lab, format_level)
            else:
                lab.wait_until_drives_are_out_of_use([7])
            lab.wait_for_writes(200)
            if fault:
                restart_node(lab, *fault.split())
        lab.wait_until_balanced()
        lab.wait_for_writes(500)
    verify_drives(lab, history)


@BOTH_LAYOUTS
def test_unreadable_journal_is_replayed_after_repair(lab, format_level):
    lab.create(**ARRAY_OPTIONS, format_level=format_level)
    with run_writer(lab) as history:
        lab.inject_fault("kill", "a")
        lab.wait_for_state("solo")
        lab.wait_for_writes(1000)
        lab.inject_fault("kill", "b")
        with fail_drives(lab, "drive-*.img"):
            lab.inject_fault("restart", "a")
            wait_for_log_message(lab, "journal" if format_level == 3 else "has not stored")
            assert lab.wait_for_status(bool, "a status")["state"] == "offline"
        lab.wait_for_state("solo")
        lab.wait_for_writes(500)
        lab.inject_fault("replace", "b")
    verify_drives(lab, history)


def test_full_cache_file_system_does_not_affect_existing_caches(lab, file_system):
    lab.create(**ARRAY_OPTIONS, cache_dir=file_system)
    with fill_file_system(file_system):
        with run_writer(lab) as history:
            lab.wait_for_writes(1000)
            assert lab.get_status()["takeover_count"] == 0
            lab.inject_fault("restart", "both")
            lab.wait_until_balanced()
            lab.wait_for_writes(1000)
        verify_drives(lab, history)


def test_controller_without_space_for_its_cache_joins_once_there_is_space(lab, file_system):
    lab.create(**ARRAY_OPTIONS, cache_dir=file_system)
    with run_writer(lab) as history:
        lab.inject_fault("kill", "a")
        cache_file = next(file_system.glob("*/a/cache"))
        expected_free_bytes = shutil.disk_usage(file_system).free + cache_file.stat().st_size
        cache_file.unlink()
        wait_until(
            lambda: shutil.disk_usage(file_system).free >= expected_free_bytes,
            "the kernel to release the killed controller's mapping",
        )
        with fill_file_system(file_system):
            lab.inject_fault("restart", "a")
            wait_for_log_message(lab, "no space for")
            lab.wait_for_writes(500)
        lab.wait_until_balanced()
    verify_drives(lab, history)


def test_upgrade_check_reports_the_partners_full_firmware_directory(lab, file_system, tmp_path):
    lab.create()
    lab.stop()
    firmware_directory = lab.directory / "b.firmware"
    firmware_directory.symlink_to(shutil.move(firmware_directory, file_system))
    lab.start()
    lab.wait_until_balanced()
    image = pack_image(tmp_path).read_bytes()

    def list_causes():
        obstacles = send_request(lab, "a", "POST", "/v1/upgrade/check", image)[1]["obstacles"]
        return [entry["cause"] for entry in obstacles if entry["code"] == "firmware_error"]

    filler_path = file_system / "filler"
    run_program("fallocate", "--length", shutil.disk_usage(file_system).free, filler_path)
    (cause,) = wait_until(list_causes, "an obstacle")
    assert cause.startswith("controller b: ")
    filler_path.unlink()
    wait_until(lambda: not list_causes(), "the obstacle to end")
