"""Discovery, access control, CHAP and the configuration of iSCSI."""

import base64
import contextlib
import hashlib
import os
import secrets
from concurrent.futures import ThreadPoolExecutor

import pytest

from conformance.iscsi.client import (
    FINAL,
    GOOD,
    HOST_IQN,
    OPERATIONAL_TO_FULL_FEATURE,
    REJECT,
    SECURITY_TO_OPERATIONAL,
    TEST_UNIT_READY,
    TEXT_REQUEST,
    Session,
    complete_login,
    get_portal,
    get_url,
    log_in,
)
from lab_harness import run_program, wait_until

AUTHENTICATION_FAILURE, AUTHORIZATION_FAILURE, TARGET_NOT_FOUND = 0x201, 0x202, 0x203
SERVICE_UNAVAILABLE = 0x301


@pytest.fixture
def secret_paths(lab, status, tmp_path):
    """Sets mutual CHAP for the first host, and returns the files of its and the array's secret."""
    paths = [tmp_path / "host.secret", tmp_path / "array.secret"]
    for path in paths:
        path.touch(mode=0o600)
        path.write_text(secrets.token_hex(8))
    lab.run_command(
        *("host", "set-chap", "host1", "--user=db", "--secret-file", paths[0]),
        *("--mutual-user=array", "--mutual-secret-file", paths[1]),
    )
    return paths


def request_challenge(status, algorithms):
    session = Session(get_portal(status, "b"))
    session.exchange_login(
        0, InitiatorName=HOST_IQN, TargetName=status["iqn"], AuthMethod="None,CHAP"
    )
    return session, dict(session.exchange_login(0, CHAP_A=algorithms).list_keys())


def compute_response(digest_name, keys, secret_path):
    message = bytes([int(keys["CHAP_I"])]) + secret_path.read_bytes()
    return hashlib.new(digest_name, message + bytes.fromhex(keys["CHAP_C"][2:])).digest()


def test_discovery_lists_all_portals_and_executes_no_command(status):
    session = log_in(status, "b", SessionType="Discovery")
    session.send_request(TEXT_REQUEST, FINAL, data=b"SendTargets=All\0")
    portals = [get_portal(status, slot, index) for slot in "ab" for index in (0, 1)]
    assert session.receive_pdu().list_keys() == [
        ("TargetName", status["iqn"]),
        *(
            ("TargetAddress", f"{portal},{tag}")
            for portal, tag in zip(portals, "1324", strict=True)
        ),
    ]
    session.send_command(0, TEST_UNIT_READY)
    assert session.receive_pdu().opcode == REJECT


def test_unknown_host_and_unknown_target_are_refused(status):
    for host_iqn, target_iqn, expected_status in [
        ("iqn.2025-01.example:unknown", status["iqn"], AUTHORIZATION_FAILURE),
        (HOST_IQN, "iqn.2025-01.example:unknown", TARGET_NOT_FOUND),
    ]:
        response = Session(get_portal(status, "a")).exchange_login(
            OPERATIONAL_TO_FULL_FEATURE, InitiatorName=host_iqn, TargetName=target_iqn
        )
        assert response.login_status == expected_status


def test_session_ends_on_reinstatement_and_on_a_new_iqn(lab, status):
    replaced_session, session = log_in(status, "a"), log_in(status, "a")
    with pytest.raises(ConnectionError):
        replaced_session.finish_command()
    assert session.execute(0, TEST_UNIT_READY)[0] == GOOD
    lab.run_command("host", "set-iqn", "host1", "iqn.2025-01.example:renamed", "--force")
    with pytest.raises(ConnectionError):
        session.execute(0, TEST_UNIT_READY)


def test_mutual_chap_works_with_each_algorithm(status, secret_paths):
    for number, digest_name in {5: "md5", 6: "sha1", 7: "sha256", 8: "sha3_256"}.items():
        session, keys = request_challenge(status, f"99,{number}")
        proof = base64.b64encode(compute_response(digest_name, keys, secret_paths[0])).decode()
        challenge = {"CHAP_I": "7", "CHAP_C": "0x" + secrets.token_hex(16)}
        response = session.exchange_login(
            SECURITY_TO_OPERATIONAL, CHAP_N="db", CHAP_R=f"0b{proof}", **challenge
        )
        expected_proof = compute_response(digest_name, challenge, secret_paths[1]).hex()
        assert dict(response.list_keys()) == {"CHAP_N": "array", "CHAP_R": f"0x{expected_proof}"}
        assert response.header[1] == SECURITY_TO_OPERATIONAL


def test_login_without_valid_chap_is_refused(status, secret_paths):
    names = {"InitiatorName": HOST_IQN, "TargetName": status["iqn"]}
    portal = get_portal(status, "a")
    responses = [
        Session(portal).exchange_login(OPERATIONAL_TO_FULL_FEATURE, **names),
        Session(portal).exchange_login(SECURITY_TO_OPERATIONAL, AuthMethod="None", **names),
    ]
    for wrong_key in ["CHAP_N", "CHAP_R", "CHAP_C"]:
        session, keys = request_challenge(status, "5")
        proof = compute_response("md5", keys, secret_paths[0]).hex()
        answer = {"CHAP_N": "db", "CHAP_R": f"0x{proof}", "CHAP_I": "1", "CHAP_C": "0x1234"}
        answer[wrong_key] = keys["CHAP_C"]
        responses.append(session.exchange_login(SECURITY_TO_OPERATIONAL, **answer))
    assert [response.login_status for response in responses] == 5 * [AUTHENTICATION_FAILURE]
    assert not Session(portal).exchange_login(SECURITY_TO_OPERATIONAL, **names).header[1] & FINAL


def test_libiscsi_logs_in_with_mutual_chap_and_no_output_has_a_secret(lab, status, secret_paths):
    host_secret, array_secret = (path.read_text() for path in secret_paths)
    environment = os.environ | {
        "LIBISCSI_CHAP_USERNAME": "db",
        "LIBISCSI_CHAP_PASSWORD": host_secret,
        "LIBISCSI_CHAP_TARGET_USERNAME": "array",
        "LIBISCSI_CHAP_TARGET_PASSWORD": array_secret,
    }
    command = ["iscsi-inq", "-i", HOST_IQN, get_url(status, "a")]
    assert "DYAD" in run_program(*command, env=environment).stdout
    assert run_program(*command, check=False).returncode != 0

    outputs = [lab.run_command(*words, "--json").stdout for words in (["status"], ["host", "list"])]
    outputs += [path.read_text() for path in lab.directory.rglob("*.log")]
    assert not [text for text in outputs if host_secret in text or array_secret in text]
    lab.run_command("host", "clear-chap", "host1")
    run_program(*command)


def test_one_secret_for_both_directions_is_refused(lab, secret_paths):
    arguments = ["host", "set-chap", "host2", "--user=db", "--secret-file", secret_paths[1]]
    assert "must differ" in lab.run_command(*arguments, check=False).stderr


def test_chap_secret_needs_12_characters(lab, secret_paths):
    arguments = ["host", "set-chap", "host2", "--user=db", "--secret-file", secret_paths[0]]
    secret_paths[0].write_text("x" * 11)
    assert "at least 12" in lab.run_command(*arguments, check=False).stderr
    secret_paths[0].write_text("x" * 12)
    lab.run_command(*arguments)


def test_restarting_controller_refuses_connections_until_it_serves_them(lab, status):
    def try_connect():
        with contextlib.suppress(ConnectionRefusedError):
            return Session(get_portal(status, "a"))

    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    wait_until(lambda: not try_connect(), "a refused connection")
    with ThreadPoolExecutor() as executor:
        restart = executor.submit(lab.inject_fault, "restart", "a")
        session = wait_until(try_connect, "an accepted connection")
        complete_login(session, status)
        restart.result()


def test_portals_change_online(lab, status):
    lab.run_command("controller", "set-iscsi-portals", "a", "--none")
    with pytest.raises(ConnectionError):
        log_in(status, "a")
    lab.run_command("controller", "set-iscsi-portals", "a", get_portal(status, "a"))
    assert log_in(status, "a").read_blocks(0, 0) == bytes(512)


def test_login_at_a_portal_that_has_left_may_be_retried(lab, status):
    session = Session(get_portal(status, "a"))
    names = {"InitiatorName": HOST_IQN, "TargetName": status["iqn"]}
    session.exchange_login(SECURITY_TO_OPERATIONAL, AuthMethod="None", **names)
    lab.run_command("controller", "set-iscsi-portals", "a", "--none")
    assert session.exchange_login(OPERATIONAL_TO_FULL_FEATURE).login_status == SERVICE_UNAVAILABLE


def test_iscsi_begins_at_activation(lab):
    lab.create(volumes=1, block_size=512, format_level=1)
    add_host = ["host", "add", "db1", "--iqn", HOST_IQN]
    assert "upgrade activate" in lab.run_command(*add_host, check=False).stderr
    with pytest.raises(ConnectionError):
        log_in(lab.get_status(), "a")

    lab.run_command("upgrade", "activate")
    lab.run_command(*add_host)
    lab.run_command("host", "map", "db1", "--all")
    assert log_in(lab.get_status(), "a").write_blocks(0, 0, os.urandom(512)) == GOOD
