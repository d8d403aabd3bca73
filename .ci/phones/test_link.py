"""One phone with the SDK's defaults, on slow and broken links. Each test prints its times, and asserts only counts."""

from typing import Any

import pytest
from conftest import Cluster
from link import DEAD_ADDRESS, SERVER_ADDRESS, Conditions

# The two requests of a session at 2,000,000 rows.
SESSION_BYTES = 189_000
MAX_SESSION_BYTES = 191_000
MAX_CALL_BYTES = 300_000
FIXED_UPLOAD_DELAY = "--upload-delay-seconds=1.5"


def run_session(cluster: Cluster, conditions: Conditions, *options: str) -> dict[str, Any]:
    cluster.link.set_conditions(conditions)
    [session] = cluster.run_phones(*options)
    print(f"\n{len(conditions.streams)} connections, {conditions.sent_bytes} IP bytes")
    print(f"{conditions.count_stream_bytes()} TLS bytes, {session}")
    return session


@pytest.mark.parametrize("round_trip_seconds", [0.0, 0.4])
def test_session_needs_one_connection(cluster: Cluster, round_trip_seconds: float) -> None:
    conditions = Conditions(round_trip_seconds=round_trip_seconds)
    session = run_session(cluster, conditions, FIXED_UPLOAD_DELAY)
    assert (session["error"], session["attempt_count"], len(conditions.streams)) == (None, 2, 1)
    assert SESSION_BYTES <= session["sent_bytes"] <= MAX_SESSION_BYTES


@pytest.mark.parametrize(("loss_fraction", "queue_bytes"), [(0.0, 1 << 20), (0.02, 1 << 20), (0.02, 32 << 10)])
def test_slow_link_carries_each_request_once(cluster: Cluster, loss_fraction: float, queue_bytes: int) -> None:
    conditions = Conditions(64, 0.3, loss_fraction, queue_bytes)
    session = run_session(cluster, conditions)
    assert (session["error"], session["attempt_count"]) == (None, 2)
    assert conditions.sent_bytes <= 1.2 * SESSION_BYTES


def test_silently_dropped_connection_is_replaced(cluster: Cluster) -> None:
    session = run_session(cluster, Conditions(drop_after_bytes=150_000), FIXED_UPLOAD_DELAY, "--retry-seconds=20")
    assert (session["error"], session["attempt_count"]) == (None, 3)


def test_dead_address_needs_no_retry(cluster: Cluster) -> None:
    cluster.set_addresses(DEAD_ADDRESS, SERVER_ADDRESS)
    conditions = Conditions()
    session = run_session(cluster, conditions, FIXED_UPLOAD_DELAY, "--retry-seconds=0")
    assert (session["error"], len(conditions.streams)) == (None, 2)


def test_reinstalled_phone_sends_no_upload_before_the_last_one_is_published(cluster: Cluster) -> None:
    assert run_session(cluster, Conditions(), "--subject=listener")["error"] is None
    session = run_session(cluster, Conditions(), "--subject=listener", "--retry-seconds=1")
    assert "was not published" in session["error"] and session["attempt_count"] == 1


def test_second_phone_of_a_subject_sends_its_upload_once(cluster: Cluster) -> None:
    conditions = Conditions()
    cluster.link.set_conditions(conditions)
    # Both phones have checked their history before either uploads.
    options = ["--phone-count=2", "--subject=shared", "--upload-delay-seconds=5", "--retry-seconds=15"]
    acked, refused = sorted(cluster.run_phones(*options), key=lambda session: session["error"] is not None)
    assert acked["error"] is None
    assert "device busy" in refused["error"] and refused["attempt_count"] > 4
    assert conditions.count_stream_bytes() <= acked["sent_bytes"] + MAX_CALL_BYTES


def test_paused_cluster_receives_no_upload(cluster: Cluster) -> None:
    conditions = Conditions()
    cluster.run_duet("pause", "--config=leader/duet.toml")
    try:
        session = run_session(cluster, conditions, "--retry-seconds=15")
    finally:
        cluster.run_duet("resume", "--config=leader/duet.toml")
    assert "paused" in session["error"] and session["attempt_count"] > 4
    assert conditions.count_stream_bytes() < SESSION_BYTES / 2
