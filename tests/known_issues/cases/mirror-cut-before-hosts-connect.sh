#!/usr/bin/env bash
# Trigger: the mirror link is cut while no host is connected. Later the network drops IP packets to the owner's host
# port, and still passes ARP.
# Expected: a new host reaches the partner, which takes over. CONTROL=1 stops dyad-portals first.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"
# shellcheck source=portal-takeover-support.sh
source "$case_directory/portal-takeover-support.sh"

require_programs nft
start_namespace_lab --no-battery --shared-cpus
[ "${CONTROL:-}" != 1 ] || signal_portal_service TERM a b
inject_fault cut mirror
sleep 5
require_status 'status["state"] == "solo"'
owner=$(get_status 'status["volumes"][0]["owner"]')
partner=$(tr ab ba <<<"$owner")
run_setup run_in_namespace "$owner" nft \
  'table ip network_fault { chain input { type filter hook input priority 0; iifname "hosts" drop; }; }'
io_timeout_s=5 wait_until 20 run_qemu_io "$partner" 0 'read 0 4k' || fail_case "no read through $partner in 20 s"
finish_case "controller $partner serves the host"
