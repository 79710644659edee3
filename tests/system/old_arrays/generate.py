"""Writes the archive of an array that an old release has left with both controllers killed.

    PYTHONPATH=tests python3 -m system.old_arrays.generate CONTROLLER PROGRAM_DIRECTORY

CONTROLLER is the old dyad-controller, and PROGRAM_DIRECTORY has an old dyad-enclosure and
dyad-supervisor. Build them from their commit in releases.toml. The committed archives have the
controllers of releases 1.0.1 and 1.2.0, and the enclosure of 1.2.0.
"""

import argparse
import re
import shutil
import tempfile
from pathlib import Path

from firmware_images import SIGNING_KEY, read_manifest
from lab_harness import DYAD, DYAD_IMAGE, Lab, run_program

ARCHIVE_DIRECTORY = Path(__file__).resolve().parent
ARRAY_OPTIONS = {"volumes": 2, "volume_size": "128KiB", "block_size": 512, "cache_size": "4MiB"}
HOST_NQN = "nqn.2030-01.example:db"
HOST_FLAG = f"--host-nqn={HOST_NQN}"
# Firmware and its keys belong to a build, and the rest to a run.
EXCLUDED_NAMES = ["*.firmware", "factory.img", "*.pub", "*.log", "*.pid", "ports-*"]


def write_data(lab):
    """Leaves data in the home extents, in both caches and in a journal. Returns the histories."""
    histories = [lab.run_job("home", "rw=write bs=16k", HOST_FLAG)]
    lab.wait_until_writes_are_destaged(16)
    run_program(DYAD, "lab", "drive-rate", lab.directory, "400KB")
    histories.append(lab.run_job("mirrored", "rw=randwrite bsrange=512-8k size=64k", HOST_FLAG))
    lab.inject_fault("kill", "b")
    lab.wait_for_state("solo")
    job_options = "rw=randwrite bs=4k offset=48k size=64k iodepth=8"
    histories.append(lab.run_job("journaled", job_options, HOST_FLAG))
    lab.inject_fault("kill", "a")
    run_program(DYAD, "lab", "drive-rate", lab.directory, "0")
    return histories


def write_archive(controller, program_directory, directory):
    image = directory / "old.img"
    run_program(DYAD_IMAGE, "pack", controller, "--key", SIGNING_KEY, "-o", image)
    lab = Lab(directory / "lab")
    lab.create(
        firmware=image,
        program_dir=program_directory,
        host_nqn=HOST_NQN,
        cores=1,
        shared_cpus=True,
        setting="solo_write_through=false",
        **ARRAY_OPTIONS,
    )
    try:
        for history in write_data(lab):
            shutil.copy(history, lab.directory)
    finally:
        lab.stop()
    manifest = lab.directory / "lab.toml"
    manifest.write_text(
        re.sub(r"(?m)^(firmware|program_dir|cpus) = .*\n", "", manifest.read_text())
    )
    archive = ARCHIVE_DIRECTORY / f"{read_manifest(image)['version']}.tar.xz"
    flags = [f"--exclude={name}" for name in EXCLUDED_NAMES]
    run_program(
        "tar",
        "--sparse",
        *flags,
        "--use-compress-program=xz -9",
        "-cf",
        archive,
        "-C",
        lab.directory,
        ".",
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("controller", type=Path)
    parser.add_argument("program_directory", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        write_archive(arguments.controller, arguments.program_directory.resolve(), Path(name))
