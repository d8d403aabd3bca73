"""A whole run: the clients' history, and the lists and versions that the operators published."""

import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from history import LANE_COUNT, OPERATORS, Attempt, History, RecordError, Rows, Update

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")


@dataclass
class Publications:
    """What one operator serves, by round or version in ascending order. Round N turns version N into N + 1."""

    lists: dict[int, list[str]]
    models: dict[int, Rows]
    noise: dict[int, Rows]


@dataclass
class Record:
    history: History
    report: dict[str, Any]
    leader: Publications
    helper: Publications
    # Each version's rows as a phone decodes them.
    served: dict[int, Rows]
    # The longest time for which uploads may wait without any ack while no fault hits a whole operator.
    max_stall_seconds: float = math.inf

    def has_range_check(self) -> bool:
        """Returns whether the deployment has a built-in rule, and so a range check and a guard."""
        return self.report["update_source"] in ("rule", "ranking")

    @cached_property
    def updates(self) -> dict[str, Update]:
        return {update.upload_id: update for update in self.history.updates}

    @cached_property
    def attempts(self) -> dict[str, list[Attempt]]:
        return group_by(self.history.attempts, lambda attempt: attempt.upload_id)

    @cached_property
    def listed_updates(self) -> dict[int, list[Update]]:
        """The recorded updates in each of the leader's lists."""
        return {
            round_index: [self.updates[upload_id] for upload_id in upload_ids if upload_id in self.updates]
            for round_index, upload_ids in self.leader.lists.items()
        }

    @cached_property
    def submissions_us(self) -> dict[str, float]:
        """For each upload, the start of its first attempt that was not refused. It cannot be committed earlier."""
        return {
            upload_id: min(starts_us)
            for upload_id, attempts in self.attempts.items()
            if (starts_us := [attempt.start_us for attempt in attempts if attempt.result != "refused"])
        }

    @cached_property
    def earliest_publications_us(self) -> dict[int, float]:
        """For each version, the time before which it cannot exist: the last submission of an upload that it holds."""
        times_us: dict[int, float] = {}
        for round_index, upload_ids in self.leader.lists.items():
            submissions_us = (self.submissions_us.get(upload_id, -math.inf) for upload_id in upload_ids)
            times_us[round_index + 1] = max([times_us.get(round_index, -math.inf), *submissions_us])
        return times_us

    def list_acks(self) -> list[Attempt]:
        return [attempt for attempt in self.history.attempts if attempt.result == "acked"]


def group_by(values: Iterable[ValueT], get_key: Callable[[ValueT], KeyT]) -> dict[KeyT, list[ValueT]]:
    groups = defaultdict(list)
    for value in values:
        groups[get_key(value)].append(value)
    return dict(groups)


def load_record(directory: Path, history_paths: Sequence[Path] = (), clock_error_us: float = 0) -> Record:
    """Reads the output `directory` of `duet simulate` or `duet check`, and the further events in `history_paths`."""
    history = History()
    for path in [*directory.glob("history.jsonl"), *history_paths]:
        history.read_file(path, clock_error_us)
    leader, helper = (load_publications(directory / operator) for operator in OPERATORS)
    report = json.loads((directory / "report.json").read_text())
    record = Record(history, report, leader, helper, load_tables(directory / "leader", "served"))
    validate_file_numbers(record)
    return record


def load_publications(directory: Path) -> Publications:
    lists = {number: path.read_text().split() for number, path in list_numbered_files(directory, "round-*.txt")}
    return Publications(lists, load_tables(directory, "model"), load_tables(directory, "noise"))


def load_tables(directory: Path, prefix: str) -> dict[int, Rows]:
    tables = {}
    for number, path in list_numbered_files(directory, f"{prefix}-*.npy"):
        table = tables[number] = np.asarray(np.load(path, mmap_mode="r"))
        if table.dtype != np.dtype("<i4") or table.shape[1:] != (LANE_COUNT,):
            raise RecordError(f"{path} has dtype={table.dtype} and shape={table.shape}, expected <i4 and (rows, 68)")
    return tables


def list_numbered_files(directory: Path, pattern: str) -> list[tuple[int, Path]]:
    return sorted((int(path.stem.rpartition("-")[2]), path) for path in directory.glob(pattern))


def validate_file_numbers(record: Record) -> None:
    """Requires that both operators have every version from the first to the last, and every list between them."""
    numbers = record.leader.models.keys() | record.helper.models.keys()
    versions = range(min(numbers, default=0), max(numbers, default=0) + 1)
    files = [("leader/served", set(record.served), versions)]
    for operator, publications in zip(OPERATORS, (record.leader, record.helper), strict=True):
        files.append((f"{operator}/model", set(publications.models), versions))
        files.append((f"{operator}/round", set(publications.lists), versions[:-1]))
    for prefix, actual, expected in files:
        for number in sorted(actual.symmetric_difference(expected)):
            problem = "missing" if number in expected else "unexpected"
            raise RecordError(f"{prefix}-{number} is {problem} in a record of versions {versions[0]} to {versions[-1]}")
