"""Cache files that are swapped, damaged, saved or lost, on real processes."""

import os
import shutil
import signal

import pytest

from firmware_images import make_level_3_image
from lab_harness import CURRENT_IMAGE, DYAD, run_program, wait_until
from upgrade_harness import run_verified_load

ARRAY_OPTIONS = {"volumes": 1, "volume_size": "4MiB", "cache_size": "16MiB", "block_size": 512}


def get_cache_path(lab, slot):
    return lab.directory / "caches" / slot / "cache"


def run_node_command(lab, slot, *arguments, check=True):
    config_path = lab.directory / f"{slot}.toml"
    return run_program(DYAD, "node", *arguments, "--config", config_path, check=check)


def create_dirty_array(lab, **options):
    """Returns the history of writes that only the caches hold."""
    lab.create(**ARRAY_OPTIONS, drive_write_rate="100KB", **options)
    return lab.run_job("write", "rw=write bs=64k")


def write_before_destage(lab):
    """Creates an array with dirty data. It is faster than create_dirty_array."""
    lab.create(**ARRAY_OPTIONS)
    run_program(DYAD, "lab", "drive-rate", lab.directory, "100KB")
    lab.run_job("write", "rw=write bs=64k")


def verify_data(lab, history):
    run_program(DYAD, "lab", "drive-rate", lab.directory, "1GB")
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))


def wait_for_new_boot(lab, old_status):
    def has_rebooted(status):
        controller = status["controllers"][0]
        old_boot_id = old_status["controllers"][0]["boot_id"]
        return controller.get("serving") and controller["boot_id"] != old_boot_id

    return lab.wait_for_status(has_rebooted, "a new boot of controller a")


@pytest.fixture
def disk_lab(lab, tmp_path):
    """Returns a lab with live caches, which format levels from 3 have."""
    if run_program("stat", "--file-system", "--format=%T", tmp_path).stdout == "tmpfs\n":
        pytest.skip("the temporary directory is not on a disk")
    return lab


def test_controller_rejoins_after_cp_truncates_and_overwrites_its_cache(lab):
    lab.create(**ARRAY_OPTIONS)
    old_contents = get_cache_path(lab, "a").read_bytes()
    with run_verified_load(lab):
        for contents in (old_contents, b""):
            status = lab.wait_until_balanced()
            get_cache_path(lab, "a").write_bytes(contents)
            wait_for_new_boot(lab, status)
        lab.wait_until_balanced()


def test_only_cache_survives_its_deletion_under_the_controller(lab):
    history = create_dirty_array(lab)
    lab.inject_fault("battery-failure", "b")
    status = lab.wait_for_state("solo")
    get_cache_path(lab, "a").unlink()
    wait_for_new_boot(lab, status)
    verify_data(lab, history)


def test_records_on_a_drained_spare_are_no_second_copy(lab):
    write_before_destage(lab)
    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    lab.expect_failure("timed out", "controller", "drain", "b", "--timeout=0s")
    lab.inject_fault("replace", "b")
    owner = lab.wait_for_status(
        lambda status: status["controllers"][0]["resync_sent_bytes"] > 0, "the resync"
    )["controllers"][0]
    assert owner["single_copy_bytes"] == owner["unjournaled_bytes"] > 0


def test_controller_rejoins_with_an_empty_cache_file(lab):
    lab.create(**ARRAY_OPTIONS)
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    os.truncate(get_cache_path(lab, "a"), 0)
    lab.start()


def test_restore_cache_brings_back_the_writes_of_two_lost_controllers(lab, tmp_path):
    history = create_dirty_array(lab)
    status = lab.get_status()
    lab.inject_fault("kill", "both")
    saved_path = shutil.copy(get_cache_path(lab, "a"), tmp_path)
    lab.inject_fault("replace", "a")
    assert wait_for_new_boot(lab, status)["state"] == "offline"

    result = run_node_command(lab, "a", "restore-cache", saved_path, check=False)
    assert "controller a is running" in result.stderr
    lab.inject_fault("kill", "a")
    result = run_node_command(lab, "a", "restore-cache", history, check=False)
    assert "is not a usable cache file" in result.stderr

    run_node_command(lab, "a", "restore-cache", saved_path)
    lab.inject_fault("restart", "a")
    lab.wait_for_state("solo")
    verify_data(lab, history)


def test_restore_cache_refuses_damaged_foreign_and_temporary_files(lab, tmp_path):
    def expect_refusal(expected_error, contents, path=tmp_path / "saved-cache"):
        path.write_bytes(contents)
        result = run_node_command(lab, "a", "restore-cache", path, check=False)
        assert result.returncode != 0 and expected_error in result.stderr
        assert path.read_bytes() == contents
        assert not get_cache_path(lab, "a").exists()

    def zero_range(start, end):
        return saved_contents[:start] + bytes(end - start) + saved_contents[end:]

    lab.create(**ARRAY_OPTIONS)
    lab.stop()
    foreign_contents = get_cache_path(lab, "a").read_bytes()
    lab.stop("--remove")
    write_before_destage(lab)
    lab.inject_fault("kill", "both")
    saved_contents = get_cache_path(lab, "a").read_bytes()
    lab.inject_fault("battery-failure", "a")

    entries_offset, descriptors_offset = 4096, 20480
    page_bytes, descriptor_bytes = 4096, 32
    frame_count = (len(saved_contents) - descriptors_offset) // (page_bytes + descriptor_bytes)
    pages_offset = len(saved_contents) - frame_count * page_bytes
    expect_refusal("different arrays", foreign_contents)
    expect_refusal("its entry at", zero_range(entries_offset, len(saved_contents)))
    expect_refusal("0 records of volume 'vol1'", zero_range(descriptors_offset, pages_offset))
    expect_refusal("its record in", zero_range(pages_offset, len(saved_contents)))
    for suffix in (".new", ".reserve"):
        expect_refusal("rename it", saved_contents, get_cache_path(lab, "a").with_suffix(suffix))
    lab.inject_fault("kill", "enclosure")
    expect_refusal("start the enclosure", foreign_contents)


def test_restore_cache_installs_a_corrupt_last_copy_on_request(lab, tmp_path):
    write_before_destage(lab)
    lab.inject_fault("kill", "both")
    contents = get_cache_path(lab, "a").read_bytes()
    lab.inject_fault("battery-failure", "a")
    saved_path = tmp_path / "saved-cache"
    saved_path.write_bytes(contents[: 1 << 20].ljust(len(contents), b"\0"))
    refusal = run_node_command(lab, "a", "restore-cache", saved_path, check=False)
    assert "--allow-corrupt" in refusal.stderr
    run_node_command(lab, "a", "restore-cache", saved_path, "--allow-corrupt")
    assert get_cache_path(lab, "a").exists()


def test_restore_cache_keeps_a_newer_state_of_the_same_cache(lab, tmp_path):
    history = create_dirty_array(lab)
    lab.inject_fault("kill", "both")
    saved_path = shutil.copy(get_cache_path(lab, "a"), tmp_path)
    lab.inject_fault("restart", "a")
    lab.wait_for_state("solo")
    lab.inject_fault("kill", "a")

    result = run_node_command(lab, "a", "restore-cache", saved_path, check=False)
    assert result.returncode != 0 and "is an older copy" in result.stderr
    lab.inject_fault("restart", "a")
    lab.wait_for_state("solo")
    verify_data(lab, history)


def create_array_with_unsavable_cache(lab):
    """Returns the directory whose removal lets controller a save its cache."""
    lab.create(**ARRAY_OPTIONS)
    lab.stop()
    reserve_path = get_cache_path(lab, "a").with_suffix(".reserve")
    reserve_path.mkdir()
    lab.start()
    lab.wait_for_status(lambda status: status["power_loss_protection"] == "journal", "the journal")
    return reserve_path


def test_shutdown_stops_a_controller_that_cannot_save_its_cache(disk_lab):
    lab = disk_lab
    create_array_with_unsavable_cache(lab)
    get_cache_path(lab, "a").with_suffix(".new").mkdir()
    history = lab.run_job("write", "rw=write bs=64k")
    lab.run_command("shutdown", "--force")
    wait_until(lambda: not any(map(lab.list_processes, "ab")), "both supervisors to exit")
    assert get_cache_path(lab, "a").is_symlink()

    get_cache_path(lab, "a").with_suffix(".new").rmdir()
    lab.start()
    verify_data(lab, history)


def test_writes_are_journaled_while_a_cache_cannot_be_saved(disk_lab):
    lab = disk_lab
    reserve_path = create_array_with_unsavable_cache(lab)
    history = lab.run_job("write", "rw=write bs=64k")
    lab.inject_fault("battery-failure", "both")
    lab.start()
    verify_data(lab, history)

    reserve_path.rmdir()
    lab.wait_for_status(lambda status: status["power_loss_protection"] == "battery", "the battery")


def test_battery_saves_the_live_cache_in_a_power_loss(disk_lab):
    lab = disk_lab
    history = create_dirty_array(lab)
    live_paths = [get_cache_path(lab, slot).readlink() for slot in "ab"]
    lab.inject_fault("battery-failure", "b")
    lab.inject_fault("power-loss", "a")
    assert not any(path.exists() for path in live_paths)

    lab.inject_fault("restart", "a")
    lab.wait_for_state("solo")
    verify_data(lab, history)
    live_path = get_cache_path(lab, "a").readlink()
    lab.stop()
    assert get_cache_path(lab, "a").is_file() and not live_path.exists()


def list_data_samples(cache_contents):
    """Returns the beginning of every 16th page that is not blank, from the second MiB on."""
    samples = {
        cache_contents[offset : offset + 64] for offset in range(2**20, len(cache_contents), 2**16)
    }
    return samples - {bytes(64)}


@pytest.mark.parametrize("saver", ["battery", "sync-cache"])
def test_saved_cache_is_encrypted_and_restores_after_a_secret_rotation(disk_lab, tmp_path, saver):
    lab = disk_lab
    history = create_dirty_array(lab, format_level=4)
    status = lab.get_status()
    cache_path = get_cache_path(lab, "a")
    samples = list_data_samples(cache_path.read_bytes())
    lab.inject_fault("battery-failure", "b")
    if saver == "battery":
        lab.inject_fault("power-loss", "a")
    else:
        for node in ("a", "enclosure"):
            lab.inject_fault("kill", node)
        run_node_command(lab, "a", "sync-cache")
        lab.inject_fault("restart", "enclosure")
    saved_contents = cache_path.read_bytes()
    assert not cache_path.is_symlink() and saved_contents.startswith(b"DYADCENC")
    assert samples and not any(sample in saved_contents for sample in samples)

    secret_path = tmp_path / "new-secret"
    secret_path.touch(0o600)
    secret_path.write_text("5" * 64)
    run_node_command(lab, "a", "stage-secret", secret_path)
    run_node_command(lab, "a", "commit-secret", secret_path, "--skip=a", "--skip=b")
    run_node_command(lab, "a", "restore-cache", shutil.move(cache_path, tmp_path / "copy"))
    assert cache_path.read_bytes() == saved_contents
    lab.inject_fault("restart", "a")
    wait_for_new_boot(lab, status)
    lab.wait_for_state("solo")
    verify_data(lab, history)


@pytest.mark.parametrize("offset", [0, 16])
def test_controller_rejoins_with_a_damaged_encryption_header(disk_lab, offset):
    lab = disk_lab
    lab.create(**ARRAY_OPTIONS, format_level=4)
    lab.inject_fault("power-loss", "a")
    with get_cache_path(lab, "a").open("r+b") as cache_file:
        cache_file.seek(offset)
        cache_file.write(bytes(8))
    lab.inject_fault("restart", "a")
    lab.wait_until_balanced()
    assert "quarantining the cache file" in (lab.directory / "a.log").read_text()


def test_removing_a_lab_removes_the_live_caches_of_killed_controllers(disk_lab):
    create_dirty_array(disk_lab)
    live_paths = [get_cache_path(disk_lab, slot).readlink() for slot in "ab"]
    disk_lab.inject_fault("kill", "both")
    assert all(path.exists() for path in live_paths)

    disk_lab.stop("--remove")
    assert not any(path.exists() for path in live_paths)


def is_trusted_after_a_reboot(lab, slot):
    """Returns whether the retention ID in the cache's header is 0."""
    with get_cache_path(lab, slot).open("rb") as cache_file:
        return cache_file.read(64).endswith(bytes(8))


def test_declared_battery_is_trusted_for_a_mapped_disk_file_only_below_level_3(disk_lab, tmp_path):
    lab = disk_lab
    lab.create(**ARRAY_OPTIONS, firmware="previous", format_level=2)
    lab.run_command("upgrade", "start", make_level_3_image(tmp_path), "--wait")
    assert is_trusted_after_a_reboot(lab, "a")
    lab.run_command("upgrade", "activate")
    wait_until(lambda: not is_trusted_after_a_reboot(lab, "a"), "the header to change")
    lab.run_command("upgrade", "rollback", "--wait")
    assert "quarantining" not in (lab.directory / "a.log").read_text()


def test_upgrade_and_rollback_keep_the_live_caches(disk_lab):
    lab = disk_lab
    lab.create(**ARRAY_OPTIONS, firmware="previous")
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    history = lab.run_job("write", "rw=write bs=64k")
    lab.run_command("upgrade", "rollback", "--wait")
    for slot in "ab":
        assert get_cache_path(lab, slot).is_symlink()
        assert (lab.directory / f"{slot}.log").read_text().count("creating a blank cache") == 1
    verify_data(lab, history)


def test_stop_saves_the_live_cache_of_a_controller_that_waits_for_the_enclosure(disk_lab):
    lab = disk_lab
    history = create_dirty_array(lab)
    for node in ("enclosure", "both"):
        lab.inject_fault("kill", node)
    live_path = get_cache_path(lab, "a").readlink()
    log_path = lab.directory / "a.log"
    log_length = len(log_path.read_text())
    lab.inject_fault("restart", "a")
    wait_until(lambda: "is booting" in log_path.read_text()[log_length:], "a to boot")

    os.kill(lab.list_processes("a")[0].group_id, signal.SIGTERM)
    wait_until(lambda: not lab.list_processes("a"), "the supervisor to stop")
    assert not live_path.exists()

    for node in ("enclosure", "a"):
        lab.inject_fault("restart", node)
    lab.wait_for_state("solo")
    verify_data(lab, history)
