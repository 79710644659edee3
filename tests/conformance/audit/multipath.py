"""The part of a multipath host that does not depend on the protocol."""

import asyncio
import time
from collections import Counter
from dataclasses import dataclass

from .record import CONFLICT, MISCOMPARE, SECTOR_BYTES, decode_sectors
from .session import NON_OPTIMIZED, OPTIMIZED

MAX_RETRY_COUNT = 5
RECONNECT_DELAY = 1
REPORT_BYTES = 4096


@dataclass(frozen=True)
class HostSettings:
    """The defaults are those of host-settings/, except for ping_timeout.

    ping_timeout is both of iSCSI's ping timers. With open-iscsi's minimum of 1 s, the host alone
    would use up the pause limit on a silent path.
    """

    io_timeout: float = 0.25
    keep_alive_timeout: int = 1
    ping_timeout: float = 0.5
    is_round_robin: bool = False
    uses_all_paths: bool = False
    data_delay: float = 0  # If set, write data is sent only this long after an R2T.
    has_pause_limit: bool = True


STOCK_TIMEOUTS = HostSettings(
    io_timeout=30, keep_alive_timeout=5, ping_timeout=5, has_pause_limit=False
)


class Host:
    """A subclass adds create_session, execute_command, retry_request and decode_report."""

    def __init__(self, name, settings, target_name, record, task_group):
        self.name = name
        self.settings = settings
        self.target_name = target_name
        self.record = record
        self.task_group = task_group
        self.sessions = {}
        self.block_bytes = {}
        self.current_sessions = {}
        self.paths_changed = asyncio.Event()
        self.suspended_paths = set()  # They do not reconnect.
        self.login_counts = Counter()  # Attempts, by slot.
        self.path_tasks = []
        self.is_generating = False

    async def connect_paths(self, portals):
        for path, portal in portals.items():
            self.sessions[path] = self.create_session(path)
            self.path_tasks.append(self.task_group.create_task(self.maintain_path(path, portal)))

    async def disconnect_paths(self):
        for task in self.path_tasks:
            task.cancel()
        await asyncio.wait(self.path_tasks)

    async def maintain_path(self, path, portal):
        while True:
            session = self.sessions[path]
            session.start_task(session.connect, portal)
            self.login_counts[path[0]] += 1
            try:
                await session.closed.wait()
            finally:
                session.close(ConnectionAbortedError("host shutdown"))
            await asyncio.sleep(RECONNECT_DELAY)
            while path in self.suspended_paths:
                await asyncio.sleep(RECONNECT_DELAY)
            self.sessions[path] = self.create_session(path)

    async def reset_paths(self):
        for session in self.sessions.values():
            session.close(ConnectionAbortedError("path reset"))

    def list_sessions(self, nsid, *access_states):
        return [
            session
            for session in self.sessions.values()
            if session.is_live
            and nsid in session.nsids
            and session.access_states.get(nsid) in access_states
        ]

    async def select_session(self, nsid):
        states = (OPTIMIZED, NON_OPTIMIZED) if self.settings.uses_all_paths else (OPTIMIZED,)
        while not (
            candidates := self.list_sessions(nsid, *states)
            or self.list_sessions(nsid, NON_OPTIMIZED)
        ):
            self.paths_changed.clear()
            await self.paths_changed.wait()
        index = 0
        if (current := self.current_sessions.get(nsid)) in candidates:
            index = candidates.index(current) + self.settings.is_round_robin
        self.current_sessions[nsid] = candidates[index % len(candidates)]
        return self.current_sessions[nsid]

    def record_request(self, request):
        request.host, request.start = self.name, time.monotonic()
        self.record.requests.append(request)

    async def submit_request(self, request):
        """Retries request until it has a final status, and returns its last command."""
        request.has_pause_limit = self.settings.has_pause_limit
        self.record_request(request)
        command = await self.retry_request(request)
        request.end, request.status = time.monotonic(), command.status
        return command

    async def submit_passthrough(self, request, path):
        """Sends request once on path, whatever its access state, and returns the status."""
        request.is_passthrough = True
        self.record_request(request)
        command = await self.send_command(self.sessions[path], request)
        request.end, request.status = time.monotonic(), command.status
        return request.status

    async def send_command(self, session, request):
        command = self.record.add_command(request, session.path, time.monotonic())
        status, data = await self.execute_command(session, command)
        command.end, command.status = time.monotonic(), status
        command.is_refused |= status in (CONFLICT, MISCOMPARE)
        if status == 0 and request.kind == "read":
            command.values = decode_sectors(data, request)
        elif status == 0 and request.kind == "report":
            command.report = self.decode_report(data)
        return command

    def get_block_range(self, request):
        """Returns the first LBA and the block count."""
        sectors_per_block = self.block_bytes[request.nsid] // SECTOR_BYTES
        return request.first_sector // sectors_per_block, request.sector_count // sectors_per_block
