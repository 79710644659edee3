"""Counters, the event log and the commands that show them, on real processes."""

import json
import re
import subprocess
from contextlib import contextmanager

import pytest

from api_harness import read_token, send_request
from lab_harness import DYAD, wait_until

HOST_NQN = "nqn.2025-01.com.example:db1"
HOST_FLAGS = ["--host-nqn", HOST_NQN]
STEADY_LOAD = "rw=randrw bs=4k iodepth=16 rate_iops=200,300"


def list_events(lab, slot, kind):
    events = send_request(lab, slot, "GET", "/v1/events")[1]["events"]
    return [event for event in events if event["kind"] == kind]


def wait_for_phases(lab, slot, kind, volume_count, expected_names, source=None):
    """Returns the first event of this kind and volume_count that has exactly these phases.

    With `source`, only the events of that controller count.
    """

    def find_event():
        for event in list_events(lab, slot, kind):
            if source not in (None, event["controller"]):
                continue
            if (event["volume_count"], [*event["phases_ms"]]) == (volume_count, expected_names):
                return event
        return None

    return wait_until(find_event, f"a {kind} with the phases {expected_names}")


@contextmanager
def stream_json_lines(lab, *arguments):
    """Yields an iterator over the documents that a command prints within 60 s."""
    command = ["timeout", "60", DYAD, "--array", lab.directory, "--json", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield map(json.loads, process.stdout)
        finally:
            process.terminate()


def test_each_request_is_counted_once_for_its_controller_volume_and_host(lab):
    lab.create(host_nqn=HOST_NQN, cores=2)
    # Half of the requests are forwarded. A timeout would make the host send one twice.
    flags = [*HOST_FLAGS, "--path-policy=all-paths", "--io-timeout=30s", "--keep-alive-timeout=30s"]
    lab.run_job("write", "rw=randwrite bs=4k number_ios=300 filename=vol1", *flags)
    lab.run_job("read", "rw=randread bs=8k number_ios=200 filename=vol2", *flags)

    replies = [send_request(lab, slot, "GET", "/v1/statistics")[1] for slot in "ab"]

    def sum_counters(entries):
        return [
            sum(entry[operation][key] for entry in entries)
            for operation in ("write", "read")
            for key in ("count", "bytes")
        ]

    def select_volume(name):
        return [entry for reply in replies for entry in reply["volumes"] if entry["name"] == name]

    expected = [300, 300 * 4096, 200, 200 * 8192]
    assert sum_counters([reply["total"] for reply in replies]) == expected
    assert sum_counters([entry for reply in replies for entry in reply["hosts"]]) == expected
    assert sum_counters(select_volume("vol1")) == [*expected[:2], 0, 0]
    assert sum_counters(select_volume("vol2")) == [0, 0, *expected[2:]]


@pytest.mark.timing
def test_hang_appears_in_the_takeover_phases_and_in_the_status(lab):
    lab.create()
    with lab.run_load("load", STEADY_LOAD):
        lab.wait_for_status(lambda status: status["io"]["latency_p99_ms"], "a latency figure")
        lab.inject_fault("pause", "a")
        names = ["detect", "fence", "recover", "host_retry", "backlog"]
        event = wait_for_phases(lab, "b", "takeover", 2, names)
        status = lab.get_status()
        status_text = lab.run_command("status").stdout
        wait_until(
            lambda: list_events(lab, "b", "takeover")[-1]["phases_ms"]["backlog"] > 0,
            "the probe to amend the event",
        )
        lab.inject_fault("kill", "a")

    assert event["controller"] == "b"
    # The failure timeout is 125 ms, counted in ticks of 25 ms.
    assert 75 <= event["phases_ms"]["detect"] < event["pause_ms"]
    assert status["io"]["longest_pause_ms"] >= event["pause_ms"]
    assert status["controllers"][0]["io"] is None
    io_line = re.search(r"io: \d+ op/s, p99 [\d.]+ ms, longest pause ([\d.]+) ms", status_text)
    assert io_line, status_text
    assert float(io_line[1]) >= int(event["pause_ms"])
    assert re.search(
        r"Took over 2 .*\n +pause [\d.]+ ms \(detect", lab.run_command("events").stdout
    )


def test_event_survives_the_replacement_of_its_controller_and_a_restart_of_both(lab):
    lab.create(volumes=1)
    owner = lab.get_status()["volumes"][0]["owner"]
    partner = "a" if owner == "b" else "b"
    lab.run_command("volume", "move", "vol1", partner)
    # The array's start may have had a handover in the other direction.
    phases = ["drain", "fence", "recover", "backlog"]
    event = wait_for_phases(lab, partner, "handover", 1, phases, source=owner)

    lab.inject_fault("replace", owner)
    stored_id = int(event["id"], 16).to_bytes(8, "little")
    wait_until(
        lambda: (
            [stored_id in path.read_bytes() for path in lab.directory.rglob("cache.events")]
            == [True, True]
        ),
        "both controllers to store the event",
    )
    lab.wait_until_balanced()
    lab.inject_fault("kill", "both")
    lab.inject_fault("restart", owner)
    lab.wait_for_state("solo")

    assert event["id"] in [entry["id"] for entry in lab.run_json("events")["events"]]


def test_controller_boots_with_a_corrupt_event_file(lab):
    lab.create()
    path = wait_until(lambda: next(lab.directory.rglob("a/cache.events"), None), "the event file")
    lab.inject_fault("kill", "a")
    path.write_bytes(b"\xff" * 100)
    lab.inject_fault("restart", "a")
    lab.wait_until_balanced()
    assert "starting a new event log" in (lab.directory / "a.log").read_text()


def test_iostat_and_events_continue_through_a_restart(lab):
    lab.create()
    with (
        lab.run_load("load", f"{STEADY_LOAD} filename=vol3"),
        stream_json_lines(lab, "events", "--follow") as events,
        stream_json_lines(lab, "iostat", "--by=volume", "--interval=200ms") as reports,
    ):
        assert [row["name"] for row in next(r for r in reports if r["rows"])["rows"]] == ["vol3"]
        owner = lab.get_status()["volumes"][2]["owner"]
        lab.inject_fault("kill", owner)
        assert any(event["kind"] == "takeover" for event in events)
        assert any(report["errors"] and report["rows"] for report in reports)

        lab.inject_fault("restart", owner)
        (row,) = next(r for r in reports if r["rows"] and not r["errors"])["rows"]
        assert row["operation_count"] < 1e9  # Counters that restart at 0 must not wrap around.

    lines = lab.run_command("iostat", "--count=1", "--interval=100ms").stdout.splitlines()
    assert [line.split()[0] for line in lines if line] == ["NAME", "a", "b"]


def test_host_with_paths_to_one_controller_gets_a_warning(lab):
    lab.create(host_nqn=HOST_NQN)
    portal = lab.get_status()["controllers"][1]["nvme_portals"][0]
    with lab.run_load("load", "rw=randread rate_iops=10", *HOST_FLAGS, "--portal", portal):
        lab.wait_for_status(lambda status: status["warnings"], "a warning")
        assert "have paths only to controller b" in lab.run_command("status").stdout
        states = [path["state"] for path in lab.run_json("host", "paths")["paths"]]
        assert states == ["disconnected", "disconnected", "live", "disconnected"]
        lab.inject_fault("kill", "a")
        wait_until(
            lambda: lab.run_command("host", "paths").stdout.count("port-down") == 2,
            "the ports of controller a to be down",
        )


def test_support_bundle_has_the_survivors_log_and_no_secret(lab, tmp_path):
    lab.create()
    lab.run_command("host", "add", "db1", "--iqn", "iqn.2025-01.com.example:db1")
    chap = {"user": "db1", "secret": "chap-secret-of-db1"}
    assert send_request(lab, "b", "POST", "/v1/hosts/db1/chap", chap)[0] == 200
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    path = tmp_path / "bundle.json"
    assert "Not included" in lab.run_command("support-bundle", path).stdout

    text = path.read_text()
    controllers = json.loads(text)["controllers"]
    assert controllers["a"] == {}
    assert any("mirror session closed" in line for line in controllers["b"]["log"]["lines"])
    assert "/v1/hosts/db1/chap" in json.dumps(controllers["b"]["audit"])
    array_secret = (lab.directory / "secret").read_text().strip()
    for secret in [read_token(lab), array_secret, chap["secret"], "PRIVATE KEY"]:
        assert secret not in text
    assert path.stat().st_mode & 0o077 == 0
    lab.expect_failure("already exists", "support-bundle", path)


def test_invalid_argument_is_named(lab):
    lab.create()
    for arguments, expected_text in [
        ("iostat --by=drive", "--by: expected controller, volume or host"),
        ("iostat --interval=1ms", "--interval: expected at least 100ms"),
        ("events --limit=0", "--limit: expected an integer"),
        ("host paths db9", "no host is named 'db9'"),
    ]:
        lab.expect_failure(expected_text, *arguments.split())
