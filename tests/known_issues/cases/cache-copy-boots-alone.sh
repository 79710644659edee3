#!/usr/bin/env bash
# Trigger: a's cache file is copied, a write is acknowledged, all nodes are killed, and a boots alone with that copy.
# Expected: a read returns the write or waits.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 512m --volumes 1 --cache-size 8MiB
check_with_python <<'PYTHON'
from lab_drive_faults import *

cache_path = next(Path("memory").rglob("a/cache"))
# The store must not commit between the copy and the kill, so there are several attempts.
deadline = time.monotonic() + 60
for attempt_index in range(12):
    if time.monotonic() > deadline:
        break
    old_data, new_data = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)
    host = connect_host("a")
    host.write_range(0, old_data)
    wait_for_clean_cache()
    time.sleep(attempt_index % 5 / 5)
    with kill_nodes_afterwards("enclosure", "a", "b"):
        cache_copy = cache_path.read_bytes()
        host.write_range(0, new_data)
    if not IS_CONTROL:
        cache_path.write_bytes(cache_copy)
    inject_fault("restart", "enclosure")
    inject_fault("restart", "a")
    result = read_back("a", 0, BLOCK_BYTES, 20)
    if result not in (new_data, "unavailable"):
        print(f"attempt {attempt_index + 1}: a read returned {'the older data' if result == old_data else result[:16]}")
        break
    inject_fault("restart", "b")
    wait_until_balanced()
PYTHON
pass_case "no read returned the older data"
