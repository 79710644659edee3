"""Exceeds the limits of the enclosure, mirror and image ports on a process with capped memory."""

import hmac
import os
import struct
import tomllib
from contextlib import ExitStack

import pytest

from conformance.limits.connections import (
    is_open,
    open_socket,
    receive_bytes,
    send_until_blocked,
    wait_for_close,
)
from conformance.limits.memory_cap import KIB, MIB
from lab_harness import wait_until

# Offsets in the lab's block of ports. Only controller b listens for the mirror link.
PORT_OFFSETS = {"mirror": 12, "image": 13, "enclosure": 7}
FRAME_HEADER = struct.Struct("<IH2x")
CONTROL_REQUEST, DRIVE_COMMAND, READY = 1, 2, 5
FOREGROUND_CHANNEL = 2 << 16


def get_portal(lab, service):
    first_port = tomllib.loads((lab.directory / "lab.toml").read_text())["first_port"]
    return f"127.0.0.1:{first_port + PORT_OFFSETS[service]}"


def connect_to_enclosure(lab, sockets, channel_index, is_valid=True):
    """Returns an administrative connection. An invalid one may close before the proof arrives."""
    secret = (lab.directory / "secret").read_bytes().strip()

    def try_handshake():
        connection = sockets.enter_context(open_socket(get_portal(lab, "enclosure")))
        identity = struct.pack("<16x8sIHHB7x", os.urandom(8), channel_index, 1, 1, 1)
        hello = b"DYADLINK" + os.urandom(32) + identity
        try:
            transcript = b"C" + hello + receive_bytes(connection, len(hello))
            connection.sendall(hello + hmac.digest(secret, transcript, "sha256"))
            assert not is_valid or any(receive_bytes(connection, 32))
        except ConnectionError:
            return None  # This process was descheduled for the handshake timeout of 1 s.
        return connection

    return wait_until(try_handshake, "a handshake with the enclosure")


def open_ready_connection(lab, sockets, channel_index=0):
    connection = connect_to_enclosure(lab, sockets, channel_index)
    while FRAME_HEADER.unpack(receive_bytes(connection, FRAME_HEADER.size)) != (0, READY):
        pass
    return connection


@pytest.mark.parametrize("service", PORT_OFFSETS)
def test_pending_handshakes_are_limited(lab, start_capped_lab, service):
    node = "enclosure" if service == "enclosure" else "b"
    start_capped_lab(node, 32 * MIB)
    portal = get_portal(lab, service)

    def exceed_limit():
        with ExitStack() as stack:
            connections = [stack.enter_context(open_socket(portal)) for _ in range(512)]
            wait_for_close(connections[0])
        return "more than 128 handshakes" in (lab.directory / f"{node}.log").read_text()

    wait_until(exceed_limit, f"the {service} port to report its limit")
    with open_socket(portal) as connection, pytest.raises(ConnectionError):
        for _ in range(1024):
            connection.sendall(b"DYADLINK" + bytes(MIB))
    lab.wait_until_balanced()


def test_enclosure_closes_a_connection_that_exceeds_a_size(lab, start_capped_lab, sockets):
    start_capped_lab("enclosure", 32 * MIB)

    def exceed_shard_limit():
        wait_for_close(connect_to_enclosure(lab, sockets, FOREGROUND_CHANNEL | 256, is_valid=False))
        return "invalid channel_index=0x20100" in (lab.directory / "enclosure.log").read_text()

    wait_until(exceed_shard_limit, "the enclosure to refuse shard 256")
    oversized_read = struct.pack("<24xQ8x", 256 * KIB + 512)
    for channel_index, message in [
        (FOREGROUND_CHANNEL | 255, FRAME_HEADER.pack(40, DRIVE_COMMAND) + oversized_read),
        (0, FRAME_HEADER.pack(17 * MIB, CONTROL_REQUEST)),
    ]:
        connection = open_ready_connection(lab, sockets, channel_index)
        connection.sendall(message)
        wait_for_close(connection)


def test_enclosure_closes_the_oldest_administrative_connections(lab, start_capped_lab, sockets):
    start_capped_lab("enclosure", 32 * MIB)
    connections = [open_ready_connection(lab, sockets) for _ in range(100)]
    for connection in connections[:-64]:
        wait_for_close(connection)
    assert all(map(is_open, connections[-64:]))


def test_enclosure_stops_reading_from_a_client_that_never_reads(lab, start_capped_lab, sockets):
    start_capped_lab("enclosure", 32 * MIB)
    read_table_request = FRAME_HEADER.pack(2, CONTROL_REQUEST) + b"\x08\x01"
    connection = open_ready_connection(lab, sockets)
    assert send_until_blocked(connection, read_table_request * 10_000_000) > 0
    receive_bytes(connection, MIB)
