#!/usr/bin/env bash
# Trigger: without batteries, all machines lose power just after a write, and the drive files are replaced by copies
# from just before it.
# Expected: a wait or a media error, never older data.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 512m --volumes 1 --cache-size 8MiB --setting 'failure_timeout="2s"' --no-battery
check_with_python <<'PYTHON'
from lab_drive_faults import *

drive_paths = [get_drive_path(drive_index) for drive_index in range(DRIVE_COUNT)]
for directory in "memory/old-drives", "memory/current-drives":
    Path(directory).mkdir()

def restore_drives(directory):
    subprocess.run(["cp", *Path(directory).iterdir(), drive_paths[0].parent], check=True)

# The store must not commit between the copy and the kill, so there are several attempts.
for attempt_index in range(8):
    old_data, new_data = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)
    host = connect_host("a")
    host.write_range(0, old_data)
    wait_for_clean_cache()
    time.sleep(attempt_index / 8)
    with kill_nodes_afterwards("enclosure", "a", "b"):
        subprocess.run(["cp", *drive_paths, "memory/old-drives"], check=True)
        host.write_range(0, new_data)
    inject_fault("power-loss", "both")
    subprocess.run(["cp", *drive_paths, "memory/current-drives"], check=True)
    if not IS_CONTROL:
        restore_drives("memory/old-drives")
    if not inject_fault("restart", "enclosure", check=False):
        restore_drives("memory/current-drives")
        inject_fault("restart", "enclosure")
    inject_fault("restart", "both")
    if read_back("a", 0, BLOCK_BYTES, 20) == old_data:
        print(f"attempt {attempt_index + 1}: the acknowledged block was read as older data")
        break
    wait_until_balanced()
PYTHON
pass_case "no read returned older data"
