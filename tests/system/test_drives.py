"""What the status, events, metrics and upgrade checks say about the drives."""

import os
from pathlib import Path

import pytest

from api_harness import send_request
from firmware_images import pack_image
from lab_harness import CURRENT_IMAGE, DYAD, run_program, wait_until

MIB = 1 << 20


def list_failed_drives(lab):
    drives = lab.run_json("drive", "list")["drives"]
    assert [drive["index"] for drive in drives] == list(range(24))
    return [drive for drive in drives if drive["health"] == "failed"]


def test_failed_drive_of_an_idle_array_is_named_everywhere(lab, tmp_path):
    lab.create(firmware=CURRENT_IMAGE)
    assert list_failed_drives(lab) == []
    path = lab.run_json("drive", "list")["drives"][7]["path"]
    file_bytes = Path(path).stat().st_size
    os.truncate(path, file_bytes - 1)

    (drive,) = wait_until(lambda: list_failed_drives(lab), "a failed drive")
    assert drive["index"] == 7 and f"has {file_bytes - 1} bytes" in drive["last_error"]
    assert f"Drive 7 has failed: {path}" in lab.run_command("status").stdout
    metrics = send_request(lab, "a", "GET", "/metrics")[1].decode()
    assert 'dyad_drive_healthy{controller="a",drive="7"} 0' in metrics
    wait_until(lambda: "drive_failed: Drive 7" in lab.run_command("events").stdout, "the event")

    inventory_path = tmp_path / "fleet.toml"
    inventory_path.write_text(f"[[array]]\nname = 'array1'\nprofile = '{lab.directory}'\n")
    command = [DYAD, "fleet", "check", pack_image(tmp_path), "--inventory", inventory_path]
    result = run_program(*command, check=False)
    assert result.returncode == 1 and "drive 7 has failed" in result.stdout.lower()

    os.truncate(path, file_bytes)
    wait_until(lambda: "drive_failed has ended" in lab.run_command("events").stdout, "its end")
    assert list_failed_drives(lab) == []


@pytest.mark.parametrize(("fault", "health"), [("fail", "failed"), ("hang", "unresponsive")])
def test_injected_drive_fault_outlasts_a_restart_until_its_repair(lab, fault, health):
    def get_health():
        return lab.run_json("drive", "list")["drives"][7]["health"]

    lab.create()
    assert "from 0 to 23" in lab.inject_fault(f"{fault}-drive", "24", check=False).stderr
    lab.inject_fault("kill", "enclosure")
    lab.inject_fault(f"{fault}-drive", "7")
    lab.inject_fault("restart", "enclosure")
    wait_until(lambda: get_health() == health, f"health={health}")
    lab.inject_fault("repair-drive", "7")
    wait_until(lambda: get_health() != health, "the repair")


def test_used_bytes_follow_the_writes_of_each_volume(lab):
    lab.create(volumes=2, volume_size="1GiB")
    lab.run_job("fill", "filename=vol1 rw=write bs=1m offset=100m size=48m")

    def has_expected_usage(status):
        written_bytes, idle_bytes = [volume["used_bytes"] for volume in status["volumes"]]
        return (
            None not in (written_bytes, idle_bytes)
            and 46 * MIB <= written_bytes <= 53 * MIB
            and idle_bytes < MIB
            and status["used_bytes"] >= 48 * MIB
        )

    lab.wait_for_status(has_expected_usage, "48 MiB in vol1, and none in vol2")
