"""The systems that the benchmarks measure: a lab array, or a peer that someone else started."""

import http.client
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from workloads import ArraySpec

MAX_HOST_COUNT = 64


def get_host_nqn(host_index: int) -> str:
    return f"nqn.2025-01.example.dyad:host-{host_index}"


def wait_until(
    condition: Callable[[], bool], description: str, timeout: float = 120, interval: float = 0.002
) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {description}")
        time.sleep(interval)


def read_cpu_seconds(process_ids: Sequence[int]) -> float:
    tick_count = 0
    for process_id in process_ids:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])  # utime and stime
    return tick_count / os.sysconf("SC_CLK_TCK")


@dataclass
class Peer:
    portal: str
    nqn: str
    process_ids: list[int]
    busy_command: str | None
    name = "peer"

    def list_portals(self, _paths: str) -> list[str]:
        return [self.portal]

    def read_busy_seconds(self) -> float:
        if self.busy_command is None:
            return read_cpu_seconds(self.process_ids)
        return float(subprocess.check_output(self.busy_command, shell=True))


@dataclass(frozen=True)
class LabOptions:
    build_directory: Path
    memory_directory: Path
    disk_directory: Path
    flags: Sequence[str] = ()
    counts_idle_polling: bool = False


class Lab:
    name = "dyad"

    def __init__(self, options: LabOptions, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.nqn = ""
        self.portals: list[str] = []
        self.controller_ids: dict[str, int] = {}

    def run_cli(self, *arguments: str | Path) -> str:
        program = self.options.build_directory / "bin/dyad"
        return subprocess.check_output([program, "--array", self.directory, *arguments], text=True)

    def query_json(self, *arguments: str | Path) -> Any:
        return json.loads(self.run_cli("--json", *arguments))

    def list_portals(self, paths: str) -> list[str]:
        if paths == "all":
            return self.portals
        is_owned_by_a = self.query_json("volume", "list")["volumes"][0]["owner"] == "a"
        return [self.portals[0 if is_owned_by_a == (paths == "owner") else -1]]

    def select_host_cpus(self) -> set[int]:
        """Returns this process's CPUs without those that the lab dedicates to its reactors."""
        cpus = os.sched_getaffinity(0)
        for node in ("a", "b", "enclosure"):
            config = tomllib.loads((self.directory / f"{node}.toml").read_text())
            if "first_cpu" in config:
                cpus -= set(range(config["first_cpu"], config["first_cpu"] + config["cores"]))
        return cpus or os.sched_getaffinity(0)

    def get_process_id(self, node: str) -> int:
        """For the nodes a and b, returns the supervisor's."""
        return int((self.directory / f"{node}.pid").read_text().split()[0])

    def get_controller_id(self, slot: str) -> int:
        if slot not in self.controller_ids:
            command = ["pgrep", "--oldest", "--parent", str(self.get_process_id(slot))]
            self.controller_ids[slot] = int(subprocess.check_output(command))
        return self.controller_ids[slot]

    def read_cpu_report(self, slot: str, pattern: str) -> str:
        """Returns the group of `pattern` in the line that the controller logs on SIGUSR1."""
        with (self.directory / f"{slot}.log").open() as log:
            log.seek(0, os.SEEK_END)
            os.kill(self.get_controller_id(slot), signal.SIGUSR1)
            values: list[str] = []

            def read_value() -> bool:
                values.extend(re.findall(pattern, log.read()))
                return bool(values)

            wait_until(read_value, f"controller {slot} to answer SIGUSR1", timeout=5)
            return values[0]

    def read_idle_polling_seconds(self, slot: str) -> float:
        return float(self.read_cpu_report(slot, r"idle_polling_seconds=([0-9.]+)"))

    def read_busy_seconds(self) -> float:
        busy_seconds = 0.0
        for slot in "ab":
            if not self.options.counts_idle_polling:
                busy_seconds -= self.read_idle_polling_seconds(slot)
            busy_seconds += read_cpu_seconds([self.get_controller_id(slot)])
        return busy_seconds

    def print_warnings(self) -> None:
        for path in sorted(self.directory.glob("*.log")):
            for line in re.findall(r".*\b(?:warning|error)\b.*", path.read_text())[-5:]:
                print(f"{path.name}: {line}", file=sys.stderr)

    def wait_until_clean(self) -> None:
        wait_until(lambda: not self.query_json("status")["dirty_bytes"], "the destage")

    def read_metrics(self, slot: str, timeout: float = 60) -> str:
        profile = tomllib.loads((self.directory / "profile.toml").read_text())
        token = (self.directory / profile["token_file"]).read_text().strip()
        context = ssl.create_default_context(cafile=self.directory / profile["certificate_file"])
        address = profile["controller"][slot]["management_address"]
        with closing(
            http.client.HTTPSConnection(address, context=context, timeout=timeout)
        ) as client:
            client.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
            response = client.getresponse()
            if response.status != http.client.OK:
                raise ConnectionError(f"GET /metrics on {address} returned {response.status}")
            return response.read().decode()

    def wait_until_preallocated(self) -> None:
        """Releases before 2.0.0 lack the metric, so it does not wait for them."""
        pattern = re.compile(r"^dyad_preallocating_shards\S* [1-9]", re.MULTILINE)
        wait_until(
            lambda: not any(pattern.search(self.read_metrics(slot)) for slot in "ab"),
            "the preallocation of the journal pool",
            timeout=600,
            interval=0.1,
        )


@contextmanager
def start_lab(options: LabOptions, spec: ArraySpec) -> Iterator[Lab]:
    drives = options.disk_directory if spec.has_drives_on_disk else options.memory_directory
    flags = [
        f"--cores={spec.core_count}",
        f"--volumes={spec.volume_count}",
        f"--volume-size={spec.volume_mib}MiB",
        f"--cache-size={spec.cache_mib}MiB",
        f"--block-size={spec.block_bytes}",
        f"--drive-dir={drives}",
        "--drive-write-rate=0",
        *([] if spec.io_backend == "auto" else [f"--io-backend={spec.io_backend}"]),
        *(f"--host-nqn={get_host_nqn(index)}" for index in range(MAX_HOST_COUNT)),
        *options.flags,
    ]
    with tempfile.TemporaryDirectory(prefix="dyad-", dir=options.memory_directory) as parent:
        lab = Lab(options, Path(parent) / "lab")
        array = lab.query_json("lab", "up", lab.directory, *flags)["arrays"][0]
        try:
            lab.nqn, lab.portals = array["nqn"], array["nvme_portals"]
            yield lab
        except OSError:
            lab.print_warnings()
            raise
        finally:
            lab.run_cli("lab", "down", lab.directory, "--remove")
