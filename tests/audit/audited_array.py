"""A lab array under recorded load, driven through the command line."""

import math
import os
import random
import time

from lab_harness import DYAD, run_program, wait_until

from .checker import check_record, list_waits
from .multipath import format_host_nqn
from .record import SECTOR_BYTES, Record
from .workload import HOSTS, Volume, Workload

PLANNED_LIMIT, FAILURE_LIMIT, NO_LIMIT = 1.0, 2.0, math.inf


class AuditedArray:
    def __init__(self, lab, seed):
        self.lab = lab
        self.seed = seed
        self.random = random.Random(seed)
        self.record = Record()
        self.volumes = []
        self.workload = None

    def start(self, **options):
        """Starts the array and the load. options are further flags of `dyad lab up`."""
        defaults = {"volumes": 2, "volume_size": "4MiB", "cache_size": "16MiB", "link_faults": True}
        self.lab.create(host_nqn=[format_host_nqn(name) for name in HOSTS], **defaults | options)
        for slot in "ab":
            self.create_volume(f"sectors-{slot}", "1MiB", "--block-size=512", f"--owner={slot}")
        self.volumes = list(self.get_volumes().values())
        status = self.lab.get_status()
        portals = {
            f"{controller['slot']}{index}": portal
            for controller in status["controllers"]
            for index, portal in enumerate(controller["nvme_portals"])
        }
        self.workload = Workload(self.record, self.seed, status["nqn"], portals)
        for name, settings in HOSTS.items():
            self.workload.connect_host(name, settings)
        wait_until(self.workload.are_paths_live, "four live paths on each host")
        self.access_volumes("write")
        self.workload.start_load(self.volumes)
        self.wait_for_io()

    def get_volumes(self):
        return {
            entry["name"]: Volume(
                entry["name"],
                entry["nsid"],
                entry["size_bytes"] // SECTOR_BYTES,
                entry["block_bytes"],
            )
            for entry in self.lab.get_status()["volumes"]
        }

    def create_volume(self, name, size, *flags):
        self.run_command("volume", "create", name, f"--size={size}", *flags)
        return self.get_volumes()[name]

    def access_volumes(self, kind):
        for volume in self.volumes:
            self.workload.access_volume(kind, volume)

    def choose_slots(self):
        return self.random.sample("ab", 2)

    def log_event(self, *words):
        self.record.events.append((time.monotonic(), " ".join(map(str, words))))
        print(*self.record.events[-1])

    def run_command(self, *arguments):
        self.log_event("command", *arguments)
        return self.lab.run_command(*arguments)

    def set_pause_limit(self, limit):
        self.record.pause_limits.append((time.monotonic(), limit))

    def inject_fault(self, *arguments, limit=FAILURE_LIMIT):
        """limit applies from now on. It is NO_LIMIT with no enclosure or no eligible controller."""
        self.set_pause_limit(max(limit, self.record.pause_limits[-1][1]))
        self.lab.inject_fault(*arguments)
        self.set_pause_limit(limit)
        self.log_event("fault", *arguments)

    def set_drive_rate(self, rate):
        self.log_event("drive-rate", rate)
        run_program(DYAD, "lab", "drive-rate", self.lab.directory, rate)

    def wait_for_io(self, request_count=150):
        """Waits for the limited hosts' pending requests, and new ones that cover every volume.

        A scenario calls this before it undoes a fault, so that undoing it cannot hide a stall.
        """
        requests = self.record.requests
        first_index = len(requests)
        pending = [entry for entry in requests if entry.has_pause_limit and entry.status is None]
        expected_nsids = {volume.nsid for volume in self.volumes}

        def has_io_resumed():
            completed = [
                entry
                for entry in requests[first_index:]
                if entry.has_pause_limit and entry.status is not None
            ]
            return (
                len(completed) >= request_count
                and expected_nsids <= {entry.nsid for entry in completed if entry.kind == "write"}
                and all(entry.status is not None for entry in pending)
            )

        wait_until(has_io_resumed, "I/O on every volume", timeout=30)

    def wait_for_recovery(self):
        """Waits until the array is redundant and balanced, and every host has all paths."""
        self.wait_for_io(request_count=30)
        wait_until(self.workload.are_paths_live, "four live paths on each host")
        self.lab.wait_until_balanced()
        self.set_pause_limit(PLANNED_LIMIT)
        self.log_event("recovered")

    def verify_promises(self):
        """Stops the load, reads every volume back and checks the record."""
        self.workload.is_generating = False
        self.access_volumes("read")
        requests = self.record.requests
        wait_until(lambda: all(entry.status is not None for entry in requests), "all requests")
        write_audit = self.lab.directory / "write-audit.txt"
        self.record.drive_writers = write_audit.read_text().splitlines()[1:]
        self.disconnect_hosts()
        violations = self.report_violations()
        assert not violations, f"seed={self.seed!r} violated {sorted(violations)}"

    def disconnect_hosts(self):
        workload, self.workload = self.workload, None
        if workload:
            workload.close()

    def report_violations(self):
        violations = check_record(self.record)
        if "--no-pause-limits" in os.environ.get("DYAD_RUN_FLAGS", ""):
            violations.pop("pause", None)
        longest_wait = max((duration for duration, _, _ in list_waits(self.record)), default=0)
        print(f"command_count={len(self.record.commands)} longest_wait={longest_wait:.3f}")
        print("client_stalls:", *(f"{duration:.2f}" for _, duration in self.record.client_stalls))
        for promise, descriptions in violations.items():
            print(f"{promise}: {len(descriptions)} violations", *descriptions[:3], sep="\n  ")
        return violations

    def save_evidence(self):
        """Writes the record and the nodes' logs beside the lab directory, which is removed."""
        output_directory = self.lab.directory.parent
        self.record.write_json_lines(output_directory / "record.jsonl")
        for log in self.lab.directory.glob("*.log"):
            (output_directory / log.name).write_bytes(log.read_bytes())
        print(f"evidence: {output_directory} unix_time_offset={time.time() - time.monotonic()}")
