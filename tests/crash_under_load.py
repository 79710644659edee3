"""Firmware that runs the real controller, which gets SIGSEGV once it has served 200 writes.

Usage: crash_under_load.py DYAD CONTROLLER --config LAB/SLOT.toml [FLAGS]
"""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

MAX_WRITE_COUNT = 200


def get_write_count(dyad, config_path):
    command = [dyad, "--array", config_path.parent, "status", "--json"]
    output = subprocess.run(command, capture_output=True, check=False).stdout
    if not output:
        return 0
    controller = json.loads(output)["controllers"]["ab".index(config_path.stem)]
    is_new_firmware = controller["online"] and controller["firmware"] == "99.0.0"
    return controller["write_count"] if is_new_firmware else 0


def main():
    dyad, *command = sys.argv[1:]
    config_path = Path(command[command.index("--config") + 1])
    controller_pid = os.getpid()
    if os.fork() != 0:
        os.execv(command[0], command)
    os.closerange(3, 1024)  # Only the controller may hold the supervisor's socket.
    while os.getppid() == controller_pid:
        if get_write_count(dyad, config_path) >= MAX_WRITE_COUNT and os.getppid() == controller_pid:
            os.kill(controller_pid, signal.SIGSEGV)
            return
        time.sleep(0.05)


if __name__ == "__main__":
    main()
