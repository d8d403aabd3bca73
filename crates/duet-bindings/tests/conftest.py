"""A live `duet local` cluster. The duet command must be on PATH."""

import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest


@dataclass(frozen=True)
class Cluster:
    deployment: Path
    issuer_key: Path


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.fixture(scope="session")
def app_rule_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path_factory.mktemp("cluster"), "--app-supplied-rule")


def run_cluster(directory: Path, *extra_options: str) -> Iterator[Cluster]:
    """Publishes each upload as its own round."""
    options = ["--rows=1000", "--round-size=1", "--workers=2", f"--data-dir={directory}", *extra_options]
    with subprocess.Popen(["duet", "local", *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            summary = {}
            for line in process.stdout:
                name, _, value = line.partition(":")
                summary[name] = value.strip()
                if name == "Ready":
                    break
            assert "Ready" in summary, "duet local ended before it was ready"
            yield Cluster(Path(summary["deployment"]), Path(summary["token issuer"]))
        finally:
            process.terminate()
