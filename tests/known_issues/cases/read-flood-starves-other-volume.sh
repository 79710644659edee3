#!/usr/bin/env bash
# Trigger: the drives deliver 5,000 reads a second, and a host keeps 800 reads of 4 KiB outstanding on vol1.
# Expected: a read, a COMPARE AND WRITE and a PERSISTENT RESERVE OUT of another host on vol3 each complete within 10 s.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --volumes 3 --setting 'failure_timeout="2s"'
write_job prefill filename=vol1:vol3 rw=write bs=256k
run_setup_host prefill
require_clean_cache
queue_depth=100
[ "${CONTROL:-0}" != 1 ] || queue_depth=32
write_job flood filename=vol1 rw=randread bs=4k numjobs=8 "iodepth=$queue_depth" time_based runtime=45

timeout 100 python3 - "$host_iqn" "$host_nqn" <<'PYTHON'
import asyncio, os, pathlib, re, struct, sys
from scripted_initiators import *

BYTES_PER_SECOND, TIMEOUT_S, LUN = 20e6, 10, 2


async def relay_bytes(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()
            await asyncio.sleep(len(data) / BYTES_PER_SECOND)
    except OSError:
        pass
    writer.close()


async def limit_enclosure_link():
    """Restarts controller a behind a proxy that limits the rate of each connection to the enclosure."""
    config_path = pathlib.Path(os.environ["DYAD_ARRAY"], "a.toml")
    address = re.search(r"^enclosure = ['\"](.*)['\"]", config_path.read_text(), re.MULTILINE)[1]

    async def relay_connection(reader, writer):
        enclosure_reader, enclosure_writer = await asyncio.open_connection(*address.split(":"))
        relays.append(asyncio.gather(relay_bytes(reader, enclosure_writer), relay_bytes(enclosure_reader, writer)))

    relays = []
    server = await asyncio.start_server(relay_connection, "127.0.0.1", 0)
    config_path.write_text(config_path.read_text().replace(address, f"127.0.0.1:{server.sockets[0].getsockname()[1]}"))
    await inject_fault("restart", "a")
    while not (relays and (status := await get_status())["state"] == "redundant" and status["balanced"]):
        await asyncio.sleep(0.3)
    return status


async def check_array():
    status = await asyncio.wait_for(limit_enclosure_link(), 40)
    with open("flood.log", "w") as log:
        flood = await asyncio.create_subprocess_exec(
            *"dyad-host flood.fio --linux-defaults --io-queues 8 --ready-file flood.ready --host-nqn".split(),
            sys.argv[2], stdout=log, stderr=log,
        )
    try:
        while not os.path.exists("flood.ready"):
            assert flood.returncode is None, "dyad-host did not start"
            await asyncio.sleep(0.2)
        await asyncio.sleep(2)
        commands = {
            "READ": (make_block_cdb(0x88, 7, 1), b"", BLOCK_BYTES),
            "COMPARE AND WRITE": (make_block_cdb(0x89, 8, 1), bytes(2 * BLOCK_BYTES)),
            "PERSISTENT RESERVE OUT": (struct.pack(">BB3xIx", 0x5F, 6, 24), struct.pack(">QQ8x", 0, 0xB2)),
        }
        loop = asyncio.get_running_loop()
        results = {}
        for name, arguments in commands.items():
            session = await IscsiSession.log_in(status, "a", sys.argv[1])
            start_time, outcome = loop.time(), None
            try:
                while outcome not in (GOOD, MISCOMPARE):
                    assert not session.is_closed, "the session was closed"
                    command = session.send_command(LUN, *arguments)
                    outcome, _ = await asyncio.wait_for(command, start_time + TIMEOUT_S - loop.time())
                results[name] = f"{loop.time() - start_time:.2f} s"
            except asyncio.TimeoutError:
                results[name] = f"incomplete after {TIMEOUT_S} s"
            session.close()
        assert flood.returncode is None, "dyad-host exited early"
    finally:
        if flood.returncode is None:
            flood.terminate()
        await flood.wait()
    summary = ", ".join(f"{name}: {result}" for name, result in results.items())
    if "incomplete" in summary:
        raise ProductFaultError(summary)
    return summary


run_case(check_array())
PYTHON
exit_status=$?
((exit_status <= 2)) || fail_setup "python3 exited with status $exit_status"
exit "$exit_status"
