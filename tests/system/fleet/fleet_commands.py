"""Runs `dyad fleet`, as a user does."""

import json
import re
import subprocess
from contextlib import contextmanager

from lab_harness import DYAD, run_program

EVENT_PATTERN = re.compile(r"Z   (\S+)(?: \(wave \d+\))?: (\w+)")


class Fleet:
    """The arrays of directory/fleet.toml. Reports go to the parent of directory."""

    def __init__(self, directory):
        self.inventory = directory / "fleet.toml"
        self.report_directory = directory.parent

    def build_command(self, *arguments):
        return [DYAD, "fleet", *arguments, "--inventory", self.inventory]

    def run_command(self, *arguments, check=True):
        return run_program(*self.build_command(*arguments), check=check, cwd=self.report_directory)

    def run_json(self, *arguments, expected_exit_code=0):
        result = self.run_command(*arguments, "--json", check=False)
        assert result.returncode == expected_exit_code, result.stderr
        return json.loads(result.stdout)

    @contextmanager
    def start_command(self, *arguments):
        """Yields the process, which is killed at the end of the block."""
        with subprocess.Popen(
            self.build_command(*arguments, "--report", arguments[0]),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            cwd=self.report_directory,
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    def load_report(self, command_name):
        """Returns the report of the latest start_command(command_name, ...)."""
        return json.loads((self.report_directory / f"{command_name}.json").read_text())

    def list_statuses(self):
        return self.run_json("status")["arrays"]

    def list_versions(self):
        """Returns the set of versions on the controllers that answer."""
        return {
            controller["firmware"]
            for status in self.list_statuses()
            for controller in status["controllers"]
            if controller["online"]
        }


def read_events(process):
    """Yields (array name, state) for each change that the command prints, and prints the rest."""
    for line in process.stdout:
        match = EVENT_PATTERN.search(line)
        if not match or match[2] not in ("running", "done"):
            print(line, end="", flush=True)
        if match:
            yield match.groups()
