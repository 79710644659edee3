"""One iSCSI connection (RFC 7143), at error recovery level 0, without digests or authentication."""

import asyncio
import itertools
import struct
import time
from dataclasses import dataclass, field

from .session import ProtocolError

NOP_OUT, SCSI_COMMAND, LOGIN_REQUEST, DATA_OUT, IMMEDIATE = 0x00, 0x01, 0x03, 0x05, 0x40
NOP_IN, SCSI_RESPONSE, LOGIN_RESPONSE, DATA_IN, READY_TO_TRANSFER = 0x20, 0x21, 0x23, 0x25, 0x31
ASYNC_MESSAGE, SCSI_EVENT = 0x32, 0
MANAGEMENT_REQUEST, MANAGEMENT_RESPONSE, LOGICAL_UNIT_RESET = 0x02, 0x22, 5
FINAL_FLAG, READ_FLAG, WRITE_FLAG, SIMPLE_TASK = 0x80, 0x40, 0x20, 0x01
UNDERFLOW_FLAG, STATUS_FLAG = 0x02, 0x01
SECURITY_TO_OPERATIONAL, OPERATIONAL_TO_FULL_FEATURE = 0x81, 0x87
TARGET_ERROR_CLASS = 3
HEADER_BYTES = 48
NO_TAG = SERIAL_MASK = 0xFFFFFFFF
PING_TAG = 0
CHECK_CONDITION = 0x02
CONNECTION_LOST = 0xFF << 24

# open-iscsi's defaults.
OPERATIONAL_KEYS = {
    "HeaderDigest": "None",
    "DataDigest": "None",
    "InitialR2T": "No",
    "ImmediateData": "Yes",
    "FirstBurstLength": 262144,
    "MaxBurstLength": 16776192,
    "MaxRecvDataSegmentLength": 262144,
    "ErrorRecoveryLevel": 0,
}


class Pdu:
    """A PDU from the target. offset and count are the last two words of its header."""

    def __init__(self, header, data):
        self.header, self.data = header, data
        self.opcode, self.flags, self.response, self.status = header[0] & 0x3F, *header[1:4]
        self.lun = header[8:16]
        self.task_tag, self.transfer_tag, self.stat_sn = struct.unpack_from(">3I", header, 16)
        self.max_cmd_sn, self.offset, self.count = struct.unpack_from(">I4x2I", header, 32)


@dataclass
class Task:
    future: asyncio.Future
    lun: bytes
    write_data: bytes
    read_bytes: int
    read_data: bytearray = field(default_factory=bytearray)


def is_serial_after(first, second):
    return 0 < (first - second) & SERIAL_MASK < 1 << 31


def decode_status(pdu):
    """Returns the SCSI status, sense key, ASC and ASCQ as the four bytes of one integer."""
    if pdu.status != CHECK_CONDITION:
        return pdu.status << 24
    sense = pdu.data[2:]
    if len(sense) < 14 or sense[0] & 0x7F != 0x70:
        raise ProtocolError(f"expected current sense data in fixed format: {sense.hex()}")
    return int.from_bytes([CHECK_CONDITION, sense[2] & 0xF, sense[12], sense[13]])


class Connection:
    def __init__(self, data_delay, on_scsi_event):
        self.on_scsi_event = on_scsi_event
        self.data_delay = data_delay
        self.tasks = {}
        self.task_tags = itertools.count(1)
        self.cmd_sn = self.max_cmd_sn = SERIAL_MASK - 200  # Every busy session wraps around.
        self.exp_stat_sn = 0
        self.window_changed = asyncio.Event()
        self.target_keys = {"MaxRecvDataSegmentLength": 8192}
        self.is_closed = False
        self.reader = self.writer = self.receive_time = None

    async def log_in(self, portal, initiator_name, target_name, isid):
        address, port = portal.rsplit(":", 1)
        self.reader, self.writer = await asyncio.open_connection(address, port, limit=1 << 20)
        keys = {"InitiatorName": initiator_name, "TargetName": target_name}
        keys |= {"SessionType": "Normal", "AuthMethod": "None"}
        await self.negotiate_stage(SECURITY_TO_OPERATIONAL, isid, keys)
        overrides = {"InitialR2T": "Yes", "ImmediateData": "No"} if self.data_delay else {}
        await self.negotiate_stage(OPERATIONAL_TO_FULL_FEATURE, isid, OPERATIONAL_KEYS | overrides)

    async def negotiate_stage(self, flags, isid, keys):
        text = "".join(f"{key}={value}\0" for key, value in keys.items()).encode()
        self.send_pdu(LOGIN_REQUEST | IMMEDIATE, flags, isid, (0, 0, self.cmd_sn), data=text)
        pdu = await self.receive_pdu()
        if status_class := pdu.header[36]:
            # Only a target error invites another attempt.
            error_type = ConnectionError if status_class == TARGET_ERROR_CLASS else ProtocolError
            raise error_type(f"login failed: status={pdu.header[36:38].hex()}")
        if (pdu.opcode, pdu.flags) != (LOGIN_RESPONSE, flags):
            raise ProtocolError(f"unexpected login response: header={pdu.header.hex()}")
        self.exp_stat_sn = (pdu.stat_sn + 1) & SERIAL_MASK
        self.target_keys |= (pair.split("=", 1) for pair in pdu.data.decode().split("\0") if pair)

    def close(self):
        """Discards output that the kernel has not accepted, and fails the outstanding tasks."""
        self.is_closed = True
        self.window_changed.set()
        if self.writer:
            self.writer.transport.abort()
        for task_tag in list(self.tasks):
            self.complete_task(task_tag, CONNECTION_LOST)

    async def execute_command(self, lun, cdb, write_data=b"", read_bytes=0):
        """Returns the result of decode_status, and the data received."""
        while not self.is_closed and is_serial_after(self.cmd_sn, self.max_cmd_sn):
            self.window_changed.clear()
            await self.window_changed.wait()
        if self.is_closed:
            return CONNECTION_LOST, b""
        task_tag, future = next(self.task_tags), asyncio.get_running_loop().create_future()
        task = self.tasks[task_tag] = Task(future, bytes([0, lun]), write_data, read_bytes)
        immediate_bytes, unsolicited_bytes = self.split_first_burst(len(write_data))
        flags = SIMPLE_TASK | (WRITE_FLAG if write_data else READ_FLAG if read_bytes else 0)
        flags |= 0 if unsolicited_bytes else FINAL_FLAG
        words = task_tag, len(write_data) or read_bytes, self.cmd_sn
        self.send_pdu(SCSI_COMMAND, flags, task.lun, words, cdb, write_data[:immediate_bytes])
        self.cmd_sn = (self.cmd_sn + 1) & SERIAL_MASK
        self.send_write_data(task_tag, NO_TAG, immediate_bytes, unsolicited_bytes)
        return await future

    async def reset_logical_unit(self, lun):
        """Returns the task management response code, or CONNECTION_LOST."""
        task_tag, future = next(self.task_tags), asyncio.get_running_loop().create_future()
        task = self.tasks[task_tag] = Task(future, bytes([0, lun]), b"", 0)
        flags, words = FINAL_FLAG | LOGICAL_UNIT_RESET, (task_tag, NO_TAG, self.cmd_sn)
        self.send_pdu(MANAGEMENT_REQUEST | IMMEDIATE, flags, task.lun, words)
        return (await future)[0]

    def split_first_burst(self, write_bytes):
        """Returns the byte counts of the immediate data and of the unsolicited Data-Out PDUs."""
        keys = self.target_keys
        burst_bytes = immediate_bytes = 0
        if keys["ImmediateData"] == "Yes":
            burst_bytes = min(write_bytes, int(keys["FirstBurstLength"]))
            immediate_bytes = min(burst_bytes, int(keys["MaxRecvDataSegmentLength"]))
        return immediate_bytes, burst_bytes - immediate_bytes if keys["InitialR2T"] == "No" else 0

    def send_ping(self):
        self.send_pdu(NOP_OUT | IMMEDIATE, FINAL_FLAG, b"", (PING_TAG, NO_TAG, self.cmd_sn))

    def send_write_data(self, task_tag, transfer_tag, first_offset, length):
        if not (task := self.tasks.get(task_tag)):
            return
        segment_bytes = int(self.target_keys["MaxRecvDataSegmentLength"])
        end_offset = first_offset + length
        for data_sn, offset in enumerate(range(first_offset, end_offset, segment_bytes)):
            segment = task.write_data[offset : min(offset + segment_bytes, end_offset)]
            flags = FINAL_FLAG if offset + len(segment) == end_offset else 0
            trailer = struct.pack(">4xII", data_sn, offset)
            self.send_pdu(DATA_OUT, flags, task.lun, (task_tag, transfer_tag, 0), trailer, segment)

    def send_pdu(self, opcode, flags, lun, words, trailer=b"", data=b""):
        """words are header bytes 16 to 27, and trailer is bytes 32 to 47."""
        fields = opcode, flags, len(data), lun, *words, self.exp_stat_sn, trailer
        if not self.writer.is_closing():
            self.writer.write(struct.pack(">BB2xI8s4I16s", *fields) + data + bytes(-len(data) % 4))

    async def receive_pdu(self):
        header = await self.reader.readexactly(HEADER_BYTES)
        data_bytes = int.from_bytes(header[5:8])
        if header[4] or data_bytes > OPERATIONAL_KEYS["MaxRecvDataSegmentLength"]:
            raise ProtocolError(f"invalid segment lengths: header={header.hex()}")
        data = await self.reader.readexactly(data_bytes + -data_bytes % 4)
        self.receive_time = time.monotonic()
        pdu = Pdu(header, data[:data_bytes])
        if is_serial_after(pdu.max_cmd_sn, self.max_cmd_sn):
            self.max_cmd_sn = pdu.max_cmd_sn
            self.window_changed.set()
        return pdu

    async def receive_pdus(self):
        handlers = {
            NOP_IN: self.handle_nop_in,
            SCSI_RESPONSE: self.handle_status,
            MANAGEMENT_RESPONSE: self.handle_management_response,
            DATA_IN: self.handle_data_in,
            READY_TO_TRANSFER: self.handle_r2t,
            ASYNC_MESSAGE: self.handle_async_message,
        }
        while (pdu := await self.receive_pdu()).opcode in handlers:
            handlers[pdu.opcode](pdu)
        raise ProtocolError(f"unexpected opcode={pdu.opcode:#x}: header={pdu.header.hex()}")

    def handle_nop_in(self, pdu):
        if pdu.task_tag != NO_TAG:
            self.advance_stat_sn(pdu)
        if pdu.transfer_tag != NO_TAG:
            words = NO_TAG, pdu.transfer_tag, self.cmd_sn
            self.send_pdu(NOP_OUT | IMMEDIATE, FINAL_FLAG, pdu.lun, words)

    def handle_async_message(self, pdu):
        self.advance_stat_sn(pdu)
        if pdu.header[36] != SCSI_EVENT:
            raise ConnectionError(f"the target sent AsyncEvent={pdu.header[36]}")
        self.on_scsi_event()

    def handle_management_response(self, pdu):
        self.advance_stat_sn(pdu)
        self.complete_task(pdu.task_tag, pdu.response)

    def handle_data_in(self, pdu):
        task = self.get_task(pdu.task_tag)
        if pdu.offset != len(task.read_data):
            raise ProtocolError(f"Data-In has offset={pdu.offset}, expected {len(task.read_data)}")
        task.read_data += pdu.data
        if pdu.flags & STATUS_FLAG:
            self.handle_status(pdu)

    def handle_r2t(self, pdu):
        if not pdu.offset < pdu.offset + pdu.count <= len(self.get_task(pdu.task_tag).write_data):
            raise ProtocolError(f"invalid R2T: offset={pdu.offset} length={pdu.count}")
        arguments = pdu.task_tag, pdu.transfer_tag, pdu.offset, pdu.count
        asyncio.get_running_loop().call_later(self.data_delay, self.send_write_data, *arguments)

    def handle_status(self, pdu):
        self.advance_stat_sn(pdu)
        task = self.get_task(pdu.task_tag)
        residual = pdu.count if pdu.flags & UNDERFLOW_FLAG else 0
        if pdu.response or (pdu.status == 0 and len(task.read_data) + residual != task.read_bytes):
            raise ProtocolError(
                f"response={pdu.response} residual={residual} for {task.read_bytes=}"
            )
        self.complete_task(pdu.task_tag, decode_status(pdu))

    def advance_stat_sn(self, pdu):
        if pdu.stat_sn != self.exp_stat_sn:
            raise ProtocolError(f"StatSN={pdu.stat_sn}, expected {self.exp_stat_sn}")
        self.exp_stat_sn = (pdu.stat_sn + 1) & SERIAL_MASK

    def get_task(self, task_tag):
        if task_tag not in self.tasks:
            raise ProtocolError(f"task_tag={task_tag} is not outstanding")
        return self.tasks[task_tag]

    def complete_task(self, task_tag, status):
        task = self.tasks.pop(task_tag)
        if not task.future.done():
            task.future.set_result((status, bytes(task.read_data)))
