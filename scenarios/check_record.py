#!/usr/bin/env python3
"""Checks the output of `duet simulate --record` with numpy alone: check_record.py OUTPUT_DIRECTORY.

It shares no code with Duet, and compares every lane where the built-in checker compares fingerprints.
"""

import json
import sys
import zlib
from collections import defaultdict
from pathlib import Path

import numpy as np

OPERATORS = ("leader", "helper")


def check_sums(directory, events):
    """Checks both operators' lists and models, and every fetch. Returns the round of each listed upload."""
    updates = {update["upload_id"]: update for update in events["update"]}
    values = np.memmap(directory / "updates.bin", dtype="<i4", mode="r").reshape(-1, 68)
    last_version = len(list(directory.glob("leader/round-*.txt")))
    assert all(fetch["version"] <= last_version for fetch in events["fetch"]), "a fetch names an unpublished version"
    rounds = {}
    model = np.load(directory / "leader/model-0.npy")
    for version in range(last_version + 1):
        for operator in OPERATORS:
            stored = np.load(directory / operator / f"model-{version}.npy")
            assert stored.dtype == "<i4" and np.array_equal(stored, model), f"{operator}: version {version} is wrong"
        served = np.load(directory / f"leader/served-{version}.npy")
        check_served_rows(served, model)
        for fetch in events["fetch"]:
            if fetch["version"] == version:
                assert zlib.crc32(served[fetch["rows"]].tobytes()) == fetch["crc32"], f"wrong rows in {fetch}"
        if version == last_version:
            return rounds
        lists = [(directory / operator / f"round-{version}.txt").read_text().split() for operator in OPERATORS]
        assert lists[0] == lists[1], f"the lists of round {version} differ"
        if (noise_path := directory / f"leader/noise-{version}.npy").exists():
            model += np.load(noise_path)
        for upload_id in lists[0]:
            update = updates[upload_id]
            assert upload_id not in rounds and not update["malformed"], f"{upload_id} is repeated or malformed"
            rounds[upload_id] = version
            model[update["rows"]] += values[update["offset"] : update["offset"] + len(update["rows"])]


def check_served_rows(served, model):
    """Checks that lanes 64 to 66 are exact, and lanes 0 to 63 within 1% of the row's largest."""
    assert served.dtype == "<i4" and np.array_equal(served[:, 64:67], model[:, 64:67]), "an exact lane is served wrong"
    lanes = model[:, :64].astype(np.int64)
    assert (100 * abs(served[:, :64] - lanes).max(axis=1) <= abs(lanes).max(axis=1)).all(), "a row is served wrong"


def check_attempts(events, rounds):
    acks = [attempt for attempt in events["attempt"] if attempt["result"] == "acked"]
    assert all(rounds.get(ack["upload_id"]) == ack["round"] for ack in acks), "an acked upload is not in its round"
    committable = {attempt["upload_id"] for attempt in events["attempt"] if attempt["result"] in ("acked", "unknown")}
    assert rounds.keys() <= committable, "a listed upload was only ever refused or rejected"
    for fault in events["fault"]:
        if is_outage(fault):
            end_us = float("inf") if fault["end_us"] is None else fault["end_us"]
            assert not any(fault["start_us"] <= ack["start_us"] and ack["end_us"] <= end_us for ack in acks), fault


def is_outage(fault):
    """Returns whether the fault hit all workers or all coordinators of an operator.

    A partition with peers must have cut those nodes off from all nodes with the same role at the other operator.
    """

    def names_all(key, operator, role):
        return not {operator, f"{operator}.{role}.all"}.isdisjoint(fault[key].split(","))

    return fault["action"] not in ("slow", "flip_bit") and any(
        names_all("target", operator, role) and ("peers" not in fault or names_all("peers", other, role))
        for operator, other in (OPERATORS, OPERATORS[::-1])
        for role in ("worker", "coordinator")
    )


def check_order(observations, key):
    """Checks that no observation has a lower version than one with the same key that ended before it started."""
    steps = [(item[time], time == "end_us", index) for index, item in enumerate(observations) for time in ("start_us", "end_us")]
    highest = defaultdict(int)
    for _, is_end, index in sorted(steps):
        item = observations[index]
        if is_end:
            highest[item[key]] = max(highest[item[key]], item["version"])
        else:
            assert item["version"] >= highest[item[key]], f"the version went back in {item}"


def main():
    directory = Path(sys.argv[1])
    events = defaultdict(list)
    with open(directory / "history.jsonl") as lines:
        for event in map(json.loads, lines):
            events[event["type"]].append(event)
    rounds = check_sums(directory, events)
    check_attempts(events, rounds)
    check_order(events["fetch"], "phone")
    check_order(events["head"], "operator")
    assert json.loads((directory / "report.json").read_text())["published_updates"] == len(rounds)
    print(f"{len(rounds)} updates, {len(events['fetch'])} fetches and {len(events['head'])} heads are consistent")


if __name__ == "__main__":
    main()
