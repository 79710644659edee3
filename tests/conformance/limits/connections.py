"""Blocking TCP connections to a lab's ports."""

import socket
import ssl
import struct
import time
from contextlib import ExitStack, suppress

from lab_harness import wait_until


def open_socket(portal):
    address, port = portal.split(":")
    connection = socket.create_connection((address, int(port)), timeout=60)
    # Closing it sends a reset, so that thousands of ports do not stay in TIME_WAIT.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return connection


def receive_bytes(connection, byte_count):
    data = b""
    while len(data) < byte_count:
        if not (chunk := connection.recv(byte_count - len(data))):
            raise ConnectionResetError("the server closed the connection")
        data += chunk
    return data


def send_until_blocked(connection, data):
    """Returns the number of bytes that the server had not accepted when it stopped reading."""
    remainder = memoryview(data)
    connection.settimeout(0.02)
    with suppress(TimeoutError):
        while remainder:
            remainder = remainder[connection.send(remainder) :]
    connection.settimeout(60)
    return len(remainder)


def is_open(connection):
    connection.setblocking(False)
    try:
        return connection.recv(1) != b""
    except (BlockingIOError, ssl.SSLWantReadError):
        return True
    except OSError:
        return False


def wait_for_close(connection):
    with suppress(ConnectionError):
        while connection.recv(65536):
            pass


def expect_silent_connection_limit(portal, max_count):
    """Checks that exactly the oldest connections close, sooner than the login timeout would."""
    expected_states = [False] * 64 + [True] * max_count

    def exceed_limit():
        deadline = time.monotonic() + 8
        with ExitStack() as stack:
            connections = [stack.enter_context(open_socket(portal)) for _ in expected_states]
            while time.monotonic() < deadline:
                if list(map(is_open, connections)) == expected_states:
                    return True
                time.sleep(0.02)
        return False

    wait_until(exceed_limit, f"{portal} to keep only the newest {max_count} connections")
