#!/usr/bin/env bash
# Trigger: a mapping with its own LUN is removed, as a rollback to level 2 requires. After the rollback a new volume is mapped.
# Expected: a host that still has a device for the removed mapping cannot write to the new volume. CONTROL=1 has no rollback.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --no-battery --firmware previous --setting 'failure_timeout="1s"'
run_setup dyad upgrade start "$binary_directory/../firmware/current.img" --wait --timeout 40s
run_setup dyad upgrade activate
run_setup dyad host unmap host2 --all
run_setup dyad host map host2 vol1
run_setup dyad host map host2 vol2 --lun 2
run_setup_io a 2 'write -q -P 0x11 0 4k'
run_setup dyad host unmap host2 vol2 --force
[ "${CONTROL:-}" = 1 ] || run_setup dyad upgrade rollback --wait --timeout 60s
run_setup dyad volume create new --size 8MiB
run_setup dyad host map host2 new
! run_qemu_io a 2 'write -q -P 0x11 0 4k' || fail_case "a write to vol2's former LUN 2 has reached the volume 'new'"
pass_case "LUN 2 stays unused"
