"""Reservations, compare-and-write, limits and online changes, as an NVMe host sees them."""

import asyncio
import struct
import time
from contextlib import asynccontextmanager
from unittest import mock

import pytest

from conformance.audit.association import CONTROLLER_CNS, DO_NOT_RETRY, NAMESPACE_CNS, SET_FEATURES
from conformance.audit.multipath import STOCK_TIMEOUTS
from conformance.audit.nvme_host import NvmeHost, format_host_nqn
from conformance.audit.nvme_tcp import build_entry
from conformance.audit.record import Record
from lab_harness import DYAD, run_program

FLUSH, WRITE, READ, COMPARE, WRITE_ZEROES = 0x00, 0x01, 0x02, 0x05, 0x08
REGISTER, REPORT, ACQUIRE, RELEASE = 0x0D, 0x0E, 0x11, 0x15
UNREGISTER, REPLACE, IGNORE_KEY, PREEMPT_AND_ABORT, CLEAR = 1, 2, 8, 2, 1
INVALID_FIELD, FAILED_FUSED, MISSING_FUSED = (DO_NOT_RETRY | code for code in (0x02, 0x09, 0x0A))
NOT_ATOMIC, CONFLICT, MISCOMPARE = (DO_NOT_RETRY | code for code in (0x14, 0x83, 0x285))
REGISTRATION_PREEMPTED, RESERVATION_RELEASED, RESERVATION_PREEMPTED = 1, 2, 3
WRITE_EXCLUSIVE_REGISTRANTS_ONLY = 3
NOTIFICATION_LOG, NOTIFICATION_MASK_FEATURE = 0x80, 0x82
NSID, BLOCK_BYTES = 1, 4096  # Controller a owns this volume.


def is_path_error(status):
    return status & 0x700 == 0x300


def encode_block(*values):
    return struct.pack(f"<{len(values)}Q", *values).ljust(BLOCK_BYTES, b"\0")


def build_fused_entry(opcode, fused_flag, block_count=1):
    entry = build_entry(opcode, NSID, [0, 0, block_count - 1])
    entry[1] |= fused_flag
    return entry


class ClusterNode(NvmeHost):
    """Alternates between the controllers, so that half of its commands are forwarded."""

    command_count = 0

    async def select_path(self):
        await self.select_session(NSID)
        self.command_count += 1
        live_paths = [entry for entry in self.sessions.values() if entry.is_live]
        return live_paths[self.command_count % len(live_paths)]

    async def execute(self, opcode, dwords=(), write_data=b"", read_bytes=0):
        while True:
            association = await self.select_path()
            entry = build_entry(opcode, NSID, dwords)
            completion = await association.execute_io(entry, write_data, read_bytes)
            if not is_path_error(completion.status):
                return completion

    async def send_keys(self, opcode, action=0, reservation_type=0, key=0, other_key=0):
        data = struct.pack("<QQ", key, other_key)[: 8 if opcode == RELEASE else 16]
        return (await self.execute(opcode, [reservation_type << 8 | action], data)).status

    async def write_block(self, *values):
        return (await self.execute(WRITE, write_data=encode_block(*values))).status

    async def read_block(self):
        return await self.execute(READ, read_bytes=BLOCK_BYTES)

    async def compare_and_write(self, expected_data, data):
        association, block_count = await self.select_path(), len(data) // BLOCK_BYTES
        completions = await asyncio.gather(
            association.execute_io(build_fused_entry(COMPARE, 1, block_count), expected_data, 0),
            association.execute_io(build_fused_entry(WRITE, 2, block_count), data, 0),
        )
        return [completion.status for completion in completions]

    async def read_report(self):
        """Returns the generation, the type, and whether each registered key holds it."""
        data = (await self.execute(REPORT, [1023, 1], read_bytes=4096)).data
        generation, reservation_type, count = struct.unpack_from("<IBH", data)
        entries = [struct.unpack_from("<2x?5xQ", data, 64 + 64 * index) for index in range(count)]
        return generation, reservation_type, {key: is_holder for is_holder, key in entries}

    async def read_notification_types(self):
        """Takes one notification from each path."""
        paths = self.sessions.values()
        return [(await path.read_log(NOTIFICATION_LOG, 64))[8] for path in paths]


async def wait_for(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.01)


@asynccontextmanager
async def connect_nodes(lab, node_count, **lab_options):
    names = [f"node{index}" for index in range(node_count)]
    lab.create(volumes=2, host_nqn=[format_host_nqn(name) for name in names], **lab_options)
    status = lab.get_status()
    async with asyncio.timeout(180), asyncio.TaskGroup() as group:
        nodes = [
            ClusterNode(name, STOCK_TIMEOUTS, status["nqn"], Record(), group) for name in names
        ]
        portals = {entry["slot"]: entry["nvme_portals"][0] for entry in status["controllers"]}
        for node in nodes:
            await node.connect_paths(portals)
        await wait_for(lambda: all(len(node.list_sessions(NSID, 1, 2)) == 2 for node in nodes))
        yield nodes
        for node in nodes:
            await node.disconnect_paths()


def run_with_nodes(node_count, **lab_options):
    """Turns `async def test(lab, *nodes)` into a test."""

    def decorate(function):
        async def run_test(lab):
            async with connect_nodes(lab, node_count, **lab_options) as nodes:
                await function(lab, *nodes)

        def run_synchronously(lab):  # pytest cannot mark a lambda.
            asyncio.run(run_test(lab))

        return run_synchronously

    return decorate


async def run_json(lab, *arguments):
    return await asyncio.to_thread(lab.run_json, *arguments)


async def inject_fault(lab, *steps):
    """Runs each step, such as "kill a", and waits until the array has recovered."""
    for step in steps:
        await asyncio.to_thread(lab.inject_fault, *step.split())
    await asyncio.to_thread(lab.wait_until_balanced)


FAULTS = [("kill a", "restart a"), ("kill a", "replace a"), ("kill both", "restart both")]


async def hold_write(association, value):
    """Sends a write's header. Returns a function that sends its data and returns its status."""
    queue, r2t = association.io_queue, asyncio.Future()
    queue.in_capsule_bytes = 0
    with mock.patch.object(queue, "send_write_data", lambda *fields: r2t.set_result(fields)):
        entry = build_entry(WRITE, NSID)
        write = asyncio.create_task(association.execute_io(entry, encode_block(value), 0))
        await r2t

    async def finish_write():
        queue.send_write_data(*r2t.result())
        return (await write).status

    return finish_write


@pytest.mark.timing
@run_with_nodes(2, link_faults=True)
async def test_changes_reach_held_writes_and_sizes_on_both_sides_of_a_cut(lab, victim, other):
    name = (await run_json(lab, "status"))["hosts"][0]["name"]
    for size_mib, is_cut in [(32, False), (48, True)]:
        if is_cut:
            await asyncio.to_thread(lab.inject_fault, "cut", "mirror")
            await wait_for(lambda: victim.login_counts.total() > 2)  # The fenced one reboots.
            await wait_for(lambda: all(path.is_live for path in victim.sessions.values()))
        held_writes = [await hold_write(path, 1) for path in victim.sessions.values()]
        await run_json(lab, "host", "unmap", name, "vol1", "--force")
        await run_json(lab, "host", "map", name, "vol1")
        assert await other.write_block(size_mib) == 0
        for finish_write in held_writes:
            assert is_path_error(await finish_write())
        assert (await other.read_block()).data == encode_block(size_mib)

        await run_json(lab, "volume", "resize", "vol1", f"--size={size_mib}MiB")
        for path in victim.sessions.values():
            identity = await path.read_identity(NAMESPACE_CNS, NSID)
            assert struct.unpack_from("<Q", identity)[0] * BLOCK_BYTES == size_mib << 20


@run_with_nodes(3)
async def test_each_reservation_type_admits_the_specified_hosts(_, holder, registrant, stranger):
    assert await holder.send_keys(REGISTER, other_key=1) == 0
    assert await registrant.send_keys(REGISTER, other_key=2) == 0
    for reservation_type in range(1, 7):
        assert await holder.send_keys(ACQUIRE, 0, reservation_type, 1) == 0
        writers = [holder, registrant] if reservation_type > 2 else [holder]
        for node in (holder, registrant, stranger):
            write_status = 0 if node in writers else CONFLICT
            assert await node.write_block(7) == write_status
            assert (await node.execute(WRITE_ZEROES)).status == write_status
            assert (await node.execute(FLUSH)).status == write_status
            assert (await node.read_block()).status == (0 if reservation_type % 2 else write_status)
        holders = {1: True, 2: reservation_type > 4}
        assert await stranger.read_report() == (2, reservation_type, holders)
        assert await stranger.send_keys(ACQUIRE, 0, reservation_type) == CONFLICT
        assert await holder.send_keys(RELEASE, 0, reservation_type % 6 + 1, 1) == INVALID_FIELD
        assert await holder.send_keys(RELEASE, 0, reservation_type, 1) == 0
        notification = RESERVATION_RELEASED if reservation_type > 2 else 0
        assert await registrant.read_notification_types() == [notification] * 2


@run_with_nodes(2)
async def test_keys_change_only_with_the_current_key(lab, node, other):
    assert await node.send_keys(REGISTER, UNREGISTER) == CONFLICT
    assert await node.send_keys(REGISTER, other_key=0) == INVALID_FIELD
    assert await node.send_keys(REGISTER, other_key=1) == 0
    assert await node.send_keys(REGISTER, other_key=2) == CONFLICT
    assert await node.send_keys(REGISTER, REPLACE, key=9, other_key=2) == CONFLICT
    assert await node.send_keys(REGISTER, REPLACE, key=1, other_key=2) == 0
    assert await other.send_keys(REGISTER, REPLACE | IGNORE_KEY, other_key=0xAB) == 0
    assert await node.send_keys(ACQUIRE, PREEMPT_AND_ABORT, 1, 2, 9) == CONFLICT
    assert await node.send_keys(RELEASE, CLEAR, key=1) == CONFLICT

    document = await run_json(lab, "volume", "reservations", "vol1")
    assert [int(entry["key"], 16) for entry in document["registrations"]] == [2, 0xAB]
    mask = [NOTIFICATION_MASK_FEATURE, 1 << RESERVATION_PREEMPTED]
    await other.sessions["b"].execute_admin(SET_FEATURES, NSID, mask)
    await run_json(lab, "volume", "reservations", "vol1", "--clear")
    assert await node.read_report() == (4, 0, {})
    assert await other.read_notification_types() == [RESERVATION_PREEMPTED, 0]


@run_with_nodes(2)
async def test_fenced_host_writes_nothing_through_faults(lab, survivor, victim):
    async def write_until_conflict(value):
        while (status := await victim.write_block(value)) == 0:
            value += 16
        assert status == CONFLICT

    reservation_type = WRITE_EXCLUSIVE_REGISTRANTS_ONLY
    assert await survivor.send_keys(REGISTER, other_key=1) == 0
    assert await victim.send_keys(REGISTER, other_key=2) == 0
    assert await victim.send_keys(ACQUIRE, 0, reservation_type, 2) == 0
    writers = asyncio.gather(*map(write_until_conflict, range(16)))
    await wait_for(lambda: victim.command_count > 100)
    assert await survivor.send_keys(ACQUIRE, PREEMPT_AND_ABORT, reservation_type, 1, 2) == 0
    fenced_data = (await survivor.read_block()).data
    await writers
    assert await victim.read_notification_types() == [REGISTRATION_PREEMPTED] * 2
    await wait_for(lambda: sum("event 0x800006" in text for _, text in victim.record.events) == 2)

    for steps in FAULTS:
        await inject_fault(lab, *steps)
        assert [await victim.write_block(0) for _ in "ab"] == [CONFLICT] * 2
        assert (await survivor.read_block()).data == fenced_data
        assert await survivor.read_report() == (3, reservation_type, {1: True})


@run_with_nodes(1)
async def test_fused_commands_complete_together(_, node):
    zeros, first, second = encode_block(), encode_block(1), encode_block(2)
    assert (await node.sessions["a"].read_identity(CONTROLLER_CNS))[520:523] == b"\x2d\0\1"
    assert await node.compare_and_write(zeros, first) == [0, 0]
    assert await node.compare_and_write(zeros, second) == [MISCOMPARE, FAILED_FUSED]
    assert await node.compare_and_write(first + zeros, second * 2) == [NOT_ATOMIC, FAILED_FUSED]
    for association in node.sessions.values():
        association.io_queue.in_capsule_bytes = 0
    assert await node.compare_and_write(first, second) == [0, 0]
    assert (await node.execute(COMPARE, write_data=first)).status == MISCOMPARE

    path = node.sessions["a"]
    completions = await asyncio.gather(
        path.execute_io(build_fused_entry(COMPARE, 1), second, 0),
        path.execute_io(build_entry(FLUSH, NSID), b"", 0),
        path.execute_io(build_fused_entry(WRITE, 2), first, 0),
    )
    assert [completion.status for completion in completions] == [MISSING_FUSED, 0, MISSING_FUSED]
    assert (await node.execute(COMPARE, write_data=second)).status == 0


@run_with_nodes(8)
async def test_counter_of_eight_hosts_loses_no_increment_through_faults(lab, *nodes):
    # The block has one count for each host, which shows the outcome of an interrupted command.
    known_counts = [0] * len(nodes)
    is_running = True

    async def increment_counter(index, node):
        allowed_counts = {0}
        while is_running:
            min_counts = list(known_counts)
            data = (await node.read_block()).data
            counts = list(struct.unpack_from(f"<{len(nodes)}Q", data))
            assert counts[index] in allowed_counts
            assert all(count >= bound for count, bound in zip(counts, min_counts, strict=True))
            counts[index] += 1
            status, _ = await node.compare_and_write(data, encode_block(*counts))
            assert status in (0, MISCOMPARE) or is_path_error(status)
            known_counts[index] = counts[index] - (status != 0)
            allowed_counts = {known_counts[index], counts[index] - (status == MISCOMPARE)}

    async def wait_for_increments():
        initial_counts = list(known_counts)
        await wait_for(lambda: all(map(int.__gt__, known_counts, initial_counts)))

    async with asyncio.TaskGroup() as group:
        for index, node in enumerate(nodes):
            group.create_task(increment_counter(index, node))
        for steps in FAULTS:
            await wait_for_increments()
            await inject_fault(lab, *steps)
        await wait_for_increments()
        is_running = False


@run_with_nodes(1)
async def test_resize_and_mappings_reach_a_host_without_a_reconnect(lab, node):
    paths = list(node.sessions.values())
    host_name = (await run_json(lab, "host", "list"))["hosts"][-1]["name"]

    await run_json(lab, "volume", "resize", "vol1", "--size=32MiB")
    await wait_for(lambda: sum("event 0x040002" in text for _, text in node.record.events) == 2)
    for path in paths:
        identity = await path.read_identity(NAMESPACE_CNS, NSID)
        assert struct.unpack_from("<Q", identity) == (8192,)
        entry = build_entry(WRITE, NSID, [8191])
        assert (await path.execute_io(entry, encode_block(1), 0)).status == 0

    await run_json(lab, "host", "unmap", host_name, "vol2", "--force")
    await wait_for(lambda: all(path.nsids == {1} for path in paths))
    await run_json(lab, "host", "map", host_name, "vol2")
    await wait_for(lambda: all(path.nsids == {1, 2} for path in paths))
    assert all(path.is_live for path in paths)


def test_limits_and_resync_priority_are_stored_and_enforced(lab):
    lab.create()
    lab.run_command("volume", "limit", "vol1", "--iops=200", "--bandwidth=5MB")
    lab.run_command("volume", "limit", "vol1", "--bandwidth=none")
    lab.run_command("controller", "resync-priority", "high")
    status = lab.get_status()
    assert status["resync_priority"] == "high"
    assert (status["volumes"][0]["max_iops"], status["volumes"][0]["max_bytes_per_second"]) == (
        200,
        0,
    )

    start_time = time.monotonic()
    lab.run_job("limited", "filename=vol1 rw=randrw iodepth=64 number_ios=300")
    assert time.monotonic() - start_time > 1.4  # The burst allowance is 10 operations.

    for arguments, message in [
        ("volume limit vol1", "expected --iops or --bandwidth"),
        ("volume limit vol1 --iops=3", "expected 10 to"),
        ("volume limit vol1 --iops=fast", "--iops"),
        ("controller resync-priority urgent", "expected low, normal or high"),
    ]:
        result = lab.run_command(*arguments.split(), check=False)
        assert result.returncode == 2
        assert message in result.stderr


def test_writes_of_zeros_survive_in_the_cache_and_in_the_journal(lab):
    lab.create()
    histories = [lab.run_job("fill", "rw=write bs=256k size=2m")]
    with lab.run_load("zeros", "rw=randrw size=2m zero_buffers rate_iops=200") as history:
        lab.wait_for_writes(100)
        lab.inject_fault("kill", "a")
        lab.wait_for_state("solo")
        lab.wait_for_writes(100)
        lab.inject_fault("kill", "b")
        lab.inject_fault("restart", "a")
        lab.wait_for_state("solo")
    histories += [history, lab.run_job("read-back", "rw=read bs=256k size=2m")]
    run_program(DYAD, "check", *histories)
