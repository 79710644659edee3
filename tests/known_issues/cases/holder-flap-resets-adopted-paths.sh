#!/usr/bin/env bash
# Trigger: b holds a's addresses, and loses its carrier for 150 ms.
# Expected: TCP recovers, as on b's own addresses. CONTROL=1 connects the host to b's own address.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"
# shellcheck source=portal-takeover-support.sh
source "$case_directory/portal-takeover-support.sh"

start_namespace_lab --no-battery --shared-cpus --setting 'failure_timeout="500ms"'
inject_fault power-loss a
wait_until 10 has_address b 198.18.1.10 || fail_setup "b did not adopt the addresses of a"
address=198.18.1.10
[ "${CONTROL:-}" != 1 ] || address=198.18.1.20
start_load --linux-defaults --portal "$address:4420"
set_switch_ports down hosts-b
sleep 0.15
set_switch_ports up hosts-b
sleep 11
finish_load 2000
