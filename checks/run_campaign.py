#!/usr/bin/env python3
"""Simulates the fault scenarios and checks each record. Only the records of failed scenarios are kept."""

import argparse
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios import create_scenarios

# Three times the longest delay that docs/design/promises.md gives for any fault.
MAX_STALL_SECONDS = 30


def run_scenario(program: str, scenario: str, directory: Path) -> bool:
    """Prints the result, and returns whether the simulator's checks and the independent ones all passed."""
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    scenario_path, log_path, record_directory = (directory / name for name in ("scenario.toml", "log.txt", "record"))
    scenario_path.write_text(scenario)
    verifier = Path(__file__).with_name("verify_record.py")
    commands: list[list[str | Path]] = [
        [program, "simulate", scenario_path, "--output-dir", record_directory, "--record"],
        [sys.executable, verifier, record_directory, f"--max-stall-seconds={MAX_STALL_SECONDS}"],
    ]
    with log_path.open("w") as log:
        statuses = [subprocess.call(command, stdout=log, stderr=log) for command in commands]
    if any(statuses):
        print(f"{directory.name}: FAILED, see {log_path}", flush=True)
        return False
    print(f"{directory.name}: {log_path.read_text().splitlines()[-1]}", flush=True)
    shutil.rmtree(record_directory)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--filter", default="", help="a regular expression that selects scenarios by name")
    parser.add_argument("--jobs", type=int, default=1, help="the number of clusters that run at once")
    parser.add_argument("--program", default="duet", help="the executable")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(run_scenario, arguments.program, scenario, arguments.output_directory / name)
            for name, scenario in create_scenarios().items()
            if re.search(arguments.filter, name)
        ]
    passed_count = sum(future.result() for future in futures)
    print(f"{passed_count} of {len(futures)} scenarios passed")
    sys.exit(0 if futures and passed_count == len(futures) else 1)


if __name__ == "__main__":
    main()
