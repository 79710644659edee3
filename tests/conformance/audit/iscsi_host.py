"""A host that handles paths and SCSI statuses as open-iscsi, dm-multipath and multipathd do.

As with host-settings/, a closed connection fails its commands at once, I/O waits while no path
works, and only the periodic path check reinstates a failed path or changes its priority.
"""

import asyncio
import struct
import time

from .iscsi_tcp import CONNECTION_LOST, Connection
from .multipath import MAX_RETRY_COUNT, REPORT_BYTES, Host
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
from .session import NON_OPTIMIZED, OPTIMIZED, ProtocolError, Session

UNMAP, RESERVE_IN, RESERVE_OUT = 0x42, 0x5E, 0x5F
READ_16, COMPARE_AND_WRITE, WRITE_16, WRITE_SAME_16 = 0x88, 0x89, 0x8A, 0x93
TEST_UNIT_READY_CDB = bytes(6)
DEVICE_IDENTIFICATION_CDB = struct.pack(">BBBH", 0x12, 1, 0x83, REPORT_BYTES)
READ_CAPACITY_CDB = struct.pack(">BB8xI", 0x9E, 0x10, REPORT_BYTES)
REPORT_LUNS_CDB = struct.pack(">B5xI", 0xA0, REPORT_BYTES)
REPORT_PORT_GROUPS_CDB = struct.pack(">BB4xI", 0xA3, 0x0A, REPORT_BYTES)
READ_FULL_STATUS_CDB = struct.pack(">BB5xH", RESERVE_IN, 3, REPORT_BYTES)
RANGE_CDB = struct.Struct(">BxQI")
PORT_GROUP_DESIGNATOR = 5
ACTIVE_STATES = {0: OPTIMIZED, 1: NON_OPTIMIZED}
SERVICE_ACTIONS = {"reserve": 1, "preempt": 4, "register": 6}  # 6 ignores an existing key.
TYPE_CODES = {WRITE_EXCLUSIVE: 5, EXCLUSIVE_ACCESS: 8}
TYPE_NAMES = {code: name for name, code in TYPE_CODES.items()}

# Results of get_condition.
NOT_READY, ILLEGAL_REQUEST, UNIT_ATTENTION, ABORTED_COMMAND = 0x0202, 0x0205, 0x0206, 0x020B
BUSY, TASK_SET_FULL, DISCONNECTED = 0x0800, 0x2800, CONNECTION_LOST >> 16
COMMON_STATUSES = {0x18000000: CONFLICT, 0x020E1D00: MISCOMPARE}

LOGIN_TIMEOUT = 15
POLLING_INTERVAL = 1
REQUEUE_DELAY = 0.003


def get_condition(status):
    """Returns the SCSI status and the sense key."""
    return status >> 16


def find_port_group(page):
    offset = 4
    while offset < len(page):
        if page[offset + 1] & 0xF == PORT_GROUP_DESIGNATOR:
            return int.from_bytes(page[offset + 6 : offset + 8])
        offset += 4 + page[offset + 3]
    raise ProtocolError(f"no port group designator in page={page.hex()}")


def find_access_state(port_groups, expected_group_id):
    """Returns OPTIMIZED, NON_OPTIMIZED or None."""
    offset = 4
    while offset < len(port_groups):
        state, group_id, port_count = struct.unpack_from(">BxH3xB", port_groups, offset)
        if group_id == expected_group_id:
            return ACTIVE_STATES.get(state & 0xF)
        offset += 8 + 4 * port_count
    raise ProtocolError(f"no group_id={expected_group_id} in port_groups={port_groups.hex()}")


class PathCheckError(Exception):
    pass


class IscsiSession(Session):
    def __init__(self, host, path):
        super().__init__(host, path)
        self.connection = Connection(
            host.settings.data_delay, lambda: self.start_task(self.scan_luns)
        )
        self.connections = [self.connection]
        self.port_group_id = None

    async def connect(self, portal):
        host = self.host
        initiator_name = host.format_initiator_name(host.name)
        isid = b"\x80\0\0\0" + self.path.encode()  # A registration belongs to the ISID.
        async with asyncio.timeout(LOGIN_TIMEOUT):
            await self.connection.log_in(portal, initiator_name, host.target_name, isid)
        self.start_task(self.connection.receive_pdus)
        self.start_task(self.send_pings)
        await self.scan_luns()
        self.is_live = True
        self.log_event("live")
        while True:
            host.paths_changed.set()
            await asyncio.sleep(POLLING_INTERVAL)
            await asyncio.gather(*map(self.check_path, self.nsids))

    async def send_pings(self):
        connection, timeout = self.connection, self.host.settings.ping_timeout
        while True:
            receive_time = connection.receive_time
            await asyncio.sleep(receive_time + timeout - time.monotonic())
            if connection.receive_time == receive_time:
                connection.send_ping()
                await asyncio.sleep(timeout)
                if connection.receive_time == receive_time:
                    raise TimeoutError(f"NOP-Out exceeded ping_timeout={timeout}")

    async def execute_query(self, lun, cdb, read_bytes=REPORT_BYTES):
        while True:
            status, data = await self.connection.execute_command(lun, cdb, b"", read_bytes)
            if status == 0:
                return data
            if get_condition(status) != UNIT_ATTENTION:
                raise PathCheckError(f"lun={lun} opcode={cdb[0]:#x} status={status:#x}")

    async def query_block_count(self, nsid):
        """Returns None if the query fails."""
        try:
            return int.from_bytes((await self.execute_query(nsid - 1, READ_CAPACITY_CDB))[:8]) + 1
        except PathCheckError:
            return None

    async def scan_luns(self):
        try:
            luns = await self.execute_query(0, REPORT_LUNS_CDB)
        except PathCheckError as error:
            raise ProtocolError(f"REPORT LUNS must work in every state: {error}") from error
        known_nsids = self.nsids
        self.nsids = {lun + 1 for (lun,) in struct.iter_unpack(">H6x", luns[8:])}
        await asyncio.gather(*map(self.check_path, self.nsids - known_nsids))

    async def check_path(self, nsid):
        lun = nsid - 1
        try:
            await self.execute_query(lun, TEST_UNIT_READY_CDB, 0)
            if nsid not in self.host.block_bytes:
                capacity = await self.execute_query(lun, READ_CAPACITY_CDB)
                self.host.block_bytes[nsid] = int.from_bytes(capacity[8:12])
            if self.port_group_id is None:
                page = await self.execute_query(lun, DEVICE_IDENTIFICATION_CDB)
                if page[0]:
                    raise PathCheckError(f"lun={lun} is no longer a connected block device")
                self.port_group_id = find_port_group(page)
            port_groups = await self.execute_query(lun, REPORT_PORT_GROUPS_CDB)
            self.access_states[nsid] = find_access_state(port_groups, self.port_group_id)
            self.host.paths_changed.set()
        except PathCheckError as error:
            self.fail_path(nsid, error)

    def fail_path(self, nsid, cause):
        if self.access_states.pop(nsid, None) and self.is_live:
            self.log_event(f"nsid={nsid} failed: {cause}")


class IscsiHost(Host):
    protocol, name_format = "iscsi", "iqn"

    @staticmethod
    def format_initiator_name(name):
        return f"iqn.2025-01.example.audit:{name}"

    def create_session(self, path):
        return IscsiSession(self, path)

    async def retry_request(self, request):
        """Retries according to scsi_decide_disposition and multipath_end_io."""
        session, retry_count = await self.select_session(request.nsid), 0
        while True:
            command = await self.send_command(session, request)
            condition = get_condition(command.status)
            if condition in (BUSY, TASK_SET_FULL):
                await asyncio.sleep(REQUEUE_DELAY)
            elif condition in (UNIT_ATTENTION, ABORTED_COMMAND) and retry_count < MAX_RETRY_COUNT:
                retry_count += 1
            elif condition in (UNIT_ATTENTION, ABORTED_COMMAND, NOT_READY, DISCONNECTED):
                session.fail_path(request.nsid, f"status={command.status:#x}")
                session, retry_count = await self.select_session(request.nsid), 0
            else:
                return command

    async def register_key(self, nsid, key):
        """Tries each active path, and returns those that are now registered."""

        async def register_path(path):
            while True:
                status = await self.submit_passthrough(Request("register", nsid, key=key), path)
                if get_condition(status) != UNIT_ATTENTION:
                    return path if status == 0 else None

        await self.select_session(nsid)
        paths = [session.path for session in self.list_sessions(nsid, OPTIMIZED, NON_OPTIMIZED)]
        return set(await asyncio.gather(*map(register_path, paths))) - {None}

    async def execute_command(self, session, command):
        """Returns the status and the data received."""
        request = command.request
        command.registrant = f"{self.name} {session.path}"
        if not session.is_live:
            command.is_refused = True
            return CONNECTION_LOST, b""
        arguments = self.encode_command(command)
        status, data = await session.connection.execute_command(request.nsid - 1, *arguments)
        # docs/iscsi.md lists the statuses after which each command may have taken effect.
        refusals = [UNIT_ATTENTION, TASK_SET_FULL]
        if request.kind in ("compare-and-write", *SERVICE_ACTIONS):
            refusals += [BUSY, NOT_READY]
        command.is_refused = get_condition(status) in refusals
        command.is_final_error = get_condition(status) == ILLEGAL_REQUEST
        return COMMON_STATUSES.get(status, status), data

    def encode_command(self, command):
        """Returns the CDB, the data to send and the byte count to receive."""
        request = command.request
        blocks = self.get_block_range(request)
        match request.kind:
            case "read":
                return RANGE_CDB.pack(READ_16, *blocks), b"", request.sector_count * SECTOR_BYTES
            case "write":
                return RANGE_CDB.pack(WRITE_16, *blocks), encode_sectors(command.id, request), 0
            case "compare-and-write":
                values = request.expected_value, command.id
                data = b"".join(encode_sectors(value, request) for value in values)
                return RANGE_CDB.pack(COMPARE_AND_WRITE, *blocks), data, 0
            case "write-zeroes":
                zero_block = bytes(self.block_bytes[request.nsid])
                return RANGE_CDB.pack(WRITE_SAME_16, *blocks), zero_block, 0
            case "deallocate":
                parameters = struct.pack(">HH4xQI4x", 22, 16, *blocks)
                return struct.pack(">B6xH", UNMAP, len(parameters)), parameters, 0
            case "report":
                return READ_FULL_STATUS_CDB, b"", REPORT_BYTES
            case "register":
                type_code, parameters = 0, struct.pack(">8xQ4xB3x", request.key, 1)  # APTPL
            case _:
                type_code = TYPE_CODES[request.reservation_type]
                parameters = struct.pack(">QQ8x", request.key, request.victim_key)
        fields = RESERVE_OUT, SERVICE_ACTIONS[request.kind], type_code, len(parameters)
        return struct.pack(">BBB2xI", *fields), parameters, 0

    @staticmethod
    def decode_report(data):
        report, offset = Report(int.from_bytes(data[:4])), 8
        while offset < len(data):
            key, flags, type_code, id_bytes = struct.unpack_from(">Q4xBB6xI", data, offset)
            report.add_registration(key, is_holder=flags & 1)
            if flags & 1:
                report.reservation_type = TYPE_NAMES.get(type_code)
            offset += 24 + id_bytes
        return report
