"""Hosts that share blocks, on one event loop in a background thread."""

import asyncio
import random
import threading
import time
from dataclasses import dataclass

from .multipath import STOCK_TIMEOUTS, Host, HostSettings
from .record import SECTOR_BYTES, Request

LOAD_HOSTS = {
    "tuned1": HostSettings(),
    "tuned2": HostSettings(),
    "round-robin": HostSettings(is_round_robin=True),
    "stock": STOCK_TIMEOUTS,
}
# The probe host keeps sending on paths that the other hosts have left.
HOSTS = LOAD_HOSTS | {"probe": STOCK_TIMEOUTS}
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

    def __init__(self, record, seed, subsystem_nqn, portals):
        self.record = record
        self.seed = seed
        self.subsystem_nqn = subsystem_nqn
        self.portals = portals
        self.hosts = {}
        self.is_generating = False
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

    def connect_host(self, name, settings):
        host = Host(name, settings, self.subsystem_nqn, self.record, self.task_group)
        self.hosts[name] = host
        for path, portal in self.portals.items():
            self.start_task(host.maintain_path(path, portal))
        return host

    def are_paths_live(self, slots="ab"):
        return all(
            path in host.associations and host.associations[path].is_live
            for host in self.hosts.values()
            for path in self.portals
            if path[0] in slots
        )

    def start_load(self, volumes):
        self.is_generating = True
        for name in LOAD_HOSTS:
            self.start_task(self.generate_load(self.hosts[name], volumes))
        for path in self.portals:
            self.start_task(self.generate_probes(self.hosts["probe"], path, volumes))

    async def generate_load(self, host, volumes):
        generator = random.Random(f"{self.seed} {host.name}")
        free_entries = asyncio.Semaphore(MAX_OUTSTANDING_REQUESTS)
        while await free_entries.acquire() and self.is_generating:
            request = generate_request(generator, generator.choice(volumes))
            task = self.task_group.create_task(host.submit_request(request))
            task.add_done_callback(lambda _: free_entries.release())
            await asyncio.sleep(generator.expovariate(REQUESTS_PER_SECOND))

    async def generate_probes(self, host, path, volumes):
        generator = random.Random(f"{self.seed} {path}")
        while self.is_generating:
            if host.associations[path].is_live:
                request = generate_request(generator, generator.choice(volumes))
                self.task_group.create_task(host.submit_passthrough(request, path))
                if path.endswith("0"):
                    host.associations[path].ana_log_outdated.set()
            await asyncio.sleep(PROBE_INTERVAL)

    def access_volume(self, kind, volume, host_name="stock", chunk_sectors=8192):
        """Reads or writes the whole volume, by default with the largest transfer size."""
        for first in range(0, volume.sector_count, chunk_sectors):
            sector_count = min(chunk_sectors, volume.sector_count - first)
            request = Request(kind, volume.nsid, first, sector_count)
            self.run_coroutine(self.hosts[host_name].submit_request(request))
