"""The checks of compare-and-write, fencing and reservations, on constructed records."""

import itertools
import math
import random

import pytest

from .checker import check_record
from .counter_checker import check_counters
from .record import CONFLICT, EXCLUSIVE_ACCESS, MISCOMPARE, WRITE_EXCLUSIVE, Record, Report
from .test_checker import add_command

UNKNOWN = 0x371
ARBITER_KEY, MEMBER_KEY = 1, 2


def add_update(record, start, end, expected_value, status):
    fields = {"expected_value": expected_value, "is_passthrough": True}
    command = add_command(record, "compare-and-write", start, end, status=status, **fields)
    command.is_refused = status == MISCOMPARE


def is_valid_counter_order(commands):
    """An update with an unknown outcome may be placed last, where it has no visible effect."""
    value, latest_start = 0, -math.inf
    for command in commands:
        latest_start = max(latest_start, command.start)
        is_match = command.request.expected_value == value
        if command.status != UNKNOWN and command.end < latest_start:
            return False
        if command.request.kind == "read":
            if command.values != [value]:
                return False
        elif command.status == (MISCOMPARE if is_match else 0):
            return False
        value = command.id if is_match else value
    return True


def generate_counter_record(generator):
    """Returns three pairs of a read and an update, with IDs 2, 4 and 6, and a final read."""
    record = Record()
    for index in range(3):
        times = sorted(index / 3 + generator.random() for _ in range(4))
        value = generator.randrange(0, 2 * index + 1, 2)
        add_command(record, "read", *times[:2], value)
        add_update(record, *times[2:], value, generator.choice([0, MISCOMPARE, UNKNOWN]))
    add_command(record, "read", 2, 3, generator.choice([0, 2, 4, 6]))
    return record


def test_counter_verdict_matches_exhaustive_search():
    orders = [
        order
        for order in itertools.permutations(range(7))
        if all(order.index(read) < min(order.index(read + 1), order.index(6)) for read in (0, 2, 4))
    ]
    generator, verdicts = random.Random(1), []
    for _ in range(1000):
        record = generate_counter_record(generator)
        histories = ([record.commands[index] for index in order] for order in orders)
        verdicts.append(any(map(is_valid_counter_order, histories)))
        assert (not list(check_counters(record))) == verdicts[-1], record.commands
    assert 50 < sum(verdicts) < 950


def add_host_command(record, host, kind, start, end, value=None, status=0, **fields):
    command = add_command(record, kind, start, end, value, status, host=host, **fields)
    command.registrant, command.is_refused = host, status == CONFLICT
    command.request.is_passthrough = status == UNKNOWN
    return command


def build_fencing_record(reservation_type=WRITE_EXCLUSIVE, preempt_status=0):
    """The member registers from time 1 to 2, and is fenced from 10 to 12. The next ID is 5."""
    record, fields = Record(), {"key": ARBITER_KEY, "reservation_type": reservation_type}
    add_host_command(record, "arbiter", "register", 1, 2, key=ARBITER_KEY)
    add_host_command(record, "member", "register", 1, 2, key=MEMBER_KEY)
    add_host_command(record, "arbiter", "reserve", 3, 4, **fields)
    fields |= {"victim_key": MEMBER_KEY, "status": preempt_status}
    add_host_command(record, "arbiter", "preempt", 10, 12, **fields)
    return record


@pytest.mark.parametrize(
    ("start", "end", "status", "values", "expected"),
    [
        (11, 19, 0, (5, 5), set()),
        (11, 19, CONFLICT, (0, 0), set()),
        (5, 6, UNKNOWN, (0, 0), set()),
        pytest.param(11, 19, 0, (0, 5), {"fencing"}, id="acknowledged write lands late"),
        pytest.param(5, 6, UNKNOWN, (0, 5), {"fencing"}, id="abandoned write lands late"),
        pytest.param(13, 14, 0, (5, 5), {"fencing"}, id="write succeeds after the preempt"),
        pytest.param(13, 14, CONFLICT, (5, 5), {"data"}, id="refused write lands"),
        pytest.param(5, 6, CONFLICT, (0, 0), {"reservation"}, id="registered host is refused"),
    ],
)
def test_write_lands_only_before_the_preempt_completes(start, end, status, values, expected):
    record = build_fencing_record()
    add_host_command(record, "member", "write", start, end, status=status)
    add_host_command(record, "arbiter", "read", 15, 16, values[0])
    add_host_command(record, "arbiter", "read", 20, 21, values[1])
    assert set(check_record(record)) == expected


@pytest.mark.parametrize(
    ("reservation_type", "expected"), [(WRITE_EXCLUSIVE, set()), (EXCLUSIVE_ACCESS, {"fencing"})]
)
def test_only_exclusive_access_fences_reads(reservation_type, expected):
    record = build_fencing_record(reservation_type)
    add_host_command(record, "member", "read", 13, 14, 0)
    assert set(check_record(record)) == expected


def test_first_attempt_of_a_preempt_must_not_conflict():
    assert set(check_record(build_fencing_record(preempt_status=CONFLICT))) == {"reservation"}


@pytest.mark.parametrize(
    ("changes", "is_valid"),
    [
        ({}, True),
        ({"keys": []}, False),
        ({"keys": [ARBITER_KEY, MEMBER_KEY]}, False),
        ({"holder_keys": []}, False),
        ({"reservation_type": None}, False),
        ({"generation": 1}, False),
    ],
)
def test_report_must_show_the_current_state(changes, is_valid):
    record = build_fencing_record()
    report = Report(2, WRITE_EXCLUSIVE, [ARBITER_KEY, MEMBER_KEY], [ARBITER_KEY])
    add_host_command(record, "arbiter", "report", 5, 6).report = report
    fields = vars(report) | {"generation": 3, "keys": [ARBITER_KEY]} | changes
    add_host_command(record, "arbiter", "report", 13, 14).report = Report(**fields)
    assert set(check_record(record)) == (set() if is_valid else {"reservation"})
