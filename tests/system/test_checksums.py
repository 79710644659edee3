"""The checksums and allocation map of format level 3, on real drive files."""

import json
import os

from firmware_images import make_level_3_image
from lab_harness import DYAD, count_drive_bytes, run_program, wait_until
from upgrade_harness import ARRAY_OPTIONS, run_verified_load

BLOCK_BYTES = 4096


def list_drive_files(lab):
    return sorted(lab.directory.glob("drives/drive-*.img"))


def list_allocated_offsets(path):
    offsets = set()
    with path.open("rb", buffering=0) as file:
        end = 0
        while True:
            try:
                start = file.seek(end, os.SEEK_DATA)
            except OSError:
                return offsets
            end = file.seek(start, os.SEEK_HOLE)
            offsets.update(range(start, end, BLOCK_BYTES))


def prefill_drives(lab, size_mib):
    """Writes the start of the volume, waits for its destage, and returns the history's path."""
    history = lab.run_job("prefill", f"rw=write bs=128k size={size_mib}m")
    lab.wait_until_writes_are_destaged(size_mib * 8)
    return history


def activate_level_3(lab):
    lab.run_command("upgrade", "start", make_level_3_image(lab.directory.parent), "--wait")
    lab.run_command("upgrade", "activate")


def list_loss_warnings(status):
    return [entry["cause"] for entry in status["warnings"] if entry["code"] == "blocks_lost"]


def test_corruption_of_migrated_data_is_a_media_error_until_the_block_is_written(lab):
    lab.create(volumes=1, volume_size="1TiB", firmware="previous", format_level=2)
    drive_path = list_drive_files(lab)[5]
    old_offsets = list_allocated_offsets(drive_path)
    histories = [prefill_drives(lab, size_mib=6)]
    data_offset = max(list_allocated_offsets(drive_path) - old_offsets)
    activate_level_3(lab)
    wait_until(
        lambda: "has built its checksums" in (lab.directory / "a.log").read_text(), "the scrub"
    )

    with drive_path.open("r+b", buffering=0) as file:
        old_byte = os.pread(file.fileno(), 1, data_offset + 77)[0]
        os.pwrite(file.fileno(), bytes([old_byte ^ 1]), data_offset + 77)
    command, history = lab.write_job(
        "read", "rw=read bs=4k size=6m iodepth=8 continue_on_error=all"
    )
    run_program(*command, check=False)

    report = json.loads(
        run_program(DYAD, "check", "--json", *histories, history, check=False).stdout
    )
    counts = {kind: count for kind, count in report["violation_counts"].items() if count > 0}
    assert counts == {"host_error": 1}
    (cause,) = list_loss_warnings(lab.wait_for_status(list_loss_warnings, "a warning"))

    offset = int(cause.partition("offset ")[2].split()[0])
    histories.append(lab.run_job("repair", f"rw=write bs=4k size=4k offset={offset}"))
    lab.wait_for_status(lambda status: not list_loss_warnings(status), "the warning to clear")
    run_program(DYAD, "check", *histories, lab.run_job("verify", "rw=read bs=128k size=6m"))


def test_discard_returns_its_drive_space(lab):
    lab.create(volumes=1, volume_size="32MiB", cache_size="16MiB", cores=1, format_level=3)
    lab.wait_until_journal_pool_is_written(lab.directory)
    histories = [prefill_drives(lab, size_mib=32)]
    allocated_bytes = count_drive_bytes(lab.directory)

    histories.append(lab.run_job("discard", "rw=trim bs=32m"))

    wait_until(
        lambda: count_drive_bytes(lab.directory) < allocated_bytes - (31 << 20), "deallocation"
    )
    run_program(DYAD, "check", *histories, lab.run_job("verify", "rw=read bs=128k"))


def test_previous_release_reads_everything_after_activation_and_rollback_under_load(lab):
    lab.create(
        **ARRAY_OPTIONS, firmware="previous", format_level=2, setting="destage_threshold_percent=1"
    )
    with run_verified_load(lab):
        activate_level_3(lab)
        assert lab.get_status()["format_level"] == 3
        lab.wait_for_writes(1000)
        lab.run_command("upgrade", "rollback", "--wait")
    assert lab.get_status()["format_level"] == 3
