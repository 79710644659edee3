#!/usr/bin/env bash
# Trigger: `dyad controller drain` with a full cache, while each of three hosts runs a restore at queue depth 1.
# Expected: no request waits over 1 s.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

workload=misaligned
[ "${CONTROL:-0}" != 1 ] || workload=reference
run_logged dyad lab benchmark --shared-cpus --scale 0.05 --cycles 1 --events drain --event-duration 3s \
  --workload "$workload" --directory . && pass_case "every request kept the pause limit"
failure=$(grep -m 1 '^Failure' command.log) || fail_setup "$(get_last_output)"
fail_case "$failure"
