#!/usr/bin/env bash
# Trigger: a volume grows and is written, a store from before that resize is accepted, and the resize is repeated.
# Expected: the new range reads as zeros.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --no-battery
store_path=$(find "$lab_directory" -name reservations.mdb)
run_setup dyad volume resize vol1 --size 32MiB
run_setup_io a 0 'write -q -P 0x11 0 64k'
require_clean_cache
inject_fault kill enclosure
run_setup cp "$store_path" backup.mdb
inject_fault restart enclosure
require_balanced
run_setup dyad volume resize vol1 --size 128MiB
run_setup_io a 0 'write -q -P 0x77 32m 64k' 'write -q -P 0x77 100m 64k'
require_clean_cache
run_setup dyad lab down "$lab_directory"
run_setup cp backup.mdb "$store_path"
run_setup dyad-enclosure --config "$lab_directory/enclosure.toml" --accept-data-loss
inject_fault battery-failure both
inject_fault restart enclosure
inject_fault restart both
sleep 4
run_logged dyad volume recover vol1 --accept-data-loss # Refused if vol1 already serves.
require_balanced
run_qemu_io a 0 'read -q -P 0x11 0 64k' || fail_setup "the read of the original range: $io_result"
run_setup dyad volume resize vol1 --size 128MiB
run_qemu_io a 0 'read -q -P 0 32m 64k' || record_fault "the read at 32 MiB: $io_result"
run_qemu_io a 0 'read -q -P 0 100m 64k' || record_fault "the read at 100 MiB: $io_result"
finish_case "the new range reads as zeros"
