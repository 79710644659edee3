#!/usr/bin/python3
"""Measures the reference load beside drive faults at format level 4, and the rebuild's rate.

Each row has the p99 and the longest wait in milliseconds. A rebuild's row also has the MB/s that it
wrote, and their share of the drives' write rate.
"""

import argparse
import json
import re
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

from command_line import parse_scale, run_program

# Each is an action, and the name of the row that it begins.
LOADED_STEPS = [
    ("run 2s", "setup"),
    ("run 4s", "healthy"),
    ("slow-drive 5", "slows"),
    ("run 1s", ""),
    ("run 2s", "one-slow"),
    ("repair-drive 5", "setup"),
    ("run 1s", ""),
    ("hang-drive 7", "hangs"),
    ("run 1s", ""),
    ("repair-drive 7", "setup"),
    ("run 1s", ""),
    ("fail-drive 3", "fails"),
    ("run 1s", ""),
    ("fail-drive 16", "setup"),
    ("run 3s", "two-failed"),
    ("repair-drive 16", "setup"),
    ("dyad drive fail 3 --wait", "rebuild"),
]
IDLE_STEPS = [
    ("run 1s", "setup"),
    ("fail-drive 3", "setup"),
    ("dyad drive fail 3 --wait", "idle-rebuild"),
]
# Of each of the 400 streams at scale 1. The benchmark accepts no lower rate.
IDLE_STREAM_RATE = 5


def generate_scenario(arguments: argparse.Namespace, *flags: str) -> str:
    command = [arguments.build_dir / "bin/dyad", "lab", "benchmark", "--print-scenario"]
    command += ["--events=none", f"--scale={arguments.scale}"]
    return subprocess.check_output([*command, *arguments.flags, *flags], text=True)


def count_rebuilt_bytes(event: dict[str, Any]) -> float:
    traffic = event["breakdown"].get("drive_traffic") or {}
    rebuild, total = (
        traffic.get(cause, {}).get("written_bytes_per_host_byte") for cause in ("rebuild", "total")
    )
    return float(event["drive_written_bytes"] * rebuild / total) if rebuild else 0


def run_steps(
    arguments: argparse.Namespace, text: str, steps: list[tuple[str, str]], drive_rate: str
) -> None:
    # A failed drive's rebuild ends in the last step, but the counters of its traffic arrive later.
    steps = [*steps, ("run 500ms", "end")]
    lines = [
        f'{{ do = "{action}"' + (f', name = "{name}" }}' if name else " }")
        for action, name in steps
    ]
    text = re.sub(r"(?ms)^steps = \[.*?^\]", f"steps = [{', '.join(lines)}]", text, count=1)
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(text)
        file.flush()
        command = [arguments.build_dir / "bin/dyad", "lab", "run", file.name, "--json"]
        report = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))
    rebuilt_bytes = round(sum(map(count_rebuilt_bytes, report["events"])))
    for event in report["events"]:
        if event["name"] in ("start", "setup", "end"):
            continue
        row = f"{event['name']:13} p99={event['p99_ms']:.2f} longest={event['longest_wait_ms']:.0f}"
        if event["name"].endswith("rebuild"):
            megabyte_rate = rebuilt_bytes / event["duration_ms"] / 1000
            share = megabyte_rate / float(drive_rate.removesuffix("MB"))
            row += f" bytes={rebuilt_bytes} rate={megabyte_rate:.0f} share={share:.0%}"
        print(row, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scale", type=parse_scale, default=1, help="as for 'dyad lab benchmark'")
    parser.add_argument("--build-dir", type=Path, default=Path(__file__).parent.parent / "build")
    parser.add_argument("flags", nargs="*", help="for 'dyad lab benchmark', after '--'")
    arguments = parser.parse_args()

    text = generate_scenario(arguments)
    settings = tomllib.loads(text)
    drive_rate = settings["array"]["drive_write_rate"]
    run_steps(arguments, text, LOADED_STEPS, drive_rate)
    idle_flag = f"--rate={IDLE_STREAM_RATE * settings['load']['streams']}"
    idle_text = re.sub(
        r'drive_write_rate = ".*"',
        f'drive_write_rate = "{drive_rate}"',
        generate_scenario(arguments, idle_flag),
    )
    run_steps(arguments, idle_text, IDLE_STEPS, drive_rate)


if __name__ == "__main__":
    run_program(main)
