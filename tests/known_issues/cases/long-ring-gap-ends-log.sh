#!/usr/bin/env bash
# Trigger: at format level 2, the first 416 KiB of a ring's descriptors are zeroed, with acknowledged records after them,
# and the solo owner's partner takes over. The control zeroes only the 256 KiB on the first drive.
# Expected: a wait or a media error, never older data.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 2g --format-level 2 --cache-size 512MiB --setting solo_write_through=false --volumes 1 --volume-size 64MiB
check_with_python <<'PYTHON'
from lab_drive_faults import *

inject_fault("kill", "b")
wait_for_state("solo")
expected = os.urandom(15000 * BLOCK_BYTES)
with kill_nodes_afterwards("a"):
    host = connect_host("a")
    for offset in range(0, len(expected), 32768):
        host.write_range(offset, expected[offset : offset + 32768])
# A descriptor has 32 bytes, and begins with its LSN.
((drive_index, offset),) = find_on_drives((1024).to_bytes(8, "little") + (1).to_bytes(4, "little"))
ring_offset = offset - offset % STRIPE_UNIT_BYTES
overwrite_drive(drive_index, ring_offset, bytes(STRIPE_UNIT_BYTES))
if not IS_CONTROL:
    overwrite_drive(drive_index + 1, ring_offset, bytes(160 * 1024))
inject_fault("restart", "b")
result = read_back("b", len(expected) - BLOCK_BYTES, BLOCK_BYTES)
if result not in (expected[-BLOCK_BYTES:], "media_error", "unavailable"):
    print("the last acknowledged block was read as older data")
PYTHON
pass_case "the read returned no older data"
