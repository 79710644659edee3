"""Exceeds each limit of the management API on a controller whose memory is capped."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import pytest

from api_harness import open_connection, read_token, send_request
from conformance.limits.connections import is_open
from conformance.limits.memory_cap import MIB, cap_memory
from lab_harness import DYAD, run_program

HOST_NQN = "nqn.2025-01.com.example:db1"
MAX_CONNECTION_COUNT = 64
MAX_IMAGE_BYTES = 128 * MIB
MAX_RESIDENT_GROWTH_BYTES = MAX_IMAGE_BYTES + 32 * MIB


@pytest.fixture
def capped_lab(lab):
    """Afterwards, checks that controller a served a host throughout, in bounded memory."""
    lab.create(host_nqn=HOST_NQN)
    with (
        cap_memory(lab, "a", MAX_RESIDENT_GROWTH_BYTES),
        lab.run_load("load", "rw=randrw rate_iops=100", f"--host-nqn={HOST_NQN}") as history,
    ):
        yield lab
    run_program(DYAD, "check", history)


def get_address(lab):
    connection = open_connection(lab, "a")
    return connection.host, connection.port


def start_request(lab, path, header_name, header_value):
    """Returns a connection that has sent the headers of a POST request, but not its body."""
    connection = open_connection(lab, "a")
    connection.putrequest("POST", path)
    connection.putheader("Authorization", f"Bearer {read_token(lab)}")
    connection.putheader(header_name, header_value)
    connection.endheaders()
    return connection


@pytest.mark.parametrize("phase", ["handshake", "body"])
def test_stalled_clients_are_replaced_by_a_new_one(capped_lab, phase):
    address = get_address(capped_lab)
    with ExitStack() as stack:
        sockets = []
        # If each batch of connections held the server for its 5 s timeout, the final request would
        # exceed its own timeout of 60 s.
        for _ in range((14 if phase == "handshake" else 2) * MAX_CONNECTION_COUNT):
            if phase == "handshake":
                sockets.append(socket.create_connection(address))
                sockets[-1].send(b"\x16")
            else:
                sockets.append(start_request(capped_lab, "/v1/volumes", "Content-Length", 100).sock)
            stack.enter_context(sockets[-1])
        assert send_request(capped_lab, "a", "GET", "/v1/status")[0] == 200
        assert 0 < sum(map(is_open, sockets)) < MAX_CONNECTION_COUNT


def test_lone_stalled_client_is_closed_at_the_request_timeout(capped_lab):
    start_time = time.monotonic()
    with socket.create_connection(get_address(capped_lab), timeout=60) as connection:
        connection.send(b"\x16")
        assert connection.recv(1) == b""
    assert time.monotonic() - start_time >= 5


def test_connection_rate_is_limited(capped_lab):
    address = get_address(capped_lab)
    start_time = time.monotonic()
    for _ in range(1100):
        with socket.create_connection(address) as connection, suppress(ConnectionResetError):
            connection.send(b"not TLS\n")
            connection.recv(1)
    assert time.monotonic() - start_time > 0.99


def test_oversized_requests_are_refused(capped_lab):
    def send_oversized_body(path):
        with closing(start_request(capped_lab, path, "Content-Length", 1 << 40)) as connection:
            return connection.getresponse().read().decode()

    assert "limit of 131072 bytes" in send_oversized_body("/v1/volumes")
    assert f"limit of {MAX_IMAGE_BYTES} bytes" in send_oversized_body("/v1/upgrade/check")
    assert send_request(capped_lab, "a", "GET", "/v1/ping", headers={"X": "x" * 4096})[0] == 400
    assert "512 brackets" in str(send_request(capped_lab, "a", "POST", "/v1/volumes", b"[" * 513))

    chunks = (bytes(MIB) for _ in range(MAX_IMAGE_BYTES // MIB + 1))
    _, reply = send_request(capped_lab, "a", "POST", "/v1/upgrade/check", chunks)
    assert f"limit of {MAX_IMAGE_BYTES} bytes" in reply["error"]["message"]


def test_concurrent_uploads_share_the_memory_of_one_image(capped_lab):
    image = bytes(MAX_IMAGE_BYTES)

    def upload_image(_):
        with suppress(OSError):  # The server may close a refused upload before its end.
            return send_request(capped_lab, "a", "POST", "/v1/upgrade/check", image)[0]

    with ThreadPoolExecutor(3) as executor:
        statuses = set(executor.map(upload_image, range(3)))
    assert statuses - {503, None} == {400}


def test_token_count_and_audit_log_are_bounded(capped_lab):
    def create_token(index):
        body = {"name": f"token{index}", "read_only": True, "secret_sha256": f"{index:064x}"}
        return send_request(capped_lab, "a", "POST", "/v1/tokens", body)[0]

    assert [create_token(index) for index in range(64)] == [200] * 63 + [409]
    for _ in range(200):
        body = {"volumes": ["vol1"] * 100}
        assert send_request(capped_lab, "a", "POST", "/v1/hosts/host1/map", body)[0] == 200
    entries = send_request(capped_lab, "b", "GET", "/v1/audit")[1]["entries"]
    assert [entry["sequence"] for entry in entries] == list(range(8, 264))
    assert len(entries[-1]["request"]) == 256
