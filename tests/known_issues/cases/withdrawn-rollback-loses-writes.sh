#!/usr/bin/env bash
# Trigger: without batteries, a host writes while one drive fails all commands, and the operator starts a rollback from
# format level 3 before the array has reported the drive. The lower level is announced and then withdrawn. Ten seconds
# later both controllers lose power, and the drive returns intact. CONTROL=1 starts the rollback after the report.
# Expected: after the withdrawal, a power loss loses no acknowledged write and needs no operator.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 1g --no-battery --firmware previous --volumes 1 --volume-size 12MiB
run_setup dyad upgrade start "$binary_directory/../firmware/current.img" --wait
run_setup dyad upgrade activate
run_setup_io a 0 'write -q -P 0x11 0 12m'
require_clean_cache
check_with_python <<'PYTHON'
import threading

from lab_drive_faults import *

FAILED_DRIVE_INDEX = 22
acknowledged_blocks = {}


def write_stripe_units(host):
    for first_offset in range(0, STRIPE_UNIT_BYTES // 4, BLOCK_BYTES):
        for offset in range(first_offset, DRIVE_COUNT * STRIPE_UNIT_BYTES, STRIPE_UNIT_BYTES):
            data = os.urandom(BLOCK_BYTES)
            host.write_range(offset, data)
            acknowledged_blocks[offset] = data
            time.sleep(0.003)


def has_failed_drive():
    return any(warning["code"] == "drive_failed" for warning in get_status()["warnings"])


wait_until_balanced()
writer = threading.Thread(target=write_stripe_units, args=[connect_host("a")], daemon=True)
writer.start()
path = get_drive_path(FAILED_DRIVE_INDEX)
with path.open("r+b", buffering=0) as drive:
    label_offset = drive.seek(-BLOCK_BYTES, os.SEEK_END)
    label = drive.read()
    drive.truncate(label_offset)
    if IS_CONTROL:
        wait_until(has_failed_drive, "drive_failed")
    run_dyad("upgrade", "rollback")
    time.sleep(10)
    writer.join()
    status = get_status()
    summary = f"format_level={status['format_level']} power_loss_protection={status['power_loss_protection']}"
    log_progress(summary)
    inject_fault("power-loss", "both")
    os.pwrite(drive.fileno(), label, label_offset)
time.sleep(3)  # The enclosure probes the drive again.
inject_fault("restart", "both")
try:
    wait_until(lambda: get_status().get("state") == "redundant", "state=redundant", 10)
except RuntimeError:
    print(f"state={get_status().get('state')} after a power loss at {summary}")
    run_dyad("volume", "recover", "vol1", "--accept-data-loss")
if lost_count := sum(read_back("a", offset, BLOCK_BYTES) != data for offset, data in acknowledged_blocks.items()):
    print(f"{lost_count} of {len(acknowledged_blocks)} blocks lack their last acknowledged write")
PYTHON
pass_case "all acknowledged writes survived the power loss"
