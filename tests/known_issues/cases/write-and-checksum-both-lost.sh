#!/usr/bin/env bash
# Trigger: one drive loses a block's write, and the next drive loses the write of its checksum.
# Expected: a wait or a media error, never older data.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 512m --volumes 1 --cache-size 8MiB --setting 'failure_timeout="2s"'
check_with_python <<'PYTHON'
from lab_drive_faults import *

old_data, new_data = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)
host = connect_host("a")
write_and_destage(host, 0, old_data)
drive_index, data_offset = find_on_drives(old_data)[0]
old_sectors = read_nonzero_sectors(drive_index + 1)
write_and_destage(host, 0, new_data)
inject_fault("kill", "both")
overwrite_drive(drive_index, data_offset, old_data)
for offset, sector in () if IS_CONTROL else old_sectors.items():
    overwrite_drive(drive_index + 1, offset, sector)
inject_fault("restart", "both")
if read_back("a", 0, BLOCK_BYTES, 20) not in (new_data, "media_error", "unavailable"):
    print("the acknowledged block was read as older data")
PYTHON
pass_case "the read returned no older data"
