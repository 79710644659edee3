"""`dyad fleet` on a few real arrays."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from firmware_images import make_untrusted_image, read_manifest
from lab_harness import CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE, Lab, wait_until
from system.fleet.fault_run import FaultRun
from system.fleet.fleet_commands import Fleet
from system.fleet.simulated_endpoints import run_simulation


@pytest.fixture
def fleet(lab):
    lab.create(arrays=3, firmware=PREVIOUS_IMAGE, cache_size="8MiB")
    return Fleet(lab.directory)


def list_results(report):
    return [array["result"] for array in report["arrays"]]


def list_phases(fleet):
    return [status["upgrade"]["phase"] for status in fleet.list_statuses()]


@pytest.mark.timing
@pytest.mark.duration(seconds=25)
def test_upgrade_and_rollback_under_load_and_kills_lose_nothing(lab):
    result = FaultRun(lab.directory, array_count=3, seed=1).run_and_verify()
    assert result["operations"] > 0
    assert (result["host_errors"], result["verification_failures"]) == (0, 0)


def test_simulated_arrays_get_each_command_once(tmp_path):
    result = run_simulation(tmp_path / "fleet", array_count=6, operation_seconds=0)
    assert [entry["simulated_arrays"] for entry in result.values()] == [6, 6]


def test_dry_run_check_and_refused_upgrades_start_no_array(fleet, tmp_path):
    plan = fleet.run_json("upgrade", CURRENT_IMAGE, "--dry-run")
    assert [wave["arrays"] for wave in plan["waves"]] == [["array1"], ["array2", "array3"]]
    assert plan["estimated_seconds"] == 2 * (15 + 600)
    result = fleet.run_command("check", CURRENT_IMAGE, check=False)
    assert "3 pending" in result.stdout
    assert "every array can be upgraded, but not every one activated" in result.stderr
    for arguments, cause, exit_code in [
        (["upgrade", make_untrusted_image(tmp_path)], "untrusted", 1),
        (["upgrade", CURRENT_IMAGE, "--deadline=2020-01-31T05:30"], "the deadline passed", 1),
        (["upgrade", CURRENT_IMAGE, "--deadline=05:30"], "--deadline: expected", 2),
        (["upgrade", CURRENT_IMAGE, "--report=missing/report"], "missing/report", 1),
        (["upgrade", CURRENT_IMAGE, "--only=array9"], "no array 'array9'", 2),
        (["rollback"], "has an upgrade to roll back", 1),
    ]:
        result = fleet.run_command(*arguments, check=False)
        assert result.returncode == exit_code
        assert cause in result.stderr
    assert list_phases(fleet) == ["none"] * 3


def test_concurrent_commands_restart_each_controller_once(fleet, lab):
    def run_upgrade(report_name):
        return fleet.run_json("upgrade", CURRENT_IMAGE, "--soak=0", "--report", report_name)

    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(run_upgrade, ["first", "second"]))

    assert [list_results(report) for report in reports] == [["done"] * 3] * 2
    logs = lab.directory.glob("array*/[ab].log")
    assert [log.read_text().count("restarting into firmware") for log in logs] == [1] * 6


def test_report_of_a_killed_command_has_its_progress_and_the_change_record(fleet, tmp_path):
    report_path = tmp_path / "report.json"
    flags = ["--exclude=array1", "--ticket=CHG-7", "--operator=alice", f"--report={report_path}"]
    command = [DYAD, "fleet", "upgrade", CURRENT_IMAGE, "--inventory", fleet.inventory, *flags]
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: report_path.exists() and "soaking" in report_path.read_text(), "soak"
            )
        finally:
            process.kill()
    report = json.loads(report_path.read_text())
    assert (report["outcome"], report["ticket"], report["operator"]) == (
        "running",
        "CHG-7",
        "alice",
    )
    assert list_results(report) == ["soaking", "pending"]
    assert list_phases(fleet) == ["none", "complete", "none"]


def test_activation_ends_each_trial_and_allows_a_rollback(fleet):
    def list_trial_flags():
        return [status["upgrade"]["on_trial"] for status in fleet.list_statuses()]

    fleet.run_json("upgrade", CURRENT_IMAGE, "--soak=0")
    assert list_trial_flags() == [True] * 3
    secret_path = fleet.inventory.parent / "array2/secret"
    moved_path = secret_path.rename(secret_path.with_name("moved"))
    output = fleet.run_command("activate", "--dry-run", check=False).stdout
    moved_path.rename(secret_path)
    assert output.count("needs a copy of the array secret") == 1
    assert list_results(fleet.run_json("activate")) == ["done"] * 3
    assert list_trial_flags() == [False] * 3
    assert list_results(fleet.run_json("rollback")) == ["done"] * 3
    assert fleet.list_versions() == {read_manifest(PREVIOUS_IMAGE)["version"]}


def test_unreachable_array_is_reported_and_blocks_no_other(fleet, lab, tmp_path):
    Lab(lab.directory / "array1").stop()
    fleet.inventory.write_text(fleet.inventory.read_text().replace("rack1", "<i>&"))
    flags = ["--soak=0", "--array-timeout=5s", "--report=report.json"]

    report = fleet.run_json("upgrade", CURRENT_IMAGE, *flags, expected_exit_code=1)

    assert list_results(report) == ["unreachable", "done", "done"]
    assert [status["state"] for status in fleet.list_statuses()] == ["offline"] + ["redundant"] * 2
    assert [status["health"] for status in fleet.list_statuses()] == [None, "ok", "ok"]
    assert "unknown  unreachable" in fleet.run_command("status").stdout
    canary = report["arrays"][1]
    assert canary["wave"] == 1
    assert canary["version_before"] == read_manifest(PREVIOUS_IMAGE)["version"]
    assert canary["version_after"] == read_manifest(CURRENT_IMAGE)["version"]
    assert canary["duration_seconds"] > 0
    page = (tmp_path / "report.html").read_text()
    assert "<td>array2</td><td>&lt;i&gt;&amp;</td>" in page
    assert "2 done, 1 unreachable" in page
    assert page.count('<tr class="problem">') == 1


def test_long_pause_halts_every_rerun_until_retry(fleet, lab):
    command = ["upgrade", CURRENT_IMAGE, "--soak=0"]
    with Lab(lab.directory / "array2").run_load("load", "rw=randwrite bs=4k rate_iops=500"):
        report = fleet.run_json(*command, "--max-pause=1us", expected_exit_code=1)

    assert list_results(report) == ["pending", "rolled-back", "pending"]
    assert report["arrays"][1]["longest_pause_ms"] is not None
    assert "paused" in fleet.run_json(*command, expected_exit_code=1)["cause"]
    assert list_phases(fleet) == ["none", "rolled-back", "none"]
    assert list_results(fleet.run_json(*command, "--retry")) == ["done"] * 3


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "expected 1 to 4096"),
        ('[[array]]\nname = "x"\nprofile = "x"\nrack = "1"', "fleet.toml:4"),
        ('[[array]]\nname = "x"\nprofile = "x"\n[[array]]\nname = "x"\nprofile = "y"', "same name"),
        ('\ufeff[[array]]\r\n\r\nname = "x"\r\nprofile = "x"\r\n', "no array is reachable"),
    ],
)
def test_inventory_error_names_its_cause(tmp_path, text, cause):
    fleet = Fleet(tmp_path)
    fleet.inventory.write_text(text, "utf-8")
    assert cause in fleet.run_command("status", check=False).stderr
