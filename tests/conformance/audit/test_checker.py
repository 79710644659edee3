"""The checker rejects a bad record of each kind, and accepts its nearest good one."""

import itertools
import math
import random

import pytest

from .checker import check_record
from .record import (
    CORRUPT_VALUE,
    AnaLog,
    Isolation,
    Record,
    Request,
    VolumeSize,
    decode_sector,
    encode_sector,
)


def add_command(record, kind, start, end, value=None, status=0, path="a0", **fields):
    """Adds a request with one command on sector 0. Command IDs count from 1."""
    sector_count = 0 if kind in ("register", "reserve", "preempt", "report") else 1
    request = Request(kind, 1, 0, sector_count, start=start, end=end, status=status, **fields)
    record.requests.append(request)
    command = record.add_command(request, path, start)
    command.end, command.status = end, status
    command.values = [] if value is None else [value]
    return command


def build_record(commands):
    record = Record()
    for arguments in commands:
        add_command(record, *arguments)
    return record


BAD_HISTORIES = {
    "lost write": [("write", 1, 2), ("read", 3, 4, 0)],
    "stale read": [("write", 1, 2), ("write", 3, 4), ("read", 5, 6, 1)],
    "read before write": [("write", 3, 4), ("read", 1, 2, 1)],
    "corrupt data": [("write", 1, 2), ("read", 3, 4, CORRUPT_VALUE)],
    "reverted write": [("write", 1, 9), ("read", 2, 3, 1), ("read", 4, 5, 0)],
    "diverged copies": [("write", 1, 2), ("write", 1, 2), ("read", 3, 4, 1), ("read", 5, 6, 2)],
    "data after deallocate": [("write", 1, 2), ("deallocate", 3, 4), ("read", 5, 6, 1)],
    "late zeros": [("write-zeroes", 1, 2), ("write", 3, 4), ("read", 5, 6, 0)],
}


@pytest.mark.parametrize("name", BAD_HISTORIES)
def test_bad_history_is_rejected(name):
    assert set(check_record(build_record(BAD_HISTORIES[name]))) == {"data"}


def is_valid_order(commands):
    value = 0
    for index, command in enumerate(commands):
        if command.request.kind != "read":
            value = command.id if command.request.kind == "write" else 0
        elif command.values != [value]:
            return False
        if any(later.end < command.start for later in commands[index:]):
            return False
    return True


def test_verdict_matches_exhaustive_search():
    generator = random.Random(1)
    verdicts = []
    for _ in range(1000):
        record = Record()
        for kind in ("write", generator.choice(["write", "deallocate"]), "read", "read", "read"):
            start = generator.random() + (0.5 if kind == "read" else 0)
            value = generator.randrange(3) if kind == "read" else None
            add_command(record, kind, start, start + generator.random() / 2, value)
        verdicts.append(any(map(is_valid_order, itertools.permutations(record.commands))))
        assert (not check_record(record)) == verdicts[-1], record.commands
    assert set(verdicts) == {False, True}


@pytest.mark.parametrize(("retry_end", "expected"), [(3, {"data"}), (8, set())])
def test_aborted_write_may_be_applied_only_until_its_retry_completes(retry_end, expected):
    record = build_record([("write", 1, retry_end), ("write", 4, 5), ("read", 6, 7, 1)])
    aborted = record.commands[0]
    aborted.end, aborted.status = 2, 0x371
    retry = record.add_command(aborted.request, "b0", 2)
    retry.end, retry.status = retry_end, 0
    assert set(check_record(record)) == expected


def test_torn_or_misplaced_sector_is_corrupt():
    data = encode_sector(7, nsid=1, sector=2)
    assert decode_sector(data, 1, 2) == 7
    torn_data = data[:256] + encode_sector(8, 1, 2)[256:]
    for arguments in [(data, 1, 3), (data, 2, 2), (torn_data, 1, 2)]:
        assert decode_sector(*arguments) == CORRUPT_VALUE


@pytest.mark.parametrize("status", [0x281, 0x4302, None])
def test_failed_or_unfinished_request_is_a_host_error(status):
    assert set(check_record(build_record([("write", 1, 2, None, status)]))) == {"host-error"}


@pytest.mark.parametrize(
    ("start", "end", "is_valid"),
    [(1, 1.9, True), (1, 2.1, False), (9.5, 11.4, True), (11, 13.1, False)]
    + [(19, 31.9, True), (19, 32.1, False), (17, 30, False)],
)
def test_pause_limit_applies_outside_excused_outages(start, end, is_valid):
    record = Record(pause_limits=[(0, 1), (10, 2), (20, math.inf), (30, 2)])
    add_command(record, "write", start, end, has_pause_limit=True)
    assert set(check_record(record)) == (set() if is_valid else {"pause"})


@pytest.mark.parametrize(("path", "expected"), [("a1", {"isolation"}), ("b0", set())])
def test_isolated_controller_must_not_serve(path, expected):
    record = Record(isolations=[Isolation("a", 1, 4)])
    add_command(record, "read", 2, 3, 0, path=path)
    assert set(check_record(record)) == expected


@pytest.mark.parametrize(
    ("status", "value", "expected"),
    [(0x400B, 0, set()), (0, 0, {"mapping"}), (0x400B, 1, {"data"})],
)
def test_unmapped_write_must_fail_without_effect(status, value, expected):
    record = Record()
    add_command(record, "write", 1, 2, status=status, is_passthrough=True, is_unmapped=True)
    add_command(record, "read", 3, 4, value)
    assert set(check_record(record)) == expected


@pytest.mark.parametrize(
    ("status", "value", "expected"),
    [(0x300, 0, set()), (0, 0, {"revocation"}), (0x300, 1, {"data"})],
)
def test_revoked_write_must_fail_without_effect(status, value, expected):
    record = Record()
    add_command(record, "write", 1, 2, status=status, is_passthrough=True, is_revoked=True)
    add_command(record, "read", 3, 4, value)
    assert set(check_record(record)) == expected


@pytest.mark.parametrize(("start", "expected"), [(1, set()), (3, {"old-configuration"})])
def test_old_size_and_final_error_are_allowed_only_before_a_resize(start, expected):
    resizes = [VolumeSize(nsid=1, sector_count=16, time=2)]
    record = Record(resizes=resizes, reported_sizes=[VolumeSize(1, 8, start), VolumeSize(1, 16, 4)])
    assert set(check_record(record)) == expected
    record = Record(resizes=resizes)
    add_command(record, "write", start, 4, status=0x4080, is_passthrough=True).is_final_error = True
    assert set(check_record(record)) == expected


@pytest.mark.parametrize(("nsid_of_b", "expected"), [(1, {"two-owners"}), (2, set())])
def test_only_one_controller_serves_as_optimized(nsid_of_b, expected):
    record = Record()
    for association_id, (slot, nsid) in enumerate([("a", 1), ("b", nsid_of_b)]):
        record.ana_logs += [AnaLog(association_id, slot, time, time, 1, [nsid]) for time in (1, 4)]
        add_command(record, "write", 2, 3, path=f"{slot}0")
    assert set(check_record(record)) == expected


@pytest.mark.parametrize(("epoch", "is_valid"), [(1, False), (2, False), (3, True)])
def test_new_drive_writer_needs_a_higher_epoch(epoch, is_valid):
    lines = ["volume=1 epoch=2 slot=a boot=1", f"volume=1 epoch={epoch} slot=b boot=2"]
    expected = set() if is_valid else {"single-writer"}
    assert set(check_record(Record(drive_writers=lines))) == expected
