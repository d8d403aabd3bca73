"""The plausibility guard reverses a row's round only if it has forged values, and a restore brings back earlier rows."""

from collections.abc import Iterator

import numpy as np

from history import RowIndices, Rows, Update
from record import Record

COUNT_LANE = 65
# What the rating rule adds to the count in the divisor of each lane before it.
PRIORS = np.array([128] * 64 + [5])
SATURATION = 2**29


def check_reversals_are_exact(record: Record) -> Iterator[str]:
    """A reversal has only rows of the preceding round's forged uploads, and cancels that round and no other."""
    for round_index in record.listed_updates:
        forged_rows = list_forged_rows(record.listed_updates.get(round_index - 1, []))
        for update in list_reversals(record, round_index):
            description, rows = f"reversal {update.upload_id} in round {round_index}", update.row_indices
            if not (record.has_range_check() and forged_rows.issuperset(rows.tolist())):
                yield f"{description} has a row that no forged upload of the preceding, guarded round had"
                continue
            expected, actual = (compute_base_rows(record, index, rows) for index in (round_index - 1, round_index))
            if (wrong_rows := rows[(expected != actual).any(axis=1)]).size:
                yield f"{description} does not cancel exactly one round in {wrong_rows.size} rows: {wrong_rows[:5]}"


def check_forged_values_are_reversed(record: Record) -> Iterator[str]:
    """In a guarded deployment, the round after a forged upload has a reversal for each of its rows."""
    for round_index, updates in record.listed_updates.items():
        if not record.has_range_check() or round_index + 1 not in record.listed_updates:
            continue
        rows = list_forged_rows(updates)
        for update in list_reversals(record, round_index + 1):
            rows.difference_update(update.row_indices.tolist())
        if rows:
            yield f"{len(rows)} rows keep the forged values of round {round_index}, first {sorted(rows)[:5]}"


def check_restores_are_exact(record: Record) -> Iterator[str]:
    """After a restore, all its rows are those of one earlier version, rescaled exactly if the restore specifies that."""
    models = record.leader.models
    for round_index, updates in record.listed_updates.items():
        for update in (update for update in updates if update.is_restore):
            rows = update.row_indices
            candidates = [
                models[version][rows]
                for version in models
                if version <= round_index and rows.max() < len(models[version])
            ]
            if update.is_rescaled:
                current = compute_base_rows(record, round_index, rows)
                candidates = [rescale_rows(source, current) for source in candidates]
            if not any(np.array_equal(candidate, models[round_index + 1][rows]) for candidate in candidates):
                yield f"the rows that round {round_index} restored are those of no earlier version"


def rescale_rows(source: Rows, current: Rows) -> Rows:
    """Returns rows with the counts of `current`, whose sums over their weights are those of `source`."""
    old_weights, new_weights = (rows[:, [COUNT_LANE]].astype(np.int64).clip(0) + PRIORS for rows in (source, current))
    sums, result = source[:, :COUNT_LANE].astype(np.int64), current.copy()
    magnitudes = (2 * np.abs(sums) * new_weights + old_weights) // (2 * old_weights)
    result[:, :COUNT_LANE] = np.sign(sums) * np.minimum(magnitudes, np.abs(sums).clip(SATURATION))
    return result


def list_forged_rows(updates: list[Update]) -> set[int]:
    return {row for update in updates if update.is_forged for row in update.row_indices.tolist()}


def list_reversals(record: Record, round_index: int) -> list[Update]:
    return [update for update in record.listed_updates[round_index] if update.phone is None and not update.is_restore]


def compute_base_rows(record: Record, round_index: int, row_indices: RowIndices) -> Rows:
    """Returns the rows to which the round adds its uploads: those of its input version, plus its reversals."""
    rows = record.leader.models[round_index].copy()
    for update in list_reversals(record, round_index):
        rows[update.row_indices] += update.values
    return rows[row_indices]
