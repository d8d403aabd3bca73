"""The tests need `duet` on PATH."""

import subprocess
from pathlib import Path

import pytest


@pytest.fixture(scope="session")
def record_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The record of a real simulation."""
    directory = tmp_path_factory.mktemp("record")
    scenario = Path(__file__).with_name("scenario.toml")
    subprocess.run(["duet", "simulate", scenario, "--output-dir", directory, "--record"], check=True)
    return directory
