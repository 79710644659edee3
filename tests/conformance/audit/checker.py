"""Checks a record against each promise. Every check yields (promise, description) pairs."""

import itertools
import math
from collections import defaultdict

from .counter_checker import check_counters
from .data_checker import check_data
from .record import CONFLICT, MISCOMPARE
from .reservation_checker import check_reservations


def check_host_errors(record):
    """check_reservations and check_counters judge the statuses that this check allows."""
    reserved_nsids = {request.nsid for request in record.requests if request.kind == "reserve"}
    for request in record.requests:
        allowed_statuses = [0, MISCOMPARE] if request.kind == "compare-and-write" else [0]
        if request.nsid in reserved_nsids and request.kind not in ("register", "reserve", "report"):
            allowed_statuses.append(CONFLICT)
        if not request.is_passthrough and request.status not in allowed_statuses:
            yield "host-error", str(request)
    for description in record.protocol_errors:
        yield "protocol", description


def list_waits(record):
    """Yields (duration, limit, request) for each part of a wait outside the excused outages.

    A part has the highest limit that was in effect during it.
    """
    periods = list(itertools.pairwise([*record.pause_limits, (math.inf, None)]))
    for request in record.requests:
        overlaps = [
            (min(end, request.end) - max(start, request.start), limit)
            for (start, limit), (end, _) in periods
            if request.has_pause_limit and start < request.end and request.start < end
        ]
        for is_excused, group in itertools.groupby(overlaps, lambda entry: math.isinf(entry[1])):
            if not is_excused:
                durations, limits = zip(*group, strict=True)
                yield sum(durations), max(limits), request


def check_pauses(record):
    for duration, limit, request in list_waits(record):
        if duration > limit:
            yield "pause", f"duration={duration:.3f} exceeds limit={limit}: {request}"


def list_successes(record, start, end, slot, nsid=None):
    """Returns the matching commands that were sent, and succeeded, between start and end."""
    return [
        command
        for command in record.commands
        if command.status == 0
        and start < command.start
        and command.end < end
        and slot == command.slot
        and nsid in (None, command.request.nsid)
    ]


def check_refusals(record):
    for isolation in record.isolations:
        for command in list_successes(record, isolation.start, isolation.end, isolation.slot):
            yield "isolation", f"{command} succeeded during {isolation}"
    for request in record.requests:
        if request.is_unmapped and request.status == 0:
            yield "mapping", f"{request} succeeded"
        if request.is_revoked and request.status == 0:
            yield "revocation", f"{request} succeeded"


def check_resizes(record):
    """After a resize, no path reports the old size or returns a final error for the volume."""
    for resize in record.resizes:
        for size in record.reported_sizes:
            is_later = size.nsid == resize.nsid and size.time > resize.time
            if is_later and size.sector_count < resize.sector_count:
                yield "old-configuration", f"{size} was reported after {resize}"
        for command in record.commands:
            is_later = command.request.nsid == resize.nsid and command.start > resize.time
            if is_later and command.is_final_error:
                yield "old-configuration", f"{command} got a final error after {resize}"


def list_optimized_intervals(record):
    """Maps (nsid, slot) to intervals between ANA logs with one association and change count."""
    logs_by_version = defaultdict(list)
    for log in record.ana_logs:
        logs_by_version[log.association_id, log.change_count].append(log)
    intervals = defaultdict(list)
    for logs in logs_by_version.values():
        for nsid in set.intersection(*(set(log.optimized_nsids) for log in logs)):
            intervals[nsid, logs[0].slot].append((logs[0].end, logs[-1].start))
    return intervals


def check_optimized_owners(record):
    intervals = list_optimized_intervals(record)
    for nsid in {nsid for nsid, _ in intervals}:
        for first, second in itertools.product(intervals[nsid, "a"], intervals[nsid, "b"]):
            start, end = max(first[0], second[0]), min(first[1], second[1])
            successes = (list_successes(record, start, end, slot, nsid=nsid) for slot in "ab")
            if start < end and all(successes):
                yield "two-owners", f"nsid={nsid}: both served as optimized from {start} to {end}"


def check_drive_writers(record):
    latest_writers = {}
    for line in record.drive_writers:
        writer = dict(item.split("=") for item in line.split())
        previous = latest_writers.get(writer["volume"], writer)
        if writer != previous and int(writer["epoch"]) <= int(previous["epoch"]):
            yield "single-writer", f"{writer} wrote after {previous}"
        latest_writers[writer["volume"]] = writer


CHECKS = (
    check_data,
    check_counters,
    check_reservations,
    check_host_errors,
    check_pauses,
    check_refusals,
    check_resizes,
    check_optimized_owners,
    check_drive_writers,
)


def check_record(record):
    """Maps each violated promise to its descriptions."""
    violations = defaultdict(list)
    for check in CHECKS:
        for promise, description in check(record):
            violations[promise].append(description)
    return dict(violations)
