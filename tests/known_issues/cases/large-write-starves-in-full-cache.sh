#!/usr/bin/env bash
# Trigger: 4 KiB writes keep the cache full, and another host sends one write of 64 KiB to the same volume.
# Expected: the write completes, because bulk writes always get an eighth of what small writes take.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 1g --cache-size 64MiB --volumes 1 --volume-size 512MiB --drive-write-rate 3MB
require_balanced
write_job fill filename=vol1 rw=write bs=32k offset=1m size=62m zero_buffers
run_setup_host fill --io-timeout 30s --keep-alive-timeout 5s
write_job small filename=vol1 rw=randwrite bs=4k offset=64m iodepth=12 time_based runtime=100
start_host small --io-timeout 30s --keep-alive-timeout 5s
require_status 'status["dirty_bytes"] > 0.97 * status["cache_bytes"]' 40

length=64k
[ "${CONTROL:-0}" != 1 ] || length=60k
io_timeout_s=20 run_qemu_io a 0 "write -q -P 0x11 0 $length"
stop_host small
has_io_result success || fail_case "a write of $length: $io_result after 20 s, beside $write_count completed writes of 4 KiB"
pass_case "a write of $length completed"
