#!/usr/bin/env bash
# Trigger: on an array with no battery, controllers hang, crash and are drained in turn beside a sequential restore.
# Expected: every request keeps the pause limit. Use SCALE=0.1 on 8 cores or more.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

workload=restore-sequential
[ "${CONTROL:-0}" != 1 ] || workload=reference
run_setup dyad lab benchmark --shared-cpus --scale "${SCALE:-0.02}" --no-fill --cycles 2 --event-duration 8s \
  --events none,swap,hang,cold-restart,drain --workload "$workload" --print-scenario
sed 's/^\[array\]/&\nno_battery = true/' command.log >scenario.toml
run_logged dyad lab run scenario.toml --directory . && pass_case "every request kept the pause limit"
failure=$(grep -m 1 '^Failure' command.log) || fail_setup "$(get_last_output)"
fail_case "$failure"
