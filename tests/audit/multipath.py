"""A host that selects paths and handles statuses as Linux's native NVMe multipath does."""

import asyncio
import struct
import time
from dataclasses import dataclass

from .association import DO_NOT_RETRY, NON_OPTIMIZED, OPTIMIZED, Association
from .nvme_tcp import build_entry
from .record import SECTOR_BYTES, decode_sector, encode_sector

OPCODES = {"write": 0x01, "read": 0x02, "write-zeroes": 0x08, "deallocate": 0x09}
DEALLOCATE_ATTRIBUTE = 4
ANA_STATUSES = (0x301, 0x302, 0x303)
MAX_RETRY_COUNT = 5
RECONNECT_DELAY = 1


@dataclass(frozen=True)
class HostSettings:
    """The defaults are those of host-settings/."""

    io_timeout: float = 0.25
    keep_alive_timeout: int = 1
    is_round_robin: bool = False
    has_pause_limit: bool = True


STOCK_TIMEOUTS = HostSettings(io_timeout=30, keep_alive_timeout=5, has_pause_limit=False)


def format_host_nqn(name):
    return f"nqn.2025-01.example.audit:{name}"


class Host:
    def __init__(self, name, settings, subsystem_nqn, record, task_group):
        self.name = name
        self.nqn = format_host_nqn(name)
        self.settings = settings
        self.subsystem_nqn = subsystem_nqn
        self.record = record
        self.task_group = task_group
        self.associations = {}
        self.block_bytes = {}
        self.current_associations = {}
        self.paths_changed = asyncio.Event()

    async def maintain_path(self, path, portal):
        while True:
            association = self.associations[path] = Association(self, path)
            association.start_task(association.connect, portal)
            try:
                await association.closed.wait()
            finally:
                association.close(ConnectionAbortedError("host shutdown"))
            await asyncio.sleep(RECONNECT_DELAY)

    async def reset_paths(self):
        for association in self.associations.values():
            association.close(ConnectionAbortedError("path reset"))

    def list_associations(self, nsid, *ana_states):
        return [
            entry
            for entry in list(self.associations.values())
            if entry.is_live and nsid in entry.nsids and entry.ana_states.get(nsid) in ana_states
        ]

    async def select_association(self, nsid):
        while not (
            candidates := self.list_associations(nsid, OPTIMIZED)
            or self.list_associations(nsid, NON_OPTIMIZED)
        ):
            self.paths_changed.clear()
            await self.paths_changed.wait()
        index = 0
        if (current := self.current_associations.get(nsid)) in candidates:
            index = candidates.index(current) + self.settings.is_round_robin
        self.current_associations[nsid] = candidates[index % len(candidates)]
        return self.current_associations[nsid]

    def record_request(self, request):
        request.host, request.start = self.name, time.monotonic()
        self.record.requests.append(request)

    async def submit_request(self, request):
        """Retries according to nvme_decide_disposition and nvme_failover_req."""
        request.has_pause_limit = self.settings.has_pause_limit
        self.record_request(request)
        association, retry_count = await self.select_association(request.nsid), 0
        while True:
            status = await self.send_command(association, request)
            if status == 0 or status & DO_NOT_RETRY or retry_count == MAX_RETRY_COUNT:
                break
            if status & 0x700 == 0x300:
                association, retry_count = await self.select_association(request.nsid), 0
            else:
                retry_count += 1
        request.status, request.end = status, time.monotonic()

    async def submit_passthrough(self, request, path):
        """Sends request once on path, whatever its ANA state, and returns the status."""
        request.is_passthrough = True
        self.record_request(request)
        request.status = await self.send_command(self.associations[path], request)
        request.end = time.monotonic()
        return request.status

    async def send_command(self, association, request):
        command = self.record.add_command(request, association.path, time.monotonic())
        entry, write_data = self.encode_command(command)
        read_bytes = request.sector_count * SECTOR_BYTES if request.kind == "read" else 0
        completion = await association.execute_io(entry, write_data, read_bytes)
        command.status, command.end = completion.status, time.monotonic()
        if command.status == 0 and read_bytes:
            offsets = range(0, read_bytes, SECTOR_BYTES)
            command.values = [
                decode_sector(completion.data[offset : offset + SECTOR_BYTES], request.nsid, sector)
                for offset, sector in zip(offsets, request.sectors, strict=True)
            ]
        if command.status & 0x7FF in ANA_STATUSES and not request.is_passthrough:
            association.ana_states.pop(request.nsid, None)
            association.ana_log_outdated.set()
        return command.status

    def encode_command(self, command):
        """Returns the submission queue entry and the data to send."""
        request = command.request
        opcode, nsid = OPCODES[request.kind], request.nsid
        sectors_per_block = self.block_bytes[nsid] // SECTOR_BYTES
        lba = request.first_sector // sectors_per_block
        block_count = request.sector_count // sectors_per_block
        if request.kind == "deallocate":
            entry = build_entry(opcode, nsid, [0, DEALLOCATE_ATTRIBUTE])
            return entry, struct.pack("<IIQ", 0, block_count, lba)
        entry = build_entry(opcode, nsid, [lba & 0xFFFFFFFF, lba >> 32, block_count - 1])
        sectors = request.sectors if request.kind == "write" else ()
        return entry, b"".join(encode_sector(command.id, nsid, sector) for sector in sectors)
