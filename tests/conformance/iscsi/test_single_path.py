"""Sessions without a multipath layer: they get no path error, and keep their identities."""

import os
from concurrent.futures import ThreadPoolExecutor

from conformance.iscsi.client import (
    GOOD,
    HOST_IQN,
    NOP_IN,
    R2T,
    Session,
    complete_login,
    get_portal,
    log_in,
    make_block_cdb,
)
from conformance.iscsi.test_commands import (
    NON_OPTIMIZED,
    REGISTER,
    RESERVE,
    change_reservation,
    list_luns,
    read_group_states,
)
from lab_harness import wait_until

UNIT_ATTENTION = 6


def execute_strictly(session, cdb, data_out):
    """Returns the outcome. Repeats the command only after a unit attention."""
    while True:
        session.send_command(0, cdb, data_out)
        if (outcome := session.finish_command(data_out)[0]) >> 16 != UNIT_ATTENTION:
            return outcome


def test_drain_fails_no_write_of_a_session_without_alua(lab, status):
    sessions = [log_in(status, slot) for slot in "ab"]
    lab.wait_for_status(lambda latest: len(latest["hosts"][0]["paths"]) == 2, "both paths")
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(lab.run_command, "controller", "drain", "a")
        is_drained = False
        while not is_drained:
            is_drained, data = drain.done(), os.urandom(512)
            assert execute_strictly(sessions[0], make_block_cdb(0x8A, 0, 1), data) == GOOD
        drain.result()
    sessions[1].take_attentions(0)
    assert sessions[1].read_blocks(0, 0) == data


def test_drained_port_stays_active_for_a_host_without_another_path(lab, status):
    session = log_in(status, "a")
    read_group_states(session, 0)
    lab.run_command("controller", "drain", "a", "--force")

    def is_write_served():
        return execute_strictly(session, make_block_cdb(0x8A, 0, 1), bytes(512)) == GOOD

    wait_until(is_write_served, "a write through the drained controller")
    assert read_group_states(session, 0)[0] == NON_OPTIMIZED


def test_remaining_portal_keeps_its_reservation(lab, status):
    portal = get_portal(status, "a", 1)
    session = complete_login(Session(portal), status)
    assert change_reservation(session, REGISTER, 0, 7) == GOOD
    assert change_reservation(session, RESERVE, 7) == GOOD
    lab.run_command("controller", "set-iscsi-portals", "a", portal)
    assert session.write_blocks(0, 0, bytes(512)) == GOOD
    assert complete_login(Session(portal), status).write_blocks(0, 0, bytes(512)) == GOOD


def test_host_options_apply_to_any_spelling_of_its_name(lab, status):
    lab.run_command("host", "unmap", "host1", "--all")
    lab.expect_failure("had another volume at LUN 0", "host", "map", "host1", "vol2", "--lun", "0")
    lab.run_command("host", "map", "host1", "vol2", "--lun", "0", "--force")
    lab.run_command("host", "map", "host1", "vol1", "--lun", "9")
    assert lab.run_json("host", "luns", "host1") == {"vol1": 9, "vol2": 0}
    for delay, expected_seconds in [("none", "0"), ("default", "2")]:
        lab.run_command("host", "set-relogin-delay", "host1", delay)
        session = log_in(status, "a", HOST_IQN.upper(), DefaultTime2Wait=2)
        assert ("DefaultTime2Wait", expected_seconds) in session.received_pdus[0].list_keys()
    assert list_luns(session) == [0, 9]
    data = os.urandom(512)
    assert session.write_blocks(9, 0, data) == GOOD
    assert log_in(status, "b", status["hosts"][1]["iqn"]).read_blocks(0, 0) == data


def test_liveness_ping_follows_the_data_of_outstanding_r2ts(status):
    """libiscsi 1.19 drops its session if a NOP-In arrives while it has Data-Out PDUs to send."""
    session, other_session = log_in(status, "a"), log_in(status, "b")
    session.take_attentions(0)
    assert other_session.write_blocks(0, 0, bytes(512)) == GOOD
    data = os.urandom(512)
    session.send_command(0, make_block_cdb(0x8A, 64, 1), data, immediate_bytes=0)
    assert (r2t := session.receive_reply()).opcode == R2T
    session.received_pdus.clear()
    session.send_command(0, make_block_cdb(0x8A, 0, 1), data)  # It overlaps, and needs a proof.
    for _ in range(3):
        session.read_blocks(0, 128)
    assert NOP_IN not in [pdu.opcode for pdu in session.received_pdus]
    session.answer_r2t(r2t, data)
    assert [session.finish_command()[0] for _ in range(2)] == [GOOD, GOOD]
    assert NOP_IN in [pdu.opcode for pdu in session.received_pdus]
