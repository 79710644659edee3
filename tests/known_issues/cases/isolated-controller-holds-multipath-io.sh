#!/usr/bin/env bash
# Trigger: controller b restarts and rejoins. Controller a loses the enclosure before an ALUA host has logged in at b
# again, and b takes over. The host then logs in at b, and sends a read on its old path to a.
# Expected: a reports its ports as unavailable or ends the session, so that the host fails over to b.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --no-battery --link-faults --volumes 1
HOST_IQN=$host_iqn python3 - <<'PYTHON'
import asyncio
import os
import struct

import scripted_initiators as initiators

HOST_IQN = os.environ["HOST_IQN"]
IS_CONTROL = os.environ.get("CONTROL") == "1"
READ_TIMEOUT_S = 35


async def wait_for_state(state):
    async with asyncio.timeout(30):
        while (await initiators.get_status())["state"] != state:
            await asyncio.sleep(0.1)


async def get_access_states(session):
    data = await session.execute_command(0, struct.pack(">BB4xI2x", 0xA3, 0x0A, 1024), data_in_bytes=1024)
    return {"a": data[4] & 15, "b": data[12 + 4 * data[11]] & 15}


async def connect_path(status, slot):
    async with asyncio.timeout(20):
        while True:
            try:
                session = await initiators.IscsiSession.log_in(status, slot, HOST_IQN)
                break
            except (OSError, EOFError):
                await asyncio.sleep(0.1)
    await get_access_states(session)
    await session.read_blocks(0, 0)
    return session


async def check_failover():
    status = await initiators.get_status()
    session_a = await connect_path(status, "a")
    await connect_path(status, "b")
    await initiators.inject_fault("kill", "b")
    await wait_for_state("solo")
    await initiators.inject_fault("restart", "b")
    await wait_for_state("redundant")
    if IS_CONTROL:
        session_b = await connect_path(status, "b")
    await asyncio.sleep(1)
    await initiators.inject_fault("cut", "enclosure-a")
    await asyncio.sleep(2)
    if not IS_CONTROL:
        session_b = await connect_path(status, "b")
    await session_b.read_blocks(0, 0)

    states = await get_access_states(session_a)
    try:
        async with asyncio.timeout(READ_TIMEOUT_S):
            while True:
                cdb = initiators.make_block_cdb(0x88, 0, 1)
                outcome, _ = await session_a.send_command(0, cdb, data_in_bytes=initiators.BLOCK_BYTES)
                if outcome >> 16 != initiators.UNIT_ATTENTION_KEY and outcome != initiators.BUSY:
                    return f"the isolated controller answered with outcome={outcome:#x}"
    except TimeoutError:
        await session_b.read_blocks(0, 0)
        ready_outcome, _ = await asyncio.wait_for(session_a.send_command(0, bytes(6)), 10)
        raise initiators.ProductFaultError(
            f"a held a read for {READ_TIMEOUT_S} s while b served the same host; a reports access_states={states}, "
            f"and TEST UNIT READY has outcome={ready_outcome:#x}"
        ) from None


initiators.run_case(check_failover())
PYTHON
