"""One association: Linux's connect sequence, keep-alive, events and error recovery."""

import asyncio
import itertools
import struct
import time
import uuid

from .nvme_tcp import HOST_ABORTED, QUEUE_DEPTH, Completion, Queue, build_entry
from .record import AnaLog
from .session import OPTIMIZED, ProtocolError, Session

GET_LOG_PAGE, IDENTIFY, SET_FEATURES, EVENT_REQUEST, KEEP_ALIVE = 0x02, 0x06, 0x09, 0x0C, 0x18
FABRICS, PROPERTY_SET, CONNECT, PROPERTY_GET = 0x7F, 0, 1, 4
CC_OFFSET, CSTS_OFFSET, CC_ENABLED = 0x14, 0x1C, 0x460001
NAMESPACE_CNS, CONTROLLER_CNS, NAMESPACE_LIST_CNS = 0, 1, 2
QUEUE_COUNT_FEATURE, EVENT_MASK_FEATURE, SUPPORTED_EVENTS = 0x07, 0x0B, 0x900
CHANGED_NAMESPACES_LOG, ANA_LOG = 0x04, 0x0C
NAMESPACE_EVENT, ANA_EVENT = 0x0002, 0x0302
DO_NOT_RETRY = 0x4000
ADMIN_TIMEOUT = 60

association_ids = itertools.count(1)


class Association(Session):
    def __init__(self, host, path):
        super().__init__(host, path)
        self.id = next(association_ids)
        self.admin_queue = Queue(8192, self.close)
        self.io_queue = Queue(0, self.close)
        self.connections = [self.admin_queue, self.io_queue]
        self.ana_log_outdated = asyncio.Event()
        self.namespaces_outdated = asyncio.Event()
        self.ana_log_bytes = 0

    async def connect(self, portal):
        controller_id = await self.connect_queue(self.admin_queue, portal, 0, 0xFFFF)
        await self.execute_admin(FABRICS, PROPERTY_SET, [0, CC_OFFSET, CC_ENABLED])
        while not (await self.execute_admin(FABRICS, PROPERTY_GET, [0, CSTS_OFFSET])).result & 1:
            await asyncio.sleep(0.002)
        identity = await self.read_identity(CONTROLLER_CNS)
        self.start_task(self.send_keep_alives)
        oaes, nanagrpid, mnan, ioccsz = (
            struct.unpack_from("<I", identity, offset)[0] for offset in (92, 348, 540, 1792)
        )
        self.ana_log_bytes = 16 + 32 * nanagrpid + 4 * mnan
        self.io_queue.in_capsule_bytes = ioccsz * 16 - 64
        await self.execute_admin(SET_FEATURES, 0, [QUEUE_COUNT_FEATURE, 0])
        await self.connect_queue(self.io_queue, portal, 1, controller_id)
        if data_delay := self.host.settings.data_delay:
            self.io_queue.in_capsule_bytes, self.io_queue.data_delay = 0, data_delay
        await self.execute_admin(SET_FEATURES, 0, [EVENT_MASK_FEATURE, oaes & SUPPORTED_EVENTS])
        await self.scan_namespaces()
        self.is_live = True
        self.log_event("live")
        self.start_task(self.receive_events)
        self.start_task(self.refresh_on_event, self.ana_log_outdated, self.read_ana_log)
        self.start_task(self.refresh_on_event, self.namespaces_outdated, self.rescan_namespaces)

    async def connect_queue(self, queue, portal, queue_id, controller_id):
        await queue.connect(portal)
        host = self.host
        host_nqn = host.format_initiator_name(host.name)
        host_id = uuid.uuid5(uuid.NAMESPACE_OID, host_nqn).bytes
        nqns = host.target_name.encode(), host_nqn.encode()
        data = struct.pack("<16sH238x256s256s256x", host_id, controller_id, *nqns)
        keep_alive_ms = 0 if queue_id else host.settings.keep_alive_timeout * 1000
        dwords = [queue_id << 16, QUEUE_DEPTH if queue_id else 31, keep_alive_ms]
        entry = build_entry(FABRICS, CONNECT, dwords)
        completion = await queue.execute_command(entry, ADMIN_TIMEOUT, data)
        if completion.status:
            # Linux deletes the path permanently if a Connect fails with DNR.
            error_type = ProtocolError if completion.status & DO_NOT_RETRY else ConnectionError
            raise error_type(f"Connect failed: status={completion.status:#x}")
        return completion.result & 0xFFFF

    async def execute_admin(self, opcode, nsid=0, dwords=(), read_bytes=0, timeout=ADMIN_TIMEOUT):
        entry = build_entry(opcode, nsid, dwords)
        completion = await self.admin_queue.execute_command(entry, timeout, read_bytes=read_bytes)
        if completion.status:
            raise ConnectionError(f"admin opcode={opcode:#x} status={completion.status:#x}")
        return completion

    async def execute_io(self, entry, write_data, read_bytes):
        if not self.is_live:
            return Completion(HOST_ABORTED)
        timeout = self.host.settings.io_timeout
        return await self.io_queue.execute_command(entry, timeout, write_data, read_bytes)

    async def read_identity(self, cns, nsid=0):
        return (await self.execute_admin(IDENTIFY, nsid, [cns], 4096)).data

    async def query_block_count(self, nsid):
        """Returns None if the query fails."""
        try:
            return int.from_bytes((await self.read_identity(NAMESPACE_CNS, nsid))[:8], "little")
        except ConnectionError:
            return None

    async def read_log(self, log_id, size_bytes):
        last_dword = size_bytes // 4 - 1
        dwords = [log_id | (last_dword & 0xFFFF) << 16, last_dword >> 16]
        return (await self.execute_admin(GET_LOG_PAGE, 0xFFFFFFFF, dwords, size_bytes)).data

    async def scan_namespaces(self):
        nsids = set(struct.unpack("<1024I", await self.read_identity(NAMESPACE_LIST_CNS))) - {0}
        for nsid in nsids - self.host.block_bytes.keys():
            identity = await self.read_identity(NAMESPACE_CNS, nsid)
            if any(identity[:8]):
                format_index = identity[26] & 0xF
                self.host.block_bytes[nsid] = 1 << identity[130 + 4 * format_index]
        self.nsids = nsids
        await self.read_ana_log()

    async def rescan_namespaces(self):
        await self.read_log(CHANGED_NAMESPACES_LOG, 4096)
        await self.scan_namespaces()

    async def read_ana_log(self):
        start = time.monotonic()
        log = await self.read_log(ANA_LOG, self.ana_log_bytes)
        change_count, group_count = struct.unpack_from("<QH", log)
        self.access_states = {}
        offset = 16
        for _ in range(group_count):
            _, nsid_count, _, state = struct.unpack_from("<IIQB", log, offset)
            nsids = struct.unpack_from(f"<{nsid_count}I", log, offset + 32)
            self.access_states |= dict.fromkeys(nsids, state & 0xF)
            offset += 32 + 4 * nsid_count
        optimized = [nsid for nsid, state in self.access_states.items() if state == OPTIMIZED]
        self.host.record.ana_logs.append(
            AnaLog(self.id, self.path[0], start, time.monotonic(), change_count, optimized)
        )
        self.host.paths_changed.set()

    async def send_keep_alives(self):
        timeout = self.host.settings.keep_alive_timeout
        while True:
            await asyncio.sleep(timeout / 2)
            await self.execute_admin(KEEP_ALIVE, timeout=timeout)

    async def receive_events(self):
        while True:
            event = (await self.execute_admin(EVENT_REQUEST, timeout=None)).result
            self.log_event(f"event {event:#08x}")
            if event & 0xFF07 == ANA_EVENT:
                self.ana_log_outdated.set()
            elif event & 0xFF07 == NAMESPACE_EVENT:
                self.namespaces_outdated.set()

    @staticmethod
    async def refresh_on_event(event, refresh_state):
        while True:
            await event.wait()
            event.clear()
            await refresh_state()
