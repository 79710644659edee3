#!/usr/bin/env bash
# Trigger: a returns after a power loss, while b still holds its addresses. CONTROL=1 drains a first, so no volume fails back.
# Expected: a port that b serves by forwarding, and is about to reset, is not the only optimized one.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"
# shellcheck source=portal-takeover-support.sh
source "$case_directory/portal-takeover-support.sh"

start_namespace_lab --no-battery --shared-cpus --setting 'failure_timeout="500ms"'
[ "${CONTROL:-}" != 1 ] || run_setup dyad controller drain a
inject_fault power-loss a
wait_until 10 has_address b 198.18.1.10 || fail_setup "b did not adopt the addresses of a"
sleep 1
run_in_namespace hosts python3 - "$host_iqn" <<'PYTHON'
import asyncio, struct, sys, time
from scripted_initiators import *

REPORT_PORT_GROUPS = struct.pack(">BB4xI2x", 0xA3, 0x0A, 256)
OPTIMIZED = 0


async def check_adopted_port():
    session = await IscsiSession.log_in(await get_status(), "a", sys.argv[1])
    await session.clear_attentions(0)
    await inject_fault("restart", "a")
    optimized_time, deadline = None, time.monotonic() + 30
    while not session.is_closed:
        assert time.monotonic() < deadline, "the address did not return in 30 s"
        outcome, data = await session.send_command(0, REPORT_PORT_GROUPS, data_in_bytes=256)
        if outcome == GOOD:
            optimized_time = (optimized_time or time.monotonic()) if data[4] & 15 == OPTIMIZED else None
        await asyncio.sleep(0.05)
    if optimized_time and (duration_s := time.monotonic() - optimized_time) > 0.5:
        raise ProductFaultError(f"the adopted port reported optimized for {duration_s:.1f} s, and was then reset")
    return "the adopted port was not optimized before its reset"


run_case(check_adopted_port())
PYTHON
