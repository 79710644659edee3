"""Asynchronous iSCSI and NVMe/TCP initiators for cases."""

import asyncio
import itertools
import json
import os
import struct
import sys
import tempfile
import traceback
import uuid

from conformance.audit.nvme_tcp import QUEUE_DEPTH, Queue, build_entry

BLOCK_BYTES = 4096
RESERVED_TAG = 0xFFFFFFFF
# A SCSI outcome is a status byte, or the sense key, ASC and ASCQ of a CHECK CONDITION.
GOOD, BUSY = 0x00, 0x08
MISCOMPARE, CONNECTION_CLOSED = 0x0E1D00, -1
UNIT_ATTENTION_KEY = 6
INTERNAL_PATH_ERROR = 0x300


class ProductFaultError(Exception):
    """The array behaved wrongly. Any other exception is a failure of the set-up."""


def run_case(coroutine):
    """Prints the coroutine's result or error as one line, and exits with the case's status."""

    async def run_and_exit():
        try:
            message, exit_status = await coroutine, 0
        except ProductFaultError as fault:
            message, exit_status = str(fault), 1
        except Exception as error:
            traceback.print_exc()
            message, exit_status = repr(error), 2
        print(("PASS", "FAIL", "SETUP FAILED")[exit_status], message, flush=True)
        sys.stderr.flush()
        os._exit(exit_status)

    asyncio.run(run_and_exit())


async def run_dyad(*arguments):
    """Returns the command's output. It goes through a file, because daemons keep a pipe open."""
    with tempfile.TemporaryFile("w+") as output:
        process = await asyncio.create_subprocess_exec(
            "dyad",
            *map(str, arguments),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
        exit_status = await process.wait()
        output.seek(0)
        text = output.read()
    if exit_status != 0:
        raise RuntimeError(f"dyad {arguments} exited with status {exit_status}: {text}")
    return text


async def get_status():
    return json.loads(await run_dyad("status", "--json"))


async def inject_fault(*arguments):
    await run_dyad("lab", "fault", os.environ["DYAD_ARRAY"], *arguments)


def get_portal(status, slot, protocol, port_index=0):
    return status["controllers"]["ab".index(slot)][f"{protocol}_portals"][port_index]


def make_block_cdb(opcode, first_block, block_count):
    return struct.pack(">BxQI2x", opcode, first_block, block_count)


class IscsiSession:
    """One session. It answers each NOP-In."""

    isids = itertools.count(1)

    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer
        self.is_closed = False
        self.cmd_sn = 1
        self.task_tags = itertools.count(1)
        self.tasks = {}
        self.receiver = None

    @classmethod
    async def log_in(cls, status, slot, host_iqn, port_index=0, isid=None):
        address, port = get_portal(status, slot, "iscsi", port_index).rsplit(":", 1)
        session = cls(*await asyncio.open_connection(address, port))
        keys = f"InitiatorName={host_iqn}\0TargetName={status['iqn']}\0"
        keys += "FirstBurstLength=16384\0MaxRecvDataSegmentLength=262144\0"
        session.send_pdu(0x43, 0x87, (isid or next(cls.isids)) << 16, 0, 0, data=keys.encode())
        header, _ = await session.receive_pdu()
        if header[36:38] != b"\0\0":
            session.writer.close()
            raise ConnectionError(f"login status={header[36:38].hex()}")
        session.receiver = asyncio.create_task(session.receive_pdus())
        return session

    def close(self):
        self.is_closed = True
        self.writer.transport.abort()
        for task_tag in list(self.tasks):
            self.complete_task(task_tag, CONNECTION_CLOSED)

    def send_pdu(self, opcode, flags, lun_field, task_tag, argument, tail=b"", data=b""):
        header = struct.pack(
            ">BB2xIQIII4x16s",
            opcode,
            flags,
            len(data),
            lun_field,
            task_tag,
            argument,
            self.cmd_sn,
            tail,
        )
        self.cmd_sn += opcode == 0x01
        if not self.writer.is_closing():
            self.writer.write(header + data + bytes(-len(data) % 4))

    async def receive_pdu(self):
        header = await self.reader.readexactly(48)
        data_bytes = int.from_bytes(header[5:8], "big")
        return header, (await self.reader.readexactly(data_bytes + -data_bytes % 4))[:data_bytes]

    async def receive_pdus(self):
        try:
            while True:
                self.handle_pdu(*await self.receive_pdu())
        except (OSError, EOFError):
            self.close()

    def handle_pdu(self, header, data):
        opcode = header[0]
        task_tag, transfer_tag = struct.unpack_from(">II", header, 16)
        if opcode == 0x20 and transfer_tag != RESERVED_TAG:
            self.send_pdu(0x40, 0x80, 0, RESERVED_TAG, transfer_tag)
        elif opcode == 0x21:
            self.complete_task(
                task_tag, int.from_bytes(data[4:5] + data[14:16], "big") or header[3]
            )
        elif opcode == 0x25:
            self.tasks[task_tag][2].extend(data)
            if header[1] & 1:
                self.complete_task(task_tag, header[3])
        elif opcode == 0x31:
            first_offset, byte_count = struct.unpack_from(">II", header, 40)
            end_offset = first_offset + byte_count
            for data_sn, offset in enumerate(range(first_offset, end_offset, 65536)):
                segment = self.tasks[task_tag][1][offset : min(offset + 65536, end_offset)]
                flags = 0x80 if offset + len(segment) == end_offset else 0
                self.send_pdu(
                    0x05,
                    flags,
                    0,
                    task_tag,
                    transfer_tag,
                    struct.pack(">4xII", data_sn, offset),
                    segment,
                )

    def complete_task(self, task_tag, outcome):
        future, _, data_in = self.tasks.pop(task_tag)
        if not future.done():
            future.set_result((outcome, bytes(data_in)))

    def start_task(self, opcode, flags, lun, argument, tail=b"", data_out=b""):
        """Returns a future of (outcome, data_in). Its attribute task_tag identifies the task."""
        future = asyncio.get_running_loop().create_future()
        future.task_tag = next(self.task_tags)
        self.tasks[future.task_tag] = (future, data_out, bytearray())
        if self.is_closed:
            self.complete_task(future.task_tag, CONNECTION_CLOSED)
        self.send_pdu(opcode, flags, lun << 48, future.task_tag, argument, tail, data_out[:16384])
        return future

    def send_command(self, lun, cdb, data_out=b"", data_in_bytes=0):
        flags = 0x81 | (0x20 if data_out else 0) | (0x40 if data_in_bytes else 0)
        return self.start_task(0x01, flags, lun, len(data_out) + data_in_bytes, cdb, data_out)

    async def execute_command(self, lun, cdb, data_out=b"", data_in_bytes=0):
        """Repeats the command after a unit attention or BUSY, and returns its data."""
        while True:
            outcome, data = await asyncio.wait_for(
                self.send_command(lun, cdb, data_out, data_in_bytes), 30
            )
            if outcome == GOOD:
                return data
            if outcome >> 16 != UNIT_ATTENTION_KEY and outcome != BUSY:
                raise RuntimeError(f"opcode={cdb[0]:#x} failed with outcome={outcome:#x}")

    async def clear_attentions(self, lun):
        await self.execute_command(lun, bytes(6))

    async def read_blocks(self, lun, first_block, block_count=1):
        cdb = make_block_cdb(0x88, first_block, block_count)
        return await self.execute_command(lun, cdb, data_in_bytes=block_count * BLOCK_BYTES)

    async def write_blocks(self, lun, first_block, data):
        await self.execute_command(
            lun, make_block_cdb(0x8A, first_block, len(data) // BLOCK_BYTES), data
        )


class NvmeAssociation:
    """One association, which keeps an event request outstanding."""

    def __init__(self):
        self.failure = None
        self.admin_queue = Queue(8192, self.close)
        self.io_queues = []
        self.background_tasks = []

    @classmethod
    async def connect(cls, status, slot, host_nqn, port_index=0, queue_count=1, keep_alive_s=5):
        association = cls()
        portal = get_portal(status, slot, "nvme", port_index)
        host_id = uuid.uuid5(uuid.NAMESPACE_OID, host_nqn).bytes

        async def connect_queue(queue, queue_id, controller_id):
            await queue.connect(portal)
            data = struct.pack(
                "<16sH238x256s256s256x",
                host_id,
                controller_id,
                status["nqn"].encode(),
                host_nqn.encode(),
            )
            entry = build_entry(
                0x7F, 1, [queue_id << 16, QUEUE_DEPTH, 0 if queue_id else keep_alive_s * 1000]
            )
            completion = await queue.execute_command(entry, 30, data)
            if completion.status != 0:
                association.close(ConnectionError(f"Connect status={completion.status:#x}"))
                raise association.failure
            return completion.result & 0xFFFF

        controller_id = await connect_queue(association.admin_queue, 0, 0xFFFF)
        await association.execute_admin(0x7F, 0, [0, 0x14, 0x460001])
        await association.execute_admin(0x09, 0, [0x07, (queue_count - 1) * 0x10001])
        for queue_id in range(1, queue_count + 1):
            association.io_queues.append(Queue(16384, association.close))
            await connect_queue(association.io_queues[-1], queue_id, controller_id)
        await association.execute_admin(0x09, 0, [0x0B, 0x900])
        association.background_tasks = [
            asyncio.create_task(association.send_keep_alives(keep_alive_s / 4)),
            asyncio.create_task(association.request_events()),
        ]
        return association

    def close(self, failure=None):
        self.failure = self.failure or failure or ConnectionError("closed by the host")
        for queue in [self.admin_queue, *self.io_queues]:
            queue.close()

    async def execute_admin(self, opcode, nsid=0, dwords=(), read_bytes=0):
        return await self.admin_queue.execute_command(
            build_entry(opcode, nsid, dwords), None, read_bytes=read_bytes
        )

    async def send_keep_alives(self, interval_s):
        while self.failure is None:
            await self.execute_admin(0x18)
            await asyncio.sleep(interval_s)

    async def request_events(self):
        while self.failure is None:
            await self.execute_admin(0x0C)

    async def execute_io(self, opcode, nsid, dwords, write_data=b"", read_bytes=0, queue_index=0):
        entry = build_entry(opcode, nsid, dwords)
        return await self.io_queues[queue_index].execute_command(
            entry, None, write_data, read_bytes
        )

    async def write_blocks(self, nsid, first_block, data, queue_index=0):
        return await self.execute_io(
            1, nsid, [first_block, 0, len(data) // BLOCK_BYTES - 1], data, 0, queue_index
        )

    async def read_blocks(self, nsid, first_block, block_count=1, queue_index=0):
        return await self.execute_io(
            2, nsid, [first_block, 0, block_count - 1], b"", block_count * BLOCK_BYTES, queue_index
        )
