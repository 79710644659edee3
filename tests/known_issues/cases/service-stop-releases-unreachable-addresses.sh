#!/usr/bin/env bash
# Trigger: a has no carrier, and b serves its addresses to a single-path host. Then a's dyad-portals stops.
# Expected: b keeps the addresses until a can serve them. CONTROL=1 leaves the service running.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"
# shellcheck source=portal-takeover-support.sh
source "$case_directory/portal-takeover-support.sh"

start_namespace_lab --no-battery --shared-cpus --setting 'failure_timeout="500ms"'
set_switch_ports down hosts-a
wait_until 10 has_address b 198.18.1.10 || fail_setup "b did not adopt the addresses of a"
start_load --portal 198.18.1.10:4420
[ "${CONTROL:-}" = 1 ] || signal_portal_service TERM a
sleep 10
has_address b 198.18.1.10 || record_fault "b released 198.18.1.10, although a has no carrier"
finish_load 2000
