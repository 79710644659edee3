"""What the hosts sent and received, and the faults in effect meanwhile.

All times are seconds of time.monotonic(). A start is taken before the first byte is sent, and an
end after the last byte is received. Addresses are in 512-byte sectors for every block size.
"""

import json
import math
import random
import struct
from dataclasses import dataclass, field

SECTOR_BYTES = 512
ZERO_VALUE = 0
CORRUPT_VALUE = -1

# A status is 0 for success, one of these, or the protocol's own positive code.
CONFLICT, MISCOMPARE = -1, -2
WRITE_EXCLUSIVE = "write exclusive, registrants only"
EXCLUSIVE_ACCESS = "exclusive access, all registrants"

SECTOR_HEADER = struct.Struct("<QIQ")
ZERO_SECTOR = bytes(SECTOR_BYTES)
BODY_OFFSET_COUNT = 65521
BODY_POOL = random.Random(0).randbytes(BODY_OFFSET_COUNT + SECTOR_BYTES)


def encode_sector(command_id, nsid, sector):
    offset = (command_id * 7919 + sector * 521) % BODY_OFFSET_COUNT
    body = BODY_POOL[offset : offset + SECTOR_BYTES - SECTOR_HEADER.size]
    return SECTOR_HEADER.pack(command_id, nsid, sector) + body


def decode_sector(data, nsid, sector):
    """Returns the ID of the command that wrote data here, or ZERO_VALUE or CORRUPT_VALUE."""
    if data == ZERO_SECTOR:
        return ZERO_VALUE
    command_id = int.from_bytes(data[:8], "little")
    return command_id if data == encode_sector(command_id, nsid, sector) else CORRUPT_VALUE


def is_sector_of(data, nsids):
    command_id, nsid, sector = SECTOR_HEADER.unpack_from(data)
    return nsid in nsids and data == encode_sector(command_id, nsid, sector)


def encode_sectors(value, request):
    if value == ZERO_VALUE:
        return ZERO_SECTOR * request.sector_count
    return b"".join(encode_sector(value, request.nsid, sector) for sector in request.sectors)


def decode_sectors(data, request):
    """A sector that is missing from data is CORRUPT_VALUE."""
    return [
        decode_sector(data[index * SECTOR_BYTES : (index + 1) * SECTOR_BYTES], request.nsid, sector)
        for index, sector in enumerate(request.sectors)
    ]


@dataclass
class Request:
    """One I/O of an application. A passthrough request names its path and is never retried."""

    # read, write, write-zeroes, deallocate, compare-and-write, register, reserve, preempt or report
    kind: str
    nsid: int  # The LUN plus 1.
    first_sector: int = 0
    sector_count: int = 0
    expected_value: int | None = None
    key: int = 0
    victim_key: int = 0
    reservation_type: str | None = None
    host: str = ""
    is_passthrough: bool = False
    is_unmapped: bool = False  # The host has no mapping, so it must fail without any effect.
    is_revoked: bool = False  # Its data follows a revocation, so it must fail likewise.
    has_pause_limit: bool = False
    start: float = 0.0
    end: float = math.inf
    status: int | None = None

    @property
    def sectors(self):
        return range(self.first_sector, self.first_sector + self.sector_count)


@dataclass
class Report:
    """A volume's reservation state. Each list has one key for each registration."""

    generation: int
    reservation_type: str | None = None
    keys: list[int] = field(default_factory=list)
    holder_keys: list[int] = field(default_factory=list)

    def add_registration(self, key, is_holder):
        self.keys.append(key)
        if is_holder:
            self.holder_keys.append(key)


@dataclass
class Command:
    """One attempt of a request on one path. A write's data encodes the command's ID."""

    id: int
    request: Request
    path: str  # The slot and the portal index, such as a0.
    start: float
    end: float = math.inf
    status: int | None = None
    values: list[int] = field(default_factory=list, repr=False)  # A read's decoded sectors.
    report: Report | None = None
    registrant: str = ""  # An NVMe host, or a SCSI I_T nexus.
    is_refused: bool = False  # Its status guarantees that it had no effect.
    is_final_error: bool = False  # A host would not retry its status on any path.

    @property
    def slot(self):
        return self.path[0]


@dataclass
class AnaLog:
    association_id: int
    slot: str
    start: float
    end: float
    change_count: int
    optimized_nsids: list[int]


@dataclass
class Isolation:
    """An interval in which a controller reaches neither its partner nor the enclosure."""

    slot: str
    start: float
    end: float


@dataclass
class VolumeSize:
    """A resize that completed at time, or the answer to a query that was sent on path at time."""

    nsid: int
    sector_count: int
    time: float
    path: str = ""


@dataclass
class Record:
    requests: list[Request] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    ana_logs: list[AnaLog] = field(default_factory=list)
    isolations: list[Isolation] = field(default_factory=list)
    resizes: list[VolumeSize] = field(default_factory=list)
    reported_sizes: list[VolumeSize] = field(default_factory=list)
    # Each limit applies from its time to the next entry. math.inf marks an excused outage.
    pause_limits: list[tuple[float, float]] = field(default_factory=lambda: [(0.0, 1.0)])
    protocol_errors: list[str] = field(default_factory=list)
    events: list[tuple[float, str]] = field(default_factory=list)
    client_stalls: list[tuple[float, float]] = field(default_factory=list)  # Start and duration.
    drive_writers: list[str] = field(default_factory=list)  # The enclosure's write audit.

    def add_command(self, request, path, start):
        self.commands.append(Command(len(self.commands) + 1, request, path, start))
        return self.commands[-1]

    def write_json_lines(self, path):
        with path.open("w") as output:
            for name, entries in vars(self).items():
                for entry in entries:
                    print(json.dumps({name: entry}, default=vars), file=output)
