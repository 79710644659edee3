#!/usr/bin/env bash
# Trigger: an unprivileged user on b's machine binds the abstract socket @dyad-portals before dyad-portals starts.
# Expected: dyad-portals starts, and controller b becomes ready for portal takeover.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

# get_portal_service_pid SLOT: the first process of that name is the service, and a later one is its log relay.
get_portal_service_pid() {
  local pid
  for pid in $(ip netns pids "${namespace_prefix##*/}$1" | sort -n); do
    if [ "$(cat "/proc/$pid/comm" 2>/dev/null)" = dyad-portals ]; then
      echo "$pid"
      return
    fi
  done
  return 1
}

require_programs ip nsenter setpriv
start_memory_lab 1g --network-namespaces --setting 'failure_timeout="1s"'
namespace_prefix=$(sed -n 's/^network_namespace = .\(.*\)hosts.$/\1/p' "$lab_directory/profile.toml")
require_status 'all(entry["portal_takeover"]["ready"] for entry in status["controllers"])'
service_pid=$(get_portal_service_pid b) || fail_setup "dyad-portals does not run on b"
kill "$service_pid"
require_status 'not status["controllers"][1]["portal_takeover"]["ready"]'

if [ "${CONTROL:-}" != 1 ]; then
  nsenter "--net=${namespace_prefix}b" setpriv --reuid 65534 --regid 65534 --clear-groups env -C / PATH=/usr/bin python3 -c '
import socket, time
listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
listener.bind(b"\0dyad-portals")
print("bound", flush=True)
time.sleep(120)' >user.log 2>&1 &
  wait_until 10 grep -q bound user.log || fail_setup "the user's program did not bind: $(tail -n 1 user.log)"
fi

nsenter "--net=${namespace_prefix}b" dyad-portals </dev/null >portals.log 2>&1 &
wait_until 10 check_status 'status["controllers"][1]["portal_takeover"]["ready"]' ||
  fail_case "$(tail -n 1 portals.log); $(get_status 'status["controllers"][1]["portal_takeover"], status["warnings"]')"
pass_case "dyad-portals runs, and b is ready for takeover"
