"""Runs the scripts on a simulation, and on a load from two processes against a running cluster."""

import json
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

OPERATOR_OPTIONS = ["--leader-config=cluster/leader/duet.toml", "--helper-config=cluster/helper/duet.toml"]
START_TIMEOUT_SECONDS = 120
SCENARIO = """name = "sharded"
seed = 5
catalog_rows = 2003
phones_per_round = 40
rounds = 4
arrival.concurrency = 8
phones.one_sided = 0.1
"""


def run_script(name: str, *arguments: str | Path) -> tuple[int, str]:
    """Returns the exit status and the output."""
    command = [sys.executable, Path(__file__).parent.with_name(name), *arguments]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
    return result.returncode, result.stdout + result.stderr


@contextmanager
def run_cluster() -> Iterator[None]:
    options = ["--data-dir=cluster", "--rows=2003", "--round-size=40", "--round-deadline-ms=1000000"]
    with subprocess.Popen(["duet", "local", "--retained-models=100", *options]) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            status_command = ["duet", "status", "--config=cluster/leader/duet.toml"]
            while b"Accepting uploads" not in subprocess.run(status_command, capture_output=True, check=False).stdout:
                assert time.monotonic() < deadline, "the cluster did not start"
                time.sleep(0.2)
            yield
        finally:
            process.terminate()


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """Runs both operators in the directory `cluster` of a new working directory, and has them keep every model."""
    monkeypatch.chdir(tmp_path)
    Path("scenario.toml").write_text(SCENARIO)
    with run_cluster():
        yield


def record_load(first_round: int) -> list[str]:
    """Runs the scenario in two shards, and returns the directories of `duet check` and of both shards."""
    directories = [f"{name}-{first_round}" for name in ("check", "first", "second")]
    options = ["--deployment=cluster/deployment.json", "--token-issuer=cluster/token-issuer.key", *OPERATOR_OPTIONS]
    command = ["duet", "load", "scenario.toml", f"--first-round={first_round}", *options]
    loads = [
        subprocess.Popen([*command, f"--shard={index}/2", f"--record={directory}", f"--output={index}.record"])
        for index, directory in enumerate(directories[1:])
    ]
    assert [load.wait() for load in loads] == [0, 0]
    options = ["--record", f"--output-dir={directories[0]}", *OPERATOR_OPTIONS]
    subprocess.run(["duet", "check", "scenario.toml", "0.record", "1.record", *options], check=True)
    return directories


@pytest.mark.usefixtures("cluster")
def test_sharded_loads_are_checked_against_a_file_of_faults() -> None:
    for first_round in (0, 5):
        directories = record_load(first_round)
        status, output = run_script("verify_record.py", *directories, "--clock-error-ms=1")
        assert status == 0 and "rounds=5" in output, output
    assert "was never sent" in run_script("verify_record.py", *directories[:2])[1]

    events = map(json.loads, Path(directories[1], "history.jsonl").read_text().splitlines())
    ack = next(event for event in events if event.get("result") == "acked")
    Path("faults.jsonl").write_text(json.dumps(ack | {"type": "fault", "action": "kill", "target": "helper"}))
    assert "was acked during the kill" in run_script("verify_record.py", *directories, "--faults=faults.jsonl")[1]
    status, output = run_script("verify_record.py", *directories, "--faults=faults.jsonl", "--clock-error-ms=60000")
    assert status == 0, output


def test_simulation_passes(record_directory: Path) -> None:
    status, output = run_script("verify_record.py", record_directory)
    assert (status, output.split()[:1]) == (0, ["PASSED"]), output


@pytest.mark.parametrize(
    ("file_name", "content", "expected_message"),
    [
        ("helper/round-1.txt", "", "lists of round 1 differ"),
        ("helper/model-1.npy", None, "helper/model-1 is missing"),
        ("leader/model-4.npy", None, "leader/model-4 is missing"),
        ("updates.bin", "", "updates.bin ends within"),
        ("history.jsonl", "{}", "line 1 of"),
    ],
)
def test_changed_file_fails(
    record_directory: Path, tmp_path: Path, file_name: str, content: str | None, expected_message: str
) -> None:
    directory = shutil.copytree(record_directory, tmp_path / "record")
    (directory / file_name).unlink()
    if content is not None:
        (directory / file_name).write_text(content)
    status, output = run_script("verify_record.py", directory)
    assert status == 1 and expected_message in output, output
