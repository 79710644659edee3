"""Commands that would harm a connected host, and tokens that change during a request."""

import json
import subprocess
from contextlib import closing

import pytest

from api_harness import open_connection, send_request
from conformance.iscsi.client import HOST_IQN, log_in
from firmware_images import pack_image
from lab_harness import CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE, wait_until


def connect_host(lab, slot):
    """Returns an iSCSI session, once both controllers know its path."""
    session = log_in(lab.get_status(), slot)

    def knows_path(reporting_slot):
        _, host = send_request(lab, reporting_slot, "GET", "/v1/hosts/host1")
        return slot in [path["controller"] for path in host["paths"]]

    wait_until(lambda: knows_path("a") and knows_path("b"), f"a path to controller {slot}")
    return session


def test_connected_host_loses_a_volume_only_with_force(lab):
    lab.create(host_iqn=HOST_IQN)
    _session = connect_host(lab, "b")
    for arguments in ("unmap host1 vol1", "unmap host1 --all", "remove host1"):
        lab.expect_failure("may be using volume 'vol1'", "host", *arguments.split())
    assert send_request(lab, "b", "DELETE", "/v1/hosts/host1")[0] == 409
    assert lab.run_json("host", "list")["hosts"][0]["all_volumes"]

    host = lab.run_json("host", "unmap", "host1", "vol1", "--force")
    assert host["volumes"] == ["vol2", "vol3", "vol4"]
    lab.run_command("host", "unmap", "host1", "vol1")
    body = {"all_volumes": True, "force": True}
    assert send_request(lab, "b", "POST", "/v1/hosts/host1/unmap", body)[0] == 200
    lab.run_command("host", "remove", "host1")


def test_retry_succeeds_after_the_deletion_of_its_object(lab):
    lab.create()
    for path, fields, action, action_fields in [
        ("/v1/volumes", {"size_bytes": 4096}, "resize", {"size_bytes": 8192}),
        ("/v1/hosts", {"iqn": HOST_IQN}, "map", {"all_volumes": True}),
    ]:
        changes = [
            (path, {"name": "temporary", **fields}),
            (f"{path}/temporary/{action}", action_fields),
        ]
        headers = {"Idempotency-Key": "key"}
        for change in changes:
            assert send_request(lab, "a", "POST", *change, headers)[0] == 200
        assert send_request(lab, "a", "DELETE", f"{path}/temporary")[0] == 200
        deletion_reply = (200, {"name": "temporary", "deleted": True})
        for change in changes:
            assert send_request(lab, "b", "POST", *change, headers) == deletion_reply
        assert send_request(lab, "b", "POST", *changes[1])[0] == 404


@pytest.mark.parametrize("image", [CURRENT_IMAGE, PREVIOUS_IMAGE], ids=lambda image: image.stem)
def test_load_generator_removes_its_temporary_host(lab, image):
    lab.create(firmware=image)
    with lab.run_load("load", "rw=randwrite rate_iops=200"):
        lab.wait_for_writes(20)
    assert lab.get_status()["hosts"] == []


def test_drain_takes_the_last_path_of_a_host_only_with_force(lab):
    lab.create(host_iqn=HOST_IQN)
    sessions = [connect_host(lab, "b")]
    expected_error = "last path of 1 host(s), such as 'host1'"
    lab.expect_failure(expected_error, "controller", "drain", "b", "--timeout=0s")
    assert lab.run_json("controller", "drain", "b", "--force")["safe_to_remove"]
    lab.run_command("controller", "rejoin", "b")

    sessions += [connect_host(lab, slot) for slot in "ab"]
    assert lab.run_json("controller", "drain", "b")["safe_to_remove"]


@pytest.mark.parametrize("route", ["DELETE /v1/volumes/vol1", "POST /v1/upgrade/check"])
def test_token_that_is_revoked_before_the_body_arrives_changes_nothing(lab, tmp_path, route):
    lab.create()
    image_paths = set(lab.directory.rglob("*.img"))
    token_path = tmp_path / "alice.token"
    lab.run_command("token", "create", "alice", "--output", token_path)
    body = pack_image(tmp_path).read_bytes() if "upgrade" in route else b'{"force": true}'
    with closing(open_connection(lab, "a")) as connection:
        connection.putrequest(*route.split())
        connection.putheader("Authorization", f"Bearer {token_path.read_text()}")
        connection.putheader("Content-Length", len(body))
        connection.endheaders(body[:-1])
        lab.run_command("token", "revoke", "alice")
        connection.send(body[-1:])
        assert connection.getresponse().status == 401
    assert len(lab.get_status()["volumes"]) == 4
    assert set(lab.directory.rglob("*.img")) == image_paths


@pytest.mark.timing
def test_isolated_controller_neither_accepts_a_revoked_token_nor_refuses_a_new_one(lab, tmp_path):
    lab.create(link_faults=True)
    token_path = tmp_path / "alice.token"
    lab.run_command("token", "create", "alice", "--output", token_path)
    headers = {"Authorization": f"Bearer {token_path.read_text()}"}
    assert send_request(lab, "b", "GET", "/v1/hosts", headers=headers)[0] == 200
    for link in ("enclosure-b", "mirror"):
        lab.inject_fault("cut", link)
    lab.wait_for_state("solo")
    lab.run_command("token", "revoke", "alice")
    assert send_request(lab, "b", "GET", "/v1/hosts", headers=headers)[0] == 503
    lab.run_command("token", "rotate")
    assert send_request(lab, "b", "GET", "/v1/hosts")[0] == 503


def test_refused_token_is_logged_without_its_value(lab):
    lab.create()
    send_request(lab, "a", "GET", "/v1/status", headers={"Authorization": "Bearer wrong-token"})
    log_path = lab.directory / "a.log"
    wait_until(lambda: "outcome=UNAUTHENTICATED" in log_path.read_text(), "the audit line")
    assert "wrong-token" not in log_path.read_text()


def test_running_command_continues_through_a_token_rotation(lab):
    lab.create()
    command = [DYAD, "--array", lab.directory, "events", "--follow", "--json"]
    with subprocess.Popen(["timeout", "60", *command], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            lab.run_command("token", "rotate")
            lab.run_command("volume", "move", "vol1", "b")
            lab.run_command("controller", "drain", "a")
            assert any(json.loads(line)["kind"] == "drain" for line in process.stdout)
        finally:
            process.terminate()
