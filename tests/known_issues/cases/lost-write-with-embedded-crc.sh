#!/usr/bin/env bash
# Trigger: a drive loses one write of a block that contains its own CRC32C, here the update of an ext4 superblock.
# Expected: a read returns the acknowledged version or a media error, never the previous version.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

# The control's file system has no metadata checksums, so its superblock has no CRC32C.
feature=metadata_csum
[ "${CONTROL:-0}" != 1 ] || feature=^metadata_csum
require_programs mkfs.ext4 e2label
run_setup truncate -s 16M guest.img
run_setup mkfs.ext4 -q -b 4096 -O "$feature" -L previous guest.img
head -c 4096 guest.img >previous.block
run_setup e2label guest.img acknowledged
head -c 4096 guest.img >acknowledged.block

start_memory_lab 512m --volumes 1 --cache-size 8MiB --setting 'failure_timeout="2s"'
check_with_python <<'PYTHON'
from lab_drive_faults import *

previous, acknowledged = Path("previous.block").read_bytes(), Path("acknowledged.block").read_bytes()
assert previous != acknowledged, "e2label did not change the superblock"
host = connect_host("a")
marker = os.urandom(BLOCK_BYTES)
write_and_destage(host, 0, marker)
drive_index, offset = find_on_drives(marker)[0]
for block in previous, acknowledged:
    write_and_destage(host, 0, block)
overwrite_drive(drive_index, offset, previous)
if read_back("a", 0, BLOCK_BYTES) not in (acknowledged, "media_error", "unavailable"):
    print(f"a read returned wrong data after a lost write on drive {drive_index}")
PYTHON
pass_case "the lost write caused no wrong data"
