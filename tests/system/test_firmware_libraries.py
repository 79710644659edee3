"""A stored firmware image outlives the distribution's C++ libraries."""

import os
import re
import signal

from lab_harness import BUILD_DIRECTORY, CURRENT_IMAGE, run_program


def test_firmware_boots_after_the_libraries_of_its_build_are_gone(lab, tmp_path, monkeypatch):
    library_directory = tmp_path / "libraries"
    library_directory.mkdir()
    with monkeypatch.context() as patch:
        patch.setenv("LD_LIBRARY_PATH", str(library_directory))
        lab.create(firmware=CURRENT_IMAGE)
    dependencies = run_program("ldd", BUILD_DIRECTORY / "bin/dyad-controller").stdout
    names = re.findall(r"(lib(?:absl|cpp-httplib|fmt|protobuf|toml)\S*) =>", dependencies)
    assert names
    for name in names:
        (library_directory / name).touch()
    old_boot_id = lab.get_status()["controllers"][0]["boot_id"]

    process_id = re.findall(
        r"booted firmware.*process (\d+)", (lab.directory / "a.log").read_text()
    )[-1]
    os.kill(int(process_id), signal.SIGKILL)

    lab.wait_for_status(
        lambda status: (
            status["state"] == "redundant" and status["controllers"][0]["boot_id"] != old_boot_id
        ),
        "controller a to boot again",
    )
