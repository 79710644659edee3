#!/usr/bin/env bash
# Trigger: below format level 3, `dyad-enclosure --accept-data-loss` runs on current files while the controllers keep running.
# Expected: I/O resumes with the enclosure. CONTROL=1 omits the command.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --format-level 2 --setting 'failure_timeout="1s"'
run_setup_io a 0 'write -q -P 0x11 0 1M'
require_clean_cache
inject_fault kill enclosure
[ "${CONTROL:-}" = 1 ] || run_setup "${ENCLOSURE:-dyad-enclosure}" --config "$lab_directory/enclosure.toml" --accept-data-loss
inject_fault restart enclosure
sleep 2
run_qemu_io a 0 'read -q -P 0x11 0 1M' 'write -q -P 0x13 2M 1M' 'read -q -P 0 4M 1M' ||
  fail_case "I/O: $io_result; $(get_status 'status["state"], status["cause"], status["warnings"]')"
pass_case "I/O has resumed"
