"""Plants violations in a real record, and expects the matching check to find each.

DUET_RECORD names the output of `duet simulate checks/self-test.toml --record`.
"""

import os
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from promises import find_violations, is_outage, list_events_within
from record import OPERATORS, Event, Record, Rows, load_record

Mutation = Callable[[Record], None]

RECORD_DIRECTORY = Path(os.environ["DUET_RECORD"])
MUTATIONS: dict[str, tuple[Mutation, str]] = {}


def detected_by(check_name: str) -> Callable[[Mutation], Mutation]:
    def register_mutation(mutation: Mutation) -> Mutation:
        MUTATIONS[mutation.__name__] = (mutation, check_name)
        return mutation

    return register_mutation


def list_events(record: Record, kind: str, **fields: object) -> list[Event]:
    """Returns the events that have all `fields`. Unlike the record's indices, it caches nothing."""
    return [event for event in record.events[kind] if fields.items() <= event.items()]


def get_outage(record: Record) -> Event:
    return next(filter(is_outage, record.events["fault"]))


def append_to_lists(record: Record, upload_id: str) -> None:
    for lists in record.lists.values():
        lists[-1].append(upload_id)


def add_to_lane(tables: list[Rows], lane: int, value: int) -> None:
    tables[-1] = tables[-1].copy()
    tables[-1][7, lane : lane + 1] += value


def set_noise(record: Record, seeds: list[int], deviation: float) -> None:
    """Draws the noise of round N from `seeds[N]`."""
    tables = [np.random.default_rng(seed).normal(0, deviation, record.served[0].shape) for seed in seeds]
    record.noise = {operator: [table.astype(np.int32) for table in tables] for operator in OPERATORS}


@detected_by("check_history_is_complete")
def overstate_published_updates(record: Record) -> None:
    record.report["published_updates"] += 1


@detected_by("check_history_is_complete")
def remove_attempts(record: Record) -> None:
    record.events["attempt"].clear()


@detected_by("check_history_is_complete")
def remove_fetches(record: Record) -> None:
    record.events["fetch"].clear()


@detected_by("check_history_is_complete")
def remove_helper_heads(record: Record) -> None:
    record.events["head"] = list_events(record, "head", operator="leader")


@detected_by("check_acks_are_applied_once")
def drop_acked_upload(record: Record) -> None:
    for lists in record.lists.values():
        lists[0].pop()


@detected_by("check_acks_are_applied_once")
def list_upload_again(record: Record) -> None:
    append_to_lists(record, record.lists["leader"][0][0])


@detected_by("check_acks_are_applied_once")
def repeat_ack_with_other_round(record: Record) -> None:
    ack = record.list_acks()[0]
    record.events["attempt"].append(ack | {"round": ack["round"] + 1})


@detected_by("check_listed_uploads_are_valid")
def list_unknown_upload(record: Record) -> None:
    append_to_lists(record, "00" * 16)


@detected_by("check_listed_uploads_are_valid")
def list_malformed_upload(record: Record) -> None:
    append_to_lists(record, list_events(record, "update", malformed=True)[0]["upload_id"])


@detected_by("check_listed_uploads_are_valid")
def reject_listed_upload(record: Record) -> None:
    record.events["attempt"].append(record.list_acks()[0] | {"result": "rejected"})


@detected_by("check_listed_uploads_are_valid")
def refuse_listed_upload(record: Record) -> None:
    for attempt in list_events(record, "attempt", upload_id=record.lists["leader"][0][0]):
        attempt["result"] = "refused"


@detected_by("check_operators_agree")
def reorder_helper_list(record: Record) -> None:
    record.lists["helper"][0].reverse()


@detected_by("check_operators_agree")
def change_helper_row(record: Record) -> None:
    add_to_lane(record.models["helper"], 0, 1)


@detected_by("check_sums_are_exact")
def flip_highest_bit_of_last_lane(record: Record) -> None:
    for models in record.models.values():
        add_to_lane(models, 67, -(2**31))


@detected_by("check_sums_are_exact")
def lose_carry_of_narrow_total(record: Record) -> None:
    for models in record.models.values():
        add_to_lane(models, 3, -256)


@detected_by("check_sums_are_exact")
def apply_update_partly(record: Record) -> None:
    list_events(record, "update", upload_id=record.lists["leader"][1][0])[0]["rows"].pop()


@detected_by("check_sums_are_exact")
def publish_without_noise(record: Record) -> None:
    set_noise(record, [1, 2, 3, 4], 100)


@detected_by("check_noise_is_independent")
def repeat_noise(record: Record) -> None:
    set_noise(record, [1, 2, 3, 1], 100)


@detected_by("check_noise_is_independent")
def draw_zero_noise(record: Record) -> None:
    set_noise(record, [1, 2, 3, 4], 0)


@detected_by("check_heads_are_ordered")
def roll_back_head(record: Record) -> None:
    first_head = list_events(record, "head", operator="helper")[0]
    record.events["head"].append(first_head | {"start_us": 2**50, "end_us": 2**50})


@detected_by("check_heads_are_ordered")
def fork_version(record: Record) -> None:
    for head in list_events(record, "head", operator="helper"):
        head["model_hash"] = "00"


@detected_by("check_heads_are_ordered")
def lose_published_version(record: Record) -> None:
    record.events["head"].append(record.events["head"][0] | {"version": 999, "start_us": 2**50, "end_us": 2**50})


@detected_by("check_versions_follow_their_uploads")
def read_version_early(record: Record) -> None:
    record.events["head"].append(record.events["head"][0] | {"version": 2, "start_us": 0, "end_us": 1})


@detected_by("check_served_rows")
def serve_wrong_count(record: Record) -> None:
    add_to_lane(record.served, 66, 1)


@detected_by("check_served_rows")
def serve_wrong_embedding(record: Record) -> None:
    add_to_lane(record.served, 63, int(np.abs(record.served[-1][7, :64]).max()) // 40 + 1)


@detected_by("check_fetches")
def fetch_rows_of_other_version(record: Record) -> None:
    list_events(record, "fetch", version=0)[0]["version"] = 1


@detected_by("check_fetches")
def fetch_older_version(record: Record) -> None:
    phone = max(record.events["fetch"], key=lambda fetch: fetch["version"])["phone"]
    old_fetch = list_events(record, "fetch", version=0)[0]
    record.events["fetch"].append(old_fetch | {"phone": phone, "start_us": 2**50, "end_us": 2**50})


@detected_by("check_outages")
def ack_in_outage(record: Record) -> None:
    outage = get_outage(record)
    record.events["attempt"].append(record.list_acks()[0] | {key: outage[key] for key in ("start_us", "end_us")})


@detected_by("check_outages")
def publish_twice_in_outage(record: Record) -> None:
    list_events_within(record.events["head"], get_outage(record))[-1]["version"] += 2


@detected_by("check_outages")
def publish_later_upload_in_outage(record: Record) -> None:
    for head in list_events_within(record.events["head"], get_outage(record)):
        head["version"] = len(record.served) - 1


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_detected(name: str) -> None:
    mutation, check_name = MUTATIONS[name]
    record = load_record(RECORD_DIRECTORY)
    mutation(record)
    assert check_name in find_violations(record)


def run_verifier(directory: Path) -> subprocess.CompletedProcess[str]:
    script = Path(__file__).with_name("verify_record.py")
    return subprocess.run([sys.executable, script, directory], capture_output=True, text=True, check=False)


def test_original_record_passes() -> None:
    result = run_verifier(RECORD_DIRECTORY)
    assert (result.returncode, result.stdout.split()[:1]) == (0, ["PASSED"]), result


@pytest.mark.parametrize(
    ("file_name", "content", "expected_message"),
    [
        ("helper/round-1.txt", "", "lists of round 1 differ"),
        ("helper/model-1.npy", None, "model-1.npy is missing"),
        ("helper/model-4.npy", None, "4 files helper/model-*, expected 5"),
    ],
)
def test_changed_file_fails(tmp_path: Path, file_name: str, content: str | None, expected_message: str) -> None:
    directory = shutil.copytree(RECORD_DIRECTORY, tmp_path / "record")
    (directory / file_name).unlink()
    if content is not None:
        (directory / file_name).write_text(content)
    result = run_verifier(directory)
    assert result.returncode == 1
    assert expected_message in result.stdout + result.stderr
