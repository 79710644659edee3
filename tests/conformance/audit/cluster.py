"""Hosts that share a reserved volume: they update a counter, and are fenced while they write.

Block 0 is the counter, which only compare-and-write changes. Each member also has a block that only
it writes. Arbiters register once, so their keys and the reservation must outlast every fault.
"""

import asyncio
import itertools
import random

from .multipath import HostSettings
from .record import SECTOR_BYTES, Request

MEMBER_COUNT = 8
MEAN_THINK_TIME = 0.08
DATA_DELAY = 0.02
FENCED_DURATION = 2 * DATA_DELAY
REGISTER_RETRY_DELAY = 0.02


def get_member_settings(index):
    """Half of the members send a write's data late: often after the preempt that it races with."""
    data_delay = DATA_DELAY if index < MEMBER_COUNT // 2 else 0
    return HostSettings(
        is_round_robin=True, uses_all_paths=True, data_delay=data_delay, has_pause_limit=False
    )


class Cluster:
    def __init__(self, volume, reservation_type, arbiters, members, seed):
        self.volume = volume
        self.reservation_type = reservation_type
        self.arbiters = arbiters
        self.members = members
        self.random = random.Random(f"{seed} {volume.name}")
        self.unused_keys = itertools.count(0x0102030405060001)  # Asymmetric, to expose byte order.
        self.keys = {}
        self.round_count = self.update_count = 0
        self.is_generating = True
        self.has_stopped = False

    async def reserve_volume(self):
        for host in self.arbiters:
            await self.register_host(host, min_path_count=len(host.sessions))
        for host in self.members:
            await self.register_host(host)
        await self.change_reservation(self.random.choice(self.arbiters), "reserve")

    async def generate_load(self):
        async with asyncio.TaskGroup() as task_group:
            for member in self.members:
                task_group.create_task(self.update_counter(member))
            while self.is_generating:
                await self.fence_member(self.random.choice(self.members), task_group)
                self.round_count += 1
        for block_index in range(1 + len(self.members)):
            await self.submit_as_arbiter(self.build_request("read", block_index))
        self.has_stopped = True

    def build_request(self, kind, block_index, **fields):
        sector_count = self.volume.block_bytes // SECTOR_BYTES
        return Request(kind, self.volume.nsid, block_index * sector_count, sector_count, **fields)

    async def submit_as_arbiter(self, request):
        await self.random.choice(self.arbiters).submit_request(request)

    async def register_host(self, host, min_path_count=1):
        self.keys[host] = key = next(self.unused_keys)
        paths = await host.register_key(self.volume.nsid, key)
        while len(paths) < min_path_count:
            await asyncio.sleep(REGISTER_RETRY_DELAY)
            paths |= await host.register_key(self.volume.nsid, key)

    async def change_reservation(self, host, kind, victim_key=0):
        request = Request(kind, self.volume.nsid, key=self.keys[host], victim_key=victim_key)
        request.reservation_type = self.reservation_type
        await host.submit_request(request)

    async def update_counter(self, member):
        while self.is_generating:
            read = await member.submit_request(self.build_request("read", 0))
            if read.status == 0:
                expected_value = max(read.values[0], 0)  # CORRUPT_VALUE cannot be encoded.
                request = self.build_request("compare-and-write", 0, expected_value=expected_value)
                command = await member.submit_request(request)
                self.update_count += command.status == 0
            await asyncio.sleep(self.random.expovariate(1 / MEAN_THINK_TIME))

    async def fence_member(self, victim, task_group):
        block_index = 1 + self.members.index(victim)

        async def write_block(write_count):
            for _ in range(write_count):
                await victim.submit_request(self.build_request("write", block_index))

        for _ in range(2):
            task_group.create_task(write_block(2))
        await asyncio.sleep(self.random.uniform(0, 0.002))
        arbiter = self.random.choice(self.arbiters)
        await self.change_reservation(arbiter, "preempt", self.keys[victim])
        await self.submit_as_arbiter(self.build_request("read", block_index))
        task_group.create_task(write_block(1))
        await self.submit_as_arbiter(Request("report", self.volume.nsid))
        await asyncio.sleep(FENCED_DURATION)
        await self.submit_as_arbiter(self.build_request("read", block_index))
        await self.register_host(victim)
        await self.submit_as_arbiter(Request("report", self.volume.nsid))
        await asyncio.sleep(self.random.uniform(0, MEAN_THINK_TIME))
