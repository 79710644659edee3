"""Hosts that share blocks, on one event loop in a background thread."""

import asyncio
import random
import threading
import time
from dataclasses import dataclass

from .multipath import STOCK_TIMEOUTS, HostSettings
from .record import SECTOR_BYTES, Request

# A probe host keeps sending on paths that the other hosts have left.
NVME_HOSTS = {
    "tuned1": HostSettings(),
    "tuned2": HostSettings(),
    "round-robin": HostSettings(is_round_robin=True),
    "stock": STOCK_TIMEOUTS,
    "probe": STOCK_TIMEOUTS,
}
ISCSI_HOSTS = {
    "iscsi-tuned": HostSettings(),
    "iscsi-round-robin": HostSettings(is_round_robin=True),
    "iscsi-stock": STOCK_TIMEOUTS,
    "iscsi-probe": STOCK_TIMEOUTS,
}
KIND_WEIGHTS = {"read": 46, "write": 50, "write-zeroes": 2, "deallocate": 2}
MAX_SECTOR_COUNT_WEIGHTS = {8: 70, 40: 25, 160: 4.5, 1024: 0.5}
HOT_SECTOR_COUNT = 96
REQUESTS_PER_SECOND = 120
MAX_OUTSTANDING_REQUESTS = 100
PROBE_INTERVAL = 0.025
STALL_THRESHOLD = 0.1


@dataclass(frozen=True)
class Volume:
    name: str
    nsid: int
    sector_count: int
    block_bytes: int


def generate_request(generator, volume):
    """Half of the requests start in the volume's first HOT_SECTOR_COUNT sectors."""
    [kind] = generator.choices(list(KIND_WEIGHTS), KIND_WEIGHTS.values())
    [limit] = generator.choices(list(MAX_SECTOR_COUNT_WEIGHTS), MAX_SECTOR_COUNT_WEIGHTS.values())
    step = volume.block_bytes // SECTOR_BYTES
    first = generator.randrange(0, generator.choice([HOT_SECTOR_COUNT, volume.sector_count]), step)
    sector_count = min(generator.randrange(step, limit + 1, step), volume.sector_count - first)
    return Request(kind, volume.nsid, first, sector_count)


class Workload:
    """Methods that are not coroutines are called from the test's thread."""

    def __init__(self, record, seed):
        self.record = record
        self.seed = seed
        self.hosts = {}
        self.task_group = asyncio.TaskGroup()
        self.stop_requested = asyncio.Event()
        self.loop = asyncio.new_event_loop()
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()
        self.result = asyncio.run_coroutine_threadsafe(self.supervise_tasks(), self.loop)

    async def supervise_tasks(self):
        async with self.task_group:
            self.task_group.create_task(self.record_stalls())
            await self.stop_requested.wait()
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()

    async def record_stalls(self):
        """Records delays of the hosts' own event loop, for diagnosis. They excuse no wait."""
        while True:
            start = time.monotonic()
            await asyncio.sleep(PROBE_INTERVAL)
            if (duration := time.monotonic() - start - PROBE_INTERVAL) > STALL_THRESHOLD:
                self.record.client_stalls.append((start, duration))

    def close(self):
        """Disconnects the hosts, and raises any exception that ended a background task."""
        self.loop.call_soon_threadsafe(self.stop_requested.set)
        try:
            self.result.result(timeout=60)
        finally:
            self.loop.call_soon_threadsafe(self.loop.stop)
            self.thread.join()
            self.loop.close()

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(timeout=60)

    def start_task(self, coroutine):
        async def create_task():
            self.task_group.create_task(coroutine)

        self.run_coroutine(create_task())

    def connect_host(self, host_type, name, settings, status):
        """status is the array's, which has the target's name and portals."""
        portals = {
            f"{controller['slot']}{index}": portal
            for controller in status["controllers"]
            for index, portal in enumerate(controller[f"{host_type.protocol}_portals"])
        }
        target_name = status[host_type.name_format]
        host = host_type(name, settings, target_name, self.record, self.task_group)
        self.run_coroutine(host.connect_paths(portals))
        self.hosts[name] = host
        return host

    def disconnect_host(self, name):
        self.run_coroutine(self.hosts.pop(name).disconnect_paths())

    def are_paths_live(self):
        hosts = self.hosts.values()
        return all(session.is_live for host in hosts for session in host.sessions.values())

    def start_load(self, host_names, volumes):
        for name in host_names:
            host = self.hosts[name]
            host.is_generating = True
            if name.endswith("probe"):
                for path in host.sessions:
                    self.start_task(self.generate_probes(host, path, volumes))
            else:
                self.start_task(self.generate_load(host, volumes))

    async def stop_load(self, host_names):
        """Returns when the hosts' last requests are in the record."""
        for name in host_names:
            self.hosts[name].is_generating = False
        await asyncio.sleep(0)

    async def generate_load(self, host, volumes):
        generator = random.Random(f"{self.seed} {host.name}")
        free_entries = asyncio.Semaphore(MAX_OUTSTANDING_REQUESTS)
        while await free_entries.acquire() and host.is_generating:
            request = generate_request(generator, generator.choice(volumes))
            task = self.task_group.create_task(host.submit_request(request))
            task.add_done_callback(lambda _: free_entries.release())
            await asyncio.sleep(generator.expovariate(REQUESTS_PER_SECOND))

    async def generate_probes(self, host, path, volumes):
        is_nvme = host.protocol == "nvme"
        generator = random.Random(f"{self.seed} {path}" + ("" if is_nvme else " iscsi"))
        while host.is_generating:
            if host.sessions[path].is_live:
                request = generate_request(generator, generator.choice(volumes))
                self.task_group.create_task(host.submit_passthrough(request, path))
                if is_nvme and path.endswith("0"):
                    host.sessions[path].ana_log_outdated.set()
            await asyncio.sleep(PROBE_INTERVAL)

    def access_volume(self, kind, volume, host=None, chunk_sectors=8192):
        """Reads or writes the whole volume, by default with the largest transfer size."""
        host = host or self.hosts.get("stock") or self.hosts["iscsi-stock"]
        for first in range(0, volume.sector_count, chunk_sectors):
            sector_count = min(chunk_sectors, volume.sector_count - first)
            request = Request(kind, volume.nsid, first, sector_count)
            self.run_coroutine(host.submit_request(request))
            assert request.status == 0, f"host error: {request}"
