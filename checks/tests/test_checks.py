"""Plants one violation at a time in a real record, and expects the matching check to find it."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from history import LANE_COUNT, Attempt, Fault, Head, Rows, Update
from promises import CHECKS, find_violations
from promises.operator_updates import COUNT_LANE
from record import Record, load_record

Mutation = Callable[[Record], None]

MUTATIONS: dict[str, tuple[Mutation, str]] = {}
# A time after the end of the run.
LATE_US = 2.0**40
ROW_INDEX = 7


def detected_by(check_name: str) -> Callable[[Mutation], Mutation]:
    def register_mutation(mutation: Mutation) -> Mutation:
        MUTATIONS[mutation.__name__] = (mutation, check_name)
        return mutation

    return register_mutation


def list_failed_checks(record: Record) -> list[str]:
    # The copy has none of the indices that were cached before a mutation.
    return list(find_violations(replace(record)))


def get_listed_update(record: Record, round_index: int) -> Update:
    return record.listed_updates[round_index][0]


def list_heads(record: Record, operator: str) -> list[Head]:
    return [head for head in record.history.heads if head.operator == operator]


def append_to_lists(record: Record, upload_id: str, round_index: int = 3) -> None:
    for publications in (record.leader, record.helper):
        publications.lists[round_index].append(upload_id)


def add_to_last_version(tables: dict[int, Rows], lanes: int | slice, values: int | Rows) -> None:
    change = np.zeros_like(tables[4])
    change[ROW_INDEX, lanes] = values
    tables[4] = tables[4] + change


def set_noise(record: Record, seeds: list[int], deviation: float) -> None:
    """Draws the noise of round N from `seeds[N]`."""
    tables = (np.random.default_rng(seed).normal(0, deviation, record.served[0].shape) for seed in seeds)
    record.leader.noise = dict(enumerate(table.astype(np.int32) for table in tables))


def add_reversal(record: Record) -> tuple[Update, Update]:
    """Adds a forged upload to round 2 and its correct reversal to round 3, and returns both."""
    record.report |= {"update_source": "rule", "phones_per_round": 41, "published_updates": 161}
    row_indices, models = np.array([ROW_INDEX], dtype=np.uint32), record.leader.models
    forged = Update("aa", 10**6, row_indices, np.zeros((1, LANE_COUNT), dtype=np.int32), is_forged=True)
    reversal = Update("bb", None, row_indices, (models[2] - models[3])[row_indices])
    record.history.updates += [forged, reversal]
    record.history.fetches.append(replace(record.history.fetches[0], phone=10**6))
    record.history.attempts.append(Attempt(0, 1, "aa", "unknown"))
    append_to_lists(record, "aa", 2)
    append_to_lists(record, "bb", 3)
    for publications in (record.leader, record.helper):
        add_to_last_version(publications.models, slice(None), reversal.values[0])
    record.served[4] = models[4]
    return forged, reversal


@detected_by("check_history_is_complete")
def overstate_published_updates(record: Record) -> None:
    record.report["published_updates"] += 1


@detected_by("check_history_is_complete")
def remove_attempts(record: Record) -> None:
    record.history.attempts.clear()


@detected_by("check_history_is_complete")
def remove_fetches(record: Record) -> None:
    record.history.fetches.clear()


@detected_by("check_history_is_complete")
def remove_helper_heads(record: Record) -> None:
    record.history.heads = list_heads(record, "leader")


@detected_by("check_acks_are_applied_once")
def drop_acked_upload(record: Record) -> None:
    record.leader.lists[0].pop()


@detected_by("check_acks_are_applied_once")
def list_upload_again(record: Record) -> None:
    append_to_lists(record, record.leader.lists[3][0])


@detected_by("check_acks_are_applied_once")
def list_operator_update_again(record: Record) -> None:
    append_to_lists(record, add_reversal(record)[1].upload_id)


@detected_by("check_acks_are_applied_once")
def repeat_ack_with_other_round(record: Record) -> None:
    record.history.attempts.append(replace(record.list_acks()[0], round=3))


@detected_by("check_listed_uploads_are_valid")
def list_unknown_upload(record: Record) -> None:
    append_to_lists(record, "00" * 16)


@detected_by("check_listed_uploads_are_valid")
def list_malformed_upload(record: Record) -> None:
    get_listed_update(record, 0).is_malformed = True


@detected_by("check_listed_uploads_are_valid")
def list_one_sided_upload(record: Record) -> None:
    append_to_lists(record, next(update.upload_id for update in record.history.updates if update.is_incomplete))


@detected_by("check_listed_uploads_are_valid")
def expire_listed_upload(record: Record) -> None:
    record.history.attempts.append(replace(record.list_acks()[0], result="rejected", round=None, code="expired"))


@detected_by("check_listed_uploads_are_valid")
def refuse_listed_upload(record: Record) -> None:
    for attempt in record.attempts[record.leader.lists[0][0]]:
        attempt.result = "refused"


@detected_by("check_valid_uploads_are_not_rejected")
def reject_valid_upload(record: Record) -> None:
    next(update for update in record.history.updates if update.is_malformed).is_malformed = False


@detected_by("check_round_membership")
def list_phone_twice(record: Record) -> None:
    get_listed_update(record, 0).phone = record.listed_updates[0][1].phone


@detected_by("check_round_membership")
def overfill_round(record: Record) -> None:
    record.report["phones_per_round"] -= 1


@detected_by("check_sealed_rounds_stay_sealed")
def commit_refused_attempt(record: Record) -> None:
    upload_id = record.leader.lists[0][0]
    refuse_listed_upload(record)
    record.history.attempts.append(Attempt(LATE_US, LATE_US, upload_id, "acked", 0))


@detected_by("check_operators_agree")
def reorder_helper_list(record: Record) -> None:
    record.helper.lists[0].reverse()


@detected_by("check_operators_agree")
def change_helper_row(record: Record) -> None:
    add_to_last_version(record.helper.models, 0, 1)


@detected_by("check_sums_are_exact")
def flip_highest_bit_of_last_lane(record: Record) -> None:
    add_to_last_version(record.leader.models, 67, -(2**31))


@detected_by("check_sums_are_exact")
def lose_carry_of_narrow_total(record: Record) -> None:
    add_to_last_version(record.leader.models, 3, -256)


@detected_by("check_sums_are_exact")
def apply_update_partly(record: Record) -> None:
    update = get_listed_update(record, 1)
    update.row_indices, update.values = update.row_indices[1:], update.values[1:]


@detected_by("check_sums_are_exact")
def apply_other_operator_update(record: Record) -> None:
    add_reversal(record)[1].values[0, 5] += 1


@detected_by("check_sums_are_exact")
def publish_without_noise(record: Record) -> None:
    set_noise(record, [1, 2, 3, 4], 100)


@detected_by("check_noise_is_independent")
def repeat_noise(record: Record) -> None:
    set_noise(record, [1, 2, 3, 1], 100)


@detected_by("check_noise_is_independent")
def draw_zero_noise(record: Record) -> None:
    set_noise(record, [1, 2, 3, 4], 0)


@detected_by("check_noise_is_independent")
def omit_noise_of_one_round(record: Record) -> None:
    set_noise(record, [1, 2, 3], 100)


@detected_by("check_heads_are_ordered")
def roll_back_head(record: Record) -> None:
    record.history.heads.append(replace(list_heads(record, "helper")[0], start_us=LATE_US, end_us=LATE_US))


@detected_by("check_heads_are_ordered")
def fork_version(record: Record) -> None:
    for head in list_heads(record, "helper"):
        head.model_hash = "00"


@detected_by("check_heads_are_ordered")
def lose_published_version(record: Record) -> None:
    record.history.heads.append(Head(LATE_US, LATE_US, "leader", 5, "00"))


@detected_by("check_versions_follow_their_uploads")
def read_version_early(record: Record) -> None:
    record.history.heads.append(replace(record.history.heads[-1], start_us=0, end_us=1))


@detected_by("check_served_rows")
def serve_wrong_count(record: Record) -> None:
    add_to_last_version(record.served, 66, 1)


@detected_by("check_served_rows")
def serve_wrong_embedding(record: Record) -> None:
    add_to_last_version(record.served, 63, int(np.abs(record.served[4][ROW_INDEX, :64]).max()) // 40 + 1)


@detected_by("check_fetched_rows")
def fetch_rows_of_other_version(record: Record) -> None:
    record.history.fetches[0].version += 1


@detected_by("check_fetched_rows")
def fetch_unpublished_version(record: Record) -> None:
    record.history.fetches[-1].version = 5


@detected_by("check_phones_never_go_back")
def fetch_older_version(record: Record) -> None:
    fetches = record.history.fetches
    phone = max(fetches, key=lambda fetch: fetch.version).phone
    fetches.append(replace(fetches[0], phone=phone, start_us=LATE_US, end_us=LATE_US))


@detected_by("check_outages")
def ack_in_outage(record: Record) -> None:
    outage = record.history.faults[0]
    record.history.attempts.append(replace(record.list_acks()[0], start_us=outage.start_us, end_us=outage.end_us))


@detected_by("check_outages")
def publish_twice_in_outage(record: Record) -> None:
    record.history.faults.append(Fault(LATE_US, LATE_US + 9, "partition", "leader.worker.all", "helper"))
    record.history.heads += [Head(LATE_US + version, LATE_US + version, "leader", version, "") for version in (2, 4)]


@detected_by("check_outages")
def publish_later_upload_in_outage(record: Record) -> None:
    for head in record.history.faults[0].select_contained(record.history.heads):
        head.version = 4


@detected_by("check_no_operator_publishes_alone")
def publish_without_helper(record: Record) -> None:
    for head in list_heads(record, "helper"):
        head.version = 0


@detected_by("check_acks_resume")
def refuse_upload_for_an_hour(record: Record) -> None:
    record.max_stall_seconds = 3000
    upload_id = record.leader.lists[0][0]
    record.history.attempts.append(Attempt(3.6e9, 3.6e9, upload_id, "refused"))


@detected_by("check_reversals_are_exact")
def reverse_honest_round(record: Record) -> None:
    add_reversal(record)[0].is_forged = False


@detected_by("check_reversals_are_exact")
def reverse_honest_round_after_forged_one(record: Record) -> None:
    forged, _ = add_reversal(record)
    for publications in (record.leader, record.helper):
        publications.lists[2].remove(forged.upload_id)
    append_to_lists(record, forged.upload_id, 1)


@detected_by("check_reversals_are_exact")
def reverse_honest_round_before_forged_one(record: Record) -> None:
    _, reversal = add_reversal(record)
    models = record.leader.models
    earlier_change = (models[2] - models[1])[ROW_INDEX]
    assert earlier_change.any()
    reversal.values[0] -= earlier_change


@detected_by("check_reversals_are_exact")
def reverse_inexactly(record: Record) -> None:
    add_reversal(record)[1].values[0, 5] += 2**20


@detected_by("check_forged_values_are_reversed")
def keep_one_forged_row(record: Record) -> None:
    add_reversal(record)[0].row_indices = np.array([ROW_INDEX + 1], dtype=np.uint32)


@detected_by("check_hostile_uploads_are_rejected")
def list_hostile_upload(record: Record) -> None:
    add_reversal(record)[0].is_hostile = True


@detected_by("check_restores_are_exact")
def restore_wrong_lane(record: Record) -> None:
    add_reversal(record)[1].is_restore = True
    add_to_last_version(record.leader.models, 5, 2**20)


@detected_by("check_restores_are_exact")
def lower_count_in_rescaled_restore(record: Record) -> None:
    _, restore = add_reversal(record)
    restore.is_restore = restore.is_rescaled = True
    models = record.leader.models
    models[3] = models[3].copy()
    models[3][ROW_INDEX, COUNT_LANE] = models[2][ROW_INDEX, COUNT_LANE] + 1
    models[4] = models[2]


@pytest.fixture
def record(record_directory: Path) -> Record:
    return load_record(record_directory)


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_detected(record: Record, name: str) -> None:
    mutation, check_name = MUTATIONS[name]
    mutation(record)
    assert check_name in list_failed_checks(record)


def test_every_check_has_a_mutation() -> None:
    assert {check_name for _, check_name in MUTATIONS.values()} == {check.__name__ for check in CHECKS}


def test_exact_reversal_passes(record: Record) -> None:
    add_reversal(record)
    assert list_failed_checks(record) == []


def test_outage_is_no_stall(record: Record) -> None:
    refuse_upload_for_an_hour(record)
    record.history.faults.append(Fault(1e9, 3e9, "kill", "helper"))
    assert list_failed_checks(record) == []
