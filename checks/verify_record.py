#!/usr/bin/env python3
"""Checks Duet's promises against the record of a run. Exits with status 1 if one is broken."""

import argparse
import math
import sys
from pathlib import Path

from history import RecordError
from promises import find_violations
from promises.availability import list_stalls
from record import Record, load_record

MAX_PRINTED_MESSAGES = 5


def count_evidence(record: Record) -> dict[str, float]:
    """Counts what the checks have examined."""
    history = record.history
    outages = [fault for fault in history.faults if fault.is_outage()]
    longest_stall_us = max((stall.end_us - stall.start_us for stall in list_stalls(record)), default=0)
    return {
        "rounds": len(record.leader.lists),
        "acked_uploads": len({ack.upload_id for ack in record.list_acks()}),
        "invalid_uploads": sum(update.is_malformed or update.is_incomplete for update in history.updates),
        "hostile_uploads": sum(update.is_hostile for update in history.updates),
        "forged_uploads": sum(update.is_forged for update in history.updates),
        "expired_uploads": len({attempt.upload_id for attempt in history.attempts if attempt.code == "expired"}),
        "operator_updates": sum(update.phone is None for update in history.updates),
        "fetches": len(history.fetches),
        "faults": len(history.faults),
        "outages": len(outages),
        "attempts_in_outages": sum(len(outage.select_contained(history.attempts)) for outage in outages),
        "longest_stall_seconds": round(longest_stall_us / 1e6, 1),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output of `duet simulate --record` or `duet check --record`")
    parser.add_argument("load_directories", type=Path, nargs="*", help="the directory of each `duet load --record`")
    parser.add_argument("--faults", type=Path, action="append", default=[], help="a file of fault events")
    parser.add_argument("--clock-error-ms", type=float, default=0, help="the largest error of any machine's clock")
    parser.add_argument("--max-stall-seconds", type=float, default=math.inf, help="the longest wait for any ack")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    history_paths = [directory / "history.jsonl" for directory in arguments.load_directories] + arguments.faults
    try:
        record = load_record(arguments.directory, history_paths, arguments.clock_error_ms * 1e3)
    except (RecordError, OSError, ValueError) as error:
        sys.exit(f"cannot read the record: {error}")
    record.max_stall_seconds = arguments.max_stall_seconds
    violations = find_violations(record)
    for check_name, messages in violations.items():
        print(f"{check_name}: {len(messages)} violations", *messages[:MAX_PRINTED_MESSAGES], sep="\n  ")
    print("FAILED" if violations else "PASSED", *(f"{key}={count}" for key, count in count_evidence(record).items()))
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
