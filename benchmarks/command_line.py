"""The arguments and error handling that the benchmark programs share."""

import argparse
import signal
import subprocess
import sys
from collections.abc import Callable, Mapping
from pathlib import Path

from targets import LabOptions


def parse_scale(text: str) -> float:
    if not 0.02 <= float(text) <= 1:
        raise argparse.ArgumentTypeError(f"{text} is out of range: expected 0.02 to 1")
    return float(text)


def add_lab_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--scale", type=parse_scale, default=1, help="multiplies sizes and counts; 1 needs 32 CPUs")
    add("--build-dir", type=Path, default=Path(__file__).parent.parent / "build")
    add("--memory-dir", type=Path, default=Path("/dev/shm"), help="for cache and drive files")
    add("--disk-dir", type=Path, default=Path("/var/tmp"), help="for drive files on a disk")
    add("--lab-flag", action="append", default=[], help="passed to 'dyad lab up'; repeatable")
    add("--count-idle-polling", action="store_true", help="count all CPU time of the controllers")


def make_lab_options(arguments: argparse.Namespace) -> LabOptions:
    return LabOptions(
        build_directory=arguments.build_dir,
        memory_directory=arguments.memory_dir,
        disk_directory=arguments.disk_dir,
        flags=arguments.lab_flag,
        counts_idle_polling=arguments.count_idle_polling,
    )


def run_measurements(
    description: str | None, measurements: Mapping[str, Callable[[LabOptions, float], None]]
) -> None:
    """Runs those that the command line names, with its lab options and its scale."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("names", nargs="+", choices=list(measurements))
    add_lab_arguments(parser)
    arguments = parser.parse_args()
    for name in arguments.names:
        measurements[name](make_lab_options(arguments), arguments.scale)


def run_program(main: Callable[[], None]) -> None:
    """Runs `main` so that an error, SIGINT or SIGTERM still stops its labs and hosts."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        main()
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("error: interrupted")
