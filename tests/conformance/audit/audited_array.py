"""A lab array under recorded load, driven through the command line."""

import contextlib
import math
import random
import re
import time

from lab_harness import DYAD, run_program, wait_until

from .checker import check_record, list_waits
from .cluster import MEMBER_COUNT, Cluster, get_member_settings
from .iscsi_host import IscsiHost
from .multipath import HostSettings
from .nvme_host import NvmeHost
from .record import EXCLUSIVE_ACCESS, SECTOR_BYTES, WRITE_EXCLUSIVE, Record
from .workload import ISCSI_HOSTS, NVME_HOSTS, Volume, Workload

# The host types of each mode. A scenario's extra hosts have the last one.
MODES = {"nvme": [NvmeHost], "iscsi": [IscsiHost], "mixed": [NvmeHost, IscsiHost]}
# The flags of `dyad lab up` for each profile.
PROFILES = {
    "level4": {},
    "nobattery": {"no_battery": True},
    "level3": {"format_level": 3},
    "level3nobattery": {"format_level": 3, "no_battery": True},
    "level2": {"format_level": 2},
}
LEVEL_4_PROFILES = ("level4", "nobattery")
# From format level 3, an array survives a power loss and can be rolled back.
JOURNALED_PROFILES = (*LEVEL_4_PROFILES, "level3", "level3nobattery")
DRIVE_BYTES = 256 << 20  # A long run then reuses its segments.
PLANNED_LIMIT, FAILURE_LIMIT, NO_LIMIT = 1.0, 2.0, math.inf


class AuditedArray:
    def __init__(self, lab, seed, mode, profile):
        self.lab = lab
        self.format_level = PROFILES[profile].get("format_level", 4)
        self.host_types = MODES[mode]
        self.seed = seed
        self.random = random.Random(seed)
        self.record = Record()
        self.volumes = []
        self.clusters = []
        self.workload = None
        self.connection_profile = lab.directory

    def start(self, **options):
        """Starts the array, and all the load that its format level allows.

        options are further flags of `dyad lab up`.
        """
        defaults = {"volumes": 2, "volume_size": "4MiB", "cache_size": "16MiB", "link_faults": True}
        defaults["drive_size"] = DRIVE_BYTES
        has_nvme = NvmeHost in self.host_types
        has_iscsi = IscsiHost in self.host_types and options.get("format_level") != 1
        hosts = [(NvmeHost, *entry) for entry in NVME_HOSTS.items()] if has_nvme else []
        hosts += self.list_level_2_hosts() if has_iscsi else []
        for host_type, name, _ in hosts:
            initiator_names = defaults.setdefault(f"host_{host_type.name_format}", [])
            initiator_names.append(host_type.format_initiator_name(name))
        self.lab.create(**defaults | options)
        for slot in "ab":
            self.create_volume(f"sectors-{slot}", "1MiB", "--block-size=512", f"--owner={slot}")
        self.volumes = list(self.get_volumes().values())
        status = self.lab.get_status()
        self.workload = Workload(self.record, self.seed)
        for host_definition in hosts:
            self.workload.connect_host(*host_definition, status)
        if has_nvme:
            self.start_load(NVME_HOSTS)
        if has_iscsi:
            self.start_level_2_load()
        self.wait_for_io()

    def start_load(self, host_names):
        self.wait_for_paths()
        self.access_volumes("write")
        self.workload.start_load(host_names, self.volumes)

    def add_host(self, host_type, name, settings, *volume_names):
        initiator_name = host_type.format_initiator_name(name)
        self.run_command("host", "add", name, f"--{host_type.name_format}", initiator_name)
        self.run_command("host", "map", name, *volume_names or ["--all"])
        return self.workload.connect_host(host_type, name, settings, self.lab.get_status())

    def list_level_2_hosts(self):
        """Returns the type, name and settings of each host that needs format level 2."""
        hosts = [(IscsiHost, *entry) for entry in ISCSI_HOSTS.items()]
        roles = [("arbiter", HostSettings())] * 2
        roles += [("member", get_member_settings(index)) for index in range(MEMBER_COUNT)]
        for index, (role, settings) in enumerate(roles):
            host_type = self.host_types[index % len(self.host_types)]
            hosts.append((host_type, f"{host_type.protocol}{index}-{role}", settings))
        return hosts

    def list_hosts(self, role):
        return [host for host in self.workload.hosts.values() if host.name.endswith(role)]

    def start_level_2_load(self):
        """Starts the iSCSI hosts' load, and a cluster on each of two new volumes."""
        volumes = [
            self.create_extra_volume(f"--owner={slot}", f"--block-size={block_bytes}")
            for slot, block_bytes in zip(self.choose_slots(), (512, 4096), strict=True)
        ]
        arbiters, members = self.list_hosts("arbiter"), self.list_hosts("member")
        self.start_load(ISCSI_HOSTS)
        reservation_types = self.random.sample([WRITE_EXCLUSIVE, EXCLUSIVE_ACCESS], 2)
        for volume, reservation_type in zip(volumes, reservation_types, strict=True):
            cluster = Cluster(volume, reservation_type, arbiters, members, self.seed)
            self.workload.run_coroutine(cluster.reserve_volume())
            self.workload.start_task(cluster.generate_load())
            self.clusters.append(cluster)

    def stop_load(self, host_names):
        """Stops the clusters and the named hosts, and waits for their requests."""
        clusters, self.clusters = self.clusters, []
        for cluster in clusters:
            cluster.is_generating = False
        self.workload.run_coroutine(self.workload.stop_load(host_names))
        wait_until(lambda: all(cluster.has_stopped for cluster in clusters), "the clusters to stop")
        requests = [entry for entry in self.record.requests if entry.host in host_names]
        wait_until(lambda: all(entry.status is not None for entry in requests), "all requests")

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

    def create_extra_volume(self, *flags):
        return self.create_volume(f"extra{self.random.getrandbits(32)}", "1MiB", *flags)

    def access_volumes(self, kind):
        """Reads or writes every volume, once with each protocol."""
        for host in self.list_hosts("stock"):
            for volume in self.volumes:
                self.workload.access_volume(kind, volume, host)

    def choose_slots(self):
        return self.random.sample("ab", 2)

    def log_event(self, *words):
        self.record.events.append((time.monotonic(), " ".join(map(str, words))))
        print(*self.record.events[-1])

    def run_command(self, *arguments):
        self.log_event("command", *arguments)
        return run_program(DYAD, "--array", self.connection_profile, *arguments)

    @contextlib.contextmanager
    def manage_through(self, slot):
        """Makes run_command try slot's management address first."""
        text = (self.lab.directory / "profile.toml").read_text()
        pattern = re.compile("management_address.*")
        lines = iter(pattern.findall(text)[:: 1 if slot == "a" else -1])
        self.connection_profile = self.lab.directory / f"profile-{slot}.toml"
        self.connection_profile.write_text(pattern.sub(lambda _: next(lines), text))
        yield
        self.connection_profile = self.lab.directory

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
                if entry.has_pause_limit
                and entry.status is not None
                and entry.nsid in expected_nsids
            ]
            return (
                len(completed) >= request_count
                and expected_nsids <= {entry.nsid for entry in completed if entry.kind == "write"}
                and all(entry.status is not None for entry in pending)
            )

        wait_until(has_io_resumed, "I/O on every volume", timeout=30)
        self.wait_for_clusters()

    def wait_for_clusters(self):
        """Waits for a whole fencing round and a counter update on each reserved volume."""
        baselines = [(entry, entry.round_count, entry.update_count) for entry in self.clusters]
        wait_until(
            lambda: all(
                cluster.round_count > round_count + 1 and cluster.update_count > update_count
                for cluster, round_count, update_count in baselines
            ),
            "progress of each cluster",
            timeout=30,
        )

    def wait_for_paths(self):
        wait_until(self.workload.are_paths_live, "four live paths on each host")

    def wait_for_recovery(self):
        """Waits until the array is redundant and balanced, and every host has all paths."""
        self.wait_for_io(request_count=30)
        self.wait_for_paths()
        self.lab.wait_until_balanced()
        self.set_pause_limit(PLANNED_LIMIT)
        self.log_event("recovered")

    def complete_record(self):
        """Stops the load, reads every volume back and disconnects the hosts."""
        self.stop_load(list(self.workload.hosts))
        self.access_volumes("read")
        write_audit = self.lab.directory / "write-audit.txt"
        self.record.drive_writers = write_audit.read_text().splitlines()[1:]
        self.disconnect_hosts()

    def disconnect_hosts(self):
        workload, self.workload = self.workload, None
        if workload:
            workload.close()

    def report_violations(self):
        violations = check_record(self.record)
        longest_wait = max((duration for duration, _, _ in list_waits(self.record)), default=0)
        print(f"command_count={len(self.record.commands)} longest_wait={longest_wait:.3f}")
        print("client_stalls:", *(f"{duration:.2f}" for _, duration in self.record.client_stalls))
        for promise, descriptions in violations.items():
            print(f"{promise}: {len(descriptions)} violations", *descriptions[:3], sep="\n  ")
        return violations

    def save_evidence(self, output_directory):
        """Writes the record and the nodes' logs."""
        self.record.write_json_lines(output_directory / "record.jsonl")
        for log in self.lab.directory.glob("*.log"):
            (output_directory / log.name).write_bytes(log.read_bytes())
        print(f"evidence: {output_directory} unix_time_offset={time.time() - time.monotonic()}")
