"""Tokens, certificates, the array secret and the audit log, on real processes."""

import shutil
import uuid

import pytest

from access_harness import copy_profile, create_client
from api_harness import read_token, send_request
from lab_harness import (
    DYAD,
    run_program,
    wait_until,
)

HOST_NQN = "nqn.2025-01.com.example:db1"
LIGHT_LOAD = ("load", "rw=randrw rate_iops=200", f"--host-nqn={HOST_NQN}")
PROVISIONING_PATHS = {
    "/v1/configuration",
    "/v1/host-groups",
    "/v1/host-groups/*/add",
    "/v1/host-groups/*/map",
    "/v1/hosts",
    "/v1/hosts/*/map",
    "/v1/schedules",
    "/v1/snapshots",
    "/v1/volumes",
    "/v1/volumes/*/clone",
    "/v1/volumes/*/limits",
    "/v1/volumes/*/resize",
}


def get_ping_statuses(client):
    return [send_request(client, slot, "GET", "/v1/ping")[0] for slot in "ab"]


def list_audit_entries(lab):
    return lab.run_json("audit")["entries"]


def wait_for_log_text(lab, expected_text):
    """Returns all logs, once they contain expected_text."""

    def read_logs():
        logs = "".join(path.read_text() for path in lab.directory.glob("*.log"))
        return expected_text in logs and logs

    return wait_until(read_logs, f"'{expected_text}' in a log")


def test_read_only_token_is_refused_on_every_change_route(lab):
    lab.create()
    client = create_client(lab, "metrics", "--read-only")
    assert client.get_status()["state"] == "redundant"
    routes = send_request(client, "b", "GET", "/v1/routes")[1]["routes"]
    for route in routes:
        status, _ = send_request(client, "b", route["method"], route["path"].replace("*", "a"))
        assert (status == 403) == (route["method"] != "GET"), route
    assert len(list_audit_entries(lab)) == 1
    wait_for_log_text(lab, "token=metrics client=127.0.0.1 outcome=PERMISSION_DENIED")


def test_provisioner_provisions_but_neither_destroys_nor_gains_rights(lab):
    lab.create(format_level=4)
    client = create_client(lab, "automation", "--role", "provisioner")
    client.run_command("volume", "create", "ledger", "--size", "1MiB")
    client.run_command("volume", "resize", "ledger", "--size", "2MiB")
    client.run_command("host", "add", "db1", "--nqn", HOST_NQN)
    client.run_command("host", "map", "db1", "ledger")
    client.expect_failure("--force needs the role admin", "host", "map", "db1", "ledger", "--force")
    client.run_command("volume", "clone", "ledger", "copy")
    locked_flags = ("--retain", "1h", "--locked")
    client.expect_failure("--locked needs", "snapshot", "create", "s", "ledger", *locked_flags)

    for route in send_request(client, "b", "GET", "/v1/routes")[1]["routes"]:
        method, path = route["method"], route["path"]
        status, _ = send_request(client, "b", method, path.replace("*", "missing"))
        if method != "GET":
            assert (status != 403) == (method == "POST" and path in PROVISIONING_PATHS), route


def test_both_controllers_refuse_a_token_after_its_expiry(lab):
    lab.create(format_level=4)
    lasting_client = create_client(lab, "lasting", "--expires", "90d")
    lasting_client.run_command("token", "rotate")
    brief_client = create_client(lab, "brief", "--role", "read-only", "--expires", "1s")
    wait_until(lambda: get_ping_statuses(brief_client) == [401, 401], "the token to expire")
    brief_client.expect_failure("token 'brief' expired at", "volume", "list")
    tokens = lasting_client.run_json("token", "list")["tokens"]
    assert [(bool(token["expires"]), token["expired"]) for token in tokens] == [
        (False, False),
        (True, False),
        (True, True),
    ]


def test_limited_tokens_need_format_level_4(lab, tmp_path):
    lab.create(format_level=3)
    token_path = tmp_path / "x.token"
    for flags in (("--role", "provisioner"), ("--expires", "1h")):
        lab.expect_failure("format level 4", "token", "create", "x", "--output", token_path, *flags)
    assert not token_path.exists()


def test_rotated_and_revoked_tokens_are_refused_by_both_controllers(lab):
    lab.create()
    operator = create_client(lab, "operator")
    old_administrator = copy_profile(lab, "old")
    lab.run_command("token", "rotate")
    assert get_ping_statuses(old_administrator) == [401, 401]
    assert get_ping_statuses(lab) == get_ping_statuses(operator) == [200, 200]

    operator.expect_failure("not revoked", "token", "revoke", "admin")
    lab.expect_failure(
        "already exists", "token", "create", "x", "--output", lab.directory / "token"
    )
    lab.run_command("token", "revoke", "operator")
    assert get_ping_statuses(operator) == [401, 401]


def test_interrupted_token_rotation_is_completed_by_repeating_it(lab):
    lab.create()
    client = copy_profile(lab, "client")
    lab.run_command("token", "rotate")
    shutil.copy(lab.directory / "token", client.directory / "token.next")
    client.run_command("token", "rotate")
    assert read_token(client) == read_token(lab)


def test_array_secret_replaces_a_lost_token(lab):
    lab.create()
    token_path = lab.directory / "token"
    token_path.unlink()
    run_program(
        DYAD, "node", "reset-token", "--config", lab.directory / "a.toml", "--output", token_path
    )
    wait_until(lambda: get_ping_statuses(lab) == [200, 200], "both controllers to accept the token")
    assert list_audit_entries(lab)[-1]["request"] == "dyad node reset-token"


def test_certificate_rotation_keeps_only_clients_that_fetched_the_staged_certificate(lab):
    lab.create(host_nqn=HOST_NQN)
    prepared_client = create_client(lab, "prepared", "--read-only")
    outdated_client = copy_profile(lab, "outdated")
    with lab.run_load(*LIGHT_LOAD):
        lab.run_command("certificate", "stage")
        prepared_client.run_command("certificate", "fetch")
        lab.run_command("certificate", "stage")
        outdated_client.expect_failure("lacks the staged certificate", "certificate", "commit")
        lab.run_command("certificate", "commit")
    assert get_ping_statuses(lab) == get_ping_statuses(prepared_client) == [200, 200]
    assert prepared_client.get_status()["takeover_count"] == 0
    outdated_client.expect_failure("certificate is not the profile's", "volume", "list")


def test_links_reconnect_in_every_step_of_a_secret_rotation(lab):
    lab.create(host_nqn=HOST_NQN)
    lab.stop()
    for node in ("a", "b", "enclosure"):
        shutil.copy(lab.directory / "secret", lab.directory / f"{node}.secret")
        path = lab.directory / f"{node}.toml"
        path.write_text(path.read_text().replace('"secret"', f'"{node}.secret"'))
    lab.start()
    new_path = lab.directory / "new-secret"
    new_path.touch(0o600)
    new_path.write_text(uuid.uuid4().hex)

    def run_step(step, node, secret_path=new_path, check=True):
        config_flag = f"--config={lab.directory}/{node}.toml"
        return run_program(DYAD, "node", step, secret_path, config_flag, check=check)

    with lab.run_load(*LIGHT_LOAD) as history:
        run_step("stage-secret", "enclosure")
        run_step("stage-secret", "a")
        assert "controller b" in run_step("commit-secret", "enclosure", check=False).stderr
        run_step("stage-secret", "b")
        for node, restarted_node in [("enclosure", "enclosure"), ("b", "a"), ("a", "b")]:
            run_step("commit-secret", node)
            lab.inject_fault("restart", restarted_node)
            lab.wait_until_balanced()
            lab.wait_for_writes(20)
    run_program(DYAD, "check", history)
    old_secret_result = run_step("commit-secret", "a", lab.directory / "secret", check=False)
    assert "different array secret" in old_secret_result.stderr


def test_secret_rotation_overwrites_the_files_that_it_frees(lab):
    lab.create()
    if run_program("stat", "--file-system", "--format=%T", lab.directory).stdout == "tmpfs\n":
        pytest.skip("the lab's directory is not on a disk")
    new_path = lab.directory / "new-secret"
    new_path.touch(0o600)
    new_path.write_text(uuid.uuid4().hex)
    config_flag = f"--config={lab.directory}/a.toml"
    run_program(DYAD, "node", "stage-secret", new_path, config_flag)
    secret_path, staged_path = lab.directory / "secret", lab.directory / "secret.next"
    with secret_path.open("rb") as secret_file, staged_path.open("rb") as staged_file:
        run_program(DYAD, "node", "commit-secret", new_path, config_flag)
        assert set(secret_file.read()) == set(staged_file.read()) == {0}
    assert secret_path.read_text() == new_path.read_text()


def test_change_retried_across_a_takeover_is_applied_and_audited_once(lab):
    lab.create()
    operator = create_client(lab, "operator")
    body = {"name": "ledger", "size_bytes": 4096}
    request = ("POST", "/v1/volumes", body, {"Idempotency-Key": "1"})
    assert send_request(operator, "a", *request)[0] == 200
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    assert send_request(operator, "b", *request)[0] == 200

    assert [(entry["token"], entry["request"]) for entry in list_audit_entries(lab)] == [
        ("admin", "POST /v1/tokens name=operator read_only=false"),
        ("operator", "POST /v1/volumes name=ledger size_bytes=4096"),
    ]


def test_logs_have_no_secrets_and_no_lines_from_a_client(lab):
    lab.create()
    operator = create_client(lab, "operator")
    body = {"name": "x\nforged", "read_only": True, "secret_sha256": "c" * 64}
    assert send_request(operator, "a", "POST", "/v1/tokens", body)[0] == 400
    logs = wait_for_log_text(lab, "name=x\\nforged")
    for secret in (read_token(lab), read_token(operator), "c" * 64, "PRIVATE KEY"):
        assert secret not in logs
