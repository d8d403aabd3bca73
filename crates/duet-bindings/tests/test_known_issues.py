"""Tests of open bugs in the installed wheel."""

import asyncio
import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import Cluster
from duet_sdk import Phone, PhoneOptions, Rating, StorageError, TokenRequiredError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue")
def test_the_work_before_a_fetch_does_not_depend_on_the_number_of_ratings(cluster: Cluster, tmp_path: Path) -> None:
    """A phone without a token fails just before it draws the fetch's delay, so no delay hides the measured work."""
    phone = Phone(cluster.deployment.read_text(), str(tmp_path), PhoneOptions())

    async def measure_cpu_seconds(rating_count: int) -> float:
        ratings = [Rating(row=row, value=3.0) for row in range(rating_count)]
        start_seconds = time.thread_time()
        with contextlib.suppress(TokenRequiredError):
            await phone.recommend(ratings, candidates=[], count=0)
        return time.thread_time() - start_seconds

    small, large = (min(asyncio.run(measure_cpu_seconds(count)) for _ in range(5)) for count in (10, 1000))
    assert large < 2 * small, f"1000 ratings take {large} s before the delay is drawn, and 10 take {small} s"


@pytest.mark.xfail(strict=True, raises=StorageError, reason="known issue")
def test_the_lock_of_a_killed_process_ends_before_its_forked_child(cluster: Cluster, tmp_path: Path) -> None:
    script = Path(__file__).with_name("kill_after_fork.py")
    with subprocess.Popen([sys.executable, script, cluster.deployment, tmp_path], stdin=subprocess.PIPE) as owner:
        assert owner.wait() == -signal.SIGKILL
        Phone(cluster.deployment.read_text(), str(tmp_path)).close()
