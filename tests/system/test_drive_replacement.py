"""Drives of format level 4 are removed, replaced and enlarged while the array serves."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from api_harness import send_request
from lab_harness import CURRENT_IMAGE, DYAD, run_program, wait_until

MIB = 1 << 20
OPTIONS = {
    "volumes": 1,
    "volume_size": "64MiB",
    "cache_size": "16MiB",
    "map_cache_size": "8MiB",
    "cores": 1,
}


def get_drive(lab, index):
    return lab.run_json("drive", "list")["drives"][index]


def fill_volume(lab):
    lab.wait_until_balanced()
    history = lab.run_job("fill", "rw=write bs=128k")
    lab.wait_until_writes_are_destaged(64 * 8)
    return history


def restart_without_store(lab):
    lab.inject_fault("kill", "enclosure")
    (lab.get_drive_directory() / "reservations.mdb").unlink()
    lab.inject_fault("restart", "enclosure")
    lab.inject_fault("restart", "both")
    lab.wait_until_balanced()


def verify_volume(lab, *histories):
    run_program(DYAD, "check", *histories, lab.run_job("verify", "filename=vol1 rw=read bs=128k"))


def test_two_drives_and_the_store_are_lost_and_replaced(lab):
    lab.create(**OPTIONS, drive_size="256MiB")
    history = fill_volume(lab)
    for index in ("3", "16"):
        lab.inject_fault("remove-drive", index)
    restart_without_store(lab)
    wait_until(lambda: "No such file" in get_drive(lab, 3)["last_error"], "the cause")

    with lab.run_load("load", "rw=randrw bs=4k rate_iops=200") as load_history:
        for index in ("3", "16"):
            lab.run_command("drive", "fail", index, "--wait")
        lab.expect_failure("No such file", "drive", "replace", "3")
        for index in ("3", "16"):
            lab.inject_fault("insert-drive", index)
            lab.run_command("drive", "replace", index, "--wait")
        lab.wait_for_status(lambda status: status["health"] == "ok", "health=ok")
    assert lab.run_json("pool", "scrub", "--wait")["scrub"]["lost_pages"] == 0
    for index in ("4", "5"):
        lab.inject_fault("remove-drive", index)
    restart_without_store(lab)
    verify_volume(lab, history, load_history)


def test_three_removed_drives_lose_nothing_if_they_return(lab):
    lab.create(**OPTIONS, drive_size="256MiB")
    history = fill_volume(lab)
    paths = [Path(get_drive(lab, index)["path"]) for index in (1, 2, 3)]
    for path in paths:
        path.rename(path.with_suffix(".removed"))
    lab.inject_fault("restart", "enclosure")
    lab.wait_for_status(lambda status: status["health"] == "critical", "health=critical")
    for path in paths:
        path.with_suffix(".removed").rename(path)
    lab.wait_for_status(lambda status: status["health"] == "ok", "health=ok")
    verify_volume(lab, history)


def test_the_pool_grows_once_and_fills_the_new_regions(lab):
    lab.create(**OPTIONS, drive_size="32MiB")
    history = fill_volume(lab)
    initial_pool = lab.get_status()["pool"]
    lab.expect_failure("enlarge every drive", "pool", "grow")
    create_volume = ("volume", "create", "large", "--size", "768MiB")
    lab.expect_failure("exceeds the usable capacity", *create_volume)

    def enlarge_drives():
        for path in lab.get_drive_directory().glob("drive-*.img"):
            os.truncate(path, path.stat().st_size + 32 * MIB)

    # The second request is a retry, so it leaves the second enlargement to the command.
    for _ in range(2):
        enlarge_drives()
        headers = {"Idempotency-Key": "grow"}
        assert send_request(lab, "a", "POST", "/v1/pool/grow", headers=headers)[0] == 200
        assert lab.get_status()["pool"]["raw_bytes"] == 2 * initial_pool["raw_bytes"]
    pool = lab.run_json("pool", "grow")
    assert pool["raw_bytes"] == 3 * initial_pool["raw_bytes"]
    assert pool["usable_bytes"] > 3 * initial_pool["usable_bytes"]

    lab.run_command(*create_volume)
    large_history = lab.run_job("large", "filename=large rw=write bs=256k iodepth=4")
    restart_without_store(lab)
    run_program(
        DYAD, "check", history, large_history, lab.run_job("verify", "rw=read bs=256k iodepth=4")
    )


@pytest.fixture
def attach_loop_device(tmp_path):
    """Returns a function that attaches a sparse file, and returns its path and its device's."""
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("loop devices need root")
    devices = []

    def attach(size_bytes, directory=tmp_path):
        path = directory / f"device-{len(devices)}"
        path.touch()
        os.truncate(path, size_bytes)
        devices.append(run_program("losetup", "--find", "--show", path).stdout.strip())
        return path, devices[-1]

    yield attach
    subprocess.run(["losetup", "--detach", *devices], check=True)


def test_one_block_device_needs_parity_0_before_its_activation(lab, attach_loop_device):
    remedy = "dyad pool set --parity 0"
    _, device = attach_loop_device(4096 * MIB)
    options = {"volumes": 1, "volume_size": "64MiB", "cache_size": "16MiB", "drive_device": device}
    lab.create(firmware="previous", **options)
    history = fill_volume(lab)
    assert remedy in lab.run_command("upgrade", "check", CURRENT_IMAGE).stdout
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    assert remedy in lab.run_command("upgrade", "check", CURRENT_IMAGE, check=False).stdout
    lab.expect_failure(remedy, "upgrade", "activate")

    lab.run_command("pool", "set", "--parity", "0")
    lab.run_command("upgrade", "activate")

    lab.run_command("volume", "create", "new", "--size=64MiB")
    new_history = lab.run_job("new", "filename=new rw=write bs=128k")
    lab.inject_fault("replace", "a")
    status = lab.wait_until_balanced()
    assert (status["format_level"], status["pool"]["parity"]) == (4, 0)
    verify_volume(lab, history, new_history)


def test_a_store_on_six_block_devices_survives_two_and_grows(lab, tmp_path, attach_loop_device):
    device_bytes = 300 * MIB
    bays = [tmp_path / f"bay-{index}" for index in range(6)]
    backing_files = {}

    def insert_device(bay):
        path, device = attach_loop_device(device_bytes)
        backing_files[bay] = (path, device)
        bay.unlink(missing_ok=True)
        bay.symlink_to(device)

    for bay in bays:
        insert_device(bay)
    lab.create(**OPTIONS, drive_size="56MiB", drive_device=bays)
    history = fill_volume(lab)
    assert lab.get_status()["pool"]["tolerated_drive_failures"] == 2

    # One device is exchanged while the enclosure runs, and another is gone at its start.
    insert_device(bays[1])
    wait_until(lambda: "is blank" in get_drive(lab, 7)["last_error"], "a blank device")
    lab.inject_fault("kill", "enclosure")
    bays[4].unlink()
    restart_without_store(lab)
    verify_volume(lab, history)

    insert_device(bays[4])
    indexes = [str(index) for index in range(24) if index % 6 in (1, 4)]
    for index in ("1", "4"):
        lab.run_command("drive", "fail", index)
    for index in indexes:
        wait_until(
            lambda index=index: (
                not lab.run_command("drive", "replace", index, check=False).returncode
            ),
            f"the replacement of drive {index}",
        )
    status = lab.wait_for_status(
        lambda status: status["health"] == "ok" and status["pool"]["tolerated_drive_failures"] == 2,
        "full protection",
    )

    for path, device in backing_files.values():
        os.truncate(path, 2 * device_bytes)
        run_program("losetup", "--set-capacity", device)
    assert lab.run_json("pool", "grow")["usable_bytes"] > 2 * status["pool"]["usable_bytes"]
    lab.inject_fault("kill", "enclosure")
    bays[0].unlink()
    bays[2].unlink()
    restart_without_store(lab)
    verify_volume(lab, history)


def test_block_devices_that_hang_in_the_kernel_stop_no_write(lab, tmp_path, attach_loop_device):
    # Writes to a loop device block while the file system of its backing file is frozen.
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    outer_device = attach_loop_device(800 * MIB)[1]
    run_program("mke2fs", "-q", "-t", "ext4", outer_device)
    run_program("mount", outer_device, mount_point)
    with ExitStack() as stack:
        stack.callback(run_program, "umount", "--lazy", mount_point)
        directories = [mount_point] * 2 + [tmp_path] * 4
        devices = [attach_loop_device(300 * MIB, directory)[1] for directory in directories]
        options = {"drive_size": "56MiB", "drive_device": devices, "io_backend": "epoll"}
        lab.create(**OPTIONS, **options)
        history = fill_volume(lab)
        with lab.run_load("load", "rw=randwrite bs=128k iodepth=32") as load_history:
            run_program("fsfreeze", "--freeze", mount_point)
            stack.callback(run_program, "fsfreeze", "--unfreeze", mount_point)
            lab.wait_until_drives_are_out_of_use([index for index in range(24) if index % 6 < 2])
            lab.wait_until_protected()
            lab.wait_for_writes(500)
        verify_volume(lab, history, load_history)
