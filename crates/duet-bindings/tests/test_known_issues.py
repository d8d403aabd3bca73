"""Tests of open bugs in the installed wheel."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import Cluster
from duet_sdk import Phone, StorageError


@pytest.mark.xfail(strict=True, raises=StorageError, reason="known issue")
def test_the_lock_of_a_killed_process_ends_before_its_forked_child(cluster: Cluster, tmp_path: Path) -> None:
    script = Path(__file__).with_name("kill_after_fork.py")
    with subprocess.Popen([sys.executable, script, cluster.deployment, tmp_path], stdin=subprocess.PIPE) as owner:
        assert owner.wait() == -signal.SIGKILL
        Phone(cluster.deployment.read_text(), str(tmp_path)).close()
