#!/usr/bin/env bash
# Trigger: the mirror link is cut. Later the network drops IP packets to the owner's host port, and still passes ARP.
# Expected: the host, with Dyad's settings, reaches the partner, which takes over. CONTROL=1 stops dyad-portals first.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"
# shellcheck source=portal-takeover-support.sh
source "$case_directory/portal-takeover-support.sh"

require_programs nft
start_namespace_lab --no-battery --shared-cpus
[ "${CONTROL:-}" != 1 ] || signal_portal_service TERM a b
start_load --reconnect-delay 100ms
inject_fault cut mirror
sleep 5
require_status 'status["state"] == "solo"'
owner=$(get_status 'status["volumes"][0]["owner"]')
run_setup run_in_namespace "$owner" nft \
  'table ip network_fault { chain input { type filter hook input priority 0; iifname "hosts" drop; }; }'
sleep 20
dyad status
check_status "status['volumes'][0]['owner'] != '$owner'" || record_fault "no takeover after 20 s"
finish_load 4000
