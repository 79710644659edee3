"""The metrics and the files of monitoring/, with a real Prometheus server and promtool."""

import json
import re
import shutil
import subprocess
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from urllib.parse import urlencode

import yaml

from api_harness import load_profile, send_request
from lab_harness import SOURCE_DIRECTORY, run_program, wait_until

RULES_PATH = SOURCE_DIRECTORY / "monitoring/dyad-alerts.yml"
RULES = yaml.safe_load(RULES_PATH.read_text())["groups"][0]["rules"]

# For each alert: series with the values that fire it, and values that must not. A value is in
# promtool's notation START+INCREMENT, with one sample a minute.
UP_A, UP_B = 'up{job="dyad-1",instance="a"}', 'up{job="dyad-1",instance="b"}'
ALERT_CASES = {
    "DyadArrayUnreachable": {UP_A: ("0", "0"), UP_B: ("0", "1")},
    "DyadControllerUnreachable": {UP_A: ("0", "0"), UP_B: ("1", "0")},
    "DyadArrayOffline": {
        'dyad_array_state{controller="a",state="offline"}': ("1", "1"),
        'dyad_array_state{controller="b",state="offline"}': ("1", "0"),
    },
    "DyadSingleCopyData": {"dyad_single_copy_bytes{}": ("4096", "0")},
    "DyadHealthCritical": {
        'dyad_array_health{controller="a",health="critical"}': ("1", "1"),
        'dyad_array_health{controller="b",health="critical"}': ("1", "0"),
    },
    "DyadHealthDegraded": {'dyad_array_health{health="degraded"}': ("1", "0")},
    "DyadDriveFailed": {
        'dyad_drive_healthy{drive="7"}': ("0", "0"),
        'dyad_drive_healthy{drive="8"}': ("1", "1"),
        'dyad_array_warnings{code="drive_failed"}': ("1", "_"),
        'dyad_array_warnings{code="drive_slow"}': ("_", "1"),
    },
    "DyadRebuilding": {
        "dyad_pool_rebuilding{}": ("1", "0"),
        "dyad_pool_tolerated_drive_failures{}": ("0", "0"),
        "dyad_pool_rebuild_eta_seconds{}": ("90", "_"),
    },
    "DyadRebuildStalled": {
        "dyad_pool_rebuilding{}": ("1", "1"),
        "dyad_pool_rebuild_remaining_bytes{}": ("100", "100-1x70 30+0"),
    },
    "DyadDriveSpaceExhausted": {'dyad_array_warnings{code="drive_space_exhausted"}': ("1", "_")},
    "DyadDriveSpaceLow": {  # Block devices report 0 for both.
        "dyad_file_system_free_bytes{}": ("19", "0"),
        "dyad_file_system_size_bytes{}": ("100", "0"),
    },
    "DyadSnapshotsMissing": {'dyad_array_warnings{code="schedule_failed"}': ("1", "_")},
    "DyadRestoreSlow": {'dyad_array_warnings{code="restore_slow"}': ("1", "_")},
    "DyadPoolFilling": {'dyad_array_warnings{code="pool_filling"}': ("1", "_")},
    "DyadPoolSpaceLow": {'dyad_array_warnings{code="pool_space_low"}': ("1", "_")},
    "DyadCapacityLow": {
        "dyad_array_allocated_bytes{}": ("91", "89"),
        "dyad_array_capacity_bytes{}": ("100", "100"),
    },
    "DyadDestageStalled": {"dyad_destage_stalled_volumes{}": ("1", "0")},
    "DyadBlocksLost": {"dyad_lost_blocks{}": ("1", "0")},
    "DyadMediaErrors": {'dyad_volume_media_errors_total{volume="v"}': ("0+1", "5")},
    "DyadNotRedundant": {'dyad_array_state{state="redundant"}': ("0", "1")},
    "DyadTakeover": {"dyad_array_takeovers_total{}": ("3+1", "3")},
    "DyadLongPause": {"dyad_array_longest_pause_seconds{}": ("1.5", "0.25")},
    "DyadHighLatency": {
        'dyad_request_duration_seconds_bucket{le="0.008192"}': ("0+950", "0+995"),
        'dyad_request_duration_seconds_bucket{le="0.016384"}': ("0+1000", "0+1000"),
        'dyad_request_duration_seconds_bucket{le="+Inf"}': ("0+1000", "0+1000"),
    },
    "DyadCacheFull": {
        'dyad_dirty_bytes{controller="a"}': ("50", "50"),
        'dyad_dirty_bytes{controller="b"}': ("45", "10"),
        "dyad_array_cache_bytes{}": ("100", "100"),
    },
    "DyadHostPathsNotRedundant": {
        'dyad_host_paths{controller="a",host="h"}': ("2", "2"),
        'dyad_host_paths{controller="b",host="h"}': ("0", "1"),
        'dyad_controller_serving{controller="a"}': ("1", "1"),
        'dyad_controller_serving{controller="b"}': ("1", "1"),
    },
    "DyadHostLostAllPaths": {'dyad_host_paths{host="h"}': ("2+0x30 0+0", "0")},
    "DyadAddressUnbound": {"dyad_unbound_addresses{}": ("1", "0")},
    "DyadUpgradeFailed": {"dyad_upgrade_failed{}": ("1", "0")},
    "DyadUpgradeStalled": {"dyad_upgrade_in_progress{}": ("1", "0")},
    "DyadMixedFirmware": {
        'dyad_controller_info{controller="a",firmware="1.1.0"}': ("1", "1"),
        'dyad_controller_info{controller="b",firmware="1.1.0"}': ("_", "1"),
        'dyad_controller_info{controller="b",firmware="1.2.0"}': ("1", "_"),
    },
}


def build_alert_test(name, should_fire):
    def expand_values(value):
        return f"{value}x70" if value == "_" or "+" in value else f"{value}+0x70"

    return {
        "name": f"{name} should_fire={should_fire}",
        "interval": "1m",
        "input_series": [
            {
                "series": series.replace("{", '{array="array1",'),
                "values": expand_values(firing if should_fire else healthy),
            }
            for series, (firing, healthy) in ALERT_CASES[name].items()
        ],
        "promql_expr_test": [
            {
                "expr": f'count by (array) (ALERTS{{alertname="{name}",alertstate="firing"}})',
                "eval_time": "65m",
                "exp_samples": [{"labels": '{array="array1"}', "value": 1}] if should_fire else [],
            }
        ],
    }


def run_rule_tests(tests, directory):
    path = directory / "alert_tests.yml"
    path.write_text(yaml.safe_dump({"rule_files": [str(RULES_PATH)], "tests": tests}))
    run_program("promtool", "test", "rules", path)


def write_prometheus_config(lab, directory):
    """Adapts the shipped example to the lab, and returns its path."""
    profile = load_profile(lab)
    (directory / "array1").mkdir(parents=True)
    token_path = directory / "array1/read-only-token"
    lab.run_command("token", "create", "metrics", "--read-only", "--output", token_path)
    shutil.copy(lab.directory / profile["certificate_file"], directory / "array1/certificate.pem")
    shutil.copy(RULES_PATH, directory)
    config = yaml.safe_load((SOURCE_DIRECTORY / "monitoring/prometheus.yml").read_text())
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config["scrape_configs"][0]["static_configs"][0]["targets"] = [
        profile["controller"][slot]["management_address"] for slot in "ab"
    ]
    path = directory / "prometheus.yml"
    path.write_text(yaml.safe_dump(config))
    return path


@contextmanager
def run_prometheus(lab, directory):
    """Yields a function that waits until a PromQL expression has a result."""
    log_path = directory / "prometheus.log"
    command = [
        "prometheus",
        f"--config.file={write_prometheus_config(lab, directory)}",
        f"--storage.tsdb.path={directory / 'data'}",
        "--web.listen-address=127.0.0.1:0",
    ]

    def run_query(expression):
        address = re.search(r'"Listening on" address=(\S+)', log_path.read_text())
        if address is None:
            return None
        with closing(HTTPConnection(address[1], timeout=60)) as connection:
            connection.request("GET", "/api/v1/query?" + urlencode({"query": expression}))
            response = connection.getresponse()
            return response.status != 503 and json.load(response)["data"]["result"]

    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield lambda expression: wait_until(lambda: run_query(expression), expression)
        finally:
            process.kill()


def test_each_alert_fires_on_its_condition_and_only_then(tmp_path):
    tests = [build_alert_test(rule["alert"], fires) for rule in RULES for fires in (True, False)]
    run_program("promtool", "check", "rules", RULES_PATH)
    run_rule_tests(tests, tmp_path)


def test_rebuild_alert_names_the_tolerated_failures_and_the_eta(tmp_path):
    (rule,) = [rule for rule in RULES if rule["alert"] == "DyadRebuilding"]
    summary = (
        "Array array1 is rebuilding, and tolerates 0 more drive failure(s). The ETA is 1m 30s."
    )
    alert = {
        "exp_labels": rule["labels"] | {"array": "array1"},
        "exp_annotations": rule["annotations"] | {"summary": summary},
    }
    test = build_alert_test(rule["alert"], should_fire=True) | {
        "alert_rule_test": [{"alertname": rule["alert"], "eval_time": "5m", "exp_alerts": [alert]}]
    }
    run_rule_tests([test], tmp_path)


def test_metrics_pass_the_linter_and_include_all_that_the_rules_and_the_manual_name(lab):
    lab.create(host_nqn="nqn.2025-01.com.example:db1")
    text = send_request(lab, "a", "GET", "/metrics")[1].decode()
    run_program("promtool", "check", "metrics", input=text)

    documents = RULES_PATH.read_text() + (SOURCE_DIRECTORY / "docs/monitoring.md").read_text()
    assert set(re.findall(r"dyad_\w+", documents)) - set(re.findall(r"dyad_\w+", text)) == set()


def test_each_dashboard_query_has_a_result_with_the_labels_of_its_legend(lab, tmp_path):
    lab.create()
    dashboard = json.loads((SOURCE_DIRECTORY / "monitoring/dyad-dashboard.json").read_text())
    targets = [target for panel in dashboard["panels"] for target in panel["targets"]]
    with (
        run_prometheus(lab, tmp_path / "prometheus") as wait_for_result,
        lab.run_load("load", "rw=randrw bs=4k rate_iops=200 filename=vol1"),
    ):
        metric, label = re.findall(r"\w+", dashboard["templating"]["list"][1]["query"])[1:]
        array_name = wait_for_result(metric)[0]["metric"][label]
        for target in targets:
            query = target["expr"].replace("$array", array_name).replace("$__rate_interval", "1m")
            label_names = set(re.findall(r"{{(\w+)}}", target["legendFormat"]))
            assert label_names == set(wait_for_result(query)[0]["metric"]), query


def test_prometheus_sees_the_load_and_alerts_on_a_takeover(lab, tmp_path):
    lab.create()
    with (
        run_prometheus(lab, tmp_path / "prometheus") as wait_for_result,
        lab.run_load("load", "rw=randwrite bs=4k rate_iops=200 filename=vol1"),
    ):
        wait_for_result('sum(dyad_array_state{state="redundant"}) == 2')
        wait_for_result('rate(dyad_volume_transferred_bytes_total{volume="vol1"}[1m]) > 0')
        wait_for_result(
            "histogram_quantile(0.99, rate(dyad_host_request_duration_seconds_bucket[1m])) > 0"
        )
        lab.inject_fault("kill", "a")
        wait_for_result('ALERTS{alertname="DyadTakeover",alertstate="firing",array="array1"}')
        wait_for_result('ALERTS{alertname="DyadNotRedundant"}')
        wait_for_result('ALERTS{alertname="DyadControllerUnreachable"}')
        wait_for_result('dyad_array_last_phase_seconds{kind="takeover",phase="fence"} > 0')
        wait_for_result('sum(dyad_volume_owned{controller="b"}) == 4')
