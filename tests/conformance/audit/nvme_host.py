"""A host that handles statuses as Linux's native NVMe multipath does."""

import asyncio
import struct

from .association import DO_NOT_RETRY, Association
from .multipath import MAX_RETRY_COUNT, REPORT_BYTES, Host
from .nvme_tcp import build_entry
from .record import (
    CONFLICT,
    EXCLUSIVE_ACCESS,
    MISCOMPARE,
    SECTOR_BYTES,
    WRITE_EXCLUSIVE,
    Report,
    Request,
    encode_sectors,
)

WRITE, READ, COMPARE, WRITE_ZEROES, DATASET_MANAGEMENT = 0x01, 0x02, 0x05, 0x08, 0x09
RESERVATION_REGISTER, RESERVATION_REPORT, RESERVATION_ACQUIRE = 0x0D, 0x0E, 0x11
DEALLOCATE_ATTRIBUTE, EXTENDED_REPORT, PERSIST_THROUGH_POWER_LOSS = 4, 1, 3 << 30
FUSED_FIRST, FUSED_SECOND = 1, 2
ACQUIRE_ACTIONS = {"reserve": 0, "preempt": 1}
TYPE_CODES = {WRITE_EXCLUSIVE: 3, EXCLUSIVE_ACCESS: 6}
TYPE_NAMES = {code: name for name, code in TYPE_CODES.items()}
STATUS_MASK, FAILED_FUSED_COMMAND = 0x7FF, 0x09
ANA_STATUSES = (0x301, 0x302, 0x303)
COMMON_STATUSES = {0x83: CONFLICT, 0x285: MISCOMPARE}


def format_host_nqn(name):
    return f"nqn.2025-01.example.audit:{name}"


class NvmeHost(Host):
    protocol, name_format = "nvme", "nqn"
    format_initiator_name = staticmethod(format_host_nqn)

    def create_session(self, path):
        return Association(self, path)

    async def retry_request(self, request):
        """Retries according to nvme_decide_disposition and nvme_failover_req."""
        association, retry_count = await self.select_session(request.nsid), 0
        while True:
            command = await self.send_command(association, request)
            is_final = command.status in (0, CONFLICT, MISCOMPARE) or command.status & DO_NOT_RETRY
            if is_final or retry_count == MAX_RETRY_COUNT:
                return command
            if command.status & 0x700 == 0x300:
                association, retry_count = await self.select_session(request.nsid), 0
            else:
                retry_count += 1

    async def register_key(self, nsid, key):
        """Returns the paths that are now registered: one registration covers them all."""
        await self.submit_request(Request("register", nsid, key=key))
        return set(self.sessions)

    async def execute_command(self, association, command):
        """Returns the status and the data received."""
        request = command.request
        command.registrant = self.name
        if request.kind == "compare-and-write":
            completion = await self.execute_fused_pair(association, command)
        else:
            completion = await association.execute_io(*self.encode_command(command))
        code = completion.status & STATUS_MASK
        command.is_final_error = bool(completion.status & DO_NOT_RETRY)
        if code in ANA_STATUSES and not request.is_passthrough:
            association.access_states.pop(request.nsid, None)
            association.ana_log_outdated.set()
        return COMMON_STATUSES.get(code, completion.status), completion.data

    async def execute_fused_pair(self, association, command):
        request = command.request

        def execute_part(opcode, fused_flag, value):
            entry = self.build_range_entry(opcode, request)
            entry[1] |= fused_flag
            return association.execute_io(entry, encode_sectors(value, request), 0)

        compare, write = await asyncio.gather(
            execute_part(COMPARE, FUSED_FIRST, request.expected_value),
            execute_part(WRITE, FUSED_SECOND, command.id),
        )
        return write if compare.status & STATUS_MASK in (0, FAILED_FUSED_COMMAND) else compare

    def build_range_entry(self, opcode, request):
        lba, block_count = self.get_block_range(request)
        return build_entry(opcode, request.nsid, [lba & 0xFFFFFFFF, lba >> 32, block_count - 1])

    def encode_command(self, command):
        """Returns the submission queue entry, the data to send and the byte count to receive."""
        request, nsid = command.request, command.request.nsid
        match request.kind:
            case "read":
                read_bytes = request.sector_count * SECTOR_BYTES
                return self.build_range_entry(READ, request), b"", read_bytes
            case "write":
                data = encode_sectors(command.id, request)
                return self.build_range_entry(WRITE, request), data, 0
            case "write-zeroes":
                return self.build_range_entry(WRITE_ZEROES, request), b"", 0
            case "deallocate":
                lba, block_count = self.get_block_range(request)
                entry = build_entry(DATASET_MANAGEMENT, nsid, [0, DEALLOCATE_ATTRIBUTE])
                return entry, struct.pack("<IIQ", 0, block_count, lba), 0
            case "register":
                entry = build_entry(RESERVATION_REGISTER, nsid, [PERSIST_THROUGH_POWER_LOSS])
                return entry, struct.pack("<QQ", 0, request.key), 0
            case "report":
                dwords = [REPORT_BYTES // 4 - 1, EXTENDED_REPORT]
                return build_entry(RESERVATION_REPORT, nsid, dwords), b"", REPORT_BYTES
        action = ACQUIRE_ACTIONS[request.kind] | TYPE_CODES[request.reservation_type] << 8
        keys = struct.pack("<QQ", request.key, request.victim_key)
        return build_entry(RESERVATION_ACQUIRE, nsid, [action]), keys, 0

    @staticmethod
    def decode_report(data):
        generation, type_code, registration_count = struct.unpack_from("<IBH", data)
        report = Report(generation, TYPE_NAMES.get(type_code))
        for index in range(registration_count):
            flags, key = struct.unpack_from("<2xB5xQ", data, 64 + 64 * index)
            report.add_registration(key, is_holder=flags & 1)
        return report
