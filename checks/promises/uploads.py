"""P1: which uploads are in which list."""

from collections import Counter
from collections.abc import Iterator

from history import OPERATORS
from record import Record

from .timeline import Timeline


def check_history_is_complete(record: Record) -> Iterator[str]:
    """The other checks would pass on a history that lacks the events that they examine."""
    history = record.history
    if not record.list_acks():
        yield "no attempt was acked"
    for operator in set(OPERATORS) - {head.operator for head in history.heads}:
        yield f"the {operator} never reported a head"
    listed_count = sum(update.phone is not None for updates in record.listed_updates.values() for update in updates)
    if record.report["published_updates"] != listed_count:
        yield f"the report has published_updates={record.report['published_updates']}, expected {listed_count}"
    if len(record.updates) != len(history.updates):
        yield "two update events have the same upload ID"
    for upload_id in record.attempts.keys() - record.updates.keys():
        yield f"upload {upload_id} has an attempt but no update event"
    fetching_phones = {fetch.phone for fetch in history.fetches}
    for update in history.updates:
        if update.phone is not None and update.phone not in fetching_phones:
            yield f"upload {update.upload_id} is from phone {update.phone}, which has no fetch event"
        if len(set(update.row_indices.tolist())) != len(update.row_indices):
            yield f"update {update.upload_id} names a row twice"


def check_acks_are_applied_once(record: Record) -> Iterator[str]:
    """Every ack, a repeated one too, names the only round that lists its upload."""
    rounds: dict[str, int] = {}
    for round_index, upload_ids in record.leader.lists.items():
        for upload_id in upload_ids:
            if upload_id in rounds:
                yield f"upload {upload_id} is listed in round {rounds[upload_id]} and again in round {round_index}"
            rounds[upload_id] = round_index
    for ack in record.list_acks():
        if ack.round != (listed_round := rounds.get(ack.upload_id)):
            yield f"upload {ack.upload_id} was acked for round {ack.round}, but is listed in round {listed_round}"


def check_listed_uploads_are_valid(record: Record) -> Iterator[str]:
    """A listed upload reached both operators, is well formed, was never rejected, and was not always refused."""
    for round_index, upload_ids in record.leader.lists.items():
        for upload_id in upload_ids:
            update = record.updates.get(upload_id)
            results = {attempt.result for attempt in record.attempts.get(upload_id, [])}
            if update is None:
                yield f"upload {upload_id} in round {round_index} was never sent"
            elif update.is_malformed or update.is_incomplete:
                yield f"upload {upload_id} in round {round_index} is malformed or did not reach both operators"
            elif update.phone is not None and ("rejected" in results or results <= {"refused"}):
                yield f"upload {upload_id} in round {round_index} has the results {sorted(results)}"


def check_valid_uploads_are_not_rejected(record: Record) -> Iterator[str]:
    """A fault costs only time, so a valid upload is rejected for no reason but its age, and other values for their range."""
    for attempt in record.history.attempts:
        update = record.updates.get(attempt.upload_id)
        if update is None or update.is_malformed or update.is_incomplete or attempt.result != "rejected":
            continue
        is_out_of_range = record.has_range_check() and (update.is_hostile or update.is_forged)
        if attempt.code not in (("expired", "out_of_range") if is_out_of_range else ("expired",)):
            yield f"the well-formed upload {attempt.upload_id} was rejected with code={attempt.code}"


def check_hostile_uploads_are_rejected(record: Record) -> Iterator[str]:
    """Under a built-in rule, no list has an upload with hostile values."""
    for round_index, updates in record.listed_updates.items():
        for update in updates:
            if update.is_hostile and record.has_range_check():
                yield f"upload {update.upload_id} in round {round_index} has hostile values"


def check_round_membership(record: Record) -> Iterator[str]:
    """A round has at most `phones_per_round` uploads of phones, and at most one of each phone."""
    max_count = record.report["phones_per_round"]
    for round_index, updates in record.listed_updates.items():
        counts = Counter(update.phone for update in updates if update.phone is not None)
        if counts.total() > max_count:
            yield f"round {round_index} has {counts.total()} uploads, expected at most {max_count}"
        for phone, count in counts.items():
            if count > 1:
                yield f"round {round_index} has {count} uploads of phone {phone}"


def check_sealed_rounds_stay_sealed(record: Record) -> Iterator[str]:
    """After any ack for round N, no new upload enters an earlier round. This also finds a committed refusal."""
    open_rounds = Timeline((ack.end_us, ack.round) for ack in record.history.attempts if ack.round is not None)
    for round_index, upload_ids in record.leader.lists.items():
        for upload_id in record.submissions_us.keys() & upload_ids:
            if (open_round := open_rounds.get_maximum_before(record.submissions_us[upload_id])) > round_index:
                yield f"upload {upload_id} is in round {round_index}, but was sent after an ack for round {open_round}"
