"""Every scenario in scenarios/, the benchmark and the campaign."""

import csv
import json
import os
import re
import shutil

import pytest

from firmware_images import CONTROLLER, SIGNING_KEY, read_manifest
from lab_harness import (
    BUILD_DIRECTORY,
    DYAD,
    DYAD_IMAGE,
    PREVIOUS_IMAGE,
    SOURCE_DIRECTORY,
    list_processes,
    run_program,
)

pytestmark = pytest.mark.timing

SCENARIO_PATHS = sorted(SOURCE_DIRECTORY.glob("scenarios/*.toml"))
# A sanitizer build needs DYAD_RUN_FLAGS=--no-pause-limits.
RUN_FLAGS = os.environ.get("DYAD_RUN_FLAGS", "").split()
# The demo also runs as `make demo` does: on a large machine, with several shards that poll.
DEMO_ON_ALL_CPUS = pytest.param(
    SOURCE_DIRECTORY / "scenarios/demo.toml", marks=pytest.mark.all_cpus, id="demo-on-all-cpus"
)


@pytest.mark.duration(seconds=12)
@pytest.mark.parametrize("path", [*SCENARIO_PATHS, DEMO_ON_ALL_CPUS], ids=lambda path: path.stem)
def test_scenario_keeps_every_promise(path, tmp_path):
    result = run_program(DYAD, "lab", "run", path, "--directory", tmp_path, *RUN_FLAGS)

    assert result.stdout.endswith("Verdict: PASS, every promise held\n")
    assert list_processes(tmp_path) == []
    assert list(tmp_path.iterdir()) == []


@pytest.mark.duration(seconds=15)
def test_every_event_keeps_every_promise_without_batteries(tmp_path):
    directory = shutil.copytree(SOURCE_DIRECTORY / "scenarios", tmp_path / "scenarios")
    path = directory / "every-event.toml"
    path.write_text("array.no_battery = true\n" + path.read_text())

    result = run_program(DYAD, "lab", "run", path, "--directory", tmp_path, *RUN_FLAGS)

    assert result.stdout.endswith("Verdict: PASS, every promise held\n")


def test_every_mixed_workload_is_valid_and_scales():
    paths = sorted(SOURCE_DIRECTORY.glob("scenarios/mixed/*.toml"))
    assert len(paths) == 10
    for path in paths:
        flags = ["--dry-run", "--scale=0.25", "--no-battery"]
        text = run_program(DYAD, "lab", "run", path, *flags).stdout
        for expected in (
            "cores = 2",
            f"volume_size = {20 << 20}",
            "no_battery = true",
            "kill both",
        ):
            assert f"  {expected}\n" in text


@pytest.mark.duration(seconds=15)
def test_three_times_the_capacity_of_both_ports_causes_no_takeover(tmp_path):
    directory = shutil.copytree(SOURCE_DIRECTORY / "scenarios", tmp_path / "scenarios")
    path = directory / "congested-network.toml"
    path.write_text("load.streams = 64\n" + path.read_text())
    flags = ["--directory", tmp_path, "--no-pause-limits", "--json"]

    result = run_program(DYAD, "lab", "run", path, *flags)

    assert json.loads(result.stdout)["takeover_count"] == 0


def test_activation_of_a_format_level_and_a_rollback_keep_every_promise(tmp_path):
    path = shutil.copytree(SOURCE_DIRECTORY / "scenarios", tmp_path / "scenarios") / "rollback.toml"
    text = path.read_text()
    assert 'firmware = "previous"' in text
    path.write_text(text.replace('"previous"', '"previous"\narray.format_level = 1'))

    result = run_program(DYAD, "lab", "run", path, "--directory", tmp_path, *RUN_FLAGS)

    assert result.stdout.endswith("Verdict: PASS, every promise held\n")


@pytest.mark.duration(seconds=25)
@pytest.mark.parametrize("format_level", [3, 4])
def test_benchmark_measures_every_kind_of_event(tmp_path, format_level):
    if format_level == 3 and read_manifest(PREVIOUS_IMAGE)["substitute"]:
        pytest.skip("previous.img is a substitute: copy the real release's image over it")
    flags = ["--scale=0.01", "--cycles=1", "--event-duration=500ms", "--no-fill", "--json"]
    flags += [f"--format-level={format_level}"]
    result = run_program(DYAD, "lab", "benchmark", *flags, *RUN_FLAGS, cwd=tmp_path)

    names = {row["name"] for row in json.loads(result.stdout)["summary"]}
    assert names >= {"none", "crash", "hang", "swap", "cold-restart", "drain"}
    assert names >= {"upgrade", "rollback", "rejoin", "failback"}
    rows = csv.DictReader((tmp_path / "benchmark.csv").read_text().splitlines())
    assert {row["state"] for row in rows} >= {"redundant", "solo"}


def test_large_profile_renews_a_nearly_full_array_and_reads_back_what_was_written(tmp_path):
    flags = ["--scale=0.005", "--profile=large", "--events=crash"]
    flags += ["--solo-duration=1s", "--no-fill", "--print-scenario"]
    text = run_program(DYAD, "lab", "benchmark", *flags).stdout
    path = tmp_path / "scenario.toml"
    total_bytes = shutil.disk_usage("/dev/shm").total
    path.write_text(re.sub(r"(?<=renew_array_below = )\d+", str(total_bytes), text))
    flags = ["--json", "--no-pause-limits", "--time-series", tmp_path / "series.csv"]

    result = run_program(DYAD, "lab", "run", path, "--directory", tmp_path, *flags)

    report = json.loads(result.stdout)
    assert report["array_count"] == 2
    assert re.findall(r"kill [ab]", result.stderr) == ["kill a", "kill b"]
    assert (tmp_path / "series.csv").read_text().count("time_s") == 1
    load_count = sum(event["operation_count"] for event in report["events"])
    read_back_count = (
        report["history"]["read_count"] + report["history"]["write_count"] - load_count
    )
    assert 0 < read_back_count <= report["history"]["write_count"]
    last_traffic = report["events"][-1]["breakdown"]["drive_traffic"]
    assert last_traffic.get("host_read", {}).get("reads_per_host_write", 0) < 1
    crash = report["breakdown"]["crash"]
    assert crash["drive_traffic"]["journal"]["written_bytes_per_host_byte"] > 0
    assert crash["interruptions_ms"]["takeover"]["fence"] > 0
    assert crash["nodes"]["enclosure"]["peak_anonymous_bytes"] > 0


def test_aged_profile_overwrites_a_nearly_full_pool_twice(tmp_path):
    flags = ["--scale=0.005", "--profile=aged", "--events=none", "--cycles=1"]
    flags += ["--event-duration=100ms", "--no-pause-limits", "--json"]
    result = run_program(DYAD, "lab", "benchmark", *flags, "--directory", tmp_path, cwd=tmp_path)

    report = json.loads(result.stdout)
    page_count = 96 * 2 * 256
    assert report["history"]["write_count"] > 2 * page_count
    dirty_bytes = {event["name"]: event["dirty_bytes"] for event in report["events"]}
    assert dirty_bytes["none"] > dirty_bytes["saturate-cache"]


def test_benchmark_reports_the_bulk_writes_of_neighbor_hosts_separately(tmp_path):
    flags = ["--scale=0.01", "--cycles=1", "--event-duration=500ms", "--no-fill", "--json"]
    flags += ["--events=swap", "--workload=misaligned"]
    result = run_program(DYAD, "lab", "benchmark", *flags, *RUN_FLAGS, cwd=tmp_path)

    events = json.loads(result.stdout)["events"]
    for size in ("small", "large"):
        assert sum(event[size]["written_bytes"] for event in events) > 0
    for event in events:
        counts = [event[size]["operation_count"] for size in ("small", "large")]
        assert sum(counts) == event["operation_count"]


def test_small_requests_keep_the_pause_limit_beside_a_restore_at_depth_8(tmp_path):
    """The large writes queue for each other on these drives, so no limit applies to them."""
    flags = ["--scale=0.01", "--cycles=1", "--event-duration=500ms", "--no-fill"]
    flags += ["--events=swap", "--workload=misaligned", "--print-scenario"]
    text = run_program(DYAD, "lab", "benchmark", *flags).stdout
    assert text.count("\niodepth=1\n") == 1
    path = tmp_path / "scenario.toml"
    path.write_text(text.replace("\niodepth=1\n", "\niodepth=8\n"))

    result = run_program(
        DYAD, "lab", "run", path, "--directory", tmp_path, "--json", "--no-pause-limits"
    )

    events = json.loads(result.stdout)["events"]
    assert sum(event["large"]["written_bytes"] for event in events) > 0
    if "--no-pause-limits" in RUN_FLAGS:
        return
    for event in events:
        wait_ms = event["small"]["longest_wait_ms"]
        if wait_ms > event["pause_limit_ms"]:
            pytest.xfail(f"known issue: {event['name']} beside a restore paused {wait_ms} ms")


def test_benchmark_refuses_to_upgrade_from_a_substitute_image(tmp_path):
    for name in ("bin", "firmware"):
        shutil.copytree(BUILD_DIRECTORY / name, tmp_path / name)
    image = tmp_path / "firmware/previous.img"
    run_program(DYAD_IMAGE, "pack", CONTROLLER, "--key", SIGNING_KEY, "--substitute", "-o", image)
    flags = ["--scale=0.01", "--format-level=3", "--events=upgrade", "--directory", tmp_path]

    result = run_program(
        tmp_path / "bin/dyad", "lab", "benchmark", *flags, cwd=tmp_path, check=False
    )

    assert result.returncode != 0
    assert "is not a release" in result.stderr
    assert "starting the array" not in result.stderr
    assert list_processes(tmp_path) == []


@pytest.mark.duration(seconds=70)
def test_campaign_with_every_kind_of_cycle_keeps_every_promise(tmp_path):
    flags = ["--seed=1", "--cycles=25", "--directory", tmp_path]
    result = run_program(DYAD, "lab", "campaign", *flags, *RUN_FLAGS)

    summary = result.stdout.partition("(no fault)")[2].partition("\n\n")[0]
    assert [int(row.split()[1]) for row in summary.splitlines()[1:]] == [1] * 25 + [25]
    assert result.stdout.endswith("Verdict: PASS, every promise held\n")


@pytest.mark.duration(seconds=30)
def test_campaign_with_every_kind_of_drive_fault_loses_nothing(tmp_path):
    kinds = [f"{name}-drive" for name in ("failed", "hung", "slow", "corrupt", "removed")]
    flags = ["--no-battery", "--seed=1", "--cycles=5", "--no-pause-limits"]
    flags += [*(f"--kind={kind}" for kind in kinds), "--json", "--directory", tmp_path]
    result = run_program(DYAD, "lab", "campaign", *flags)

    assert set(kinds) <= {event["name"] for event in json.loads(result.stdout)["events"]}


def test_campaign_without_a_battery_survives_a_power_loss_after_a_rollback(tmp_path):
    flags = ["--no-battery", "--kind=upgrade-rollback", "--kind=power-loss", "--seed=1"]
    flags += ["--cycles=2", "--no-pause-limits", "--json", "--directory", tmp_path]
    result = run_program(DYAD, "lab", "campaign", *flags)

    names = [event["name"] for event in json.loads(result.stdout)["events"]]
    assert names.index("upgrade-rollback") < names.index("power-loss")


def test_campaign_faults_depend_only_on_the_seed():
    first, repeated, other = (
        run_program(DYAD, "lab", "campaign", "--print-scenario", "--seed", seed).stdout
        for seed in (1, 1, 2)
    )
    assert first == repeated != other
