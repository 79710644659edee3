"""The workloads of the throughput benchmark, at scale 1."""

import math
from dataclasses import dataclass, replace
from typing import Literal


@dataclass(frozen=True)
class ArraySpec:
    core_count: int
    volume_count: int
    volume_mib: int
    cache_mib: int
    block_bytes: int = 4096
    io_backend: str = "auto"
    has_drives_on_disk: bool = False

    def apply_scale(self, scale: float) -> "ArraySpec":
        return replace(
            self,
            core_count=math.ceil(scale * self.core_count),
            volume_mib=math.ceil(scale * self.volume_mib),
            cache_mib=math.ceil(scale * self.cache_mib),
        )


@dataclass(frozen=True)
class HostGroup:
    host_count: int
    job_options: str  # fio options, separated by spaces.
    flags: str = ""
    # "owner" and "partner" are one portal of that controller of the first volume.
    paths: Literal["all", "owner", "partner"] = "all"


@dataclass(frozen=True)
class Workload:
    name: str
    array: ArraySpec
    hosts: HostGroup
    background_hosts: HostGroup | None = None
    # Whether the volumes are destaged after they have been written, so that reads miss the cache.
    starts_clean: bool = False


# A peer runs the workloads of this array, and exports one namespace of the same size.
PEER_ARRAY = ArraySpec(core_count=1, volume_count=1, volume_mib=1024, cache_mib=3072)
# The volumes fit below the destage threshold.
CACHED_ARRAY = ArraySpec(core_count=6, volume_count=96, volume_mib=16, cache_mib=4096)
DESTAGING_ARRAY = replace(CACHED_ARRAY, volume_mib=64, cache_mib=1024)
STREAMING_ARRAY = ArraySpec(core_count=6, volume_count=1, volume_mib=4096, cache_mib=1024)

RANDOM = "norandommap file_service_type=random bs=4k"
MIXED = f"{RANDOM} rw=randrw rwmixwrite=60"
SKEWED = f"{MIXED} file_service_type=zipf:0.99 random_distribution=zipf:0.99"
PEAK_HOSTS = HostGroup(12, f"{MIXED} iodepth=128")
LEDGER_HOST = HostGroup(1, f"{RANDOM} rw=randwrite fsync=1 size=16m")


def list_peer_workloads() -> list[Workload]:
    shapes = {
        "1x128": (1, f"{MIXED} iodepth=128"),
        "60x3": (60, f"{MIXED} iodepth=3"),
        "2x30x3": (2, f"{MIXED} iodepth=3 numjobs=30"),
        "write-depth-1": (1, f"{RANDOM} rw=randwrite"),
        "read-depth-1": (1, f"{RANDOM} rw=randread"),
        "write-flush": (1, f"{RANDOM} rw=randwrite fsync=1"),
        "write-128k": (1, "rw=write bs=128k iodepth=16"),
        "read-128k": (1, "rw=read bs=128k iodepth=16"),
    }
    flags = {"2x30x3": "--io-queues=30"}  # The same 60 connections, from hosts that rarely sleep.
    # A volume without writes is destaged after 1 s, and its reads then miss the cache.
    slow_writer = HostGroup(1, f"{RANDOM} rw=randwrite rate_iops=10", paths="owner")
    return [
        Workload(
            f"peer/{name}",
            PEER_ARRAY,
            HostGroup(host_count, job_options, flags.get(name, ""), paths="owner"),
            slow_writer if name.startswith("read") else None,
        )
        for name, (host_count, job_options) in shapes.items()
    ]


def list_scaling_workloads() -> list[Workload]:
    hosts = replace(PEAK_HOSTS, host_count=8)
    return [
        Workload(f"{name}/{core_count}", replace(array, core_count=core_count), hosts)
        for name, array in (("hot-volume", PEER_ARRAY), ("cores", CACHED_ARRAY))
        for core_count in (1, 2, 4, 8)
    ]


def list_handoff_workloads() -> list[Workload]:
    """A lone connection runs on core 0, as does ns1. ns3 has the same owner, and runs on core 1."""
    array = replace(PEER_ARRAY, core_count=2, volume_count=3, volume_mib=384)
    return [
        Workload(
            f"handoff/{core}-{depth}",
            array,
            HostGroup(1, f"{MIXED} iodepth={depth} filename={namespace}", paths="owner"),
        )
        for depth in (128, 1)
        for core, namespace in (("same-core", "ns1"), ("other-core", "ns3"))
    ]


def list_sequential_workloads() -> list[Workload]:
    return [
        Workload(
            f"sequential/{direction}-{size}",
            STREAMING_ARRAY,
            HostGroup(1, f"rw={direction} bs={size} iodepth={depth}"),
            starts_clean=direction == "read",
        )
        for direction in ("write", "read")
        for size, depth in (("64k", 32), ("1m", 8), ("4m", 4))
    ]


def list_workloads() -> list[Workload]:
    """Consecutive workloads with equal arrays share one lab."""
    sector_array = replace(CACHED_ARRAY, block_bytes=512, volume_mib=2)
    disk_array = replace(DESTAGING_ARRAY, has_drives_on_disk=True)
    writes = f"{RANDOM} rw=randwrite iodepth=128"
    reads = HostGroup(12, f"{RANDOM} rw=randread iodepth=128")
    streams = "bs=1m iodepth=4 norandommap file_service_type=random:16"
    return [
        *list_peer_workloads(),
        Workload("forwarded/1x128", PEER_ARRAY, replace(PEAK_HOSTS, host_count=1, paths="partner")),
        Workload(
            "forwarded/write-depth-1",
            PEER_ARRAY,
            HostGroup(1, f"{RANDOM} rw=randwrite", paths="partner"),
        ),
        *list_handoff_workloads(),
        *list_scaling_workloads(),
        Workload("peak/uniform", CACHED_ARRAY, PEAK_HOSTS),
        Workload("peak/skewed", CACHED_ARRAY, HostGroup(12, f"{SKEWED} iodepth=128")),
        Workload("peak/60x3", CACHED_ARRAY, HostGroup(60, f"{SKEWED} iodepth=3")),
        Workload(
            "peak/digests", CACHED_ARRAY, replace(PEAK_HOSTS, flags="--header-digest --data-digest")
        ),
        Workload(
            "peak/all-paths", CACHED_ARRAY, replace(PEAK_HOSTS, flags="--path-policy=all-paths")
        ),
        *(
            Workload(f"backend/{backend}", replace(CACHED_ARRAY, io_backend=backend), PEAK_HOSTS)
            for backend in ("epoll", "io_uring")
        ),
        Workload("sectors/write-512", sector_array, HostGroup(12, f"{writes} bs=512")),
        Workload("sectors/unaligned-4k", sector_array, HostGroup(12, f"{writes} blockalign=512")),
        Workload("destage/mixed", DESTAGING_ARRAY, PEAK_HOSTS),
        Workload("destage/write-1m", DESTAGING_ARRAY, HostGroup(12, f"rw=randwrite {streams}")),
        Workload("miss/read-4k", DESTAGING_ARRAY, reads, starts_clean=True),
        Workload(
            "miss/read-1m",
            DESTAGING_ARRAY,
            HostGroup(12, f"rw=randread {streams}"),
            starts_clean=True,
        ),
        Workload("disk/mixed", disk_array, PEAK_HOSTS),
        Workload("disk/read-4k", disk_array, reads, starts_clean=True),
        *list_sequential_workloads(),
        Workload("ledger/alone", STREAMING_ARRAY, LEDGER_HOST),
        *(
            Workload(
                f"ledger/beside-{name}",
                STREAMING_ARRAY,
                LEDGER_HOST,
                HostGroup(1, f"rw={direction} bs=1m iodepth=8 offset=16m"),
            )
            for name, direction in (("backup", "read"), ("restore", "write"))
        ),
    ]
