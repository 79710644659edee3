#!/usr/bin/env bash
# Trigger: the enclosure restarts while the drives' file system is full, and random writes to a sparse volume fill it again.
# Expected: writes wait, and the freed reserve lets all acknowledged data be destaged.
# shellcheck source-path=SCRIPTDIR disable=SC2317
source "$(dirname "$0")/support.sh"

get_free_mib() {
  df --block-size=1M --output=avail disk | tail -n 1 | tr -d ' '
}

has_reserve() {
  [ -n "$(find disk -name reserve -size +0)" ]
}

is_pool_allocated() {
  local free_mib
  free_mib=$(get_free_mib)
  sleep 2
  ((free_mib == $(get_free_mib)))
}

# An installed enclosure does not run as root, so it cannot use blocks that ext4 reserves for root.
mkdir disk
run_setup truncate -s 200m disk.img
run_setup mkfs.ext4 -q -b 4096 -m 0 disk.img
run_setup mount -o loop disk.img disk
mount_points+=(disk)
start_lab --drive-dir "$PWD/disk" --cache-size 16MiB --volumes 1 --volume-size 1TiB
wait_until 20 has_reserve || fail_setup "the enclosure has no reserve"
wait_until 30 is_pool_allocated || fail_setup "the journal pool is still being allocated"
run_setup fallocate -l "$(($(get_free_mib) - 24))M" disk/other-data

write_job first filename=vol1 rw=write bs=64k iodepth=1 rate_iops=100 time_based runtime=600
write_job fill filename=vol1 rw=randwrite bs=4k iodepth=4 rate_iops=1000 time_based runtime=600
start_host first
require_status 'any(warning["code"] == "drive_space_exhausted" for warning in status["warnings"])' 40
require_status 'status["dirty_bytes"] == 0' 30
echo "first exhaustion: free_mib=$(get_free_mib)"
kill -KILL "${host_pids[first]}"
start_host fill
[ "${CONTROL:-0}" = 1 ] || inject_fault restart enclosure
sleep 5
echo "reserve_bytes=$(stat -c %s "$(find disk -name reserve)") free_mib=$(get_free_mib)"
require_status 'any(warning["code"] == "drive_space_exhausted" for warning in status["warnings"])' 40
wait_until 20 check_status 'status["dirty_bytes"] == 0' ||
  fail_case "after the restart: free_mib=$(get_free_mib) $(get_status 'status["dirty_bytes"], [entry["code"] for entry in status["warnings"]]')"
pass_case "all acknowledged data was destaged, with free_mib=$(get_free_mib)"
