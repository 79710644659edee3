"""Checks that a block that only compare-and-write changes is linearizable.

Each command stores a unique value, and expects one that its host has already read. So the applied
commands must form one chain from the initial zeros, and each must have an instant, later than its
predecessor's, that agrees with every read and miscompare. The record must end with a read.
"""

import math
from collections import defaultdict

from .record import CORRUPT_VALUE, MISCOMPARE, ZERO_VALUE


def check_counter(updates, reads):
    """Returns a description of the first violation, or None."""
    reads_by_value, miscompares, successors = defaultdict(list), defaultdict(list), {}
    for read in reads:
        reads_by_value[read.values[0] if len(set(read.values)) == 1 else CORRUPT_VALUE].append(read)
    for update in updates:
        expected_value = update.request.expected_value
        if update.status == MISCOMPARE:
            miscompares[expected_value].append(update)
        is_applied = update.status == 0 or (update.id in reads_by_value and not update.is_refused)
        if is_applied and successors.setdefault(expected_value, update) is not update:
            return f"{update} and {successors[expected_value]} replaced the same value"

    value, earliest_time = ZERO_VALUE, -math.inf
    while update := successors.pop(value, None):
        earlier_commands = [update, *reads_by_value.pop(value, [])]
        later_commands = [*reads_by_value[update.id], *miscompares.pop(value, [])]
        later_commands += [update] if update.status == 0 else []
        earliest_time = max(earliest_time, *(command.start for command in earlier_commands))
        for command in later_commands:
            if command.end < earliest_time:
                return f"{update} took effect after {earliest_time}, but before {command} ended"
        value = update.id
    reads_by_value.pop(value, None)
    groups = [successors.values(), *reads_by_value.values(), *miscompares.values()]
    unexplained = [command for group in groups for command in group]
    return f"no chain of updates explains {unexplained[0]}" if unexplained else None


def check_counters(record):
    updates, reads = defaultdict(list), defaultdict(list)
    for command in record.commands:
        request = command.request
        if request.kind == "compare-and-write":
            updates[request.nsid, request.first_sector].append(command)
        elif command.values:
            reads[request.nsid, request.first_sector].append(command)
    for (nsid, sector), commands in updates.items():
        if description := check_counter(commands, reads[nsid, sector]):
            yield "compare-and-write", f"nsid={nsid} sector={sector}: {description}"
