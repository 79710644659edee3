#!/usr/bin/env bash
# Trigger: through a non-optimized path, one host keeps 32 reads of 128 KiB outstanding on a volume that is limited to 4 MB/s.
# Expected: another host's single 4 MiB write to another volume through that controller succeeds within seconds.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

other_nqn=nqn.2025-01.example:host2
start_lab --volumes 3 --host-nqn "$other_nqn" --setting 'failure_timeout="2s"'
require_balanced
run_setup dyad volume limit vol1 --bandwidth 4MB

timeout 100 python3 - "$host_nqn" "$other_nqn" <<'PYTHON'
import asyncio, os, sys
from scripted_initiators import *

READ_COUNT = 12 if os.environ.get("CONTROL") == "1" else 32
TIMEOUT_S = 45


async def check_array():
    status = await get_status()  # Controller a owns vol1 and vol3.
    reader, writer = [await NvmeAssociation.connect(status, "b", host_nqn) for host_nqn in sys.argv[1:]]
    loop = asyncio.get_running_loop()
    read_statuses, write_statuses = [], []

    async def read_vol1_repeatedly(index):
        while reader.failure is None:
            read_statuses.append((await reader.read_blocks(1, 32 * index, 32)).status)

    async def write_vol3_once():
        data = os.urandom(4 << 20)
        while write_statuses[-1:] in ([], [INTERNAL_PATH_ERROR]):
            write_statuses.append((await writer.write_blocks(3, 0, data)).status)

    readers = [asyncio.create_task(read_vol1_repeatedly(index)) for index in range(READ_COUNT)]
    await asyncio.sleep(3)
    start_time = loop.time()
    await asyncio.wait([asyncio.create_task(write_vol3_once())], timeout=TIMEOUT_S)
    assert reader.failure is None and writer.failure is None, "an association failed"
    summary = (
        f"after {loop.time() - start_time:.1f} s, the write to vol3 has statuses={[hex(value) for value in write_statuses]}; "
        f"{read_statuses.count(0)} reads of vol1 succeeded at depth {len(readers)}"
    )
    if write_statuses != [0] or loop.time() - start_time > 5:
        raise ProductFaultError(summary)
    return summary


run_case(check_array())
PYTHON
exit_status=$?
((exit_status <= 2)) || fail_setup "python3 exited with status $exit_status"
exit "$exit_status"
