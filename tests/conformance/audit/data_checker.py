"""Checks that each sector behaves as a linearizable register that starts as zeros.

A write and the reads that return it form a zone. Two zones conflict if each has a command that
ends before one of the other starts. For unique values, a history is linearizable exactly when no
zones conflict and no read precedes its write. Zeros are not unique: a read of zeros needs at least
one possible source, and joins a zone only if it has exactly one.

A failed command may have been applied, but only until its request succeeds on a retry.
A refused command is never applied.
"""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

from .record import ZERO_VALUE, Command

ZERO_KINDS = ("write-zeroes", "deallocate")


@dataclass
class Zone:
    write: Command | None  # None is the initial zeros.
    write_start: float
    write_end: float
    earliest_end: float
    latest_start: float
    is_applied: bool
    latest_read: Command | None = None

    def add_read(self, read):
        self.is_applied = True
        self.earliest_end = min(self.earliest_end, read.end)
        if read.start > self.latest_start:
            self.latest_start, self.latest_read = read.start, read


def create_zone(write):
    end = write.request.end if write.request.status == 0 else math.inf
    return Zone(write, write.start, end, end, write.start, is_applied=write.status == 0)


class ZoneIndex:
    def __init__(self, zones):
        applied_zones = (zone for zone in zones if zone.is_applied)
        self.zones = sorted(applied_zones, key=lambda zone: zone.earliest_end)
        self.ends = [zone.earliest_end for zone in self.zones]
        starts = ((zone.latest_start, index) for index, zone in enumerate(self.zones))
        self.latest_starts = list(itertools.accumulate(starts, max))

    def find_latest_start(self, end_limit, zone_count=None):
        """Returns (latest_start, zone) of the first zone_count zones that end before end_limit."""
        count = bisect.bisect_left(self.ends, end_limit, hi=zone_count)
        if count == 0:
            return -math.inf, None
        latest_start, index = self.latest_starts[count - 1]
        return latest_start, self.zones[index]


def check_sector(writes, reads):
    """Returns a description of the first violation, or None. reads are (command, value) pairs."""
    data_zones = {
        write.id: create_zone(write) for write in writes if write.request.kind not in ZERO_KINDS
    }
    zero_zones = [create_zone(write) for write in writes if write.request.kind in ZERO_KINDS]
    zero_zones.append(Zone(None, *[-math.inf] * 4, is_applied=True))
    zones = [*data_zones.values(), *zero_zones]
    for read, value in reads:
        if value != ZERO_VALUE:
            if value not in data_zones or read.end < data_zones[value].write_start:
                return f"{read} returned value={value}, which had not been written here"
            data_zones[value].add_read(read)
    zero_reads = [read for read, value in reads if value == ZERO_VALUE]
    return assign_zero_reads(zero_reads, zero_zones, ZoneIndex(zones)) or find_conflict(zones)


def assign_zero_reads(reads, zero_zones, zone_index):
    for read in reads:
        latest_start, latest_zone = zone_index.find_latest_start(read.start)
        sources = [
            zone
            for zone in zero_zones
            if zone.write_start <= read.end and zone.write_end >= latest_start
        ]
        if not sources:
            return f"{read} returned zeros after {latest_zone.write}"
        if len(sources) == 1:
            sources[0].add_read(read)
    return None


def find_conflict(zones):
    zone_index = ZoneIndex(zones)
    for index, zone in enumerate(zone_index.zones):
        latest_start, other = zone_index.find_latest_start(zone.latest_start, index)
        if latest_start > zone.earliest_end:
            return (
                f"no order exists for {other.write}, last read by {other.latest_read}, "
                f"and {zone.write}, last read by {zone.latest_read}"
            )
    return None


def check_data(record):
    accesses = defaultdict(list)
    for command in record.commands:
        request = command.request
        if request.is_unmapped or request.is_revoked or command.is_refused:
            continue  # Any effect then appears as a value without a source.
        values = command.values if request.kind == "read" else itertools.repeat(None)
        for sector, value in zip(request.sectors, values, strict=False):
            accesses[request.nsid, sector].append((command.id, value))
    # Sectors with the same commands and values have the same verdict.
    addresses = {tuple(history): address for address, history in accesses.items()}
    for history, (nsid, sector) in addresses.items():
        commands = [(record.commands[command_id - 1], value) for command_id, value in history]
        writes = [command for command, value in commands if value is None]
        reads = [(command, value) for command, value in commands if value is not None]
        if description := check_sector(writes, reads):
            yield "data", f"nsid={nsid} sector={sector}: {description}"
