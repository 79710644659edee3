"""The commands that operate an array, and its management API, on real processes."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_harness import send_request
from lab_harness import CURRENT_IMAGE, DYAD, run_program

HOST_NQN = "nqn.2025-01.com.example:db1"


def list_volume_names(lab):
    return [volume["name"] for volume in lab.run_json("volume", "list")["volumes"]]


def get_firmware_versions(lab):
    return [controller["firmware"] for controller in lab.get_status()["controllers"]]


def test_new_volume_keeps_its_data_through_a_resize_and_a_move(lab):
    lab.create()
    volume = lab.run_json("volume", "create", "ledger", "--size", "8MiB", "--owner", "b")
    assert (volume["owner"], volume["nsid"], volume["lun"]) == ("b", 5, 4)
    lab.run_command("host", "add", "db1", "--nqn", HOST_NQN)
    assert lab.run_json("host", "map", "db1", "ledger")["volumes"] == ["ledger"]
    write_history = lab.run_job("write", "rw=write bs=64k", "--host-nqn", HOST_NQN)
    # The next volume takes the adjacent space, so the resize adds a second extent.
    lab.run_command("volume", "create", "next", "--size", "1MiB", "--block-size", "512")

    assert lab.run_json("volume", "resize", "ledger", "--size", "32MiB")["size_bytes"] == 32 << 20
    assert lab.run_json("volume", "move", "ledger", "a")["owner"] == "a"

    read_history = lab.run_job("read", "rw=read bs=64k size=32m", "--host-nqn", HOST_NQN)
    run_program(DYAD, "check", write_history, read_history)


def test_mapped_volume_is_deleted_only_after_unmap_or_with_force(lab):
    lab.create()
    lab.run_command("host", "add", "db1", "--nqn", HOST_NQN)
    lab.run_command("host", "map", "db1", "vol1", "vol2", "vol3")
    lab.expect_failure("mapped to host 'db1'", "volume", "delete", "vol1")

    lab.run_command("host", "unmap", "db1", "vol1")
    lab.run_command("volume", "delete", "vol1")
    lab.run_command("volume", "delete", "vol2", "--force")

    assert list_volume_names(lab) == ["vol3", "vol4"]
    assert lab.run_command("host", "list").stdout.split()[-1] == "vol3"
    lab.run_command("host", "remove", "db1")
    assert lab.run_json("host", "list") == {"hosts": []}


def test_bad_command_names_its_cause_and_changes_nothing(lab, tmp_path):
    def list_objects():
        # The space figures are measured some time after a volume's creation.
        volumes = [
            volume | {"used_bytes": 0, "snapshot_bytes": 0}
            for volume in lab.run_json("volume", "list")["volumes"]
        ]
        return volumes, lab.run_json("host", "list")

    lab.create(host_nqn=HOST_NQN)
    objects = list_objects()
    expected_errors = {
        "volume": "a subcommand is required",
        "volume make v": "unexpected argument 'make'",
        "volume create v": "--size is required",
        "volume create v --size large": "invalid size 'large'",
        "volume create v --size 65TiB": "at most 64 TiB",
        "volume create v --size 1GiB --block-size 1024": "invalid block size 1024",
        "volume create ../v --size 1GiB": "invalid volume name '../v'",
        "volume create vol1 --size 1GiB": "volume 'vol1' already exists",
        "volume resize vol1 --size 1MiB": "cannot shrink",
        "volume move vol1 c": "invalid controller slot 'c'",
        "volume delete vol9": "volume 'vol9' does not exist",
        "host add db1 --nqn db1": "invalid nqn 'db1'",
        f"host add db1 --nqn {HOST_NQN}": "already belongs to host 'host1'",
        "host map db9 vol1": "host 'db9' does not exist",
        "host unmap host1": "volume names or --all",
        "host unmap host1 vol1 vol9": "volume 'vol9' does not exist",
        "controller drain both": "invalid controller slot 'both'",
        "upgrade start missing.img": "cannot open missing.img",
        "upgrade rollback": "no upgrade to roll back",
        "upgrade pause": "no upgrade or rollback is in progress",
    }
    for command, expected_text in expected_errors.items():
        lab.expect_failure(expected_text, *command.split())
    truncated_image = tmp_path / "truncated.img"
    truncated_image.write_bytes(CURRENT_IMAGE.read_bytes()[:-1])
    lab.expect_failure("image", "upgrade", "start", truncated_image)

    assert list_objects() == objects
    assert lab.run_json("upgrade", "status")["phase"] == "none"


def test_drained_controller_can_be_replaced_with_no_single_copy_data(lab):
    lab.create()
    write_history = lab.run_job("write", "rw=write bs=64k size=16m")

    assert lab.run_json("controller", "drain", "a")["safe_to_remove"]
    lab.expect_failure("controller a is drained", "controller", "drain", "b")
    lab.expect_failure("it is drained", "volume", "move", "vol1", "a")
    lab.inject_fault("kill", "a")
    status = lab.get_status()
    assert (status["state"], status["single_copy_bytes"]) == ("solo", 0)
    assert {volume["owner"] for volume in status["volumes"]} == {"b"}

    lab.inject_fault("replace", "a")
    lab.wait_for_status(lambda status: status["controllers"][0]["serving"], "the replacement")
    lab.run_command("controller", "rejoin", "a")
    assert lab.get_status()["state"] == "redundant"
    run_program(DYAD, "check", write_history, lab.run_job("read", "rw=read bs=64k"))


@pytest.mark.timing
def test_commands_work_while_a_controller_is_paused(lab):
    lab.create()
    lab.inject_fault("pause", "a")

    assert lab.run_json("volume", "create", "ledger", "--size", "1GB")["owner"] == "b"

    assert "Controller a is offline" in lab.wait_for_state("solo")["cause"]
    assert "remedy: Restart or replace controller a" in lab.run_command("status").stdout
    lab.expect_failure("controller a is offline", "controller", "drain", "b")


def test_status_prints_a_document_and_fails_when_no_controller_answers(lab):
    lab.create()
    lab.inject_fault("kill", "both")

    status = json.loads(lab.expect_failure("cannot reach the array", "status", "--json").stdout)

    assert status["state"] == "offline"
    assert [controller["online"] for controller in status["controllers"]] == [False, False]


def test_change_is_refused_while_the_enclosure_is_down(lab):
    lab.create()
    lab.inject_fault("kill", "enclosure")
    assert "cannot reach the enclosure" in lab.wait_for_state("offline")["cause"]

    lab.expect_failure("nothing was changed", "volume", "delete", "vol1")

    lab.inject_fault("restart", "enclosure")
    lab.wait_until_balanced()
    assert "vol1" in list_volume_names(lab)


def test_concurrent_changes_are_each_applied_once_across_a_takeover(lab):
    lab.create()
    names = [f"new{index:02}" for index in range(40)]

    with ThreadPoolExecutor(4) as pool:
        results = pool.map(lambda name: lab.run_json("volume", "create", name, "--size=1M"), names)
        lab.wait_for_status(lambda status: len(status["volumes"]) >= 8, "the first changes")
        lab.inject_fault("kill", "a")
        assert sorted(volume["nsid"] for volume in results) == list(range(5, 45))

    assert sorted(list_volume_names(lab)[4:]) == names


def test_partner_recognizes_a_request_id_after_a_takeover(lab):
    lab.create()
    request = ("POST", "/v1/volumes", {"name": "ledger", "size_bytes": 4096})
    assert send_request(lab, "a", *request, {"Authorization": "Bearer wrong"})[0] == 401
    assert send_request(lab, "a", *request, {"Idempotency-Key": "1"})[0] == 200
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")

    assert send_request(lab, "b", *request, {"Idempotency-Key": "1"})[1]["id"] == 5
    assert send_request(lab, "b", *request, {"Idempotency-Key": "2"})[0] == 409


def test_upgrade_can_be_paused_resumed_activated_and_rolled_back(lab):
    lab.create(firmware="previous")
    old_version = get_firmware_versions(lab)[0]
    new_version = lab.run_json("upgrade", "check", CURRENT_IMAGE)["image"]["version"]
    assert new_version != old_version

    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--controller", "b", "--wait")
    assert get_firmware_versions(lab) == [old_version, new_version]
    lab.expect_failure("same firmware", "upgrade", "activate")

    upgrade = lab.run_json("upgrade", "start", CURRENT_IMAGE, "--pause-at", "restart", "--wait")
    assert (upgrade["paused"], upgrade["step"], upgrade["controller"]) == (True, "restart", "a")
    lab.run_command("upgrade", "resume")
    assert lab.run_json("upgrade", "start", CURRENT_IMAGE, "--wait")["phase"] == "complete"
    assert not lab.run_json("upgrade", "activate")["on_trial"]

    lab.run_command("upgrade", "rollback", "--wait")
    assert get_firmware_versions(lab) == [old_version, old_version]


def test_status_shows_the_iqn_and_the_iscsi_portals(lab):
    lab.create()
    status = lab.get_status()
    first, second = (",".join(entry["iscsi_portals"]) for entry in status["controllers"])
    expected = f"iqn: {status['iqn']}\n    iscsi: a at {first}; b at {second}\n"
    assert expected in lab.run_command("status").stdout
