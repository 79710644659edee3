#!/usr/bin/env bash
# Trigger: vol2 is deleted, another host's new volume gets its extents, and a store from before that is accepted.
# Expected: vol2's host reads its own old data, zeros or an error, but not the other host's data.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 1g --no-battery --format-level 2
store_path=$(find memory -name reservations.mdb)
run_setup_io a 1 'write -q -P 0x11 0 1m'
require_clean_cache
inject_fault kill enclosure
run_setup cp "$store_path" backup.mdb
inject_fault restart enclosure
require_balanced
[ "${CONTROL:-0}" = 1 ] || run_setup dyad volume delete vol2 --force
other_iqn=iqn.2025-01.example:host2
run_setup dyad volume create payroll --size 8MiB
run_setup dyad host add other --iqn "$other_iqn"
run_setup dyad host map other payroll
host_iqn=$other_iqn run_setup_io a 2 'write -q -P 0x77 0 1m'
require_clean_cache
run_setup dyad lab down "$lab_directory"
run_setup cp backup.mdb "$store_path"
run_setup dyad-enclosure --config "$lab_directory/enclosure.toml" --accept-data-loss
inject_fault battery-failure both
inject_fault restart enclosure
inject_fault restart both
sleep 4
run_logged dyad volume recover vol1 --accept-data-loss # Refused if the volume already serves.
run_logged dyad volume recover vol2 --accept-data-loss
require_balanced
! run_qemu_io a 1 'read -q -P 0x77 0 1m' || fail_case "vol2 returns 1 MiB that another host wrote to another volume"
pass_case "the comparison with the other volume's data gave $io_result"
