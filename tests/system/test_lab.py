"""`dyad lab up`, `down`, `fault` and `drive-rate` on real processes."""

import json
import socket
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab_harness import CURRENT_IMAGE, DYAD, run_program

WRITE_JOB = "rw=write bs=64k iodepth=4 size=16m"
READ_JOB = "rw=read bs=64k iodepth=4"


def get_ports(status):
    portals = [portal for entry in status["controllers"] for portal in entry["nvme_portals"]]
    return [int(portal.split(":")[1]) for portal in portals]


def check_read_back(lab, write_history):
    run_program(DYAD, "check", write_history, lab.run_job("read", READ_JOB))


@pytest.mark.parametrize("io_backend", ["auto", "epoll"])
def test_up_returns_a_balanced_array_with_the_requested_configuration(lab, io_backend):
    nqns = [f"nqn.2025-01.example:host{index}" for index in range(2)]
    iqn = "iqn.2025-01.example:host"
    result = lab.create(
        block_size=512, cores=2, host_nqn=nqns, host_iqn=iqn, io_backend=io_backend, json=True
    )

    status = lab.get_status()
    assert status["state"] == "redundant"
    assert json.loads(result.stdout)["arrays"][0]["nqn"] == status["nqn"]
    owners = {volume["name"]: volume["owner"] for volume in status["volumes"]}
    assert owners == {"vol1": "a", "vol2": "b", "vol3": "a", "vol4": "b"}
    assert {volume["block_bytes"] for volume in status["volumes"]} == {512}
    assert [host["nqn"] or host["iqn"] for host in status["hosts"]] == [*nqns, iqn]
    assert {host["volume_count"] for host in status["hosts"]} == {4}


def test_up_after_down_keeps_data_and_addresses(lab):
    lab.create()
    ports = get_ports(lab.get_status())
    history = lab.run_job("write", WRITE_JOB)
    lab.stop()
    assert lab.list_processes() == []

    lab.start()

    assert get_ports(lab.get_status()) == ports
    check_read_back(lab, history)


def test_stopped_lab_can_be_moved(make_lab):
    original, moved = make_lab(), make_lab('größer "lab" 2')
    original.create()
    history = original.run_job("write", WRITE_JOB)
    run_program(DYAD, "lab", "drive-rate", original.directory, "500MB")
    original.stop()
    original.directory.rename(moved.directory)

    moved.start()

    check_read_back(moved, history)


def test_up_on_a_running_lab_undoes_all_faults(lab):
    lab.create(link_faults=True)
    for fault in ["kill a", "pause b", "cut mirror"]:
        lab.inject_fault(*fault.split())

    lab.create(link_faults=True)

    assert lab.get_status()["state"] == "redundant"


def test_up_refuses_to_change_an_option_and_leaves_the_lab_running(lab):
    lab.create()
    result = lab.start(volumes=5, check=False)
    assert result.returncode != 0
    assert "'volumes = 4', not 'volumes = 5'" in result.stderr
    assert lab.get_status()["state"] == "redundant"


@pytest.mark.parametrize(
    ("options", "expected_cause"),
    [
        ({"volumes": 0}, "--volumes"),
        ({"volume_size": "large"}, "invalid size 'large'"),
        ({"volume_size": "65TiB"}, "64 TiB"),
        ({"block_size": 1024}, "512 or 4096"),
        ({"host_nqn": "host1"}, "host1"),
        ({"firmware": "missing.img"}, "missing.img does not exist"),
        ({"firmware": __file__}, "test_lab.py"),
    ],
)
def test_failed_up_names_the_cause_and_leaves_nothing(lab, options, expected_cause):
    result = lab.create(check=False, **options)
    assert result.returncode != 0
    assert expected_cause in result.stderr
    assert lab.list_processes() == []
    assert list(lab.directory.glob("*")) == []


def test_up_reports_an_occupied_port_and_keeps_the_data(lab):
    lab.create()
    port = get_ports(lab.get_status())[0]
    history = lab.run_job("write", WRITE_JOB)
    lab.stop()

    with socket.create_server(("127.0.0.1", port)):
        result = lab.start(check=False)

    assert result.returncode != 0
    assert f"127.0.0.1:{port}" in result.stderr
    assert lab.list_processes() == []
    lab.start()
    check_read_back(lab, history)


def test_up_does_not_overwrite_a_users_file(lab):
    lab.directory.mkdir()
    (lab.directory / "secret").write_text("unrelated")
    assert "would overwrite" in lab.create(check=False).stderr
    assert (lab.directory / "secret").read_text() == "unrelated"


def test_concurrent_labs_get_distinct_ports_outside_the_ephemeral_range(make_lab):
    labs = [make_lab(f"lab{index}") for index in range(3)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda lab: lab.create(), labs))

    ports = {port for lab in labs for port in get_ports(lab.get_status())}
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    assert len(ports) == 12
    assert not ports & set(range(first, last + 1))


def test_fleet_inventory_lists_every_array(lab):
    lab.create(arrays=3)

    entries = tomllib.loads((lab.directory / "fleet.toml").read_text())["array"]
    profiles = [lab.directory / entry["profile"] for entry in entries]
    outputs = [run_program(DYAD, "--array", path, "status", "--json").stdout for path in profiles]
    assert len({json.loads(output)["nqn"] for output in outputs}) == 3
    lab.stop()
    assert lab.list_processes() == []


def test_down_stops_paused_and_isolated_processes(lab):
    lab.create(link_faults=True)
    for fault in ["cut enclosure-a", "pause both", "pause enclosure"]:
        lab.inject_fault(*fault.split())
    assert [process.state for process in lab.list_processes("a")] == ["T", "T"]

    lab.stop()

    assert lab.list_processes() == []


def test_down_does_not_signal_a_process_that_reuses_a_pid(lab):
    lab.create()
    lab.inject_fault("kill", "a")
    pid_path = lab.directory / "a.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as unrelated:
        pid_path.write_text(f"{unrelated.pid} {pid_path.read_text().partition(' ')[2]}")
        lab.stop()
        assert unrelated.poll() is None


def test_remove_deletes_only_the_labs_files(lab, tmp_path):
    lab.create(cache_dir=tmp_path / "data", drive_dir=tmp_path / "data")
    assert len(list(tmp_path.glob("data/*/?/cache"))) == 2
    (lab.directory / "notes.txt").touch()

    lab.stop("--remove")

    assert list(tmp_path.glob("*/*")) == [lab.directory / "notes.txt"]


def test_killed_controller_stays_down_until_restart(lab):
    lab.create()
    lab.inject_fault("kill", "a")
    assert lab.list_processes("a") == []
    assert {volume["owner"] for volume in lab.wait_for_state("solo")["volumes"]} == {"b"}

    lab.inject_fault("restart", "a")

    lab.wait_until_balanced()


@pytest.mark.parametrize("node", ["b", "enclosure"])
def test_restart_replaces_the_processes_of_a_running_node(lab, node):
    lab.create()
    history = lab.run_job("write", WRITE_JOB)
    old_pids = {process.pid for process in lab.list_processes(node)}

    lab.inject_fault("restart", node)

    assert old_pids and not old_pids & {process.pid for process in lab.list_processes()}
    lab.wait_until_balanced()
    check_read_back(lab, history)


def test_replacement_starts_blank_and_can_then_serve_alone(lab):
    lab.create()
    history = lab.run_job("write", WRITE_JOB)
    markers = [lab.directory / "caches/a/marker", lab.directory / "a.firmware/marker"]
    for marker in markers:
        marker.touch()
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")

    lab.inject_fault("replace", "a")

    assert not any(marker.exists() for marker in markers)
    lab.wait_until_balanced()
    lab.inject_fault("kill", "b")
    check_read_back(lab, history)


def test_invalid_faults_name_the_cause_and_change_nothing(lab):
    lab.create()
    pids = {process.pid for process in lab.list_processes()}
    for arguments, expected_cause in [
        (["crash", "a"], "unknown fault 'crash'"),
        (["kill"], "missing target"),
        (["kill", "c"], "unknown target 'c'"),
        (["cut", "a"], "unknown link 'a'"),
        (["cut", "mirror"], "--link-faults"),
        (["kill", "a", "--firmware", CURRENT_IMAGE], "firmware"),
        (["replace", "a", "--firmware", __file__], "test_lab.py"),
    ]:
        result = lab.inject_fault(*arguments, check=False)
        assert result.returncode != 0
        assert expected_cause in result.stderr
    assert {process.pid for process in lab.list_processes()} == pids


def test_connection_over_a_cut_link_hangs_until_heal(lab):
    lab.create(link_faults=True)
    port = get_ports(lab.get_status())[0]
    initialize_connection_request = bytes([0, 0, 128, 0, 128]).ljust(128, b"\0")
    initialize_connection_response_type = b"\1"
    lab.inject_fault("cut", "hosts-a")

    with socket.create_connection(("127.0.0.1", port), timeout=0.3) as connection:
        connection.sendall(initialize_connection_request)
        with pytest.raises(TimeoutError):
            connection.recv(1)
        lab.inject_fault("heal")
        connection.settimeout(30)
        assert connection.recv(1) == initialize_connection_response_type


def test_drive_rate_limits_journaled_writes(lab):
    lab.create()
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    run_program(DYAD, "lab", "drive-rate", lab.directory, "8MiB")

    start_time = time.monotonic()
    lab.run_job("write", WRITE_JOB)

    assert time.monotonic() - start_time > 1.5  # 16 MiB at 8 MiB/s, less an initial burst.
