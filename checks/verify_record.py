#!/usr/bin/env python3
"""Checks Duet's promises against the output of `duet simulate --record`: verify_record.py OUTPUT_DIRECTORY."""

import sys
from pathlib import Path

from promises import find_violations, is_outage, list_events_within
from record import Record, RecordError, load_record

MAX_PRINTED_MESSAGES = 5


def count_evidence(record: Record) -> dict[str, int]:
    """Counts what the checks have examined."""
    outages = list(filter(is_outage, record.events["fault"]))
    rejected_ids = {attempt["upload_id"] for attempt in record.events["attempt"] if attempt["result"] == "rejected"}
    malformed_ids = {upload_id for upload_id, update in record.updates.items() if update["malformed"]}
    return {
        "rounds": len(record.lists["leader"]),
        "acked_uploads": len({ack["upload_id"] for ack in record.list_acks()}),
        "malformed_uploads": len(malformed_ids),
        "rejected_valid_uploads": len(rejected_ids - malformed_ids),
        "fetches": len(record.events["fetch"]),
        "faults": len(record.events["fault"]),
        "outages": len(outages),
        "attempts_in_outages": sum(len(list_events_within(record.events["attempt"], fault)) for fault in outages),
    }


def verify_directory(directory: Path) -> bool:
    try:
        record = load_record(directory)
    except (RecordError, OSError) as error:
        sys.exit(f"cannot read the record: {error}")
    violations = find_violations(record)
    for check_name, messages in violations.items():
        print(f"{check_name}: {len(messages)} violations", *messages[:MAX_PRINTED_MESSAGES], sep="\n  ")
    print("FAILED" if violations else "PASSED", *(f"{key}={count}" for key, count in count_evidence(record).items()))
    return not violations


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    sys.exit(0 if verify_directory(Path(sys.argv[1])) else 1)
