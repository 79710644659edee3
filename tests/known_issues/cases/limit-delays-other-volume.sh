#!/usr/bin/env bash
# Trigger: an NVMe host keeps 2,240 writes of 16 KiB outstanding on a volume that is limited to 40 IOPS.
# Expected: its reads of another volume do not wait for that limit.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --volumes 3 --volume-size 64MiB --setting 'failure_timeout="2s"'
require_balanced
run_setup dyad volume limit vol1 --iops 40

timeout 100 python3 - "$host_nqn" <<'PYTHON'
import asyncio, os, statistics, sys
from scripted_initiators import *

QUEUE_COUNT, DURATION_S, MAX_MEDIAN_WAIT_S = 28, 15, 0.5
# With one core, a host's budget holds 1,986 of these writes.
WRITE_COUNT = QUEUE_COUNT * (48 if os.environ.get("CONTROL") == "1" else 80)


async def check_array():
    path = await NvmeAssociation.connect(await get_status(), "a", sys.argv[1], queue_count=QUEUE_COUNT)
    loop = asyncio.get_running_loop()
    data = os.urandom(4 * BLOCK_BYTES)
    waits_s = []

    async def write_vol1_repeatedly(index):
        while path.failure is None:
            await path.write_blocks(1, 4 * index, data, index % QUEUE_COUNT)

    async def read_vol3_repeatedly(queue_index, end_time):
        while (start_time := loop.time()) < end_time:
            while (status := (await path.read_blocks(3, 0, 1, queue_index)).status) == INTERNAL_PATH_ERROR:
                pass
            assert status == 0, f"Read failed with status={status:#x}: {path.failure!r}"
            waits_s.append(loop.time() - start_time)
            await asyncio.sleep(1)

    writers = [asyncio.create_task(write_vol1_repeatedly(index)) for index in range(WRITE_COUNT)]
    await asyncio.sleep(1)
    await asyncio.gather(*(read_vol3_repeatedly(index, loop.time() + DURATION_S) for index in range(QUEUE_COUNT)))
    summary = (
        f"beside {len(writers)} limited writes to vol1, {len(waits_s)} reads of vol3 had a median wait of "
        f"{statistics.median(waits_s):.3f} s and a longest of {max(waits_s):.3f} s"
    )
    if statistics.median(waits_s) > MAX_MEDIAN_WAIT_S or max(waits_s) > 5:
        raise ProductFaultError(summary)
    return summary


run_case(check_array())
PYTHON
exit_status=$?
((exit_status <= 2)) || fail_setup "python3 exited with status $exit_status"
exit "$exit_status"
