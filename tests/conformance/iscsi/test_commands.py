"""What a logged-in host sees: data transfer, ALUA, unit attentions, aborts and reservations."""

import os
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from conformance.iscsi.client import (
    ACCESS_STATE_CHANGED,
    ASYNC_MESSAGE,
    BUSY,
    COMMAND,
    DATA_IN,
    FINAL,
    GOOD,
    HOST_IQN,
    IMMEDIATE,
    MANAGEMENT_REQUEST,
    NOP_IN,
    OTHER_HOST_IQN,
    R2T,
    RESERVATION_CONFLICT,
    TEST_UNIT_READY,
    get_portal,
    log_in,
    make_block_cdb,
)
from lab_harness import wait_until

PORT_IN_STANDBY, LUN_NOT_SUPPORTED, MISCOMPARE = 0x02040B, 0x052500, 0x0E1D00
REGISTRATIONS_PREEMPTED, CAPACITY_CHANGED, LUNS_CHANGED = 0x062A05, 0x062A09, 0x063F0E
OPTIMIZED, NON_OPTIMIZED, STANDBY, TRANSITIONING = 0, 1, 2, 15
REPORT_PORT_GROUPS = struct.pack(">BB4xI2x", 0xA3, 0x0A, 256)
REGISTER, RESERVE, PREEMPT_AND_ABORT = 0, 1, 5
WRITE_EXCLUSIVE_REGISTRANTS_ONLY = 5
LOGICAL_UNIT_RESET, TARGET_WARM_RESET, RESET_OCCURRED = 5, 6, 0x062903


def read_group_states(session, lun):
    """Returns the access states of controllers a and b."""
    data = session.read_data(lun, REPORT_PORT_GROUPS, 256)
    return list(data[4::16])


def list_luns(session):
    data = session.read_data(0, struct.pack(">B5xI2x", 0xA0, 256), 256)
    return list(data[9::8])


def change_reservation(session, action, key, argument_key=0):
    cdb = struct.pack(">BBB2xIx", 0x5F, action, WRITE_EXCLUSIVE_REGISTRANTS_ONLY, 24)
    return session.execute(0, cdb, struct.pack(">QQ8x", key, argument_key))[0]


def test_transfers_respect_the_negotiated_lengths_and_digests(status):
    lengths = {"MaxBurstLength": 8192, "MaxRecvDataSegmentLength": 3001}
    session = log_in(status, "b", HeaderDigest="CRC32C", DataDigest="CRC32C", **lengths)
    session.has_digests = True
    data = os.urandom(40 * 512)
    assert session.write_blocks(0, 3, data) == GOOD
    assert session.read_blocks(0, 3, 40) == data
    pdus = session.received_pdus
    assert [pdu.get_word(44) for pdu in pdus if pdu.opcode == R2T] == [8192, 4096]
    burst = [(3001, 0), (3001, 0), (2190, FINAL)]
    segments = [(len(pdu.data), pdu.header[1] & FINAL) for pdu in pdus if pdu.opcode == DATA_IN]
    assert segments == [*burst, *burst, (3001, 0), (1095, FINAL)]

    write = bytearray(
        session.encode_pdu(COMMAND, 0xA0, 0, 99, 512, make_block_cdb(0x8A, 3, 1), bytes(512))
    )
    write[100] ^= 1
    session.socket.sendall(write)
    with pytest.raises(ConnectionError):
        session.finish_command()
    assert log_in(status, "a").read_blocks(0, 3, 40) == data


def test_miscompare_reports_the_offset_of_the_first_difference(status):
    session = log_in(status, "b")
    block = os.urandom(512)
    assert session.execute(0, make_block_cdb(0x93, 1, 600), block)[0] == GOOD
    for cdb, block_count, offset in [
        (make_block_cdb(0x8F, 1, 600, flags=2), 600, 300_000),
        (make_block_cdb(0x89, 600, 1), 2, 77),
    ]:
        data = bytearray(block_count * block)
        data[offset] ^= 1
        assert session.execute(0, cdb, bytes(data))[0] == MISCOMPARE
        assert int.from_bytes(session.received_pdus[-1].data[5:9]) == offset
    assert session.read_blocks(0, 0, 602) == bytes(512) + 600 * block + bytes(512)


def test_access_states_follow_a_move_and_a_drain(lab, status):
    sessions = [log_in(status, slot) for slot in "ab"]
    assert [read_group_states(session, 0) for session in sessions] == 2 * [
        [OPTIMIZED, NON_OPTIMIZED]
    ]
    expected_paths = [
        {"controller": slot, "protocol": "iscsi", "portal": get_portal(status, slot)}
        for slot in "ab"
    ]
    lab.wait_for_status(lambda latest: latest["hosts"][0]["paths"] == expected_paths, "both paths")

    lab.run_command("volume", "move", "vol1", "b")
    lab.wait_until_balanced()
    for session in sessions:
        assert session.take_attentions(0) == [ACCESS_STATE_CHANGED]
        assert read_group_states(session, 0) == [NON_OPTIMIZED, OPTIMIZED]

    lab.run_command("controller", "drain", "a")

    def is_in_standby():
        sessions[1].take_attentions(0)  # A session that answers no NOP-In is not another path.
        return sessions[0].execute(0, TEST_UNIT_READY)[0] == PORT_IN_STANDBY

    # A drain closes the mirror session once, during which the ports are unavailable.
    lab.wait_for_status(lambda latest: latest["mirror_connected"], "a new mirror session")
    wait_until(is_in_standby, "the standby state")
    assert read_group_states(sessions[0], 0) == [STANDBY, OPTIMIZED]
    assert [session.write_blocks(0, 0, bytes(512)) for session in sessions] == [
        PORT_IN_STANDBY,
        GOOD,
    ]


def test_96_volumes_stay_on_active_paths_while_they_move(lab):
    lun_count = 96
    lab.create(volumes=lun_count, volume_size="1MiB", block_size=512, host_iqn=HOST_IQN)
    session = log_in(lab.wait_until_balanced(), "b")
    blocks = [bytes(512)] * lun_count

    def execute_command(lun, cdb, **options):
        """Repeats a command after the unit attention only: NOT READY would fail a host's path."""
        while (result := session.execute(lun, cdb, **options))[0] == ACCESS_STATE_CHANGED:
            pass
        assert result[0] == GOOD
        return result[1]

    def access_all_luns():
        """Returns how many LUNs are optimized on controller b."""
        optimized_count = 0
        for lun in range(lun_count):
            states = execute_command(lun, REPORT_PORT_GROUPS, data_in_bytes=256)[4::16]
            assert states[0] != TRANSITIONING
            assert states[1] in (OPTIMIZED, NON_OPTIMIZED)
            optimized_count += states[1] == OPTIMIZED
            data = execute_command(lun, make_block_cdb(0x88, 0, 1), data_in_bytes=512)
            assert data == blocks[lun]
            blocks[lun] = os.urandom(512)
            execute_command(lun, make_block_cdb(0x8A, 0, 1), data_out=blocks[lun])
        return optimized_count

    def access_luns_during(run_event, arguments, expected_count):
        with ThreadPoolExecutor() as executor:
            event = executor.submit(run_event, *arguments.split())
            wait_until(
                lambda: access_all_luns() == expected_count and event.done() and event.result(),
                f"{expected_count} optimized LUNs after '{arguments}'",
            )

    assert access_all_luns() == lun_count // 2
    access_luns_during(lab.run_command, "controller drain a", lun_count)
    access_luns_during(lab.run_command, "controller rejoin a", lun_count // 2)
    access_luns_during(lab.inject_fault, "kill a", lun_count)
    access_luns_during(lab.inject_fault, "restart a", lun_count // 2)


def test_rate_limited_write_same_outlasts_the_hold_timeout(lab, status):
    # Each step of 128 KiB waits 131 ms, so the limiter returns it once. The command takes 6 s.
    block, block_count = os.urandom(512), 12_000
    lab.run_command("volume", "limit", "vol1", "--bandwidth=1MB")
    session = log_in(status, "a")
    session.take_attentions(0)
    session.send_command(0, make_block_cdb(0x93, 0, block_count), block)
    assert session.finish_command()[0] == GOOD
    assert session.read_blocks(0, block_count - 1, 2) == block + bytes(512)


def test_resize_and_mapping_changes_reach_a_connected_host(lab, status):
    session = log_in(status, "b")
    assert session.take_attentions(0) == session.take_attentions(1) == []
    lab.run_command("volume", "resize", "vol1", "--size", "3TiB")
    assert session.take_attentions(0) == [CAPACITY_CHANGED]
    last_block = (3 << 40) // 512 - 1
    assert session.read_data(0, make_block_cdb(0x9E, 0, 8, flags=0x10), 8) == last_block.to_bytes(8)
    assert session.read_data(0, b"\x25", 8) == struct.pack(">II", 0xFFFFFFFF, 512)
    assert session.write_blocks(0, last_block, os.urandom(512)) == GOOD

    lab.run_command("volume", "create", "added", "--size", "16MiB")
    assert session.take_attentions(1) == [LUNS_CHANGED]
    assert ASYNC_MESSAGE in [pdu.opcode for pdu in session.received_pdus]
    lab.run_command("host", "unmap", "host1", "vol1", "--force")
    assert session.write_blocks(0, 0, bytes(512)) == LUN_NOT_SUPPORTED
    assert list_luns(session) == [1, 2]


@pytest.mark.parametrize("old_slot, new_slot", ["ab", "ba"])
def test_delayed_write_does_not_overwrite_its_retry(status, old_slot, new_slot):
    old_session, new_session = log_in(status, old_slot), log_in(status, new_slot)
    old_session.take_attentions(0)
    newer_data = os.urandom(512)
    assert new_session.write_blocks(0, 5, newer_data) == GOOD

    old_session.send_command(0, make_block_cdb(0x8A, 5, 1), os.urandom(512))
    assert old_session.receive_pdu().opcode == NOP_IN
    with pytest.raises(ConnectionError):
        while True:
            old_session.receive_pdu()
    assert new_session.read_blocks(0, 5) == newer_data


def test_aborted_write_is_not_executed_when_its_data_arrives(status):
    session = log_in(status, "a")
    session.take_attentions(0)
    data = os.urandom(1024)
    task_tag = session.send_command(0, make_block_cdb(0x8A, 0, 2), data, immediate_bytes=512)
    r2t = session.receive_reply()
    session.send_request(MANAGEMENT_REQUEST | IMMEDIATE, FINAL | 1, argument=task_tag)
    assert session.receive_reply().header[:3] == b"\x22\x80\x00"
    session.answer_r2t(r2t, data)
    assert session.read_blocks(0, 0, 2) == bytes(1024)


@pytest.mark.parametrize("function", [LOGICAL_UNIT_RESET, TARGET_WARM_RESET])
def test_reset_aborts_another_hosts_forwarded_writes(status, function):
    victim, winner = log_in(status, "a"), log_in(status, "b", OTHER_HOST_IQN)
    victim.take_attentions(1)
    data, r2ts = os.urandom(512), []
    for block_index in range(3):
        victim.send_command(1, make_block_cdb(0x8A, block_index, 1), data, immediate_bytes=0)
        r2ts.append(victim.receive_reply())
    winner.send_request(MANAGEMENT_REQUEST | IMMEDIATE, FINAL | function, lun_field=1 << 48)
    assert winner.receive_reply().header[:3] == b"\x22\x80\x00"
    for r2t, expected_outcome in zip(r2ts, [RESET_OCCURRED, BUSY, BUSY], strict=True):
        victim.answer_r2t(r2t, data)
        assert victim.finish_command()[0] == expected_outcome
    assert victim.read_blocks(1, 0, 3) == bytes(3 * 512)


def test_registration_does_not_pass_to_the_next_iqn_of_its_host_entry(lab, status):
    renamed_iqn, read_keys = "iqn.2025-01.example:renamed", struct.pack(">B6xHx", 0x5E, 512)
    for key, iqn in enumerate([HOST_IQN, OTHER_HOST_IQN], start=1):
        assert change_reservation(log_in(status, "a", iqn), REGISTER, 0, key) == GOOD
    lab.run_command("host", "set-iqn", "host1", renamed_iqn, "--force")
    assert log_in(status, "a", renamed_iqn).read_data(0, read_keys, 512)[8:] == (2).to_bytes(8)


def test_preempted_host_stays_fenced_after_a_takeover(lab, status):
    winner, victim = log_in(status, "b"), log_in(status, "a", OTHER_HOST_IQN)
    assert change_reservation(winner, REGISTER, 0, 1) == GOOD
    assert change_reservation(victim, REGISTER, 0, 2) == GOOD
    assert change_reservation(victim, RESERVE, 2) == GOOD
    data = os.urandom(512)
    victim.send_command(0, make_block_cdb(0x8A, 0, 1), data, immediate_bytes=0)
    while (r2t := victim.receive_pdu()).opcode != R2T:
        assert r2t.opcode == NOP_IN

    assert change_reservation(winner, PREEMPT_AND_ABORT, 1, 2) == GOOD
    victim.answer_r2t(r2t, data)
    assert victim.finish_command()[0] == REGISTRATIONS_PREEMPTED

    lab.inject_fault("kill", "a")
    lab.wait_for_status(lambda _: winner.take_attentions(0), "the takeover")
    victim = log_in(status, "b", OTHER_HOST_IQN)
    assert victim.write_blocks(0, 0, data) == RESERVATION_CONFLICT
    assert victim.execute(0, make_block_cdb(0x91, 0, 0))[0] == RESERVATION_CONFLICT
    assert victim.execute(0, TEST_UNIT_READY)[0] == GOOD
    assert victim.read_blocks(0, 0) == bytes(512)
    full_status = victim.read_data(0, struct.pack(">BB5xHx", 0x5E, 3, 512), 512)
    assert struct.unpack_from(">Q4xBB4xH", full_status, 8) == (
        1,
        1,
        WRITE_EXCLUSIVE_REGISTRANTS_ONLY,
        2,
    )
    assert full_status[36:].rstrip(b"\0").decode() == f"{HOST_IQN},i,0x000000000001"
    assert log_in(status, "b").write_blocks(0, 0, data) == GOOD
