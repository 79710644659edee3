#!/usr/bin/env bash
# Trigger: large writes to vol1 fill the cache on slow drives. A drive then fails, so vol1 cannot destage.
# Expected: vol2, which has no dirty data, can still start a large write.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_lab --volume-size 256MiB --cache-size "${CACHE_SIZE:-32MiB}" --drive-write-rate "${DRIVE_RATE:-2MB}"
check_with_python <<'PYTHON'
import contextlib
import os
import threading
import time

import lab_drive_faults as lab

MIB = 1 << 20


def write_continuously(first_offset):
    with contextlib.suppress(OSError):
        host, data = lab.connect_host("a", timeout_s=60), os.urandom(MIB)
        for index in range(10000):
            host.write_range(first_offset + index % 32 * MIB, data)


for index in range(8):
    threading.Thread(target=write_continuously, args=(index * 32 * MIB,), daemon=True).start()
time.sleep(5)
with contextlib.nullcontext() if lab.IS_CONTROL else lab.fail_drive(5):
    time.sleep(4)
    status = lab.get_status()
    lab.log_progress(f"dirty_bytes={status['dirty_bytes']} state={status['state']}")
    start_time = time.monotonic()
    try:
        lab.connect_host("b", timeout_s=10).write_range(0, os.urandom(2 * MIB), nsid=2)
        lab.log_progress(f"wait_s={time.monotonic() - start_time:.2f}")
    except OSError as error:
        print(f"a write of 2 MiB to vol2 was pending after {time.monotonic() - start_time:.0f} s: {error}")
PYTHON
finish_case "vol2 accepted a large write"
