#!/usr/bin/env bash
# Trigger: with batteries, the caches' file system turns read-only after an error, and both machines reboot in order.
# Expected: the battery is ignored, so every acknowledged write survives. CONTROL=1 keeps the file system writable.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

mount_ext4 cache-disk 200M
start_lab --cache-dir "$PWD/cache-disk" --setting 'failure_timeout="1s"'
require_balanced
sync -f cache-disk
[ "${CONTROL:-}" = 1 ] || mount -o remount,abort cache-disk
touch cache-disk/probe
sleep 3
prevent_idle_destage 4m
write_marker a 0 0
echo "before the reboot: $(get_status 'status["state"], status["power_loss_protection"], status["warnings"]')"
inject_fault kill enclosure
for slot in a b; do
  read -r supervisor_pid _ <"$lab_directory/$slot.pid"
  kill -TERM "$supervisor_pid"
  wait_until 30 has_exited "$supervisor_pid" || fail_setup "controller $slot did not stop"
  run_logged dyad node sync-cache --config "$lab_directory/$slot.toml" || echo "sync-cache on $slot: $(get_last_output)"
  live_cache_file=$(readlink "$(get_cache_file "$slot")")
  [[ $live_cache_file != /dev/shm/dyad-cache-* ]] || rm -f "$live_cache_file"
done
{ kill -KILL "${host_pids[background]}" && wait "${host_pids[background]}"; } 2>/dev/null
wait_until 5 umount cache-disk || fail_setup "umount failed"
run_setup mount -o loop cache-disk.img cache-disk
for node in enclosure a b; do
  restart_node "$node"
done
wait_for_state redundant 12 || fail_case "after an orderly reboot: $(get_status 'status["state"], status["cause"]')"
read_marker a 0 0 || fail_case "a read of the acknowledged write: $io_result"
pass_case "the acknowledged write has survived"
