"""What an NVMe association and an iSCSI session have in common."""

import asyncio
import contextlib
import time

OPTIMIZED, NON_OPTIMIZED = 1, 2


class ProtocolError(Exception):
    """The target sent something that the specification forbids."""


class Session:
    """One login of a host on one path. A subclass adds its connections and connect(portal)."""

    def __init__(self, host, path):
        self.host = host
        self.path = path
        self.connections = []
        self.is_live = False
        self.closed = asyncio.Event()
        self.access_states = {}
        self.nsids = set()
        self.tasks = []

    def close(self, error):
        """Closes every connection before any of its commands can be retried."""
        if self.closed.is_set():
            return
        self.closed.set()
        self.is_live = False
        self.log_event(f"closed: {error!r}")
        if isinstance(error, ProtocolError):
            self.host.record.protocol_errors.append(f"{self.host.name} {self.path}: {error}")
        for connection in reversed(self.connections):
            connection.close()
        for task in self.tasks:
            task.cancel()

    def log_event(self, text):
        self.host.record.events.append((time.monotonic(), f"{self.host.name} {self.path} {text}"))

    def start_task(self, function, *arguments):
        async def close_on_error():
            try:
                await function(*arguments)
            except (OSError, EOFError, ProtocolError) as error:
                self.close(error)

        self.tasks.append(self.host.task_group.create_task(close_on_error()))


class DelayingWriter:
    """Replaces a connection's writer with a network that delays its output and loses its reset."""

    def __init__(self, connection):
        self.reader, self.writer = connection.reader, connection.writer
        self.output = bytearray()
        self.transport = connection.writer = self

    def write(self, data):
        self.output += data

    def is_closing(self):
        return False

    def abort(self):
        pass

    async def deliver_output(self):
        self.writer.write(self.output)

    async def wait_for_reply(self):
        """Returns when the target has answered a delayed command or closed the connection."""
        with contextlib.suppress(ConnectionError):
            await self.reader.read(1)
        self.writer.close()

    async def wait_for_close(self, timeout):
        with contextlib.suppress(ConnectionError, TimeoutError):
            await asyncio.wait_for(self.reader.read(), timeout)
        self.writer.close()
