"""A blocking iSCSI initiator that shares no code with the target, and can break the protocol."""

import itertools
import json
import socket
import struct
from dataclasses import dataclass

HOST_IQN = "iqn.2025-01.example:host1"
OTHER_HOST_IQN = "iqn.2025-01.example:host2"

NOP_OUT, COMMAND, MANAGEMENT_REQUEST, LOGIN_REQUEST, TEXT_REQUEST, DATA_OUT, LOGOUT = range(7)
NOP_IN, RESPONSE, DATA_IN, R2T, ASYNC_MESSAGE, REJECT = 0x20, 0x21, 0x25, 0x31, 0x32, 0x3F
IMMEDIATE = 0x40
FINAL = 0x80
RESERVED_TAG = 0xFFFFFFFF
SECURITY_TO_OPERATIONAL, OPERATIONAL_TO_FULL_FEATURE = 0x81, 0x87

# An outcome is a status byte, or the sense key, ASC and ASCQ of a CHECK CONDITION.
GOOD, BUSY, RESERVATION_CONFLICT = 0x00, 0x08, 0x18
POWER_ON, ACCESS_STATE_CHANGED, ABORTED_COMMAND = 0x062900, 0x062A06, 0x0B0000
TEST_UNIT_READY = bytes(6)


def compute_digest(data):
    remainder = 0xFFFFFFFF
    for byte in data:
        remainder ^= byte
        for _ in range(8):
            remainder = remainder >> 1 ^ (0x82F63B78 if remainder & 1 else 0)
    return struct.pack("<I", remainder ^ 0xFFFFFFFF)


def make_block_cdb(opcode, first_block, block_count, flags=0):
    return struct.pack(">BBQI2x", opcode, flags, first_block, block_count)


def encode_keys(keys):
    return "".join(f"{key}={value}\0" for key, value in keys.items()).encode()


@dataclass
class Pdu:
    header: bytes
    data: bytes

    @property
    def opcode(self):
        return self.header[0]

    @property
    def login_status(self):
        return self.get_word(36) >> 16

    def get_word(self, offset):
        return int.from_bytes(self.header[offset : offset + 4])

    def list_keys(self):
        return [tuple(pair.split("=", 1)) for pair in self.data.decode().split("\0") if pair]


class Session:
    def __init__(self, portal, isid=1):
        address, port = portal.split(":")
        self.socket = socket.create_connection((address, int(port)), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.has_digests = False
        self.received_pdus = []
        self._isid = isid
        self._cmd_sn = 0xFFFFFFFE  # It wraps in every test.
        self._task_tags = itertools.count(1)

    def encode_pdu(self, opcode, flags, lun_field, task_tag, argument, tail=b"", data=b""):
        header = struct.pack(
            ">BB2xIQIII4x16s",
            opcode,
            flags,
            len(data),
            lun_field,
            task_tag,
            argument,
            self._cmd_sn,
            tail,
        )
        if opcode != DATA_OUT and not opcode & IMMEDIATE:
            self._cmd_sn = (self._cmd_sn + 1) % (1 << 32)
        segments = [header, data + bytes(-len(data) % 4)]
        return b"".join(
            segment + compute_digest(segment) if self.has_digests and segment else segment
            for segment in segments
        )

    def send_request(self, opcode, flags, lun_field=0, argument=RESERVED_TAG, tail=b"", data=b""):
        task_tag = next(self._task_tags)
        self.socket.sendall(
            self.encode_pdu(opcode, flags, lun_field, task_tag, argument, tail, data)
        )
        return task_tag

    def receive_pdu(self):
        """Raises ConnectionError if the target has closed the connection."""
        header = self._receive_segment(48)
        self.received_pdus.append(Pdu(header, self._receive_segment(int.from_bytes(header[5:8]))))
        return self.received_pdus[-1]

    def receive_reply(self):
        """Returns the next PDU of a task. Pings and asynchronous messages may precede any reply."""
        while (pdu := self.receive_pdu()).opcode in (NOP_IN, ASYNC_MESSAGE):
            if pdu.opcode == NOP_IN:
                self.socket.sendall(
                    self.encode_pdu(NOP_OUT | IMMEDIATE, FINAL, 0, RESERVED_TAG, pdu.get_word(20))
                )
        return pdu

    def exchange_login(self, flags, **keys):
        self.send_request(
            LOGIN_REQUEST | IMMEDIATE, flags, self._isid << 16, 0, data=encode_keys(keys)
        )
        return self.receive_pdu()

    def send_command(self, lun, cdb, data_out=b"", data_in_bytes=0, immediate_bytes=8192):
        flags = FINAL | (0x20 if data_out else 0) | (0x40 if data_in_bytes else 0)
        expected_bytes = len(data_out) + data_in_bytes
        return self.send_request(
            COMMAND, flags, lun << 48, expected_bytes, cdb, data_out[:immediate_bytes]
        )

    def answer_r2t(self, r2t, data_out):
        end_offset = r2t.get_word(40) + r2t.get_word(44)
        for data_sn, offset in enumerate(range(r2t.get_word(40), end_offset, 8192)):
            data = data_out[offset : min(offset + 8192, end_offset)]
            flags = FINAL if offset + len(data) == end_offset else 0
            tail = struct.pack(">4xII", data_sn, offset)
            self.socket.sendall(
                self.encode_pdu(DATA_OUT, flags, 0, r2t.get_word(16), r2t.get_word(20), tail, data)
            )

    def finish_command(self, data_out=b""):
        """Returns the outcome and the Data-In of the only outstanding command."""
        data_in = b""
        while True:
            pdu = self.receive_reply()
            if pdu.opcode == R2T:
                self.answer_r2t(pdu, data_out)
            elif pdu.opcode == DATA_IN:
                assert pdu.get_word(40) == len(data_in)
                data_in += pdu.data
                if pdu.header[1] & 1:
                    return pdu.header[3], data_in
            else:
                assert pdu.opcode == RESPONSE
                sense = pdu.data[2:]
                return int.from_bytes(sense[2:3] + sense[12:14]) or pdu.header[3], data_in

    def execute(self, lun, cdb, data_out=b"", data_in_bytes=0):
        """Returns the outcome and the Data-In. Retries as a host would, on this path."""
        while True:
            self.send_command(lun, cdb, data_out, data_in_bytes)
            outcome, data_in = self.finish_command(data_out)
            if outcome not in (BUSY, POWER_ON, ABORTED_COMMAND):
                return outcome, data_in

    def read_data(self, lun, cdb, byte_count):
        outcome, data = self.execute(lun, cdb, data_in_bytes=byte_count)
        assert outcome == GOOD
        return data

    def read_blocks(self, lun, first_block, block_count=1):
        return self.read_data(
            lun, make_block_cdb(0x88, first_block, block_count), 512 * block_count
        )

    def write_blocks(self, lun, first_block, data):
        return self.execute(lun, make_block_cdb(0x8A, first_block, len(data) // 512), data)[0]

    def unmap_blocks(self, lun, first_block, block_count):
        parameters = struct.pack(">HH4xQI4x", 22, 16, first_block, block_count)
        return self.execute(lun, struct.pack(">B6xHx", 0x42, len(parameters)), parameters)[0]

    def list_mapped_ranges(self, lun, first_block, end_block):
        """Returns the (first block, end block) of each range that GET LBA STATUS calls mapped."""
        ranges = []
        while first_block < end_block:
            data = self.read_data(lun, make_block_cdb(0x9E, first_block, 65536, 0x12), 65536)
            for block, block_count, state in struct.iter_unpack(">QIB3x", data[8:]):
                assert block == first_block and block_count > 0
                first_block += block_count
                if state == 0:
                    start = ranges.pop()[0] if ranges and ranges[-1][1] == block else block
                    ranges.append((start, first_block))
        return ranges

    def take_attentions(self, lun):
        """Returns the pending unit attentions other than POWER_ON."""
        attentions = []
        while (outcome := self.execute(lun, TEST_UNIT_READY)[0]) >> 16 == 6:
            attentions.append(outcome)
        return attentions

    def _receive_segment(self, byte_count):
        segment = self._receive_bytes(byte_count + -byte_count % 4)
        if self.has_digests and segment:
            assert self._receive_bytes(4) == compute_digest(segment)
        return segment[:byte_count]

    def _receive_bytes(self, byte_count):
        data = b""
        while len(data) < byte_count:
            if not (chunk := self.socket.recv(byte_count - len(data))):
                raise ConnectionResetError("the target closed the connection")
            data += chunk
        return data


def get_portal(status, slot, port_index=0):
    return status["controllers"]["ab".index(slot)]["iscsi_portals"][port_index]


def get_url(status, slot, lun=0):
    return f"iscsi://{get_portal(status, slot)}/{status['iqn']}/{lun}"


def get_qemu_disk(status, slot, lun=0):
    options = {
        "driver": "iscsi",
        "transport": "tcp",
        "portal": get_portal(status, slot),
        "target": status["iqn"],
        "lun": lun,
        "initiator-name": HOST_IQN,
    }
    return "json:" + json.dumps({"driver": "raw", "file": options})


def get_host_name(status, host_iqn=HOST_IQN):
    return next(host["name"] for host in status["hosts"] if host["iqn"] == host_iqn)


def log_in(status, slot, host_iqn=HOST_IQN, **keys):
    return complete_login(Session(get_portal(status, slot)), status, host_iqn, **keys)


def complete_login(session, status, host_iqn=HOST_IQN, **keys):
    response = session.exchange_login(
        OPERATIONAL_TO_FULL_FEATURE, InitiatorName=host_iqn, TargetName=status["iqn"], **keys
    )
    assert response.login_status == 0
    return session
