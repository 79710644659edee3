#!/usr/bin/env bash
# Trigger: a's dyad-portals hangs while it withholds a's addresses. They return, and later b loses power.
# Expected: the host continues on a. CONTROL=1 kills the service instead.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"
# shellcheck source=portal-takeover-support.sh
source "$case_directory/portal-takeover-support.sh"

start_namespace_lab --no-battery --shared-cpus
start_load --reconnect-delay 100ms
set_switch_ports down hosts-a
wait_until 10 has_address b 198.18.1.10 || fail_setup "b did not adopt the addresses of a"
sleep 1
set_switch_ports up hosts-a
signal_name=STOP
[ "${CONTROL:-}" != 1 ] || signal_name=KILL
signal_portal_service "$signal_name" a
sleep 8
inject_fault power-loss b
sleep 15
dyad status
check_status 'status["controllers"][0]["host_path_count"] > 0' || record_fault "the host has no path to a after 15 s"
finish_load 2000
