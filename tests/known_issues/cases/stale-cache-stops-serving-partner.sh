#!/usr/bin/env bash
# Trigger: an old copy of the enclosure's directory is accepted while controller b is down, and controller a serves it with a
# blank cache. Controller b returns with its cache, and refuses the enclosure. Then the enclosure restarts.
# Expected: controller a keeps serving, as it does before that restart.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 512m --volumes 1 --cache-size 8MiB --no-battery
check_with_python <<'PYTHON'
from lab_drive_faults import *

drive_directory = get_drive_path(0).parent
inject_fault("kill", "enclosure")
subprocess.run(["cp", "-a", drive_directory, "memory/old-drives"], check=True)
inject_fault("restart", "enclosure")
wait_until_balanced()
time.sleep(3)
for node in "both", "enclosure":
    inject_fault("kill", node)
subprocess.run(["cp", "-aT", "memory/old-drives", drive_directory], check=True)
subprocess.run(["dyad-enclosure", "--config", LAB_DIRECTORY / "enclosure.toml", "--accept-data-loss"], check=True, stdout=sys.stderr)
inject_fault("restart", "enclosure")
inject_fault("replace", "a")
data = os.urandom(BLOCK_BYTES)
wait_for_state("solo")
connect_host("a").write_range(0, data)
inject_fault("replace" if IS_CONTROL else "restart", "b", check=False)
time.sleep(2)
assert read_back("a", 0, BLOCK_BYTES) == data
for trial_index in range(6):
    inject_fault("kill", "enclosure")
    time.sleep(2.5)
    inject_fault("restart", "enclosure", check=False)
    time.sleep(2)
    if read_back("a", 0, BLOCK_BYTES, 10) != data:
        inject_fault("kill", "b")
        is_served = read_back("a", 0, BLOCK_BYTES, 10) == data
        print(f"controller a stopped serving after restart {trial_index + 1} of the enclosure; served after b was stopped: {is_served}")
        log_progress("\n".join((LAB_DIRECTORY / "a.log").read_text().splitlines()[-8:]))
        break
PYTHON
pass_case "controller a kept serving"
