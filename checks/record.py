"""Reads the output directory of `duet simulate --record`."""

import json
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

OPERATORS = ("leader", "helper")
LANE_COUNT = 68

Event = dict[str, Any]
Rows = NDArray[np.int32]


class RecordError(Exception):
    """A file of the record is missing or has the wrong format."""


@dataclass
class Record:
    """What the phones sent and received, and what the operators published. Round N yields version N + 1."""

    # The lines of history.jsonl, by their type.
    events: dict[str, list[Event]]
    report: dict[str, Any]
    update_rows: Rows
    # The next three map an operator to a list that is indexed by round or version.
    lists: dict[str, list[list[str]]]
    models: dict[str, list[Rows]]
    noise: dict[str, list[Rows]]
    served: list[Rows]

    @cached_property
    def updates(self) -> dict[str, Event]:
        """The `update` events by upload ID."""
        return {update["upload_id"]: update for update in self.events["update"]}

    @cached_property
    def attempts(self) -> dict[str, list[Event]]:
        """The `attempt` events by upload ID."""
        attempts = defaultdict(list)
        for attempt in self.events["attempt"]:
            attempts[attempt["upload_id"]].append(attempt)
        return dict(attempts)

    @cached_property
    def listed_rounds(self) -> dict[str, list[int]]:
        """The rounds in which the leader lists each upload ID, with repetitions."""
        rounds = defaultdict(list)
        for round_index, upload_ids in enumerate(self.lists["leader"]):
            for upload_id in upload_ids:
                rounds[upload_id].append(round_index)
        return dict(rounds)

    def list_acks(self) -> list[Event]:
        return [attempt for attempt in self.events["attempt"] if attempt["result"] == "acked"]


def list_numbered_files(directory: Path, prefix: str, suffix: str) -> list[Path]:
    """Returns the files `PREFIX-N.SUFFIX` in order, and requires that N counts from 0 without a gap."""
    file_count = len(list(directory.glob(f"{prefix}-*.{suffix}")))
    paths = [directory / f"{prefix}-{index}.{suffix}" for index in range(file_count)]
    for path in paths:
        if not path.exists():
            raise RecordError(f"{path} is missing, but a file with a higher number exists")
    return paths


def load_tables(directory: Path, prefix: str) -> list[Rows]:
    tables = []
    for path in list_numbered_files(directory, prefix, "npy"):
        table = np.load(path, mmap_mode="r")
        if table.dtype != np.dtype("<i4") or table.shape[1:] != (LANE_COUNT,):
            raise RecordError(f"{path} has dtype={table.dtype} and shape={table.shape}, expected <i4 and (rows, 68)")
        tables.append(table)
    return tables


def load_record(directory: Path) -> Record:
    events: dict[str, list[Event]] = {kind: [] for kind in ("fetch", "update", "attempt", "fault", "head")}
    for line in (directory / "history.jsonl").read_text().splitlines():
        event = json.loads(line)
        events[event["type"]].append(event)
    record = Record(
        events=events,
        report=json.loads((directory / "report.json").read_text()),
        update_rows=np.fromfile(directory / "updates.bin", dtype="<i4").reshape(-1, LANE_COUNT),
        lists={
            operator: [path.read_text().split() for path in list_numbered_files(directory / operator, "round", "txt")]
            for operator in OPERATORS
        },
        models={operator: load_tables(directory / operator, "model") for operator in OPERATORS},
        noise={operator: load_tables(directory / operator, "noise") for operator in OPERATORS},
        served=load_tables(directory / "leader", "served"),
    )
    validate_file_counts(record)
    return record


def validate_file_counts(record: Record) -> None:
    round_count = len(record.lists["leader"])
    noise_count = round_count if any(record.noise.values()) else 0
    counts = {"leader/served": (len(record.served), round_count + 1)}
    for operator in OPERATORS:
        counts[f"{operator}/round"] = (len(record.lists[operator]), round_count)
        counts[f"{operator}/model"] = (len(record.models[operator]), round_count + 1)
        counts[f"{operator}/noise"] = (len(record.noise[operator]), noise_count)
    for prefix, (file_count, expected_count) in counts.items():
        if file_count != expected_count:
            raise RecordError(f"there are {file_count} files {prefix}-*, expected {expected_count}")
