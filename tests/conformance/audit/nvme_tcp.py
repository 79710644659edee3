"""One NVMe/TCP queue, without digests."""

import asyncio
import itertools
import struct
from dataclasses import dataclass, field

from .session import ProtocolError

IC_REQUEST, IC_RESPONSE, CAPSULE_COMMAND, CAPSULE_RESPONSE = 0, 1, 4, 5
H2C_DATA, C2H_DATA, READY_TO_TRANSFER = 6, 7, 9
LAST_PDU_FLAG, SUCCESS_FLAG = 0x04, 0x08
COMMON_HEADER = struct.Struct("<BBBBI")
TRANSFER_HEADER = struct.Struct("<HHII4x")
QUEUE_DEPTH = 127
HOST_ABORTED = 0x371


@dataclass
class Completion:
    status: int
    result: int = 0
    data: bytes = b""


@dataclass
class PendingCommand:
    future: asyncio.Future
    write_data: bytes
    read_bytes: int
    read_data: bytearray = field(default_factory=bytearray)


def build_entry(opcode, nsid=0, dwords=()):
    """Returns a submission queue entry. dwords start at CDW10."""
    entry = bytearray(64)
    struct.pack_into("<BBHI", entry, 0, opcode, 0x40, 0, nsid)
    struct.pack_into(f"<{len(dwords)}I", entry, 40, *dwords)
    return entry


class Queue:
    """Calls on_failure(error) after a timeout, a disconnect or a ProtocolError."""

    def __init__(self, in_capsule_bytes, on_failure):
        self.in_capsule_bytes = in_capsule_bytes
        self.on_failure = on_failure
        self.data_delay = 0
        self.pending = {}
        self.free_entries = asyncio.Semaphore(QUEUE_DEPTH)
        self.command_ids = (index % 0xFFFF for index in itertools.count())
        self.is_closed = False
        self.reader = self.writer = self.receiver = self.max_h2c_bytes = None

    async def connect(self, portal):
        address, port = portal.rsplit(":", 1)
        self.reader, self.writer = await asyncio.open_connection(address, port, limit=1 << 20)
        self.send_pdu(IC_REQUEST, 0, bytes(120))
        pdu_type, _, header, _ = await self.receive_pdu()
        version, alignment, digests, self.max_h2c_bytes = struct.unpack_from("<HBBI", header)
        if pdu_type != IC_RESPONSE or version or alignment or digests or self.max_h2c_bytes < 4096:
            raise ProtocolError(f"invalid ICResp: pdu_type={pdu_type} header={header[:8].hex()}")
        self.receiver = asyncio.create_task(self.receive_pdus())

    def close(self):
        """Discards output that the kernel has not accepted, and aborts the pending commands."""
        self.is_closed = True
        if self.writer:
            self.writer.transport.abort()
        if self.receiver:
            self.receiver.cancel()
        for command_id in list(self.pending):
            self.complete_command(command_id, HOST_ABORTED)

    async def execute_command(self, entry, timeout, write_data=b"", read_bytes=0):
        async with self.free_entries:
            if self.is_closed:
                return Completion(HOST_ABORTED)
            loop = asyncio.get_running_loop()
            command_id = next(value for value in self.command_ids if value not in self.pending)
            future = loop.create_future()
            self.pending[command_id] = PendingCommand(future, write_data, read_bytes)
            is_in_capsule = 0 < len(write_data) <= self.in_capsule_bytes
            sgl_type = 0x01 if is_in_capsule else 0x5A
            struct.pack_into("<H", entry, 2, command_id)
            struct.pack_into("<QI3xB", entry, 24, 0, len(write_data) or read_bytes, sgl_type)
            self.send_pdu(CAPSULE_COMMAND, 0, entry, write_data if is_in_capsule else b"")
            if timeout is not None:
                error = TimeoutError(f"opcode={entry[0]:#x} exceeded timeout={timeout}")
                timer = loop.call_later(timeout, self.expire_command, future, error)
                future.add_done_callback(lambda _: timer.cancel())
            return await future

    def expire_command(self, future, error):
        if not future.done():
            self.on_failure(error)

    def send_pdu(self, pdu_type, flags, header, data=b""):
        header_bytes = COMMON_HEADER.size + len(header)
        data_offset = header_bytes if data else 0
        pdu_bytes = header_bytes + len(data)
        common = COMMON_HEADER.pack(pdu_type, flags, header_bytes, data_offset, pdu_bytes)
        if not self.writer.is_closing():
            self.writer.write(common + header + data)

    async def receive_pdu(self):
        pdu = await self.reader.readexactly(COMMON_HEADER.size)
        pdu_type, flags, header_bytes, data_offset, pdu_bytes = COMMON_HEADER.unpack(pdu)
        if not 24 <= header_bytes <= pdu_bytes:
            raise ProtocolError(f"invalid common header {pdu.hex()}")
        pdu += await self.reader.readexactly(pdu_bytes - COMMON_HEADER.size)
        data = pdu[data_offset:] if data_offset else b""
        return pdu_type, flags, pdu[COMMON_HEADER.size : header_bytes], data

    async def receive_pdus(self):
        try:
            while True:
                self.handle_pdu(*await self.receive_pdu())
        except (OSError, EOFError, ProtocolError) as error:
            self.on_failure(error)

    def handle_pdu(self, pdu_type, flags, header, data):
        if pdu_type == CAPSULE_RESPONSE:
            result, _, _, command_id, status = struct.unpack_from("<QHHHH", header)
            self.complete_command(command_id, status >> 1, result)
        elif pdu_type == C2H_DATA:
            command_id, _, offset, length = TRANSFER_HEADER.unpack_from(header)
            command = self.get_pending(command_id)
            if offset != len(command.read_data) or length != len(data):
                raise ProtocolError(f"invalid C2HData: offset={offset} length={length}")
            command.read_data += data
            if flags & SUCCESS_FLAG:
                self.complete_command(command_id, 0)
        elif pdu_type == READY_TO_TRANSFER and self.data_delay:
            asyncio.get_running_loop().call_later(self.data_delay, self.send_delayed_data, header)
        elif pdu_type == READY_TO_TRANSFER:
            self.send_write_data(*TRANSFER_HEADER.unpack_from(header))
        else:
            raise ProtocolError(f"unexpected pdu_type={pdu_type} header={header.hex()}")

    def send_delayed_data(self, header):
        try:
            self.send_write_data(*TRANSFER_HEADER.unpack_from(header))
        except ProtocolError as error:
            if not self.is_closed:
                self.on_failure(error)

    def send_write_data(self, command_id, transfer_tag, first_offset, length):
        data = self.get_pending(command_id).write_data
        end_offset = first_offset + length
        if not first_offset < end_offset <= len(data):
            raise ProtocolError(f"invalid R2T: offset={first_offset} length={length}")
        for offset in range(first_offset, end_offset, self.max_h2c_bytes):
            chunk = data[offset : min(offset + self.max_h2c_bytes, end_offset)]
            flags = LAST_PDU_FLAG if offset + len(chunk) == end_offset else 0
            header = TRANSFER_HEADER.pack(command_id, transfer_tag, offset, len(chunk))
            self.send_pdu(H2C_DATA, flags, header, chunk)

    def get_pending(self, command_id):
        if command_id not in self.pending:
            raise ProtocolError(f"command_id={command_id} is not outstanding")
        return self.pending[command_id]

    def complete_command(self, command_id, status, result=0):
        command = self.get_pending(command_id)
        if status == 0 and len(command.read_data) != command.read_bytes:
            raise ProtocolError(f"received {len(command.read_data)} of {command.read_bytes} bytes")
        del self.pending[command_id]
        if not command.future.done():
            command.future.set_result(Completion(status, result, bytes(command.read_data)))
