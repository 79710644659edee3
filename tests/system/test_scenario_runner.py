"""`dyad lab run` refuses bad scenario files, and fails when a promise is broken."""

import json
import os
import signal
import subprocess
from contextlib import contextmanager

import pytest

from lab_harness import DYAD, Lab, list_processes, run_program, wait_until

SETTINGS = """
[array]
volumes = 4
volume_size = "16MiB"
cache_size = "48MiB"
cache_dir = "data"
drive_dir = "data"

[load]
job = "load.fio"
prefill = true
"""
JOB = "[load]\nrw=randrw\nbs=4k\niodepth=8\nrate_iops=500,500\ntime_based\nruntime=1h\n"


def write_scenario(directory, steps, settings=SETTINGS, job=JOB):
    """Returns the command that runs the scenario."""
    (directory / "load.fio").write_text(job)
    path = directory / "scenario.toml"
    path.write_text(f"steps = [\n{steps}\n]\n{settings}")
    return [DYAD, "lab", "run", path, "--directory", directory / "run", "--json"]


def get_failures(command):
    result = run_program(*command, check=False)
    report = json.loads(result.stdout)
    assert result.returncode == 1 and not report["passed"]
    return "\n".join(report["failures"])


@contextmanager
def start_run(directory, step, settings=SETTINGS):
    """Yields the process and its lab once the scenario's only step has begun."""
    command = write_scenario(directory, f'{{ do = "{step}" }}', settings)
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
        try:
            assert any(step in line for line in process.stderr)
            yield process, Lab(next(directory.glob("run/*/array")))
        finally:
            process.terminate()


@pytest.mark.parametrize(
    ("step", "expected_cause"),
    [
        ('{ do = "crash a" }', "unknown action 'crash'"),
        ('{ do = "" }', "missing action"),
        ('{ do = "kill" }', "missing target"),
        ('{ do = "kill a b" }', "takes one argument"),
        ('{ do = "run 5" }', "invalid duration '5'"),
        ('{ do = "wait healthy" }', "unknown condition 'healthy'"),
        ('{ do = "wait owns-all" }', "a or b"),
        ('{ do = "kill a", whne = "solo" }', "unknown key 'whne'"),
        ('{ action = "kill a" }', "unknown key 'action'"),
        ('{ do = "cut mirror" }', "link_faults = true"),
        ('{ do = "upgrade", firmware = "missing.img" }', "missing.img does not exist"),
        ('{ repeat = 0, steps = [{ do = "heal" }] }', "repeat: expected an integer from 1"),
        ("{ repeat = 2, steps = [] }", "at least one step"),
        ('{ do = "kill a" ', "inline table"),
    ],
)
def test_invalid_step_is_refused_with_its_line(tmp_path, step, expected_cause):
    result = run_program(*write_scenario(tmp_path, step), check=False)
    assert result.returncode != 0
    assert "scenario.toml:2:" in result.stderr
    assert expected_cause in result.stderr
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    ("settings", "expected_cause"),
    [
        ("", "exactly one of job and job_text"),
        (SETTINGS.replace("volumes", "volume_count"), "unknown key 'volume_count'"),
        (SETTINGS.replace("load.fio", "missing.fio"), "missing.fio does not exist"),
        (SETTINGS.replace("48MiB", "1GiB"), "at least cache_size"),
        ('include = "missing.toml"', "missing.toml"),
    ],
)
def test_invalid_settings_are_refused(tmp_path, settings, expected_cause):
    result = run_program(*write_scenario(tmp_path, '{ do = "fill-cache" }', settings), check=False)
    assert result.returncode != 0
    assert expected_cause in result.stderr


@pytest.mark.timing
def test_repeated_steps_run_from_a_file_with_a_bom_and_crlf(tmp_path):
    command = write_scenario(tmp_path, '{ repeat = 2, steps = [{ do = "run 0.2s", name = "é" }] }')
    path = tmp_path / "scenario.toml"
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")

    events = json.loads(run_program(*command).stdout)["events"]

    assert [event["name"] for event in events] == ["start", "é", "é"]
    assert events[-1]["operation_count"] > 0


def test_invalid_job_fails_the_run(tmp_path):
    command = write_scenario(tmp_path, '{ do = "run 1s" }', job=JOB + "no_such_option=1\n")
    assert "no_such_option" in get_failures(command)


def test_load_that_ends_early_fails_the_run(tmp_path):
    command = write_scenario(tmp_path, '{ do = "run 1m" }', job=JOB.replace("1h", "1s"))
    assert "the job ended before the last step" in get_failures(command)


def test_condition_that_is_never_reached_fails_the_run(tmp_path):
    command = write_scenario(tmp_path, '{ do = "kill a", when = "cache-full", timeout = "0.2s" }')
    assert "waiting for 'cache-full'" in get_failures(command)


@pytest.mark.timing
def test_wait_above_the_pause_limit_fails_the_run(tmp_path):
    # The load writes 2 MB/s, and without a partner each write waits for the drives.
    actions = ["kill a", "drive-rate 500KB", "run 4s", "drive-rate 0"]
    command = write_scenario(tmp_path, ", ".join(f'{{ do = "{text}" }}' for text in actions))
    assert "exceeded the pause limit in event 'drive-rate 500KB'" in get_failures(command)


@pytest.mark.timing
def test_lost_data_fails_the_run(tmp_path):
    # At level 3, checksums turn the loss into media errors, which end the run before any check.
    settings = SETTINGS.replace("[array]", "[array]\nformat_level = 2")
    with start_run(tmp_path, "wait solo", settings) as (process, lab):
        lab.inject_fault("pause", "enclosure")
        for path in tmp_path.glob("data/*/drive-*.img"):
            with path.open("r+b") as drive:
                erase_volume_data(drive)
        lab.inject_fault("resume", "enclosure")
        lab.run_command("controller", "drain", "a")
        report = json.loads(process.communicate()[0])

    assert process.returncode == 1
    assert report["history"]["violation_counts"]["lost_write"] > 0


def erase_volume_data(drive):
    size_bytes = drive.seek(0, os.SEEK_END)
    drive.truncate(0)
    drive.truncate(size_bytes)


@pytest.mark.timing
def test_controller_crash_fails_the_run_although_its_supervisor_restarts_it(tmp_path):
    with start_run(tmp_path, "run 3s") as (process, lab):
        (controller,) = (entry for entry in lab.list_processes("a") if entry.pid != entry.group_id)
        os.kill(controller.pid, signal.SIGUSR2)
        report = json.loads(process.communicate()[0])

    assert process.returncode == 1
    assert "controller a: firmware" in report["failures"][0]


def test_interrupted_run_leaves_no_process_or_file(tmp_path):
    with start_run(tmp_path, "run 10m") as (process, _):
        process.terminate()
        assert "cancelled" in process.communicate()[1]
    assert list_processes(tmp_path) == []
    assert list(tmp_path.glob("*/*")) == []


def test_killed_run_leaves_no_process(tmp_path):
    with start_run(tmp_path, "run 10m") as (process, lab):
        process.kill()
    wait_until(lambda: not list_processes(tmp_path), "all processes to exit")
    lab.stop("--remove")


def test_report_names_the_busiest_proxy_thread(tmp_path):
    settings = SETTINGS.replace("[array]", "[array]\nlink_faults = true")
    command = write_scenario(tmp_path, '{ do = "run 2s" }', settings)
    proxy_load = json.loads(run_program(*command, "--no-pause-limits").stdout)["link_proxy"]
    assert proxy_load["thread"].startswith(("hosts-", "mirror-", "enclosure-"))
    assert proxy_load["running_percent"] + proxy_load["waiting_percent"] > 0
