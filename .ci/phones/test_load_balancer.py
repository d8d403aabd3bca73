"""Phones behind HAProxy, which routes by the server name and is all that they can reach."""

import re
from concurrent.futures import ThreadPoolExecutor

from conftest import WORKER_ADDRESSES, Cluster, read_monitor, wait_until
from link import Conditions

WORKERS = WORKER_ADDRESSES["leader"]
PHONE_COUNT = 12


def count_uploads(address: str, result: str) -> int:
    pattern = rf'^duet_requests_total{{kind="upload",result="{result}"}} (\d+)$'
    return sum(map(int, re.findall(pattern, read_monitor(address, "/metrics"), re.MULTILINE)))


def run_phones(cluster: Cluster, *options: str) -> list[int]:
    """Returns how many of the uploads each worker has acked."""
    initial_counts = [count_uploads(address, "ok") for address in WORKERS]
    sessions = cluster.run_phones(f"--phone-count={PHONE_COUNT}", *options)
    assert [session["error"] for session in sessions] == [None] * PHONE_COUNT
    return [count_uploads(address, "ok") - count for address, count in zip(WORKERS, initial_counts, strict=True)]


def test_phones_stay_behind_the_balancer_and_reach_every_worker(cluster: Cluster) -> None:
    conditions = cluster.link.set_conditions(Conditions())
    assert all(run_phones(cluster))
    assert len(conditions.streams) == PHONE_COUNT


def test_phones_leave_a_worker_that_is_drained_during_their_sessions(cluster: Cluster) -> None:
    conditions = cluster.link.set_conditions(Conditions())
    with ThreadPoolExecutor() as executor:
        upload_counts = executor.submit(run_phones, cluster, "--upload-delay-seconds=10")
        wait_until(lambda: len(conditions.streams) >= PHONE_COUNT)
        cluster.run_duet("drain", "--config=leader/duet.toml", f"{WORKERS[0]}:7400")
        wait_until(lambda: not read_monitor(WORKERS[0], "/readyz"))
        assert upload_counts.result()[0] == 0
    refusal_count = count_uploads(WORKERS[0], "unavailable")
    assert refusal_count > 0

    assert run_phones(cluster)[0] == 0
    assert count_uploads(WORKERS[0], "unavailable") == refusal_count, "HAProxy still sends phones to the drained worker"
