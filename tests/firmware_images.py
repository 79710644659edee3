"""Packs the current controller into test images, most of them defective."""

import json
import sys
from pathlib import Path

from lab_harness import BUILD_DIRECTORY, DYAD, DYAD_IMAGE, run_program

CONTROLLER = BUILD_DIRECTORY / "dyad-controller.stripped"
FIRMWARE = BUILD_DIRECTORY / "bin/dyad-firmware"
SIGNING_KEY = BUILD_DIRECTORY / "keys/signing-key.pem"
NEW_VERSION = "99.0.0"


def pack_image(
    directory,
    program=CONTROLLER,
    key=SIGNING_KEY,
    describing_program=CONTROLLER,
    version=NEW_VERSION,
):
    image = directory / "new.img"
    flags = ["--describe-with", describing_program, "--firmware-version", version]
    run_program(DYAD_IMAGE, "pack", program, "--key", key, "-o", image, *flags)
    return image


def pack_full_image(directory, version=NEW_VERSION):
    """Unlike the default of pack_image, the result has the programs of all components."""
    return pack_image(directory, program=FIRMWARE, describing_program=FIRMWARE, version=version)


def make_defective_component_image(directory, program_name, commands):
    """Returns a full image that runs the shell commands before it starts program_name."""
    body = f"""if [ "$DYAD_COMPONENT" = {program_name} ]; then {commands}\nfi
        exec '{FIRMWARE}' "$@" """
    return pack_image(directory, program=write_script(directory, body), describing_program=FIRMWARE)


def write_script(directory, body):
    script = directory / "script"
    script.write_text(f"#!/bin/sh\n{body}\n")
    script.chmod(0o700)
    return script


def make_corrupt_image(directory):
    image = pack_image(directory)
    contents = bytearray(image.read_bytes())
    contents[len(contents) // 2] ^= 1
    image.write_bytes(contents)
    return image


def make_untrusted_image(directory):
    key = directory / "other.pem"
    run_program(DYAD_IMAGE, "keygen", "--key", key, "--public-key", directory / "other.pub")
    return pack_image(directory, key=key)


def make_too_new_image(directory):
    body = f"'{CONTROLLER}' --describe | sed -E 's/(format_level.:)[0-9]+/\\199/g'"
    return pack_image(directory, describing_program=write_script(directory, body))


def make_outdated_image(directory, max_format_level):
    """Returns an image that declares, and so reads, no format level above max_format_level."""
    directory = directory / f"level-{max_format_level}"
    directory.mkdir()
    substitution = f"s/(max_format_level.:)[0-9]+/\\1{max_format_level}/"
    script = write_script(directory, f"'{CONTROLLER}' --describe | sed -E '{substitution}'")
    return pack_image(directory, describing_program=script, version="0.1.0")


def make_level_3_image(directory):
    """Returns the current controller as an image whose activation ends at format level 3."""
    return make_outdated_image(directory, max_format_level=3)


def make_crashing_image(directory):
    """Returns an image that works until it has served 200 writes."""
    wrapper = Path(__file__).with_name("crash_under_load.py")
    body = f"exec '{sys.executable}' '{wrapper}' '{DYAD}' '{CONTROLLER}' \"$@\""
    return pack_image(directory, program=write_script(directory, body))


def read_manifest(image):
    return json.loads(run_program(DYAD_IMAGE, "inspect", image).stdout)
