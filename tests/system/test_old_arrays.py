"""Data of format levels 1 and 2, as old releases wrote it, opens and activates."""

import shutil

import pytest

from lab_harness import BUILD_DIRECTORY, CURRENT_IMAGE, DYAD, run_program, wait_until
from system.old_arrays.generate import ARCHIVE_DIRECTORY, HOST_FLAG

LABEL_VERSION_OFFSET = 8


def restore_array(lab, release):
    """Unpacks the release's array, and gives it this build's firmware and enclosure."""
    lab.directory.mkdir()
    archive = ARCHIVE_DIRECTORY / f"{release}.tar.xz"
    run_program("tar", "--no-same-owner", "-xJf", archive, "-C", lab.directory)
    shutil.copy(BUILD_DIRECTORY / "firmware/signing-key.pub", lab.directory / "trusted-keys/1.pub")
    shutil.copy(CURRENT_IMAGE, lab.directory / "factory.img")
    with (lab.directory / "enclosure.toml").open("a") as file:  # As the package step does.
        file.write('firmware_directory = "enclosure.firmware"\n')
        file.write('trusted_key_files = ["trusted-keys/1.pub"]\n')
    (lab.directory / "enclosure.firmware").mkdir()
    for slot in "ab":
        config = lab.directory / f"{slot}.toml"
        supervisor = BUILD_DIRECTORY / "bin/dyad-supervisor"
        run_program(supervisor, "--config", config, "--install", CURRENT_IMAGE)


def start_array(lab):
    """The array stores its ports, so it waits for any other lab that has them."""

    def try_start():
        result = lab.start(check=False)
        assert result.returncode == 0 or "are claimed by" in result.stderr, result.stderr
        return result.returncode == 0

    wait_until(try_start, "the release of the array's ports", timeout=300)


def read_label_version(lab):
    path = lab.directory / "drives/drive-00.img"
    with path.open("rb") as file:
        file.seek(lab.run_json("drive", "list")["drives"][0]["size_bytes"] + LABEL_VERSION_OFFSET)
        return int.from_bytes(file.read(4), "little")


@pytest.mark.parametrize(("release", "format_level"), [("1.0.1", 1), ("1.2.0", 2)])
def test_array_of_an_old_release_opens_and_activates(lab, release, format_level):
    def verify_data(name):
        run_program(DYAD, "check", *histories, lab.run_job(name, "rw=read bs=16k", HOST_FLAG))

    restore_array(lab, release)
    histories = sorted(lab.directory.glob("*.history"))
    assert len(histories) == 3
    start_array(lab)
    status = lab.wait_for_status(
        lambda status: status["state"] == "redundant" and not status["upgrade"]["in_progress"],
        "a redundant, idle array",
    )
    assert (status["format_level"], read_label_version(lab)) == (format_level, 1)
    verify_data("before")

    lab.run_command("upgrade", "activate")
    assert lab.get_status()["format_level"] == 4
    wait_until(lambda: read_label_version(lab) == 2, "enclosure files of version 2")
    histories.append(lab.run_job("write", "rw=randwrite bsrange=512-8k size=32k", HOST_FLAG))
    lab.stop()
    start_array(lab)
    verify_data("after")
