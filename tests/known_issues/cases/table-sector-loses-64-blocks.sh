#!/usr/bin/env bash
# Trigger: one 512-byte sector of the checksum table is destroyed, and no sector of data.
# Expected: all 64 blocks that it covers are still read correctly.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 512m --volumes 1 --cache-size 8MiB --setting 'failure_timeout="2s"'
check_with_python <<'PYTHON'
from lab_drive_faults import *

host = connect_host("a")
data = os.urandom(STRIPE_UNIT_BYTES)
write_and_destage(host, 0, data)
table_drive_index = find_on_drives(data)[0][0] + 1
old_sectors = read_nonzero_sectors(table_drive_index)
data = os.urandom(STRIPE_UNIT_BYTES)
write_and_destage(host, 0, data)
inject_fault("kill", "both")

# The overwrite has changed about half of the table sector's bytes: four in each of its 64 entries.
table_offset = next(
    offset for offset, sector in read_nonzero_sectors(table_drive_index).items()
    if offset in old_sectors and sum(old != new for old, new in zip(old_sectors[offset], sector)) > 200
)
if not IS_CONTROL:
    overwrite_drive(table_drive_index, table_offset, os.urandom(SECTOR_BYTES))
inject_fault("restart", "both")
wait_until_balanced()
host = connect_host("a")
lost_count = 0
for offset in range(0, STRIPE_UNIT_BYTES, BLOCK_BYTES):
    try:
        if host.read_range(offset, BLOCK_BYTES) != data[offset : offset + BLOCK_BYTES]:
            print(f"the block at offset={offset} has wrong data")
    except MediaError:
        lost_count += 1
if lost_count:
    print(f"{lost_count} of 64 blocks fail with a media error, although their data is intact")
PYTHON
pass_case "all 64 blocks are intact"
