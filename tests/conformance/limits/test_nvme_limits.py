"""Exceeds the NVMe target's limits on a controller whose memory is capped."""

import struct

import pytest

from conformance.audit.nvme_tcp import (
    CAPSULE_COMMAND,
    CAPSULE_RESPONSE,
    COMMON_HEADER,
    IC_REQUEST,
    build_entry,
)
from conformance.limits.connections import (
    expect_silent_connection_limit,
    is_open,
    open_socket,
    receive_bytes,
    send_until_blocked,
)
from conformance.limits.memory_cap import KIB, MIB
from lab_harness import wait_until

HOST_NQNS = [f"nqn.2025-01.com.example:db{index}" for index in range(9)]
DISCOVERY_NQN = "nqn.2014-08.org.nvmexpress.discovery"
WRITE, READ, GET_LOG_PAGE, FABRICS = 0x01, 0x02, 0x02, 0x7F
PROPERTY_SET, CONNECT = 0, 1
C2H_TERMINATION_REQUEST = 3
INVALID_FIELD, CONTROLLER_BUSY, INVALID_PARAMETERS, PATH_ERROR = 0x002, 0x181, 0x182, 0x300


def encode_command(entry, transfer_bytes=0, data=b"", command_id=0):
    struct.pack_into("<H", entry, 2, command_id)
    struct.pack_into("<I3xB", entry, 32, len(data) or transfer_bytes, 0x01 if data else 0x5A)
    header = COMMON_HEADER.pack(CAPSULE_COMMAND, 0, 72, 72 if data else 0, 72 + len(data))
    return header + entry + data


def encode_io(opcode, byte_count, is_in_capsule=False, command_id=0):
    entry = build_entry(opcode, 1, [0, 0, byte_count // 4096 - 1])
    data = bytes(byte_count if is_in_capsule else 0)
    return encode_command(entry, byte_count, data, command_id)


def encode_ana_log_read(byte_count, command_id=0):
    high_count, low_count = divmod(byte_count // 4 - 1, 1 << 16)
    entry = build_entry(GET_LOG_PAGE, 0xFFFFFFFF, [low_count << 16 | 0x0C, high_count])
    return encode_command(entry, byte_count, command_id=command_id)


class Queue:
    """A connection to controller a that has sent its Connect."""

    def __init__(self, sockets, status, host_nqn, queue_id=0, controller_id=0xFFFF, depth=256):
        portal = status["controllers"][0]["nvme_portals"][0]
        self.socket = sockets.enter_context(open_socket(portal))
        self.socket.sendall(COMMON_HEADER.pack(IC_REQUEST, 0, 128, 0, 128) + bytes(120))
        self.receive_pdu()
        nqns = status["nqn"].encode(), host_nqn.encode()
        data = struct.pack("<16sH238x256s256s256x", nqns[1][-16:], controller_id, *nqns)
        entry = build_entry(FABRICS, CONNECT, [queue_id << 16, depth - 1, 600_000])
        self.connect_status, self.controller_id = self.execute(encode_command(entry, data=data))

    def receive_pdu(self):
        pdu_type, *_, pdu_bytes = COMMON_HEADER.unpack(receive_bytes(self.socket, 8))
        return pdu_type, receive_bytes(self.socket, pdu_bytes - 8)

    def execute(self, commands):
        """Returns the status code and the result of the first completion."""
        self.socket.sendall(commands)
        while (pdu := self.receive_pdu())[0] != CAPSULE_RESPONSE:
            pass
        result, status_field = struct.unpack("<H12xH", pdu[1])
        return status_field >> 1 & 0x7FF, result


def connect_association(sockets, status, host_nqn, io_queue_count):
    """Returns the admin queue and then the I/O queues."""
    queues = [Queue(sockets, status, host_nqn)]
    enable_command = encode_command(build_entry(FABRICS, PROPERTY_SET, [0, 0x14, 0x460001]))
    assert queues[0].execute(enable_command)[0] == 0
    for queue_id in range(1, io_queue_count + 1):
        queues.append(Queue(sockets, status, host_nqn, queue_id, queues[0].controller_id))
    assert not any(queue.connect_status for queue in queues)
    return queues


def test_oversized_commands_and_queues_are_refused(start_capped_lab, sockets):
    status = start_capped_lab("a", 32 * MIB, host_nqn=HOST_NQNS[0])
    admin_queue, io_queue, *_ = connect_association(sockets, status, HOST_NQNS[0], 64)
    for options in ({"depth": 257}, {"queue_id": 65, "controller_id": admin_queue.controller_id}):
        assert Queue(sockets, status, HOST_NQNS[0], **options).connect_status == INVALID_PARAMETERS
    assert admin_queue.execute(encode_ana_log_read(256 * KIB))[0] == 0
    assert admin_queue.execute(encode_ana_log_read(256 * KIB + 4))[0] == INVALID_FIELD
    wait_until(lambda: io_queue.execute(encode_io(READ, 4 * MIB))[0] == 0, "a read of 4 MiB")
    assert io_queue.execute(encode_io(READ, 4 * MIB + 4 * KIB))[0] == INVALID_FIELD
    io_queue.socket.sendall(encode_io(WRITE, 20 * KIB, is_in_capsule=True)[:72])
    assert io_queue.receive_pdu()[0] == C2H_TERMINATION_REQUEST


def test_queue_count_is_limited_for_each_host_and_in_total(start_capped_lab, sockets):
    status = start_capped_lab("a", 128 * MIB, host_nqn=HOST_NQNS)
    for host_nqn in HOST_NQNS[:4]:
        statuses = [Queue(sockets, status, host_nqn).connect_status for _ in range(2049)]
        assert statuses == [0] * 2048 + [CONTROLLER_BUSY]
    assert Queue(sockets, status, HOST_NQNS[4]).connect_status == CONTROLLER_BUSY


def set_host_secret(lab, host_name, directory):
    secret_path = directory / "host.key"
    secret_path.touch(mode=0o600)
    secret_path.write_text("DHHC-1:00:AgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgJvwX3v:")
    lab.run_command("host", "set-dhchap", host_name, "--secret-file", secret_path)


@pytest.mark.parametrize("is_discovery", [False, True])
def test_unauthenticated_queues_cannot_lock_out_a_host(
    lab, start_capped_lab, sockets, tmp_path, is_discovery
):
    status = start_capped_lab("a", 64 * MIB, host_nqn=HOST_NQNS[0])
    set_host_secret(lab, "host1", tmp_path)
    discovery_status = {**status, "nqn": DISCOVERY_NQN}
    # These have no handshake timeout, so only a later queue can close one.
    queues = [Queue(sockets, discovery_status, HOST_NQNS[0]) for _ in range(1024)]
    later_status = discovery_status if is_discovery else status
    queues += [Queue(sockets, later_status, HOST_NQNS[0]) for _ in range(1025)]
    assert not any(queue.connect_status for queue in queues)
    assert not is_open(queues[0].socket)


def test_unauthenticated_queues_of_other_hosts_close_no_discovery_queue(
    lab, start_capped_lab, sockets, tmp_path
):
    status = start_capped_lab("a", 128 * MIB, host_nqn=HOST_NQNS[:6])
    status["nqn"] = DISCOVERY_NQN
    for index in range(6):
        set_host_secret(lab, f"host{index + 1}", tmp_path)
    discovery_queue = Queue(sockets, status, HOST_NQNS[0])
    queues = [Queue(sockets, status, nqn) for nqn in HOST_NQNS[1:6] for _ in range(850)]
    assert not any(queue.connect_status for queue in queues)
    assert not is_open(queues[0].socket)
    assert is_open(discovery_queue.socket)


def test_oldest_connections_without_a_connect_are_closed(start_capped_lab, sockets):
    status = start_capped_lab("a", 32 * MIB)
    expect_silent_connection_limit(status["controllers"][0]["nvme_portals"][0], 2048)


@pytest.mark.parametrize("kind", ["read", "r2t-write", "in-capsule-write", "admin"])
def test_hosts_that_never_read_leave_memory_for_another_host(lab, start_capped_lab, sockets, kind):
    status = start_capped_lab("a", 192 * MIB, host_nqn=HOST_NQNS)
    encode_one_command = {
        "read": lambda index: encode_io(READ, MIB, command_id=index),
        "r2t-write": lambda index: encode_io(WRITE, MIB, command_id=index),
        "in-capsule-write": lambda index: encode_io(WRITE, 16 * KIB, True, index),
        "admin": lambda index: encode_ana_log_read(256 * KIB, index),
    }[kind]
    if kind == "in-capsule-write":  # Without a limit, each write would free its buffer at once.
        lab.run_command("volume", "limit", "vol1", "--iops=10")
    commands = b"".join(map(encode_one_command, range(255)))
    queue_id = 0 if kind == "admin" else 1
    queues = [connect_association(sockets, status, nqn, 1)[queue_id] for nqn in HOST_NQNS[:8] * 8]
    for queue in queues:
        send_until_blocked(queue.socket, commands)

    other_queue = connect_association(sockets, status, HOST_NQNS[8], 1)[1]
    read_command = encode_command(build_entry(READ, 3), 4 * KIB)
    wait_until(lambda: other_queue.execute(read_command)[0] == 0, "another host's read")
    if kind == "r2t-write":
        assert queues[-1].execute(b"")[0] == PATH_ERROR
