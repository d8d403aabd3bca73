"""P4: nothing is acked or published without both operators, and everything resumes when both are back."""

import math
from collections.abc import Iterator

from history import Interval
from record import Record

from .timeline import Timeline


def check_outages(record: Record) -> Iterator[str]:
    """In an outage nothing is acked, and at most the publication that had begun completes."""
    for fault in record.history.faults:
        if not fault.is_outage():
            continue
        for ack in fault.select_contained(record.list_acks()):
            yield f"upload {ack.upload_id} was acked during {fault}"
        versions = {head.version for head in fault.select_contained(record.history.heads)}
        if versions and max(versions) > min(versions) + 1:
            yield f"versions {sorted(versions)} were the head during {fault}"
        for version in versions | {fetch.version for fetch in fault.select_contained(record.history.fetches)}:
            if record.earliest_publications_us.get(version, -math.inf) > fault.start_us:
                yield f"version {version} was published with an upload that was first sent during {fault}"


def check_no_operator_publishes_alone(record: Record) -> Iterator[str]:
    """A head lags any version that was read before, from either operator, by at most the publication in progress."""
    history = record.history
    versions = Timeline((read.end_us, read.version) for read in history.heads + history.fetches)
    for head in history.heads:
        if head.version + 1 < (version := versions.get_maximum_before(head.start_us)):
            yield f"the {head.operator} had version {head.version} at {head.start_us:.0f} us, after a read of {version}"


def check_acks_resume(record: Record) -> Iterator[str]:
    """No stall lasts longer than `max_stall_seconds`."""
    for stall in list_stalls(record):
        if (seconds := (stall.end_us - stall.start_us) / 1e6) > record.max_stall_seconds:
            yield f"uploads waited for {seconds:.1f} s without any ack, from {stall.start_us:.0f} us on"


def list_stalls(record: Record) -> Iterator[Interval]:
    """Yields the intervals in which an upload waited, none was acked, and no fault hit a whole operator."""
    # Each boundary has its time, the changes of the numbers of waiting uploads and of faults, and whether it is an ack.
    boundaries = [(ack.end_us, 0, 0, True) for ack in record.list_acks()]
    for attempts in record.attempts.values():
        boundaries.append((min(attempt.start_us for attempt in attempts), 1, 0, False))
        boundaries.append((max(attempt.end_us for attempt in attempts), -1, 0, False))
    for fault in record.history.faults:
        if fault.is_total():
            boundaries += [(fault.start_us, 0, 1, False), (fault.end_us, 0, -1, False)]
    waiting_count, fault_count, start_us = 0, 0, None
    for time_us, waiting_change, fault_change, is_ack in sorted(boundaries):
        waiting_count += waiting_change
        fault_count += fault_change
        is_stalled = waiting_count > 0 and fault_count == 0
        if start_us is not None and (is_ack or not is_stalled):
            yield Interval(start_us, time_us)
            start_us = None
        if start_us is None and is_stalled:
            start_us = time_us
