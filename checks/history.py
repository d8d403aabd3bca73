"""Reads what the clients sent and got back: `history.jsonl` and `updates.bin` of each load machine."""

import json
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

LANE_COUNT = 68
OPERATORS = ("leader", "helper")
ROLES = ("worker", "coordinator")

Rows = NDArray[np.int32]
RowIndices = NDArray[np.uint32]


class RecordError(Exception):
    """A file of the record is missing or has the wrong format."""


@dataclass(slots=True)
class Interval:
    start_us: float
    end_us: float


IntervalT = TypeVar("IntervalT", bound=Interval)


@dataclass(slots=True)
class Fetch(Interval):
    phone: int
    version: int
    row_indices: RowIndices
    crc32: int


@dataclass(slots=True)
class Attempt(Interval):
    upload_id: str
    result: str
    # Present exactly if the result is "acked".
    round: int | None = None
    code: str | None = None


@dataclass(slots=True)
class Head(Interval):
    operator: str
    version: int
    model_hash: str


@dataclass(slots=True)
class Fault(Interval):
    """A fault that was fully in force during its interval. `target` and `peers` are comma-separated lists."""

    action: str
    target: str
    peers: str | None = None

    def __str__(self) -> str:
        return f"the {self.action} of {self.target} at {self.start_us:.0f} us"

    def is_total(self) -> bool:
        """Returns whether it hits all workers or all coordinators of an operator, or all their links to the other's."""
        groups = list_whole_groups(self.target)
        if self.peers is None:
            return bool(groups)
        peer_groups = list_whole_groups(self.peers)
        return any(role == peer_role and name != peer for name, role in groups for peer, peer_role in peer_groups)

    def is_outage(self) -> bool:
        """A slow operator and one with memory errors are still reachable."""
        return self.is_total() and self.action not in ("slow", "slow_disk", "flip_bit")

    def select_contained(self, events: Iterable[IntervalT]) -> list[IntervalT]:
        return [event for event in events if self.start_us <= event.start_us and event.end_us <= self.end_us]


@dataclass(slots=True)
class Update:
    upload_id: str
    # None for an operator update.
    phone: int | None
    row_indices: RowIndices
    values: Rows
    is_malformed: bool = False
    # The upload was cut off, or only one operator got it.
    is_incomplete: bool = False
    is_hostile: bool = False
    # Any other operator update is a reversal by the guard.
    is_restore: bool = False
    # The upload has impossible values in a few rows, which the range check may miss.
    is_forged: bool = False
    # The restore keeps the counts of its rows.
    is_rescaled: bool = False


@dataclass
class History:
    fetches: list[Fetch] = field(default_factory=list)
    updates: list[Update] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    heads: list[Head] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)

    def read_file(self, path: Path, clock_error_us: float) -> None:
        """Adds the events in `path`. Updates take their values from `updates.bin` in the same directory.

        A request's interval is widened by `clock_error_us` at both ends and a fault's is narrowed, so an order between
        two intervals also holds in real time.
        """
        values = map_update_values(path.with_name("updates.bin"))
        with path.open() as lines:
            for line_number, line in enumerate(lines, 1):
                try:
                    self.add_event(json.loads(line), values, clock_error_us)
                except (KeyError, TypeError, ValueError) as error:
                    raise RecordError(f"line {line_number} of {path} is invalid: {error!r}") from error

    def add_event(self, event: dict[str, Any], values: Rows, clock_error_us: float) -> None:
        row_indices = np.array(event.get("rows", []), dtype=np.uint32)
        if event["type"] == "update":
            rows = values[event["offset"] :][: len(row_indices)]
            if len(rows) < len(row_indices):
                raise ValueError(f"updates.bin ends within the rows at offset={event['offset']}")
            flags = (
                event["malformed"],
                *(event.get(key, False) for key in ("incomplete", "hostile", "restore", "forged", "rescaled")),
            )
            self.updates.append(Update(event["upload_id"], event["phone"], row_indices, rows, *flags))
            return
        margin_us = -clock_error_us if event["type"] == "fault" else clock_error_us
        bounds = event["start_us"] - margin_us, math.inf if event["end_us"] is None else event["end_us"] + margin_us
        match event["type"]:
            case "fetch":
                self.fetches.append(Fetch(*bounds, event["phone"], event["version"], row_indices, event["crc32"]))
            case "attempt":
                round_index = event["round"] if event["result"] == "acked" else None
                attempt = Attempt(*bounds, event["upload_id"], event["result"], round_index, event.get("code"))
                self.attempts.append(attempt)
            case "head":
                self.heads.append(Head(*bounds, event["operator"], event["version"], event["model_hash"]))
            case "fault":
                self.faults.append(Fault(*bounds, event["action"], event["target"], event.get("peers")))
            case unknown_type:
                raise ValueError(f"type={unknown_type} is unknown")


def list_whole_groups(targets: str) -> list[tuple[str, str]]:
    """Returns the (operator, role) pairs of which the comma-separated `targets` name every node."""
    names = set(targets.split(","))
    return [(name, role) for name in OPERATORS for role in ROLES if names & {name, f"{name}.{role}.all"}]


def map_update_values(path: Path) -> Rows:
    """Maps the file into memory, because it takes about 48 KB for each upload."""
    if not path.exists() or path.stat().st_size == 0:
        return np.zeros((0, LANE_COUNT), dtype=np.int32)
    return np.asarray(np.memmap(path, dtype="<i4", mode="r")).reshape(-1, LANE_COUNT)
