"""Drives lab arrays through the command line, as a user does."""

import json
import os
import subprocess
import time
import tomllib
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = Path(os.environ.get("DYAD_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")).resolve()
DYAD = BUILD_DIRECTORY / "bin/dyad"
DYAD_HOST = BUILD_DIRECTORY / "bin/dyad-host"
DYAD_IMAGE = BUILD_DIRECTORY / "bin/dyad-image"
CURRENT_IMAGE = BUILD_DIRECTORY / "firmware/current.img"
PREVIOUS_IMAGE = BUILD_DIRECTORY / "firmware/previous.img"
NEXT_IMAGE = BUILD_DIRECTORY / "firmware/next.img"
PREVIOUS_PROGRAM_DIRECTORY = BUILD_DIRECTORY / "previous/bin"
SMALL_ARRAY_OPTIONS = {"volumes": 4, "volume_size": "16MiB", "cache_size": "64MiB"}


def has_warning(status, code):
    return any(warning["code"] == code for warning in status["warnings"])


def run_program(*arguments, check=True, timeout=600, **options):
    """Returns the CompletedProcess, with text output. With check, asserts exit code 0."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    if check:
        assert result.returncode == 0, f"{' '.join(command)}\n{result.stderr}{result.stdout}"
    return result


def wait_until(predicate, description, timeout=60):
    """Polls predicate, and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout} s waiting for {description}"
        time.sleep(0.02)
    return result


@contextmanager
def run_fleet_console(inventory_path):
    """Yields the address of the grid."""
    command = [DYAD, "fleet", "console", "--inventory", inventory_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()


def count_drive_bytes(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.glob("*/drive-*.img"))


def count_writes(status):
    return sum(entry["write_count"] for entry in status["controllers"] if entry["online"])


def to_list(values):
    return values if isinstance(values, list) else [values]


def format_flags(options):
    """Converts {"a_b": 1, "c": True, "d": [2, 3]} to --a-b=1 --c --d=2 --d=3."""
    flags = []
    for name, values in options.items():
        flag = "--" + name.replace("_", "-")
        for value in to_list(values):
            flags.append(flag if value is True else f"{flag}={value}")
    return flags


@dataclass(frozen=True)
class Process:
    pid: int
    name: str
    state: str
    group_id: int


def list_processes(directory):
    """Returns the processes whose working directory is in directory."""
    processes = []
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if (path / "cwd").readlink().is_relative_to(directory):
                name, _, fields = (path / "stat").read_text().partition("(")[2].rpartition(") ")
                state, _, group_id = fields.split()[:3]
                processes.append(Process(int(path.name), name, state, int(group_id)))
        except OSError:
            continue  # The process has exited, or belongs to another user.
    return processes


class Lab:
    """One lab directory. Keyword options are the flags of `dyad lab up`."""

    default_options = {}  # conftest.py sets them for each test, from its markers.

    def __init__(self, directory):
        self.directory = Path(directory)

    def create(self, check=True, **options):
        """Starts a new array, which is small unless options say otherwise."""
        defaults = SMALL_ARRAY_OPTIONS | self.default_options
        # Of two settings with one key, the later applies.
        settings = [*to_list(defaults.get("setting", [])), *to_list(options.get("setting", []))]
        return self.start(check=check, **(defaults | options | {"setting": settings}))

    def start(self, check=True, **options):
        return run_program(DYAD, "lab", "up", self.directory, *format_flags(options), check=check)

    def stop(self, *flags, check=True):
        return run_program(DYAD, "lab", "down", self.directory, *flags, check=check)

    def get_drive_directory(self):
        manifest = tomllib.loads((self.directory / "lab.toml").read_text())
        return self.directory / manifest["drive_directory"]

    def inject_fault(self, *arguments, check=True):
        return run_program(DYAD, "lab", "fault", self.directory, *arguments, check=check)

    def set_drive_rate(self, rate):
        """Caps the writes of all drives together. A rate of "0" removes the cap."""
        run_program(DYAD, "lab", "drive-rate", self.directory, rate)

    def run_command(self, *arguments, check=True):
        """Runs `dyad --array DIRECTORY ARGUMENTS`."""
        return run_program(DYAD, "--array", self.directory, *arguments, check=check)

    def run_script(self, script, variables=None, **options):
        """Runs shell commands of the manual, with DYAD_ARRAY set. options are run_program's."""
        path = f"{DYAD.parent}:{os.environ['PATH']}"
        environment = os.environ | {"PATH": path, "DYAD_ARRAY": str(self.directory)}
        environment |= variables or {}
        return run_program("bash", "-eo", "pipefail", "-c", script, env=environment, **options)

    def run_json(self, *arguments):
        """Runs a command with --json, and returns its parsed output."""
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def expect_failure(self, expected_text, *arguments):
        """Runs a command that must fail with expected_text in its message."""
        result = self.run_command(*arguments, check=False)
        assert result.returncode in (1, 2), arguments
        assert expected_text in result.stderr, (arguments, result.stderr)
        return result

    def write_job(self, name, job_options):
        """Returns the dyad-host command for space-separated fio options, and its history's path."""
        job_path = self.directory.parent / f"{name}.fio"
        job_path.write_text("\n".join([f"[{name}]", *job_options.split(), ""]))
        history = job_path.with_suffix(".history")
        return [DYAD_HOST, "--array", self.directory, job_path, "--history", history], history

    def run_job(self, name, job_options, *flags):
        """Runs a job to its end, and returns the path of its history."""
        command, history = self.write_job(name, job_options)
        run_program(*command, *flags)
        return history

    @contextmanager
    def run_load(self, name, job_options, *flags):
        """Runs a job during the block, and yields the path of its history."""
        command, history = self.write_job(name, f"{job_options} time_based runtime=1h")
        ready_file = history.with_suffix(".ready")
        with subprocess.Popen([*command, "--ready-file", ready_file, *flags]) as process:
            try:
                wait_until(ready_file.exists, f"job {name} to begin I/O")
                yield history
            finally:
                process.terminate()
        assert process.returncode == 0, f"job {name} failed"

    def wait_until_writes_are_destaged(self, write_count):
        """Waits for a clean cache, after write_count writes since the controllers' boots."""
        # A report has both figures, so one that counts all the writes is not from before them.
        self.wait_for_status(
            lambda status: count_writes(status) >= write_count and status["dirty_bytes"] == 0,
            f"a clean cache after {write_count} writes",
        )

    def wait_for_writes(self, write_count):
        """Waits until the running controllers have completed write_count more writes."""
        expected_count = count_writes(self.wait_for_status(bool, "a status")) + write_count
        self.wait_for_status(
            lambda status: count_writes(status) >= expected_count, f"{write_count} more writes"
        )

    def get_status(self):
        return self.run_json("status")

    def wait_for_status(self, predicate, description, timeout=60):
        """Returns the first status that satisfies predicate. The array may be down meanwhile."""

        def poll_status():
            output = self.run_command("status", "--json", check=False).stdout
            status = json.loads(output) if output else None
            return status if status and predicate(status) else None

        return wait_until(poll_status, description, timeout)

    def wait_for_state(self, state):
        return self.wait_for_status(lambda status: status["state"] == state, f"state={state}")

    def wait_until_hosts_have_left(self):
        """The partner's paths come from its periodic report, so they outlast a host's exit."""
        self.wait_for_status(
            lambda status: not any(entry["host_path_count"] for entry in status["controllers"]),
            "every host path to close",
        )

    def wait_until_balanced(self):
        return self.wait_for_status(
            lambda status: status["state"] == "redundant" and status["balanced"],
            "a redundant, balanced array",
        )

    def wait_until_drives_are_out_of_use(self, indexes):
        def list_unused_drives():
            drives = self.run_json("drive", "list")["drives"]
            return [drive["index"] for drive in drives if drive["use"] != "in-use"]

        wait_until(lambda: list_unused_drives() == indexes, f"drives {indexes} to be out of use")

    def wait_until_protected(self):
        return self.wait_for_status(
            lambda status: (
                status["pool"]["rebuild"] is None
                and status["pool"]["tolerated_drive_failures"] == 2
            ),
            "tolerated_drive_failures=2",
        )

    def wait_until_journal_pool_is_written(self, drive_directory):
        """From then on, only volumes change the space that the drive files take. Needs cores=1."""
        segment_bytes = 2 * self.get_status()["cache_bytes"]
        pool_bytes = segment_bytes + segment_bytes // 32
        wait_until(lambda: count_drive_bytes(drive_directory) >= pool_bytes, "the journal pool")

    def list_processes(self, node=None):
        """Returns all the lab's processes, or those of node a, b, enclosure or proxy."""
        processes = list_processes(self.directory)
        if node is None:
            return processes
        group_id = int((self.directory / f"{node}.pid").read_text().split()[0])
        return [process for process in processes if process.group_id == group_id]

    def print_log_tails(self):
        for path in sorted(self.directory.rglob("*.log")):
            print(f"==> {path}", *path.read_text(errors="replace").splitlines()[-40:], sep="\n")
