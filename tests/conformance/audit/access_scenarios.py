"""Revocations of held commands, and configuration changes that one controller misses."""

import asyncio
import dataclasses
import time

from lab_harness import wait_until

from .catalog import register_scenario
from .iscsi_tcp import DATA_OUT
from .multipath import HostSettings
from .nvme_tcp import H2C_DATA
from .record import SECTOR_BYTES, WRITE_EXCLUSIVE, Request, VolumeSize

# No timer of such a host expires during a scenario, so none can be what stops its commands.
LONG_TIMEOUTS = HostSettings(
    io_timeout=120, keep_alive_timeout=120, ping_timeout=120, has_pause_limit=False
)
ARBITER_KEY, VICTIM_KEY = 1, 2
RETRY_DELAY = 0.02


class DataHoldingWriter:
    """Replaces a connection's writer. It holds the PDUs with write data, and sends all others."""

    def __init__(self, session):
        self.connection = session.connections[-1]
        self.data_pdu_type = H2C_DATA if session.host.protocol == "nvme" else DATA_OUT
        self.writer, self.connection.writer = self.connection.writer, self
        self.transport, self.is_closing = self.writer.transport, self.writer.is_closing
        self.held_pdus = []

    def write(self, pdu):
        if pdu[0] == self.data_pdu_type:
            self.held_pdus.append(pdu)
        else:
            self.writer.write(pdu)

    async def send_held_pdus(self):
        self.connection.writer = self.writer
        if not self.is_closing():
            self.writer.write(b"".join(self.held_pdus))


def connect_hosts(array, settings, volumes):
    """Returns a new host of each of the mode's protocols."""
    names = [volume.name for volume in volumes]
    hosts = [
        array.add_host(host_type, f"extra{array.random.getrandbits(32)}", settings, *names)
        for host_type in array.host_types
    ]
    array.wait_for_recovery()
    return hosts


def list_sessions(hosts):
    return [session for host in hosts for session in host.sessions.values()]


def wait_for_requests(requests):
    wait_until(lambda: all(request.status is not None for request in requests), "the statuses")


async def read_until_success(session, nsid):
    """Consumes the path's unit attentions, which would otherwise stop the next write."""
    while session.is_live:
        if await session.host.submit_passthrough(Request("read", nsid, 0, 8), session.path) == 0:
            return
        await asyncio.sleep(RETRY_DELAY)


class HeldWrites:
    """One write to each volume on every path of the hosts. Each has its R2T, and owes its data."""

    def __init__(self, array, hosts, volumes):
        self.workload, self.volumes = array.workload, volumes
        self.sessions = list_sessions(hosts)
        self.read_on_all_paths()
        self.writers = list(map(DataHoldingWriter, self.sessions))
        self.requests = []
        for index, session in enumerate(self.sessions):
            for volume in volumes:
                request = Request("write", volume.nsid, 8 * index, 8, is_revoked=True)
                self.workload.start_task(session.host.submit_passthrough(request, session.path))
                self.requests.append(request)
        wait_until(
            lambda: all(len(writer.held_pdus) == len(volumes) for writer in self.writers),
            "an R2T for each write",
        )

    def read_on_all_paths(self):
        for session in self.sessions:
            for volume in self.volumes:
                self.workload.run_coroutine(read_until_success(session, volume.nsid))

    def send_data(self):
        self.read_on_all_paths()
        pending_count = sum(request.status is None for request in self.requests)
        print(f"held writes: {pending_count=} of {len(self.requests)}")
        assert pending_count, "every held write ended before its data was sent"
        for writer in self.writers:
            self.workload.run_coroutine(writer.send_held_pdus())
        wait_for_requests(self.requests)
        for volume in self.volumes:
            self.workload.access_volume("read", volume)


def unmap_and_map(array, hosts, volume):
    for host in hosts:
        array.run_command("host", "unmap", host.name, volume.name, "--force")
        array.run_command("host", "map", host.name, volume.name)


def submit_until_success(array, host, path, request):
    def submit_request():
        coroutine = host.submit_passthrough(dataclasses.replace(request), path)
        return array.workload.run_coroutine(coroutine) == 0

    wait_until(submit_request, f"the success of {request}")


def preempt_victims(array, _hosts, volume):
    """The volume has no reservation, so only the abort can stop the victims' writes."""
    request = Request("preempt", volume.nsid, key=ARBITER_KEY, victim_key=VICTIM_KEY)
    request.reservation_type = WRITE_EXCLUSIVE
    array.workload.run_coroutine(array.list_hosts("stock")[0].submit_request(request))


def reset_logical_unit(array, _hosts, volume):
    host = array.workload.hosts["iscsi-stock"]

    async def send_reset():
        session = await host.select_session(volume.nsid)
        return await session.connection.reset_logical_unit(volume.nsid - 1) == 0

    wait_until(lambda: array.workload.run_coroutine(send_reset()), f"a reset of {volume}")


def register_all_paths(array, hosts, volume, key):
    for session in list_sessions(hosts):
        request = Request("register", volume.nsid, key=key)
        submit_until_success(array, session.host, session.path, request)


def hold_writes(array, volumes):
    """Returns new hosts, which are registered on volumes[0], and their HeldWrites."""
    hosts = connect_hosts(array, dataclasses.replace(LONG_TIMEOUTS, data_delay=0.001), volumes)
    register_all_paths(array, hosts, volumes[0], VICTIM_KEY)
    register_all_paths(array, array.list_hosts("stock")[:1], volumes[0], ARBITER_KEY)
    return hosts, HeldWrites(array, hosts, volumes)


def disconnect_hosts(array, hosts):
    for host in hosts:
        array.workload.disconnect_host(host.name)


@register_scenario("no-fault", "handover", "takeover", "cut-mirror", "pause", modes=("mixed",))
def revoke_held_writes(array, variant):
    """The victims have access again when they send the data, and nobody has overwritten it.

    One controller misses the revocations in a cut or a pause, or becomes the owner after them.
    """
    owner, partner = array.choose_slots()
    revocations = preempt_victims, unmap_and_map, reset_logical_unit
    volumes = [array.create_extra_volume(f"--owner={owner}") for _ in revocations]
    hosts, held_writes = hold_writes(array, volumes)
    if variant in ("cut-mirror", "pause"):
        start_outage(array, variant, partner)
        array.wait_for_io(30)
    with array.manage_through(owner):
        for revoke_access, volume in zip(revocations, volumes, strict=True):
            revoke_access(array, hosts, volume)
    if variant in ("cut-mirror", "pause"):
        end_outage(array, variant, partner)
    elif variant == "handover":
        for volume in volumes:
            array.run_command("volume", "move", volume.name, partner)
    elif variant == "takeover":
        array.inject_fault("restart", owner)
    held_writes.send_data()
    disconnect_hosts(array, hosts)


def start_outage(array, outage, slot):
    if outage == "isolate":
        array.inject_fault("cut", f"enclosure-{slot}")
    array.inject_fault(*("pause", slot) if outage == "pause" else ("cut", "mirror"))


def end_outage(array, outage, slot):
    array.inject_fault(*("resume", slot) if outage == "pause" else ("heal",))


async def record_size(session, volume):
    start = time.monotonic()
    if (block_count := await session.query_block_count(volume.nsid)) is not None:
        sector_count = block_count * volume.block_bytes // SECTOR_BYTES
        size = VolumeSize(volume.nsid, sector_count, start, f"{session.host.name} {session.path}")
        session.host.record.reported_sizes.append(size)


async def start_configuration_probes(session, resized, unmapped):
    """Returns tasks that query the size, use the first new block and use the unmapped volume."""
    coroutines = [record_size(session, resized)]
    for kind in ("write", "read", "write"):
        for request in (
            Request(kind, resized.nsid, resized.sector_count, 8),
            Request(kind, unmapped.nsid, 0, 8, is_unmapped=True),
        ):
            coroutines.append(session.host.submit_passthrough(request, session.path))
    return list(map(session.host.task_group.create_task, coroutines))


@register_scenario("cut-mirror", "isolate", "pause", modes=("mixed",))
def change_configuration_during(array, outage):
    """Every path is probed once the changes have completed, and before the outage ends."""
    slot, partner = array.choose_slots()
    pairs = [[array.create_extra_volume(f"--owner={owner}") for _ in range(2)] for owner in "ab"]
    volumes = [volume for pair in pairs for volume in pair]
    hosts = connect_hosts(array, LONG_TIMEOUTS, volumes)
    start_outage(array, outage, slot)
    tasks = []
    for resized, unmapped in pairs:
        with array.manage_through(partner):
            for host in hosts:
                array.run_command("host", "unmap", host.name, unmapped.name, "--force")
            array.run_command("volume", "resize", resized.name, "--size=2MiB")
        size = VolumeSize(resized.nsid, (2 << 20) // SECTOR_BYTES, time.monotonic())
        array.record.resizes.append(size)
        for session in list_sessions(hosts):
            if session.is_live:
                probes = start_configuration_probes(session, resized, unmapped)
                tasks += array.workload.run_coroutine(probes)
    array.wait_for_io(30)
    end_outage(array, outage, slot)
    wait_until(lambda: all(task.done() for task in tasks), "an answer or a disconnect on each path")
    assert any(entry.nsid == size.nsid for entry in array.record.reported_sizes)
    for volume in volumes:
        array.workload.access_volume("read", volume)
    disconnect_hosts(array, hosts)
