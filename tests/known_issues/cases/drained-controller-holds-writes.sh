#!/usr/bin/env bash
# Trigger: an ALUA host logs in to a and to the drained controller b, and writes through b. Then the mirror link is cut.
# With CONTROL=1, the drain is omitted.
# Expected: each write on b completes or is refused within 2 s, so that the host can use its session to a.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 1g --no-battery --link-faults --volumes 1
require_balanced
[ "${CONTROL:-}" = 1 ] || run_setup dyad controller drain b

timeout 100 python3 - "$host_iqn" <<'PYTHON'
import time
from scripted_initiators import *


async def log_in_with_alua(status, slot):
    session = await IscsiSession.log_in(status, slot, sys.argv[1])
    for _ in range(3):
        await session.send_command(0, bytes(6))
    await session.send_command(0, struct.pack(">BB4xI2x", 0xA3, 0x0A, 1024), b"", 1024)
    return session


async def check_array():
    status = await get_status()
    session_a = await log_in_with_alua(status, "a")
    await asyncio.sleep(0.5)
    session_b = await log_in_with_alua(status, "b")

    async def write_until_refused(block):
        """Returns the last write's wait and outcome."""
        outcome = GOOD
        while outcome == GOOD or outcome >> 16 == UNIT_ATTENTION_KEY:
            start_time = time.monotonic()
            outcome, _ = await session_b.send_command(0, make_block_cdb(0x8A, block, 1), os.urandom(BLOCK_BYTES))
        return round(time.monotonic() - start_time, 1), hex(outcome)

    writers = [asyncio.create_task(write_until_refused(block)) for block in range(4)]
    await asyncio.sleep(0.2)
    await inject_fault("cut", "mirror")
    await session_a.write_blocks(0, 8, os.urandom(BLOCK_BYTES))
    wait_s, outcome = max(await asyncio.gather(*writers))
    summary = f"wait_s={wait_s} outcome={outcome} on b, while a served the host"
    if wait_s > 2:
        raise ProductFaultError(summary)
    return summary


run_case(check_array())
PYTHON
exit_status=$?
((exit_status <= 2)) || fail_setup "python3 exited with status $exit_status"
exit "$exit_status"
