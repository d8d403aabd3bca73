"""P2: both operators publish the same versions, each is an exact sum, and none is rolled back."""

import math
from collections.abc import Iterator
from itertools import combinations

import numpy as np

from history import Fetch, Head
from record import Record, group_by

from .fetches import EMBEDDING_LANES
from .timeline import Timeline

NOISE_SAMPLE_ROW_COUNT = 4096


def check_operators_agree(record: Record) -> Iterator[str]:
    """Both operators publish the same lists, in the same order, and the same rows."""
    for round_index, upload_ids in record.leader.lists.items():
        if upload_ids != record.helper.lists[round_index]:
            yield f"the operators' lists of round {round_index} differ"
    for version, model in record.leader.models.items():
        if not np.array_equal(model, record.helper.models[version]):
            yield f"the operators' rows of version {version} differ"


def check_sums_are_exact(record: Record) -> Iterator[str]:
    """Version N + 1 is version N, with zeros for new rows, plus the listed updates and any noise, modulo 2^32."""
    models = record.leader.models
    for round_index, updates in record.listed_updates.items():
        # Additions of int32 arrays wrap.
        expected = models[round_index] + record.leader.noise.get(round_index, np.int32(0))
        added_row_count = len(models[round_index + 1]) - len(expected)
        if added_row_count < 0:
            yield f"version {round_index + 1} has {-added_row_count} fewer rows than its predecessor"
            continue
        expected = np.pad(expected, ((0, added_row_count), (0, 0)))
        for update in updates:
            expected[update.row_indices] += update.values
        wrong_rows = np.flatnonzero((expected != models[round_index + 1]).any(axis=1))
        if wrong_rows.size:
            yield f"version {round_index + 1} has {wrong_rows.size} wrong rows, first {wrong_rows[:5].tolist()}"


def check_noise_is_independent(record: Record) -> Iterator[str]:
    """With differential privacy, every round with a phone's upload adds noise that no other round's predicts."""
    if not record.leader.noise:
        return
    samples = {}
    for round_index, updates in record.listed_updates.items():
        noise = record.leader.noise.get(round_index)
        if noise is not None and (sample := noise[:NOISE_SAMPLE_ROW_COUNT, EMBEDDING_LANES].ravel()).std() > 0:
            samples[round_index] = sample
        elif any(update.phone is not None for update in updates):
            yield f"the noise of round {round_index} is missing or constant"
    for first, second in combinations(samples, 2):
        correlation = np.corrcoef(samples[first], samples[second])[0, 1]
        # Independent samples exceed 8 standard errors with probability 1e-15.
        if abs(correlation) > 8 / math.sqrt(samples[first].size):
            yield f"the noise of rounds {first} and {second} has correlation={correlation:.3f}"


def check_heads_are_ordered(record: Record) -> Iterator[str]:
    """An operator's head never goes back, and each version has one model hash at both operators."""
    for operator, heads in group_by(record.history.heads, lambda head: head.operator).items():
        versions = Timeline((head.end_us, head.version) for head in heads)
        for head in heads:
            if head.version < (earlier := versions.get_maximum_before(head.start_us)):
                yield f"the {operator} reported version {head.version} after {earlier}, at {head.start_us:.0f} us"
    last_version = max(record.leader.models)
    for version, heads in group_by(record.history.heads, lambda head: head.version).items():
        if len(model_hashes := {head.model_hash for head in heads}) > 1:
            yield f"version {version} was reported with the model hashes {sorted(model_hashes)}"
        if version > last_version:
            yield f"version {version} was reported as a head, but the last version is {last_version}"


def check_versions_follow_their_uploads(record: Record) -> Iterator[str]:
    """A version that someone has read never gains an upload that was sent later."""
    reads: list[Head | Fetch] = [*record.history.heads, *record.history.fetches]
    for read in reads:
        if read.end_us < record.earliest_publications_us.get(read.version, -math.inf):
            yield f"version {read.version} was read at {read.end_us:.0f} us, before one of its uploads was sent"
