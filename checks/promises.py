"""One function for each promise. Each yields a message for every violation in a record."""

import math
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import combinations, product

import numpy as np

from record import OPERATORS, Event, Record

EMBEDDING_LANES = slice(0, 64)
EXACT_LANES = slice(64, 67)


def check_history_is_complete(record: Record) -> Iterator[str]:
    """The other checks would pass on a history that lacks the events that they examine."""
    if not record.list_acks():
        yield "no attempt was acked"
    for operator in OPERATORS:
        if not any(head["operator"] == operator for head in record.events["head"]):
            yield f"the {operator} never reported a head"
    if record.report["published_updates"] != (listed_count := sum(map(len, record.lists["leader"]))):
        yield f"the report has published_updates={record.report['published_updates']}, expected {listed_count}"
    if len(record.updates) != len(record.events["update"]):
        yield "two update events have the same upload ID"
    for upload_id in record.attempts.keys() - record.updates.keys():
        yield f"upload {upload_id} has an attempt but no update event"
    fetching_phones = {fetch["phone"] for fetch in record.events["fetch"]}
    for upload_id, update in record.updates.items():
        if update["phone"] is not None and update["phone"] not in fetching_phones:
            yield f"upload {upload_id} is from phone {update['phone']}, which has no fetch event"


def check_acks_are_applied_once(record: Record) -> Iterator[str]:
    """P1: every ack, a repeated one too, names the only round that lists its upload."""
    for upload_id, rounds in record.listed_rounds.items():
        if len(rounds) > 1:
            yield f"upload {upload_id} is listed in rounds {rounds}"
    for ack in record.list_acks():
        rounds = record.listed_rounds.get(ack["upload_id"], [])
        if ack["round"] not in rounds:
            yield f"upload {ack['upload_id']} was acked for round {ack['round']}, but is listed in rounds {rounds}"


def check_listed_uploads_are_valid(record: Record) -> Iterator[str]:
    """P1: a listed upload was sent, is well formed, was never rejected, and was not refused in every attempt."""
    for upload_id, rounds in record.listed_rounds.items():
        update = record.updates.get(upload_id)
        results = {attempt["result"] for attempt in record.attempts.get(upload_id, [])}
        if update is None:
            yield f"upload {upload_id} in rounds {rounds} was never sent"
        elif update["malformed"]:
            yield f"upload {upload_id} in rounds {rounds} is malformed"
        elif "rejected" in results or (update["phone"] is not None and results <= {"refused"}):
            yield f"upload {upload_id} in rounds {rounds} has the results {sorted(results)}"


def check_operators_agree(record: Record) -> Iterator[str]:
    """P2: both operators publish the same lists, in the same order, and the same rows."""
    for round_index, (leader_list, helper_list) in enumerate(zip(*record.lists.values(), strict=True)):
        if leader_list != helper_list:
            yield f"the operators' lists of round {round_index} differ"
    for prefix, tables in (("model", record.models), ("noise", record.noise)):
        for index, (leader_table, helper_table) in enumerate(zip(*tables.values(), strict=True)):
            if not np.array_equal(leader_table, helper_table):
                yield f"the operators' {prefix}-{index} differ"


def check_sums_are_exact(record: Record) -> Iterator[str]:
    """P1 and P2: version N + 1 is version N plus the listed updates and any noise, modulo 2^32 in every lane."""
    models = record.models["leader"]
    for round_index, upload_ids in enumerate(record.lists["leader"]):
        expected = models[round_index].astype(np.int64)
        for update in filter(None, map(record.updates.get, upload_ids)):
            values = record.update_rows[update["offset"] : update["offset"] + len(update["rows"])]
            np.add.at(expected, np.array(update["rows"], dtype=np.intp), values.astype(np.int64))
        if noise := record.noise["leader"]:
            expected += noise[round_index]
        wrong_rows = np.flatnonzero(((expected - models[round_index + 1]) % 2**32).any(axis=1))
        if wrong_rows.size:
            yield f"version {round_index + 1} has {wrong_rows.size} wrong rows, first {wrong_rows[:5].tolist()}"


def check_noise_is_independent(record: Record) -> Iterator[str]:
    """Differential privacy: every round adds noise, and the noise of two rounds is not correlated."""
    samples = {
        f"noise-{round_index}": table[:4096, EMBEDDING_LANES].ravel().astype(np.float64)
        for round_index, table in enumerate(record.noise["leader"])
    }
    for name, sample in samples.items():
        if sample.std() == 0:
            yield f"{name} is constant"
            return
    for (name, sample), (other_name, other_sample) in combinations(samples.items(), 2):
        correlation = np.corrcoef(sample, other_sample)[0, 1]
        # Independent samples exceed 8 standard errors with probability 1e-15.
        if abs(correlation) > 8 / math.sqrt(sample.size):
            yield f"{name} and {other_name} have correlation={correlation:.3f}"


def find_rollbacks(reads: Iterable[Event], key: str) -> Iterator[str]:
    """Finds reads that return a lower version than a read with the same `key` that ended before they started."""
    boundaries = []
    for read in reads:
        boundaries += [(read["start_us"], False, read), (read["end_us"], True, read)]
    highest_versions: dict[object, int] = defaultdict(int)
    for time_us, is_end, read in sorted(boundaries, key=lambda boundary: boundary[:2]):
        highest_version = highest_versions[read[key]]
        if is_end:
            highest_versions[read[key]] = max(highest_version, read["version"])
        elif read["version"] < highest_version:
            yield f"{key} {read[key]} read version {read['version']} after {highest_version}, at {time_us} us"


def check_heads_are_ordered(record: Record) -> Iterator[str]:
    """P2: an operator's head never goes back, and each version has one model hash at both operators."""
    yield from find_rollbacks(record.events["head"], "operator")
    hashes = defaultdict(set)
    for head in record.events["head"]:
        hashes[head["version"]].add(head["model_hash"])
    for version, model_hashes in hashes.items():
        if len(model_hashes) > 1:
            yield f"version {version} was reported with the model hashes {sorted(model_hashes)}"
        if version >= len(record.served):
            yield f"version {version} was reported as a head, but the last version is {len(record.served) - 1}"


def find_last_submissions(record: Record) -> list[int]:
    """Returns for each version the time before which it cannot exist: the latest first attempt of its uploads."""
    times_us = [0]
    for upload_ids in record.lists["leader"]:
        attempt_lists = filter(None, map(record.attempts.get, upload_ids))
        first_starts = [min(attempt["start_us"] for attempt in attempts) for attempts in attempt_lists]
        times_us.append(max([times_us[-1], *first_starts]))
    return times_us


def check_versions_follow_their_uploads(record: Record) -> Iterator[str]:
    """P2: a version that someone has read never gains an upload that was first sent later."""
    submissions_us = find_last_submissions(record)
    for read in record.events["head"] + record.events["fetch"]:
        if read["version"] < len(submissions_us) and read["end_us"] < submissions_us[read["version"]]:
            yield f"version {read['version']} was read at {read['end_us']} us, before one of its uploads was sent"


def check_served_rows(record: Record) -> Iterator[str]:
    """P3: a served row has exact lanes 64 to 66, and lanes 0 to 63 within 1% of the row's largest."""
    for version, (model, served) in enumerate(zip(record.models["leader"], record.served, strict=True)):
        embeddings = model[:, EMBEDDING_LANES].astype(np.int64)
        errors = np.abs(served[:, EMBEDDING_LANES] - embeddings).max(axis=1)
        is_wrong = 100 * errors > np.abs(embeddings).max(axis=1)
        is_wrong |= (served[:, EXACT_LANES] != model[:, EXACT_LANES]).any(axis=1)
        if is_wrong.any():
            yield f"served-{version} has {is_wrong.sum()} wrong rows, first {np.flatnonzero(is_wrong)[:5].tolist()}"


def check_fetches(record: Record) -> Iterator[str]:
    """P3: all rows of a fetch are those of its version, and no phone gets an older version than it has seen."""
    yield from find_rollbacks(record.events["fetch"], "phone")
    for fetch in record.events["fetch"]:
        description = f"the fetch of version {fetch['version']} by phone {fetch['phone']} at {fetch['start_us']} us"
        if fetch["version"] >= len(record.served):
            yield f"{description} is of an unpublished version"
        elif zlib.crc32(record.served[fetch["version"]][fetch["rows"]].tobytes()) != fetch["crc32"]:
            yield f"{description} has other rows than that version"


def expand_targets(targets: str) -> set[tuple[str, str]]:
    """Returns the (operator, role) pairs of which the comma-separated `targets` name every node."""
    return {
        (operator, role)
        for operator, role in product(OPERATORS, ("worker", "coordinator"))
        if {operator, f"{operator}.{role}.all"} & set(targets.split(","))
    }


def is_outage(fault: Event) -> bool:
    """Tells whether `fault` stops all workers or all coordinators of an operator, or their links to the other's."""
    if fault["action"] in ("slow", "flip_bit"):
        return False
    groups = expand_targets(fault["target"])
    if "peers" not in fault:
        return bool(groups)
    pairs = product(groups, expand_targets(fault["peers"]))
    return any(operator != peer and role == peer_role for (operator, role), (peer, peer_role) in pairs)


def list_events_within(events: Iterable[Event], fault: Event) -> list[Event]:
    end_us = math.inf if fault["end_us"] is None else fault["end_us"]
    return [event for event in events if fault["start_us"] <= event["start_us"] and event["end_us"] <= end_us]


def check_outages(record: Record) -> Iterator[str]:
    """P4: in an outage nothing is acked, and at most the publication that had begun completes."""
    submissions_us = find_last_submissions(record)
    for fault in filter(is_outage, record.events["fault"]):
        description = f"{fault['action']} of {fault['target']} at {fault['start_us']} us"
        for ack in list_events_within(record.list_acks(), fault):
            yield f"upload {ack['upload_id']} was acked during the {description}"
        versions = {head["version"] for head in list_events_within(record.events["head"], fault)}
        if versions and max(versions) > min(versions) + 1:
            yield f"versions {sorted(versions)} were the head during the {description}"
        for version in versions:
            if version < len(submissions_us) and submissions_us[version] > fault["start_us"]:
                yield f"version {version} was published with an upload that was first sent during the {description}"


CHECKS: list[Callable[[Record], Iterator[str]]] = [
    check_history_is_complete,
    check_acks_are_applied_once,
    check_listed_uploads_are_valid,
    check_operators_agree,
    check_sums_are_exact,
    check_noise_is_independent,
    check_heads_are_ordered,
    check_versions_follow_their_uploads,
    check_served_rows,
    check_fetches,
    check_outages,
]


def find_violations(record: Record) -> dict[str, list[str]]:
    """Returns the messages of each check that fails, by the check's name."""
    return {check.__name__: messages for check in CHECKS if (messages := list(check(record)))}
