#!/usr/bin/env bash
# Trigger: drives 0 to 3 are lost, and `dyad-enclosure --accept-data-loss` replaces them.
# Expected: each range returns its data or a media error.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --no-battery --volumes 1 --volume-size 16MiB
check_with_python <<'PYTHON'
import contextlib
import os
import subprocess

import lab_drive_faults as lab
from blocking_nvme_host import MediaError

RANGE_BYTES = 64 << 10
data_by_offset = {offset: os.urandom(RANGE_BYTES) for offset in range(0, 12 << 20, RANGE_BYTES)}
with contextlib.closing(lab.connect_host("a")) as host:
    for offset, data in data_by_offset.items():
        host.write_range(offset, data)
    lab.wait_for_clean_cache()
for node in ("both", "enclosure"):
    lab.inject_fault("kill", node)
for drive_index in range(4):
    lab.get_drive_path(drive_index).unlink()
command = ["dyad-enclosure", "--config", lab.LAB_DIRECTORY / "enclosure.toml", "--accept-data-loss"]
subprocess.run(command, check=True, capture_output=True)
for node in ("enclosure", "both"):
    lab.inject_fault("restart", node)
lab.wait_until(lambda: lab.get_status().get("state") == "redundant", "a redundant array", 30)

host = lab.connect_host("a")
wrong_range_count = 0
for offset, data in data_by_offset.items():
    with contextlib.suppress(MediaError):
        wrong_range_count += host.read_range(offset, RANGE_BYTES) != data
if wrong_range_count:
    print(f"{wrong_range_count} ranges returned wrong data with no error")
PYTHON
finish_case "each range returned its data or a media error"
