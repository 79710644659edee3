"""Shutdown, recovery with data loss, and the guard on deletion, on real processes."""

import json

from lab_harness import BUILD_DIRECTORY, DYAD, SOURCE_DIRECTORY, run_program, wait_until

HOST_NQN = "nqn.2025-01.com.example:db1"
HOST_FLAG = f"--host-nqn={HOST_NQN}"
LIGHT_LOAD = ("load", "rw=randrw rate_iops=500", HOST_FLAG)
ONE_VOLUME = {"volumes": 1, "volume_size": "8MiB", "host_nqn": HOST_NQN}


def read_volumes(lab, name="read", job_options=""):
    return lab.run_job(name, f"rw=read bs=128k {job_options}", HOST_FLAG)


def set_drive_write_rate(lab, rate):
    run_program(DYAD, "lab", "drive-rate", lab.directory, rate)


def wait_until_serving(lab, slots):
    def are_serving(status):
        return {entry["slot"] for entry in status["controllers"] if entry.get("serving")} == set(
            slots
        )

    return lab.wait_for_status(are_serving, f"controllers {slots} to serve")


def wait_until_controllers_exit(lab):
    wait_until(
        lambda: not any("enclosure" not in process.name for process in lab.list_processes()),
        "the controllers and their supervisors to exit",
    )


def test_blank_controllers_serve_all_data_after_a_shutdown_under_load(lab):
    lab.create(host_nqn=HOST_NQN)
    with lab.run_load(*LIGHT_LOAD) as history:
        lab.wait_for_writes(300)
        lab.expect_failure("live path", "shutdown")
        lab.run_command("shutdown", "--force")
        wait_until_controllers_exit(lab)
        lab.inject_fault("replace", "both")
        lab.wait_until_balanced()
        lab.wait_for_writes(100)
    run_program(DYAD, "check", history, read_volumes(lab))


def test_solo_controller_shuts_down(lab):
    lab.create(**ONE_VOLUME)
    history = lab.run_job("write", "rw=write bs=64k", HOST_FLAG)
    lab.inject_fault("kill", "a")
    lab.wait_for_state("solo")
    lab.run_command("shutdown")
    wait_until_controllers_exit(lab)
    lab.inject_fault("replace", "a")
    lab.wait_for_state("solo")
    run_program(DYAD, "check", history, read_volumes(lab))


def test_cache_sync_longer_than_the_watchdog_timeout_does_not_cancel_a_shutdown(
    lab, tmp_path, monkeypatch
):
    library_path = (BUILD_DIRECTORY / "test/libslow_sync.so").resolve(strict=True)
    trigger_path = tmp_path / "slow-sync"
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    monkeypatch.setenv("DYAD_SLOW_SYNC_FILE", str(trigger_path))
    lab.create(**ONE_VOLUME, setting="cache_battery_backed=false")
    trigger_path.touch()
    lab.run_command("shutdown")
    wait_until_controllers_exit(lab)
    trigger_path.unlink()


def test_unfinished_shutdown_is_cancelled_by_a_command_or_a_restart(lab):
    lab.create(**ONE_VOLUME, drive_write_rate="100KB")
    history = lab.run_job("write", "rw=write bs=64k", HOST_FLAG)
    lab.expect_failure("timed out", "shutdown", "--force", "--timeout=100ms")
    lab.run_command("shutdown", "--cancel")
    first_read_history = read_volumes(lab, "first")

    lab.expect_failure("timed out", "shutdown", "--force", "--timeout=100ms")
    lab.inject_fault("restart", "b")
    set_drive_write_rate(lab, "1GB")
    lab.wait_until_balanced()
    run_program(DYAD, "check", history, first_read_history, read_volumes(lab))


def test_recovery_keeps_destaged_and_journaled_writes(lab):
    lab.create(**ONE_VOLUME)
    histories = [lab.run_job("destaged", "rw=write bs=64k size=1m", HOST_FLAG)]
    lab.wait_until_writes_are_destaged(16)
    set_drive_write_rate(lab, "200KB")
    lab.run_job("lost", "rw=write bs=64k offset=2m size=6m", HOST_FLAG)
    # A later write to this cached block goes to the journal, not to its home extent.
    histories.append(lab.run_job("cached", "rw=write bs=4k offset=1m size=4k", HOST_FLAG))
    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    histories.append(lab.run_job("journaled", "rw=write bs=4k offset=1m size=4k", HOST_FLAG))
    lab.expect_failure(
        "does not wait for a cache", "volume", "recover", "vol1", "--accept-data-loss"
    )

    lab.inject_fault("replace", "a")
    set_drive_write_rate(lab, "1GB")
    wait_until_serving(lab, "a")
    lab.expect_failure("MiB at unknown offsets", "volume", "recover", "vol1")
    assert lab.get_status()["state"] == "offline"
    assert "may lose" in lab.run_command("volume", "recover", "vol1", "--accept-data-loss").stdout
    run_program(DYAD, "check", *histories, read_volumes(lab, job_options="size=2m"))


def test_lost_cache_that_reappears_after_a_recovery_does_not_undo_later_writes(lab):
    lab.create(**ONE_VOLUME, drive_write_rate="100KB")
    lab.run_job("lost", "rw=write bs=64k", HOST_FLAG)
    lab.inject_fault("kill", "enclosure")  # The volume stays `mirrored`.
    lab.inject_fault("kill", "both")
    lab.inject_fault("restart", "enclosure")
    lab.inject_fault("replace", "a")
    wait_until_serving(lab, "a")
    set_drive_write_rate(lab, "1GB")
    result = lab.run_command("volume", "recover", "vol1", "--accept-data-loss", "--json")
    assert "caches were lost" in json.loads(result.stdout)["possible_loss"]
    history = lab.run_job("new", "rw=write bs=64k", HOST_FLAG)

    lab.inject_fault("restart", "b")
    lab.wait_until_balanced()
    lab.inject_fault("kill", "a")
    run_program(DYAD, "check", history, read_volumes(lab))


def test_volume_of_a_connected_host_is_not_deleted(lab):
    lab.create(host_nqn=HOST_NQN)
    with lab.run_load(*LIGHT_LOAD):
        lab.expect_failure("is connected to volume 'vol1'", "volume", "delete", "vol1")


def test_connect_script_uses_a_serving_controller_and_the_host_settings(lab):
    lab.create(host_nqn="nqn.2025-01.com.example:it's")
    lab.inject_fault("kill", "a")
    port = wait_until_serving(lab, "b")["controllers"][1]["nvme_portals"][0].split(":")[1]
    options = (SOURCE_DIRECTORY / "host-settings/nvme-connect-options").read_text()
    script = lab.run_command("host", "connect", "host1").stdout
    assert f"connect-all --transport=tcp --traddr=127.0.0.1 --trsvcid={port} {options}" in script
    run_program("sh", "-n", input=script)
    lab.expect_failure("has no IQN", "host", "connect", "host1", "--iscsi")
    secret_path = lab.directory / "host.key"
    secret_path.write_text("DHHC-1:00:AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh+KfiaR:")
    secret_path.chmod(0o600)
    lab.run_command("host", "set-dhchap", "host1", "--secret-file", secret_path)
    lab.expect_failure("needs its DH-HMAC-CHAP secret", "host", "connect", "host1")
