#!/usr/bin/env bash
# Trigger: after a power loss without batteries, the enclosure starts on an old copy of its whole directory.
# Expected: a wait or a media error, never older data.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 512m --volumes 1 --cache-size 8MiB --setting 'failure_timeout="2s"' --no-battery
check_with_python <<'PYTHON'
from lab_drive_faults import *

old_data, new_data = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)
drive_directory = get_drive_path(0).parent
connect_host("a").write_range(0, old_data)
wait_for_clean_cache()
inject_fault("kill", "enclosure")
subprocess.run(["cp", "-a", drive_directory, "memory/old-drives"], check=True)
inject_fault("restart", "enclosure")
wait_until_balanced()
connect_host("a").write_range(0, new_data)
wait_for_clean_cache()
inject_fault("power-loss", "both")
inject_fault("kill", "enclosure")
if not IS_CONTROL:
    subprocess.run(["cp", "-aT", "memory/old-drives", drive_directory], check=True)
for node in "enclosure", "both":
    inject_fault("restart", node, check=False)
if read_back("a", 0, BLOCK_BYTES, 20) not in (new_data, "media_error", "unavailable"):
    print("the acknowledged block was read as older data")
PYTHON
pass_case "the read returned no older data"
