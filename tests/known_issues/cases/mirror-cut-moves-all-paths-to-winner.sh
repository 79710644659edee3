#!/usr/bin/env bash
# Trigger: the mirror link is cut, both controllers run again, and 15 s later the owner crashes.
# Expected: a host with Linux's defaults continues on the other controller. CONTROL=1 stops dyad-portals first.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"
# shellcheck source=portal-takeover-support.sh
source "$case_directory/portal-takeover-support.sh"

start_namespace_lab --no-battery --shared-cpus
[ "${CONTROL:-}" != 1 ] || signal_portal_service TERM a b
start_load --linux-defaults
inject_fault cut mirror
sleep 15
require_status 'status["state"] == "solo"'
owner=$(get_status 'status["volumes"][0]["owner"]')
dyad status
inject_fault kill "$owner"
sleep 12
finish_load 2000
