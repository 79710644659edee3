#!/usr/bin/env bash
# Trigger: a host's session to b has been silent for 12 s, and the portal of its working session to a is removed without --force.
# Expected: the change is refused. CONTROL=1 closes the session to b instead.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --no-battery --setting 'failure_timeout="1s"'
start_iscsi_writer a 0
start_iscsi_writer b 1
signal_name=STOP
[ "${CONTROL:-}" != 1 ] || signal_name=KILL
kill "-$signal_name" "${writer_pids[b]}"
sleep 12
run_logged dyad controller set-iscsi-portals a --none || pass_case "$(get_last_output)"
fail_case "the host's only working path was removed without --force"
