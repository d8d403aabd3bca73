"""P3: all rows of a fetch come from one version, which is never older than one that the phone has seen."""

import zlib
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from record import Record, group_by

EMBEDDING_LANES = slice(0, 64)
EXACT_LANES = slice(64, 67)


def check_served_rows(record: Record) -> Iterator[str]:
    """A served row has exact lanes 64 to 66, and lanes 0 to 63 within 1% of the row's largest."""
    for version, served in record.served.items():
        model = record.leader.models[version]
        embeddings = model[:, EMBEDDING_LANES].astype(np.int64)
        errors = np.abs(served[:, EMBEDDING_LANES] - embeddings).max(axis=1)
        is_wrong = 100 * errors > np.abs(embeddings).max(axis=1)
        is_wrong |= (served[:, EXACT_LANES] != model[:, EXACT_LANES]).any(axis=1)
        if is_wrong.any():
            yield f"served-{version} has {is_wrong.sum()} wrong rows, first {np.flatnonzero(is_wrong)[:5].tolist()}"


def check_fetched_rows(record: Record) -> Iterator[str]:
    """All rows of a fetch are the served rows of its version."""
    for fetch in record.history.fetches:
        served = record.served.get(fetch.version)
        if served is None or zlib.crc32(served[fetch.row_indices].tobytes()) != fetch.crc32:
            yield f"phone {fetch.phone} got rows that are not version {fetch.version}'s, at {fetch.end_us:.0f} us"


def check_phones_never_go_back(record: Record) -> Iterator[str]:
    """A phone's fetches are consecutive and on one machine, so their order does not depend on the clock error."""
    for phone, fetches in group_by(record.history.fetches, lambda fetch: fetch.phone).items():
        for earlier, later in pairwise(sorted(fetches, key=lambda fetch: fetch.end_us)):
            if later.version < earlier.version:
                yield f"phone {phone} got version {later.version} after {earlier.version}, at {later.end_us:.0f} us"
