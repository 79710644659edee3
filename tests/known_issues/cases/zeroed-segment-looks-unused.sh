#!/usr/bin/env bash
# Trigger: after a power loss, the active journal segment's first 8 KiB and its second header read as zeros.
# The control zeroes only the two headers.
# Expected: a wait or a media error, never older data.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 1g --no-battery --cache-size 16MiB --volumes 1
check_with_python <<'PYTHON'
from lab_drive_faults import *

expected = os.urandom(8 * BLOCK_BYTES)
with kill_nodes_afterwards("a", "b"):
    host = connect_host("a")
    for offset in range(0, len(expected), BLOCK_BYTES):
        host.write_range(offset, expected[offset : offset + BLOCK_BYTES])
    time.sleep(0.3)  # The index marks every record as committed.
inject_fault("power-loss", "both")
(segment_drive, data_offset), = find_on_drives(expected)
header_offset = data_offset - 2 * SECTOR_BYTES
header = read_nonzero_sectors(segment_drive)[header_offset]
copy_offset, = [offset for offset, sector in read_nonzero_sectors(segment_drive + 2).items() if sector == header]
overwrite_drive(segment_drive, header_offset, bytes(SECTOR_BYTES if IS_CONTROL else 8192))
overwrite_drive(segment_drive + 2, copy_offset, bytes(SECTOR_BYTES))
inject_fault("restart", "both")
result = read_back("a", 0, len(expected))
if result not in (expected, "media_error", "unavailable"):
    print(f"8 acknowledged blocks were read as {'wrong data' if any(result) else 'zeros'}; state={get_status()['state']}")
PYTHON
pass_case "the read returned no older data"
