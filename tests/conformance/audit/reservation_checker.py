"""Checks fencing and the survival of reservations, from the time that a volume is reserved.

A key is never registered again after its preempt, so each registration has one lifetime. It may
exist from the start of its first command to the end of its preempt. It must exist from its first
success to the start of its preempt. One that no success confirmed may exist until its registrant
registers another key.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from .record import CONFLICT, EXCLUSIVE_ACCESS, MISCOMPARE


@dataclass
class Registration:
    host: str
    registrant: str
    key: int
    possible_start: float
    certain_start: float = math.inf
    certain_end: float = math.inf
    possible_end: float = math.inf

    def may_exist(self, command):
        return self.possible_start < command.end and command.start < self.possible_end

    def must_exist(self, command):
        return self.certain_start < command.start and command.end < self.certain_end


def list_registrations(commands):
    registrations, unconfirmed = {}, defaultdict(list)
    for command in commands:
        request, registrant = command.request, command.registrant
        if request.kind != "register" or command.is_refused:
            continue
        if not (entry := registrations.get((registrant, request.key))):
            entry = Registration(request.host, registrant, request.key, command.start)
            registrations[registrant, request.key] = entry
            unconfirmed[registrant].append(entry)
        if command.status == 0:
            entry.certain_start = min(entry.certain_start, command.end)
            for replaced in unconfirmed.pop(registrant, [])[:-1]:
                replaced.possible_end = command.end
    preempts = {command.request.victim_key: command.request for command in commands}
    for entry in registrations.values():
        if entry.key in preempts and entry.certain_start < math.inf:
            preempt = preempts[entry.key]
            entry.certain_end, entry.possible_end = preempt.start, preempt.end
    return list(registrations.values())


def check_statuses(commands, registrations, reserve):
    """A command is executed only with a registration, and gets a conflict only without one."""
    by_registrant = defaultdict(list)
    for entry in registrations:
        by_registrant[entry.registrant].append(entry)
    for command in (command for command in commands if command.request.sector_count):
        entries = by_registrant[command.registrant]
        is_exempt = command.request.kind == "read" and reserve.reservation_type != EXCLUSIVE_ACCESS
        if command.status == CONFLICT:
            if is_exempt or any(entry.must_exist(command) for entry in entries):
                yield "reservation", f"{command} got a conflict although it had access"
        elif command.status in (0, MISCOMPARE) and not (
            is_exempt or any(entry.may_exist(command) for entry in entries)
        ):
            yield "fencing", f"{command} was executed without a registration"


def check_fenced_blocks(commands, registrations):
    """A block that one host writes does not change while that host has no registration."""
    writers = {
        command.request.first_sector: command.request.host
        for command in commands
        if command.request.kind == "write"
    }
    for sector, host in writers.items():
        entries = [entry for entry in registrations if entry.host == host]
        first_reads = {}
        for read in commands:
            if not read.values or read.request.first_sector != sector:
                continue
            if not any(entry.may_exist(read) for entry in entries):
                interval_index = sum(entry.possible_start < read.start for entry in entries)
                first_read = first_reads.setdefault(interval_index, read)
                if read.values != first_read.values:
                    yield "fencing", f"a write of {host} landed between {first_read} and {read}"


def check_preempts(commands):
    """A preempt gets a conflict only if an earlier attempt may have removed the key."""
    attempted_keys = set()
    for command in commands:
        if command.request.kind == "preempt":
            if not command.is_refused:
                attempted_keys.add(command.request.victim_key)
            elif command.status == CONFLICT and command.request.victim_key not in attempted_keys:
                yield "reservation", f"{command} got a conflict although both keys were registered"


def check_reports(commands, registrations, reserve):
    previous = None
    for command in (command for command in commands if command.report):
        report = command.report
        min_keys = Counter(entry.key for entry in registrations if entry.must_exist(command))
        max_keys = Counter(entry.key for entry in registrations if entry.may_exist(command))
        holder_keys = report.keys if reserve.reservation_type == EXCLUSIVE_ACCESS else [reserve.key]
        if not min_keys <= (keys := Counter(report.keys)) <= max_keys:
            missing_keys, extra_keys = list(min_keys - keys), list(keys - max_keys)
            yield "reservation", f"{missing_keys=} {extra_keys=} in {command}"
        if (report.reservation_type, report.holder_keys) != (reserve.reservation_type, holder_keys):
            yield "reservation", f"{command} does not show the reservation of {reserve}"
        is_ordered = previous and previous.end < command.start
        if is_ordered and report.generation < previous.report.generation:
            yield "reservation", f"the generation decreased between {previous} and {command}"
        previous = command


def check_reservations(record):
    for reserve in (request for request in record.requests if request.kind == "reserve"):
        commands = [command for command in record.commands if command.request.nsid == reserve.nsid]
        registrations = list_registrations(commands)
        commands = [command for command in commands if command.start > reserve.end]
        yield from check_statuses(commands, registrations, reserve)
        yield from check_fenced_blocks(commands, registrations)
        yield from check_preempts(commands)
        yield from check_reports(commands, registrations, reserve)
