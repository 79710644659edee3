# Sourced by every case. The programs come from $DYAD_BIN, by default build/bin in the working directory.
# A case exits 0 if the product is right, 1 if the fault shows and 2 if the set-up failed. Its last line begins with
# PASS, FAIL or SETUP FAILED. Cases need python3, qemu-io with its iSCSI driver, and root to mount.
# With CONTROL=1, most cases omit their trigger, and pass.
# Run one case at a time: other load on the disk or the CPUs distorts the waits that cases measure.
# shellcheck shell=bash disable=SC2034
set -uo pipefail

# Results. These functions exit, so do not call them or their callers in a subshell.

faults=""

pass_case() {
  echo "PASS $*"
  exit 0
}

fail_case() {
  echo "FAIL ${faults:+$faults; }$*"
  exit 1
}

# A recorded fault takes precedence, because it can be the reason why a later step fails.
fail_setup() {
  echo "SETUP FAILED $*"
  [ -n "$faults" ] || exit 2
  echo "FAIL $faults"
  exit 1
}

# record_fault CAUSE: the case continues, and fails at its end.
record_fault() {
  faults+="${faults:+; }$*"
}

# finish_case [SUMMARY]: passes unless a fault was recorded.
finish_case() {
  [ -n "$faults" ] || pass_case "$@"
  echo "FAIL $faults"
  exit 1
}

# Commands and processes

require_programs() {
  local program
  for program; do
    command -v "$program" >/dev/null || fail_setup "program $program was not found"
  done
}

# Runs a command with its output in command.log, because daemons that inherit a pipe keep it open.
run_logged() {
  "$@" </dev/null >command.log 2>&1
}

get_last_output() {
  tail -n 1 command.log
}

run_setup() {
  run_logged "$@" || fail_setup "$*: $(get_last_output)"
}

# Runs the Python program on standard input. Each line that it prints is a fault, and an exception fails the set-up.
check_with_python() {
  local exit_status
  python3 - >faults.txt
  exit_status=$?
  [ ! -s faults.txt ] || fail_case "$(paste -s -d ';' faults.txt)"
  ((exit_status == 0)) || fail_setup "python3 exited with status $exit_status"
}

# wait_until TIMEOUT_S COMMAND...
wait_until() {
  local deadline_us=$((${EPOCHREALTIME/[.,]/} + $1 * 1000000))
  until "${@:2}"; do
    ((${EPOCHREALTIME/[.,]/} < deadline_us)) || return 1
    sleep 0.2
  done
}

has_exited() {
  ! kill -0 "$1" 2>/dev/null
}

# File systems

mount_points=()

# mount_tmpfs DIRECTORY SIZE
mount_tmpfs() {
  mkdir -p "$1"
  run_setup mount -t tmpfs -o "size=$2" tmpfs "$1"
  mount_points+=("$1")
}

# mount_ext4 DIRECTORY SIZE: mounts a new file system on a loop device.
mount_ext4() {
  mkdir -p "$1"
  run_setup truncate -s "$2" "$1.img"
  run_setup mkfs.ext4 -q -b 4096 "$1.img"
  run_setup mount -o loop "$1.img" "$1"
  mount_points+=("$1")
}

# The lab

host_nqn=nqn.2025-01.example:host1
host_iqn=iqn.2025-01.example:host1
declare -A iscsi_portals

# start_lab [OPTION...]: takes the options of `dyad lab up`, and maps every volume to host_nqn and host_iqn.
start_lab() {
  local option options=("$@")
  local -A defaults=([--cores]=1 [--cache-size]=32MiB [--volumes]=2 [--volume-size]=8MiB)
  for option in "${!defaults[@]}"; do
    [[ " $* " == *" $option "* ]] || options+=("$option" "${defaults[$option]}")
  done
  run_setup dyad lab up "$lab_directory" --host-nqn "$host_nqn" --host-iqn "$host_iqn" "${options[@]}"
  read -r target_iqn 'iscsi_portals[a]' 'iscsi_portals[b]' < <(
    get_status 'status["iqn"], *(entry["iscsi_portals"][0] for entry in status["controllers"])'
  ) || fail_setup "the new lab does not report its status"
}

# start_memory_lab TMPFS_SIZE [OPTION...]: start_lab with the cache and drive files on a tmpfs.
start_memory_lab() {
  mountpoint -q memory || mount_tmpfs memory "$1"
  start_lab --cache-dir "$PWD/memory" --drive-dir "$PWD/memory" "${@:2}"
}

remove_lab() {
  run_logged dyad lab down "$lab_directory" --remove
}

# inject_fault FAULT TARGET
inject_fault() {
  run_setup dyad lab fault "$lab_directory" "$@"
}

# restart_node NODE: for a node that may refuse to start. The caller checks the outcome.
restart_node() {
  run_logged dyad lab fault "$lab_directory" restart "$1" || echo "restart $1: $(get_last_output)"
}

# get_cache_file SLOT
get_cache_file() {
  find "$temporary_directory" -path "*/$1/cache"
}

# Status

# get_status EXPRESSION: prints a Python expression over `status`, the status document. Fails if there is no answer.
get_status() {
  local document
  document=$(dyad status --json 2>/dev/null) &&
    python3 -c "import json, sys; status = json.load(sys.stdin); print($1)" <<<"$document"
}

get_state() {
  get_status 'status["state"]' || echo unreachable
}

check_status() {
  [ "$(get_status "$1")" = True ]
}

# wait_for_state STATE [TIMEOUT_S]
wait_for_state() {
  wait_until "${2:-20}" check_status "status['state'] == '$1'"
}

# require_status CONDITION [TIMEOUT_S]: waits for a condition that belongs to the set-up.
require_status() {
  wait_until "${2:-20}" check_status "$1" || fail_setup "$1 is false after ${2:-20} s; state=$(get_state)"
}

require_balanced() {
  require_status 'status["state"] == "redundant" and status["balanced"]' 60
}

require_clean_cache() {
  sleep 1 # dirty_bytes comes from periodic reports, so it lags behind the latest write.
  require_status 'status["dirty_bytes"] == 0' 120
}

# NVMe hosts. A job NAME has the job file NAME.fio, the summary NAME.json and the log NAME.log.

declare -A host_pids

# write_job NAME LINE...
write_job() {
  printf '%s\n' "[$1]" "${@:2}" >"$1.fio"
}

# run_host NAME [OPTION...]: runs the job as host_nqn, and returns the exit status of dyad-host.
run_host() {
  dyad-host "$1.fio" --json --host-nqn "$host_nqn" "${@:2}" >"$1.json" 2>"$1.log"
}

# run_setup_host NAME [OPTION...]: run_host for a job that belongs to the set-up.
run_setup_host() {
  run_host "$@" || fail_setup "job $1: $(tail -n 1 "$1.log")"
}

# start_host NAME [OPTION...]: runs the job in the background as a separate host, and returns when its I/O has begun.
start_host() {
  rm -f "$1.ready"
  dyad-host "$1.fio" --json --ready-file "$1.ready" "${@:2}" >"$1.json" 2>"$1.log" &
  host_pids[$1]=$!
  wait_until 20 test -e "$1.ready" || fail_setup "job $1 did not start: $(tail -n 1 "$1.log")"
}

# load_summary NAME: sets the six variables below from the summary of a finished job.
load_summary() {
  read -r operation_count write_count error_count mismatch_count longest_wait_ms reset_count < <(
    python3 -c '
import json, math, sys
summary = json.load(sys.stdin)
print(summary["operations"], summary["writes"], summary["host_errors"], summary["verification_failures"],
      math.ceil(summary["longest_wait_ms"]), sum(path["resets"] for path in summary["paths"]))' <"$1.json" 2>/dev/null
  ) || fail_setup "job $1 has no summary: $(tail -n 1 "$1.log")"
  ((operation_count > 0)) || fail_setup "job $1 issued no I/O"
}

# wait_for_host NAME: waits for the end of a background job, and loads its summary.
wait_for_host() {
  wait "${host_pids[$1]}"
  load_summary "$1"
}

stop_host() {
  kill "${host_pids[$1]}" 2>/dev/null
  wait_for_host "$1"
}

# prevent_idle_destage OFFSET: keeps vol1's records in the cache, with 20 writes per second at OFFSET.
prevent_idle_destage() {
  write_job background filename=vol1 rw=write bs=4k "offset=$1" size=1m rate_iops=20 time_based runtime=600
  start_host background
}

# iSCSI hosts

# get_image_options SLOT LUN
get_image_options() {
  echo "driver=iscsi,transport=tcp,portal=${iscsi_portals[$1]},target=$target_iqn,lun=$2,initiator-name=$host_iqn"
}

# run_qemu_io SLOT LUN COMMAND...: runs qemu-io commands through the controller's first portal, with the output in
# qemu-io.log. Sets io_result, and fails unless it is `success`. The other results are:
#   mismatch     a read succeeded with unexpected data
#   media_error  a command failed with the sense key MEDIUM ERROR
#   unavailable  the LUN could not be opened or is NOT READY, so a multipath host would wait
#   io_error     a command failed otherwise
#   timeout      I/O was still waiting after io_timeout_s (default 8)
run_qemu_io() {
  local command arguments=() exit_status
  require_programs qemu-io
  for command in "${@:3}"; do
    arguments+=(-c "$command")
  done
  timeout -k 2 "${io_timeout_s:-8}" stdbuf -oL qemu-io --image-opts "$(get_image_options "$1" "$2"),discard=unmap" \
    "${arguments[@]}" </dev/null >qemu-io.log 2>&1
  exit_status=$?
  if grep -q 'Unknown driver' qemu-io.log; then
    fail_setup "qemu-io has no iSCSI driver"
  elif grep -q 'Pattern verification failed' qemu-io.log; then
    io_result=mismatch
  elif grep -qE '^(read|write|discard) failed' qemu-io.log; then
    io_result=io_error
    ! grep -qE 'KEY:.*\(2\) ASCQ' qemu-io.log || io_result=unavailable
    ! grep -qE 'KEY:.*\(3\) ASCQ' qemu-io.log || io_result=media_error
  elif grep -q "can't open" qemu-io.log; then
    io_result=unavailable
  elif ((exit_status == 124 || exit_status == 137)); then
    io_result=timeout
  elif ((exit_status == 0)); then
    io_result=success
  else
    fail_setup "qemu-io exited with status $exit_status: $(tail -n 1 qemu-io.log)"
  fi
  [ "$io_result" = success ]
}

# run_setup_io SLOT LUN COMMAND...: run_qemu_io for I/O that belongs to the set-up.
run_setup_io() {
  run_qemu_io "$@" || fail_setup "qemu-io on controller $1, LUN $2: $io_result: $(tail -n 1 qemu-io.log)"
}

# has_io_result RESULT...
has_io_result() {
  [[ " $* " == *" $io_result "* ]]
}

# The marker is a block of 4 KiB: 256 bytes of 0x5a, and then random bytes.

# write_marker SLOT LUN OFFSET
write_marker() {
  run_setup_io "$1" "$2" "write -q -s marker $3 4k"
}

# read_marker SLOT LUN OFFSET: sets io_result.
read_marker() {
  run_qemu_io "$1" "$2" "read -q -P 0x5a -l 256 $3 4k"
}

# Initialization. The case runs in its temporary directory.

release_resources() {
  local pid mount_point
  trap '' HUP INT TERM
  for pid in $(jobs -p); do
    kill -KILL "$pid"
    wait "$pid"
  done
  [ ! -d "$lab_directory" ] || remove_lab
  for mount_point in "${mount_points[@]}"; do
    wait_until 10 umount "$mount_point" || umount --lazy "$mount_point"
  done
  # The first removal is incomplete if the lab directory contains a mount point.
  [ ! -d "$lab_directory" ] || remove_lab
  rm -rf "$temporary_directory"
} >/dev/null 2>&1

case_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
export PYTHONPATH=$case_directory:$case_directory/../.. PYTHONDONTWRITEBYTECODE=1
binary_directory=$(realpath -m "${DYAD_BIN:-$PWD/build/bin}")
require_programs "$binary_directory/dyad" "$binary_directory/dyad-host" python3
temporary_directory=$(mktemp -d) || fail_setup "mktemp -d failed"
cd "$temporary_directory" || fail_setup "cannot enter $temporary_directory"
temporary_directory=$PWD
lab_directory=$temporary_directory/lab
export PATH=$binary_directory:$PATH DYAD_ARRAY=$lab_directory
trap release_resources EXIT
trap 'fail_setup "interrupted by a signal"' HUP INT TERM
python3 -c 'import os; open("marker", "wb").write(b"\x5a" * 256 + os.urandom(3840))'
