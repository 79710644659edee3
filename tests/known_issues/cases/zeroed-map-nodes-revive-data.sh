#!/usr/bin/env bash
# Trigger: a discard is checkpointed while its drive cannot deallocate, and both copies of the map's root and of its child
# are zeroed before the next boot. The control zeroes only the root.
# Expected: the discarded block reads as zeros, fails with a media error or waits.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 512m --volumes 1 --cache-size 8MiB --setting 'failure_timeout="2s"'
check_with_python <<'PYTHON'
from lab_drive_faults import *

host = connect_host("a")
blocks = {index * STRIPE_UNIT_BYTES: os.urandom(BLOCK_BYTES) for index in range(DRIVE_COUNT)}
for offset, data in blocks.items():
    host.write_range(offset, data)
wait_for_clean_cache()
failed_drive_index = 20  # It has no map node of a small volume.
discarded_offset = next(offset for offset, data in reversed(blocks.items()) if find_on_drives(data)[0][0] == failed_drive_index)
with fail_drive(failed_drive_index):
    host.discard_range(discarded_offset, BLOCK_BYTES)
    host.write_range(BLOCK_BYTES, os.urandom(BLOCK_BYTES))  # Its checkpoint includes the discard.
    wait_for_clean_cache()
    assert host.read_range(discarded_offset, BLOCK_BYTES) == bytes(BLOCK_BYTES)
    inject_fault("kill", "both")

# Drives 0 and 1 have the root, and drives 2 and 3 its child. In both nodes, the three bit planes say that slot 0 is
# `mixed` (6), and that all other slots are `zero`.
node_planes = bytes(128) + (b"\x01" + bytes(127)) * 2
for drive_index in range(2 if IS_CONTROL else 4):
    (node_offset,) = (offset for offset, sector in read_nonzero_sectors(drive_index).items() if sector.startswith(node_planes))
    overwrite_drive(drive_index, node_offset, bytes(SECTOR_BYTES))
inject_fault("restart", "both")
if read_back("a", discarded_offset, BLOCK_BYTES, 20) not in (bytes(BLOCK_BYTES), "media_error", "unavailable"):
    print(f"a read of the discarded block at offset={discarded_offset} succeeded with its old data")
PYTHON
pass_case "the discarded data did not reappear"
