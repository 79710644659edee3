"""Runs groups of dyad-host processes against a target."""

import json
import os
import secrets
import subprocess
import tempfile
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from targets import Lab, Peer, get_host_nqn, wait_until
from workloads import HostGroup

# A saturated target must not be mistaken for a failed one.
HOST_FLAGS = ["--json", "--io-timeout=10s", "--keep-alive-timeout=10s"]


class HostSet(ExitStack):
    """The hosts of one run, which share a seed. Leaving the context ends them."""

    def __init__(self, program: Path, target: Lab | Peer, cpus: set[int]) -> None:
        super().__init__()
        self.program = program
        self.target = target
        self.cpus = cpus
        self.seed = secrets.randbits(32)
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="dyad-")))
        self.processes: list[subprocess.Popen[str]] = []

    def start_group(self, group: HostGroup, extra_options: str = "") -> Sequence[int]:
        """Returns the hosts' indexes. "{index}" in group.flags stands for each of them."""
        indexes = range(len(self.processes), len(self.processes) + group.host_count)
        job_path = self.directory / f"{indexes[0]}.fio"
        job_path.write_text("\n".join(f"[job] {group.job_options} {extra_options}".split()))
        portals = self.target.list_portals(group.paths)
        for index in indexes:
            command = [
                *(str(self.program), str(job_path), *HOST_FLAGS),
                *group.flags.format(index=index).split(),
                *(f"--portal={portal}" for portal in portals),
                f"--subsystem-nqn={self.target.nqn}",
                f"--host-nqn={get_host_nqn(index)}",
                f"--host-index={index}",
                f"--seed={self.seed}",
                f"--ready-file={self.directory}/{index}.ready",
            ]
            process = self.enter_context(
                subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            )
            self.callback(process.kill)
            os.sched_setaffinity(process.pid, self.cpus)
            self.processes.append(process)
        return indexes

    def wait_until_ready(self) -> None:
        def are_ready() -> bool:
            return all(
                (self.directory / f"{index}.ready").exists() or process.poll() is not None
                for index, process in enumerate(self.processes)
            )

        wait_until(are_ready, "the hosts to connect")

    def collect_summaries(self) -> list[dict[str, Any]]:
        """Waits for the hosts. Fails after any host error or failed verification."""
        summaries = []
        for index, process in enumerate(self.processes):
            output, errors = process.communicate()
            if process.returncode != 0:
                raise ChildProcessError(f"host {index} exited with {process.returncode}: {errors}")
            summaries.append(json.loads(output))
        return summaries


def write_volumes(program: Path, target: Lab | Peer, cpus: set[int]) -> None:
    with HostSet(program, target, cpus) as hosts:
        hosts.start_group(HostGroup(1, "rw=write bs=128k iodepth=32"))
        hosts.collect_summaries()
