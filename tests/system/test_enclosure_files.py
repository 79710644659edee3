"""The enclosure on blank or old files, and on a file system that fills up."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from firmware_images import make_level_3_image
from lab_harness import (
    CURRENT_IMAGE,
    DYAD,
    PREVIOUS_IMAGE,
    PREVIOUS_PROGRAM_DIRECTORY,
    has_warning,
    run_program,
    wait_until,
)

MIB = 1 << 20
HOST_NQN = "nqn.2025-01.example.dyad:enclosure-files"
HOST_FLAG = f"--host-nqn={HOST_NQN}"
ARRAY_OPTIONS = {"volumes": 1, "volume_size": "2MiB", "host_nqn": HOST_NQN}
# --accept-data-loss, the home extents and the journal pool end with format level 3.
LEVEL_3_OPTIONS = ARRAY_OPTIONS | {"format_level": 3}
PREVIOUS_ENCLOSURE_OPTIONS = {"program_dir": PREVIOUS_PROGRAM_DIRECTORY, "format_level": 2}


def verify_data(lab, *histories):
    lab.wait_until_balanced()
    run_program(DYAD, "check", *histories, lab.run_job("verify", "rw=read bs=128k", HOST_FLAG))


def wait_for_refusal(lab, cause):
    status = lab.wait_for_status(lambda status: cause in (status["cause"] or ""), cause)
    assert status["state"] == "offline"


def accept_data_loss(lab):
    config_path = lab.directory / "enclosure.toml"
    run_program(DYAD.with_name("dyad-enclosure"), "--config", config_path, "--accept-data-loss")


@pytest.mark.parametrize("options", [{}, PREVIOUS_ENCLOSURE_OPTIONS], ids=["current", "previous"])
def test_running_controllers_refuse_blank_and_old_drives(lab, options):
    lab.create(**ARRAY_OPTIONS, **options)
    with lab.run_load("load", "rw=randwrite bs=4k rate_iops=200", HOST_FLAG) as history:
        lab.inject_fault("swap-drives", "enclosure")
        wait_for_refusal(lab, "its drives hold no array")
        lab.inject_fault("copy-drives", "enclosure")
        lab.wait_until_balanced()
        lab.run_command("volume", "move", "vol1", "b")
        lab.wait_until_balanced()
        lab.inject_fault("swap-drives", "enclosure")
        wait_for_refusal(lab, "reservations.mdb is an old copy")
        lab.inject_fault("restart", "enclosure")
    verify_data(lab, history)


def test_previous_enclosure_serves_the_files_after_a_rollback_from_level_4(lab):
    lab.create(firmware=PREVIOUS_IMAGE, **ARRAY_OPTIONS)
    history = lab.run_job("write", "rw=write bs=64k", HOST_FLAG)
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    lab.run_command("upgrade", "activate")
    lab.wait_for_status(lambda status: status["volumes"][0]["partition"] is not None, "conversion")
    lab.run_command("upgrade", "rollback", "--wait")
    lab.stop()
    # The manual's steps before the previous package is installed again.
    config_path = lab.directory / "enclosure.toml"
    new_keys = re.compile("^(firmware_directory|trusted_key_files) .*", re.MULTILINE)
    config_path.write_text(new_keys.sub("", config_path.read_text()))
    manifest_path = lab.directory / "lab.toml"
    manifest = re.sub("^program_dir .*", "", manifest_path.read_text(), flags=re.MULTILINE)
    option = f'[array]\nprogram_dir = "{PREVIOUS_PROGRAM_DIRECTORY}"'
    manifest_path.write_text(manifest.replace("[array]", option))
    lab.start()
    program = f"/proc/{lab.list_processes('enclosure')[0].group_id}/exe"
    assert Path(program).samefile(PREVIOUS_PROGRAM_DIRECTORY / "dyad-enclosure")
    verify_data(lab, history, lab.run_job("rewrite", "rw=write bs=64k size=1m", HOST_FLAG))


def test_accepted_old_store_reuses_no_identifier(lab):
    def create_volume(name):
        return lab.run_json("volume", "create", name, "--size=1MiB")

    lab.create(**LEVEL_3_OPTIONS, no_battery=True)
    lab.stop()
    store_path = next(lab.directory.rglob("reservations.mdb"))
    old_store = store_path.read_bytes()
    lab.start()
    forgotten_volume = create_volume("forgotten")
    for slot in "bab":
        forgotten_epoch = lab.run_json("volume", "move", "vol1", slot)["epoch"]
    lab.stop()

    store_path.write_bytes(old_store)
    accept_data_loss(lab)
    lab.inject_fault("battery-failure", "both")
    lab.start()
    new_volume = create_volume("new")
    assert new_volume["id"] > forgotten_volume["id"]
    assert new_volume["nsid"] != forgotten_volume["nsid"]
    assert lab.get_status()["volumes"][0]["epoch"] > forgotten_epoch


def test_repeated_resize_after_an_accepted_old_store_adds_zeros(lab):
    def write_and_stop(name, job, write_count):
        history = lab.run_job(name, job, HOST_FLAG)
        lab.wait_until_writes_are_destaged(write_count)
        lab.stop()
        return history

    def recover_volume():
        # The command is refused before the controllers have booted, and once vol1 serves.
        lab.run_command("volume", "recover", "vol1", "--accept-data-loss", check=False)
        return (
            lab.wait_for_status(lambda status: "state" in status, "a status")["state"]
            == "redundant"
        )

    lab.create(**LEVEL_3_OPTIONS)
    history = write_and_stop("kept", "rw=write bs=128k", write_count=16)
    store_path = next(lab.directory.rglob("reservations.mdb"))
    old_store = store_path.read_bytes()
    lab.start()
    lab.run_command("volume", "resize", "vol1", "--size=16MiB")
    write_and_stop("forgotten", "rw=write bs=128k offset=2m", write_count=112)

    store_path.write_bytes(old_store)
    accept_data_loss(lab)
    lab.inject_fault("battery-failure", "both")
    for node in ("enclosure", "both"):
        lab.inject_fault("restart", node)
    wait_until(recover_volume, "the recovery of vol1")
    lab.run_command("volume", "resize", "vol1", "--size=16MiB")
    verify_data(lab, history)


def test_accepted_old_store_revives_no_volume_whose_extents_were_reused(lab):
    lab.create(**ARRAY_OPTIONS, format_level=2)
    lab.run_command("volume", "create", "deleted", "--size=1MiB")
    lab.stop()
    store_path = next(lab.directory.rglob("reservations.mdb"))
    old_store = store_path.read_bytes()
    lab.start()
    lab.run_command("volume", "delete", "deleted", "--force", "--now")
    lab.run_command("volume", "create", "successor", "--size=1MiB")
    lab.stop()

    store_path.write_bytes(old_store)
    lab.inject_fault("battery-failure", "both")
    result = lab.inject_fault("restart", "enclosure", check=False)
    assert "lacks the deletion of volume_id=2" in result.stderr
    accept_data_loss(lab)
    for node in ("enclosure", "both"):
        lab.inject_fault("restart", node)
    status = lab.wait_for_status(lambda status: status.get("volumes"), "the volumes")
    assert [volume["name"] for volume in status["volumes"]] == ["vol1"]


@pytest.mark.parametrize("losses", [[(0, 1, 2, 3)], [(0, 1), (2, 3)]], ids=["at-once", "in-turn"])
def test_blocks_are_lost_with_the_drives_of_the_upper_map_nodes(lab, losses):
    lab.create(**LEVEL_3_OPTIONS)
    lab.run_job("write", "rw=write bs=128k", HOST_FLAG)
    lab.wait_until_writes_are_destaged(16)
    # Otherwise the controller that stops last may take over, and vol1 then needs the lost journal.
    lab.inject_fault("kill", "enclosure")
    lab.stop()
    for drive_indexes in losses:
        for drive_index in drive_indexes:
            next(lab.directory.rglob(f"drive-{drive_index:02}.img")).unlink()
        accept_data_loss(lab)
    lab.start()
    command, _ = lab.write_job("read", "rw=read bs=128k")
    assert run_program(*command, HOST_FLAG, check=False).returncode != 0
    lab.wait_for_status(lambda status: has_warning(status, "blocks_lost"), "lost blocks")


def test_blocks_without_a_checksum_are_lost_with_their_drive(lab, tmp_path):
    image = make_level_3_image(tmp_path)
    lab.create(**ARRAY_OPTIONS | {"volume_size": "7MiB"}, firmware=image, format_level=2)
    # One stripe has 64 blocks on each drive.
    histories = [lab.run_job("unverified", "rw=write bs=128k size=6m", HOST_FLAG)]
    lab.wait_until_writes_are_destaged(48)
    lab.run_command("upgrade", "activate")
    histories.append(lab.run_job("checksummed", "rw=write bs=128k offset=6m", HOST_FLAG))
    lab.wait_until_writes_are_destaged(56)
    lab.stop()
    next(lab.directory.rglob("drive-10.img")).unlink()
    accept_data_loss(lab)
    lab.start()

    command, history = lab.write_job(
        "read", "rw=read bs=4k size=6m iodepth=8 continue_on_error=all"
    )
    run_program(*command, HOST_FLAG, check=False)
    report = json.loads(
        run_program(DYAD, "check", "--json", *histories, history, check=False).stdout
    )
    counts = {kind: count for kind, count in report["violation_counts"].items() if count > 0}
    assert counts == {"host_error": 64}
    verify_data(lab, lab.run_job("rewrite", "rw=write bs=128k", HOST_FLAG))


def test_journal_segment_of_two_replaced_drives_is_reported_as_damage(lab):
    lab.create(**LEVEL_3_OPTIONS, cores=1, no_battery=True)
    lab.inject_fault("kill", "enclosure")
    lab.inject_fault("power-loss", "both")
    for name in ("drive-10.img", "drive-12.img"):  # A segment of one shard, and its index.
        next(lab.directory.rglob(name)).unlink()
    accept_data_loss(lab)
    lab.inject_fault("restart", "enclosure")
    lab.inject_fault("restart", "a")

    status = lab.wait_for_status(
        lambda status: status["state"] == "solo" or "damaged" in (status["cause"] or ""),
        "a takeover or a damaged journal",
    )
    assert status["state"] == "offline"


def test_old_copy_is_refused_without_a_later_transaction_or_checkpoint(lab):
    lab.create(**ARRAY_OPTIONS)
    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    lab.inject_fault("copy-drives", "enclosure")
    lab.wait_for_state("solo")
    # These writes bypass the cache, and outlast the interval between the store's commits.
    history = lab.run_job("write", "rw=write bs=128k rate_iops=6", HOST_FLAG)
    lab.inject_fault("swap-drives", "enclosure")
    wait_for_refusal(lab, "old copy: commit_count")

    log_path = lab.directory / "a.log"
    lab.inject_fault("restart", "a")
    wait_until(lambda: log_path.read_text().count("old copy") > 1, "the next boot's refusal")

    for node in ("enclosure", "both"):
        lab.inject_fault("restart", node)
    verify_data(lab, history)


def test_booting_controllers_refuse_an_old_directory(lab):
    lab.create(**ARRAY_OPTIONS)
    lab.inject_fault("copy-drives", "enclosure")
    history = lab.run_job("write", "rw=write bs=128k", HOST_FLAG)
    lab.run_command("volume", "move", "vol1", "b")
    lab.stop()
    drives = lab.directory / "drives"
    current_drives = drives.rename(lab.directory / "current-drives")
    (current_drives / "spare").rename(drives)

    assert lab.start(check=False).returncode != 0
    wait_until(
        lambda: any("is an old copy" in log.read_text() for log in lab.directory.glob("[ab].log")),
        "a controller to name the cause",
    )

    drives.rename(current_drives / "spare")
    current_drives.rename(drives)
    lab.start()
    verify_data(lab, history)


def count_free_bytes(directory):
    return shutil.disk_usage(directory).free


@pytest.fixture
def small_disk(lab, tmp_path):
    """Returns the mount point of a new ext4 file system."""
    directory = tmp_path / "ext4"
    directory.mkdir()
    image_path = tmp_path / "ext4.img"
    run_program("/sbin/mkfs.ext4", "-q", "-b", "4096", "-m", "0", image_path, "128M")
    result = run_program("mount", "-o", "loop", image_path, directory, check=False)
    if result.returncode != 0:
        pytest.skip(f"cannot mount a loop device: {result.stderr}")
    yield directory
    lab.stop(check=False)
    run_program("umount", "--lazy", directory)


def test_journal_pool_is_not_preallocated_in_a_file_system_that_it_would_fill(lab, small_disk):
    lab.create(**LEVEL_3_OPTIONS, cache_size="44MiB", drive_dir=small_disk)
    command, history = lab.write_job("write", "rw=write bs=4k rate_iops=200")
    run_program(*command, HOST_FLAG, timeout=60)
    assert not has_warning(lab.get_status(), "drive_space_exhausted")
    verify_data(lab, history)


def test_full_file_system_holds_writes_until_a_discard(lab, small_disk):
    sizes = {"volumes": 2, "volume_size": "128MiB", "cache_size": "16MiB", "cores": 1}
    lab.create(**LEVEL_3_OPTIONS | sizes, drive_dir=small_disk)
    wait_until(lambda: any(small_disk.glob("*/reserve")), "the reserve")
    lab.wait_until_journal_pool_is_written(small_disk)
    initial_free_bytes = count_free_bytes(small_disk)
    lab.run_job("prefill", "filename=vol2 rw=write bs=128k size=28m", HOST_FLAG)
    wait_until(lambda: count_free_bytes(small_disk) <= initial_free_bytes - 28 * MIB, "destage")

    # The cache takes what no longer fits, and destages it into the reserve.
    fill_bytes = (count_free_bytes(small_disk) // MIB + 2) * MIB
    command, history = lab.write_job("fill", f"filename=vol1 rw=write bs=128k size={fill_bytes}")
    with subprocess.Popen([*command, HOST_FLAG]) as process:
        try:
            lab.wait_for_status(
                lambda status: (
                    has_warning(status, "drive_space_exhausted") and status["dirty_bytes"] == 0
                ),
                "all admitted writes to be destaged",
            )
            lab.run_job("discard", "filename=vol2 rw=trim bs=128m", HOST_FLAG)
            assert process.wait(timeout=60) == 0
        finally:
            process.kill()
    lab.wait_for_status(lambda status: not has_warning(status, "drive_space_exhausted"), "space")
    read_history = lab.run_job(
        "read", f"filename=vol1 rw=read bs=128k size={fill_bytes}", HOST_FLAG
    )
    run_program(DYAD, "check", history, read_history)


def test_batteries_are_ignored_once_the_cache_file_system_is_read_only(small_disk, lab):
    # Each core enlarges the cache files.
    lab.create(volumes=1, cache_size="8MiB", cache_dir=small_disk, cores=1)
    lab.wait_for_status(lambda status: status["power_loss_protection"] == "battery", "the battery")
    run_program("mount", "-o", "remount,abort", small_disk)
    lab.wait_for_status(lambda status: status["power_loss_protection"] == "journal", "the journal")
