#!/usr/bin/env bash
# Trigger: a write is delayed on an association with no events and a keep-alive timeout of 30 s. Its host does not repeat
# that data, but writes newer data on another association. CONTROL=1 enables events.
# Expected: when the delayed write arrives, it does not overwrite the host's later write.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/support.sh"

start_memory_lab 512m --volumes 1 --cache-size 8MiB --setting 'failure_timeout="2s"'
check_with_python <<'PYTHON'
from blocking_nvme_host import WRITE
from lab_drive_faults import *

delayed_data, later_data = b"\x11" * BLOCK_BYTES, b"\x22" * BLOCK_BYTES
working_path = connect_host("b")
abandoned_path = connect_host("a", keep_alive_ms=30_000, enables_events=IS_CONTROL)
abandoned_path.is_closed.set()  # The network now delays this path's write and loses its reset.
working_path.write_range(0, later_data)

abandoned_path.io_queue.socket.settimeout(8)
with contextlib.suppress(OSError):
    abandoned_path.io_queue.send_command(WRITE, 1, abandoned_path.encode_range(0, BLOCK_BYTES), delayed_data)
    log_progress(f"the delayed write completed with status={abandoned_path.io_queue.receive_completion()[1]:#x}")
if working_path.read_range(0, BLOCK_BYTES) != later_data:
    print("the delayed write overwrote a later acknowledged write of the same host")
PYTHON
pass_case "the delayed write did not overwrite the later one"
