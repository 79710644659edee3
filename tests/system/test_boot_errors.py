"""A boot error whose cause is outside the firmware does not change the firmware."""

import pytest

from lab_harness import CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE, run_program, wait_until
from upgrade_harness import ARRAY_OPTIONS, get_versions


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
