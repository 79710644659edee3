"""Which failed boots and slow stops change the firmware, and which do not."""

import fcntl
import os
import socket
import subprocess
import tomllib

import pytest

from firmware_images import make_outdated_image, pack_image, write_script
from lab_harness import (
    CURRENT_IMAGE,
    DYAD,
    PREVIOUS_IMAGE,
    run_program,
    wait_until,
)
from upgrade_harness import ARRAY_OPTIONS, get_versions, wait_for_versions


@pytest.mark.parametrize("cause", ["is an old copy", "/secret"], ids=["old_enclosure", "no_secret"])
def test_image_on_trial_outlasts_an_external_boot_error(lab, cause):
    lab.create(firmware=PREVIOUS_IMAGE, **ARRAY_OPTIONS)
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    lab.inject_fault("copy-drives", "enclosure")
    versions = get_versions(lab.wait_until_balanced())
    lab.run_command("volume", "move", "vol1", "b")
    history = lab.run_job("write", "rw=write bs=128k")
    lab.inject_fault("kill", "both")
    log_offsets = {path: path.stat().st_size for path in lab.directory.glob("[ab].log")}

    def read_logs():
        return [path.read_bytes()[offset:].decode() for path, offset in log_offsets.items()]

    secret_path = lab.directory / "secret"
    secret = secret_path.read_bytes()
    if cause == "/secret":
        secret_path.write_bytes(b"")
    else:
        lab.inject_fault("swap-drives", "enclosure")
    lab.inject_fault("restart", "both")
    wait_until(
        lambda: all("booted firmware" in log.partition(cause)[2] for log in read_logs()),
        "each controller's boot after the error",
    )
    for log in read_logs():
        assert " error supervisor: " not in log

    secret_path.write_bytes(secret)
    lab.inject_fault("restart", "enclosure")
    assert get_versions(lab.wait_until_balanced()) == versions
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=128k"))


def test_outdated_spare_joins_the_rollback_of_an_image_that_does_not_boot(lab, tmp_path):
    lab.create(format_level=2, **ARRAY_OPTIONS)
    versions = get_versions(lab.get_status())
    image = pack_image(tmp_path, program=write_script(tmp_path, "exit 3"))
    lab.run_command("upgrade", "start", image, "--pause-at=precheck", "--wait")
    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    lab.run_command("upgrade", "resume")
    lab.inject_fault(
        "replace", "b", "--firmware", make_outdated_image(tmp_path, max_format_level=1)
    )
    lab.wait_for_status(lambda status: status["upgrade"]["phase"] == "rolled-back", "the rollback")
    wait_for_versions(lab, versions)


def test_stop_extends_the_watchdog_timeout_before_the_teardown(lab):
    lab.create(**ARRAY_OPTIONS)
    host, _, port = lab.get_status()["controllers"][1]["management_address"].rpartition(":")
    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    config_path = lab.directory / "b.toml"
    firmware_directory = (
        lab.directory / tomllib.loads(config_path.read_text())["firmware_directory"]
    )
    supervisor_socket, controller_socket = socket.socketpair()
    supervisor_socket.send((firmware_directory / "boot-state").read_bytes())
    with subprocess.Popen(
        [DYAD.with_name("dyad-controller"), "--config", config_path],
        env=os.environ | {"DYAD_PROGRESS_FD": str(controller_socket.fileno())},
        pass_fds=[controller_socket.fileno()],
        cwd=lab.directory,
    ) as process:
        try:
            lab.wait_until_balanced()
            wait_until(
                lambda: supervisor_socket.recv(4096, socket.MSG_PEEK).endswith(b"c"),
                "Progress::configured",
            )
            connection = socket.create_connection((host, int(port)))
            connection.send(b"\x16")  # The first byte of a TLS handshake.
            # SIGIO ends the controller as soon as its teardown closes the connection.
            fcntl.fcntl(connection, fcntl.F_SETOWN, process.pid)
            fcntl.fcntl(connection, fcntl.F_SETFL, os.O_ASYNC)
            process.terminate()
            process.wait(timeout=60)
            reports = supervisor_socket.recv(4096)
        finally:
            process.kill()
    assert reports.endswith(b"o"), "expected Progress::opening_cache"
