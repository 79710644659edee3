#!/usr/bin/env bash
# Trigger: on one iSCSI session, five volumes with a bandwidth limit each keep one 4 MiB read outstanding.
# Expected: two 1 MiB reads of a sixth volume, which has no limit, complete.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --volumes 6 --setting 'failure_timeout="2s"'
require_balanced
for index in 1 2 3 4 5; do
  run_setup dyad volume limit "vol$index" --bandwidth 1MB
done

timeout 100 python3 - "$host_iqn" <<'PYTHON'
import asyncio, os, sys
from scripted_initiators import *

LIMITED_VOLUME_COUNT = 3 if os.environ.get("CONTROL") == "1" else 5
UNLIMITED_LUN, TIMEOUT_S = 5, 15


async def check_array():
    session = await IscsiSession.log_in(await get_status(), "a", sys.argv[1])
    await session.clear_attentions(UNLIMITED_LUN)
    loop = asyncio.get_running_loop()
    limited_read_count = 0

    async def read_repeatedly(lun):
        nonlocal limited_read_count
        await asyncio.sleep(0.84 * lun)
        while True:
            await session.read_blocks(lun, 0, 1024)
            limited_read_count += 1

    readers = [asyncio.create_task(read_repeatedly(lun)) for lun in range(LIMITED_VOLUME_COUNT)]
    await asyncio.sleep(5.5)
    for _ in range(5):
        start_time, limited_read_count = loop.time(), 0
        reads = [session.send_command(UNLIMITED_LUN, make_block_cdb(0x88, block, 256), b"", 1 << 20) for block in (0, 256)]
        _, pending = await asyncio.wait(reads, timeout=TIMEOUT_S)
        if pending:
            break
        await asyncio.sleep(0.3)
    assert not any(reader.done() for reader in readers), "a read of a limited volume failed"
    summary = (
        f"after {loop.time() - start_time:.1f} s, {len(pending)} of 2 reads of vol6 wait, "
        f"and {limited_read_count} reads of the limited volumes have completed"
    )
    if pending:
        raise ProductFaultError(summary)
    return summary


run_case(check_array())
PYTHON
exit_status=$?
((exit_status <= 2)) || fail_setup "python3 exited with status $exit_status"
exit "$exit_status"
