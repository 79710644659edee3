"""Exceeds the iSCSI target's limits on a controller whose memory is capped."""

import resource
import struct
from pathlib import Path

import pytest

from conformance.iscsi.client import (
    FINAL,
    GOOD,
    IMMEDIATE,
    NOP_OUT,
    OPERATIONAL_TO_FULL_FEATURE,
    R2T,
    RESPONSE,
    Session,
    get_portal,
    make_block_cdb,
)
from conformance.limits.connections import expect_silent_connection_limit, wait_for_close
from conformance.limits.memory_cap import KIB, MIB

HOST_IQNS = [f"iqn.2025-01.example:db{index}" for index in range(9)]
READ, COMPARE_AND_WRITE, WRITE, VERIFY, WRITE_SAME = 0x88, 0x89, 0x8A, 0x8F, 0x93
INVALID_FIELD_IN_CDB, INVALID_FIELD_IN_PARAMETER_LIST, TASK_SET_FULL = 0x052400, 0x052600, 0x28
OUT_OF_RESOURCES = 0x0302


def open_session(sockets, status, host_iqn, isid=1):
    """Returns a session with controller a, and the status of its login."""
    session = Session(get_portal(status, "a"), isid)
    sockets.enter_context(session.socket)
    names = {"InitiatorName": host_iqn, "TargetName": status["iqn"]}
    return session, session.exchange_login(OPERATIONAL_TO_FULL_FEATURE, **names).login_status


@pytest.fixture
def session(start_capped_lab, sockets):
    status = start_capped_lab("a", 32 * MIB, host_iqn=HOST_IQNS, block_size=512, volume_size="1GiB")
    new_session, _ = open_session(sockets, status, HOST_IQNS[0])
    new_session.take_attentions(0)
    return new_session


def unmap_ranges(session, block_counts):
    descriptors = b"".join(struct.pack(">QI4x", 0, block_count) for block_count in block_counts)
    data = struct.pack(">HH4x", len(descriptors) + 6, len(descriptors)) + descriptors
    return session.execute(0, struct.pack(">B6xHx", 0x42, len(data)), data)[0]


def test_oversized_commands_are_refused(session):
    for opcode, block_count, data_out_bytes in [
        (READ, 8193, 0),
        (VERIFY, 8193, 0),
        (WRITE, 8193, 8193 * 512),
        (COMPARE_AND_WRITE, 2, 2048),
        (WRITE_SAME, 32769, 512),
    ]:
        cdb = make_block_cdb(opcode, 0, block_count)
        data_in_bytes = block_count * 512 if opcode == READ else 0
        outcome, _ = session.execute(0, cdb, bytes(data_out_bytes), data_in_bytes)
        assert outcome == INVALID_FIELD_IN_CDB
    assert session.read_blocks(0, 0, 8192) == bytes(4 * MIB)
    assert unmap_ranges(session, [1] * 256) == GOOD
    assert unmap_ranges(session, [1] * 257) == INVALID_FIELD_IN_PARAMETER_LIST
    assert unmap_ranges(session, [(1 << 20) + 1]) == INVALID_FIELD_IN_PARAMETER_LIST
    pdu = session.encode_pdu(NOP_OUT | IMMEDIATE, FINAL, 0, 1, 0xFFFFFFFF, data=bytes(64 * KIB + 4))
    session.socket.sendall(pdu[:48])
    wait_for_close(session.socket)


def test_commands_beyond_the_window_are_ignored(session):
    cdb = make_block_cdb(WRITE, 0, 1)
    task_tags = [session.send_command(0, cdb, bytes(512), immediate_bytes=0) for _ in range(300)]
    ping_tag = session.send_request(NOP_OUT | IMMEDIATE, FINAL)
    while session.receive_pdu().get_word(16) != ping_tag:
        pass
    started_tags = [pdu.get_word(16) for pdu in session.received_pdus if pdu.opcode == R2T]
    assert started_tags == task_tags[:256]


def test_session_count_is_limited_for_each_host_and_in_total(start_capped_lab, sockets):
    status = start_capped_lab("a", 64 * MIB, host_iqn=HOST_IQNS)
    for host_iqn in HOST_IQNS[:8]:
        statuses = [open_session(sockets, status, host_iqn, isid)[1] for isid in range(257)]
        assert statuses == [0] * 256 + [OUT_OF_RESOURCES]
    assert open_session(sockets, status, HOST_IQNS[8])[1] == OUT_OF_RESOURCES


def test_oldest_connections_in_login_are_closed(start_capped_lab, sockets):
    expect_silent_connection_limit(get_portal(start_capped_lab("a", 32 * MIB), "a"), 1024)


@pytest.mark.timing
def test_silent_hosts_lose_the_buffers_that_another_host_needs(start_capped_lab, sockets):
    status = start_capped_lab("a", 384 * MIB, host_iqn=HOST_IQNS, block_size=512)
    for isid, host_iqn in enumerate(HOST_IQNS[:5] * 2):
        session, _ = open_session(sockets, status, host_iqn, isid)
        session.take_attentions(0)
        for _ in range(32):
            session.send_command(0, make_block_cdb(WRITE, 0, MIB // 512), bytes(MIB))

    other_session, _ = open_session(sockets, status, HOST_IQNS[8])
    other_session.socket.settimeout(4)  # The first NOP-In would arrive after 5 s.
    assert other_session.read_blocks(0, 0, MIB // 512) == bytes(MIB)


def test_connections_leave_descriptors_for_the_enclosure(lab, start_capped_lab, sockets):
    status = start_capped_lab("a", 32 * MIB, host_iqn=HOST_IQNS)
    (pid,) = (entry.pid for entry in lab.list_processes("a") if entry.pid != entry.group_id)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (256, 256))
    for _ in range(256):
        last_socket = sockets.enter_context(Session(get_portal(status, "a")).socket)
    last_socket.settimeout(10)  # The login timeout would close it after 15 s.
    wait_for_close(last_socket)
    assert len(list(Path(f"/proc/{pid}/fd").iterdir())) < 240


@pytest.mark.parametrize("opcode", [READ, WRITE], ids=["read", "write"])
def test_hosts_that_never_read_leave_memory_for_another_host(start_capped_lab, sockets, opcode):
    status = start_capped_lab("a", 384 * MIB, host_iqn=HOST_IQNS, block_size=512)
    cdb = make_block_cdb(opcode, 0, MIB // 512)
    transfer = {"data_in_bytes": MIB} if opcode == READ else {"data_out": bytes(MIB)}
    for isid, host_iqn in enumerate(HOST_IQNS[:8] * 8):
        session, _ = open_session(sockets, status, host_iqn, isid)
        session.take_attentions(0)
        for _ in range(255):
            session.send_command(0, cdb, **transfer)

    other_session, _ = open_session(sockets, status, HOST_IQNS[8])
    assert other_session.read_blocks(0, 0) == bytes(512)
    if opcode == WRITE:
        while (pdu := session.receive_pdu()).opcode != RESPONSE:
            pass
        assert pdu.header[3] == TASK_SET_FULL
