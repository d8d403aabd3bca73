"""Prints where the time of one round went, from the logs and samples that benchmarks/run-fleet wrote.

Usage: summarize_round.py HOSTS_FILE DIRECTORY ROUND

DIRECTORY holds the files of all machines, at any depth. The machines' clocks must agree.
"""

import bisect
import json
import math
import os
import re
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
WAIT_CAUSES = ("input", "threads", "disk")
TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")


@dataclass
class Machine:
    host: str
    kind: str
    log: list[tuple[float, str]]
    samples: list[dict[str, Any]]

    def find_time(self, pattern: str) -> float | None:
        return next((time for time, line in self.log if re.search(pattern, line)), None)

    def get_group(self, time: float) -> str:
        """Returns the machine's kind, and the role that it had at `time`."""
        roles = re.findall(r"role changed role=(\w+)", "".join(line for start, line in self.log if start <= time))
        return f"{self.kind} {roles[-1].lower()}" if roles else self.kind

    def subtract_counters(self, key: str, start: float, end: float) -> Counter[str]:
        samples = [sample for sample in self.samples if sample.get(key)]
        if not samples:
            return Counter()
        times = [sample["time"] for sample in samples]
        first, last = (samples[min(bisect.bisect(times, time), len(times) - 1)][key] for time in (start, end))
        return Counter({name: value - first.get(name, 0) for name, value in last.items()})

    def list_step_ends(self, version: int) -> dict[str, float]:
        """Returns the time at which the machine finished each step of the publication of `version`."""
        ends = {}
        for time, line in self.log:
            if match := re.search(rf'builds version={version} elapsed_ms=(\d+) end_ms="(.*)"', line):
                for step, last_ms in re.findall(r"(\S+)=\d+\.\.(\d+)", match[2]):
                    ends[step] = time + (int(last_ms) - int(match[1])) / 1000
        if load_time := self.find_time(rf"loaded a version version={version} "):
            ends["Load"] = load_time
        return ends


def read_machine(directory: Path, host: str, kind: str) -> Machine:
    def read_lines(suffix: str) -> list[str]:
        return [line for path in directory.rglob(host + suffix) for line in path.read_text().splitlines(keepends=True)]

    log = [
        (datetime.fromisoformat(line.split()[0]).timestamp(), line) for line in read_lines(".log") if line[0].isdigit()
    ]
    return Machine(host, kind, log, [json.loads(line) for line in read_lines(".samples") if line.endswith("\n")])


def print_table(header: Iterable[str], rows: Iterable[Iterable[str]]) -> None:
    header = list(header)
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(row), "|")
    print()


def split_ticks(ticks: Counter[str]) -> dict[str, float]:
    """Divides all processor time of a machine by its use. The waits divide the idle time by their sampled shares."""
    pool_ticks = {pool: ticks[f"{pool}_user"] for pool in ("evaluate", "fetch", "check", "publish", "index", "io")}
    wait_count = max(1, sum(ticks[f"wait_{cause}"] for cause in WAIT_CAUSES))
    idle_ticks = ticks["idle"] + ticks["iowait"]
    return {
        "Evaluation": pool_ticks["evaluate"],
        "Scans": pool_ticks["fetch"],
        "Opening and hashing": pool_ticks["check"],
        "Publication and index": pool_ticks["publish"] + pool_ticks["index"],
        "TLS and messages": pool_ticks["io"],
        "Kernel, for Duet": sum(count for name, count in ticks.items() if name.endswith("_system")),
        "Kernel, other": ticks["system"]
        + ticks["irq"]
        + ticks["softirq"]
        - sum(count for name, count in ticks.items() if name.endswith("_system")),
        "Other programs": ticks["user"] + ticks["nice"] - sum(pool_ticks.values()),
        "Withheld": ticks["steal"],
        **{f"Waiting for {cause}": idle_ticks * ticks[f"wait_{cause}"] / wait_count for cause in WAIT_CAUSES},
    }


def print_shares(machines: list[Machine], start: float, end: float) -> None:
    groups: dict[str, list[dict[str, float]]] = defaultdict(list)
    for machine in machines:
        if "coordinator" not in machine.kind:
            groups[machine.get_group((start + end) / 2)].append(
                split_ticks(machine.subtract_counters("ticks", start, end))
            )
    names = sorted(groups)

    def format_share(name: str, use: str) -> str:
        return f"{100 * sum(split[use] for split in groups[name]) / sum(sum(split.values()) for split in groups[name]):.1f}"

    header = ["Percent of the time", *(f"{name} ({len(groups[name])})" for name in names)]
    print_table(header, ([use, *(format_share(name, use) for name in names)] for use in groups[names[0]][0]))


def print_phases(machines: list[Machine], version: int, start: float, seal: float) -> float:
    """Prints when the workers finished each step, and returns the time at which 90% had finished the last build step."""
    ends: dict[str, list[tuple[float, Machine]]] = defaultdict(list)
    for machine in machines:
        for step, time in machine.list_step_ends(version).items():
            ends[step].append((time, machine))

    def describe_machine(machine: Machine) -> str:
        ticks = machine.subtract_counters("ticks", seal, seal + 2)
        total = max(1, sum(ticks[field] for field in CPU_FIELDS))
        uploads = machine.subtract_counters("metrics", start, seal)["duet_evaluated_uploads_total"]
        shares = f"{100 * ticks['idle'] / total:.0f}% idle, {100 * ticks['steal'] / total:.0f}% withheld"
        return f"{machine.host}, {machine.get_group(seal)}, {uploads:.0f} uploads, {shares}"

    rows, tail_starts = [], {}
    for step, times in sorted(ends.items(), key=lambda item: statistics.median(time for time, _ in item[1])):
        times.sort(key=lambda pair: pair[0])
        quantiles = [times[math.ceil(share * len(times)) - 1][0] for share in (0.5, 0.9, 1)]
        tail_starts[step] = quantiles[1]
        rows.append(
            [step, str(len(times)), *(f"{time - seal:.2f}" for time in quantiles), describe_machine(times[-1][1])]
        )
    print_table(["Seconds after the seal", "Workers", "Half", "90%", "Last", "The last worker"], rows)
    return tail_starts["Copies"]


def print_counters(machines: list[Machine], start: float, end: float) -> None:
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for machine in machines:
        totals[machine.kind.partition("-")[0]].update(machine.subtract_counters("metrics", start, end))
    upload_count = totals["leader"]['duet_requests_total{kind="upload",result="ok"}']
    rows = []
    for party in ("leader", "helper"):
        for name, value in sorted(totals[party].items()):
            if name.startswith("duet_network_bytes") and '"sent"' in name and value > 500 * upload_count:
                rows.append([party, name, f"{value / upload_count / 1000:.1f} KB an update"])
            elif "_sum{" in name and (count := totals[party][name.replace("_sum{", "_count{")]):
                rows.append([party, name, f"{value / count:.3f} on average"])
            elif name.startswith(("duet_requests_total", "duet_evaluated_rows", "duet_hedged")) and value:
                rows.append([party, name, f"{value:.0f}"])
    print_table(["Operator", "Metric", "In the round"], rows)


def main() -> None:
    hosts_path, directory, round_index = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
    machines = [read_machine(directory, *line.split()) for line in hosts_path.read_text().splitlines()]

    def find_ledger_time(pattern: str) -> float:
        times = [
            time for machine in machines if machine.kind == "leader-coordinator" if (time := machine.find_time(pattern))
        ]
        return min(times) if times else sys.exit(f"no log of the leader's coordinators matches {pattern}")

    start, seal = (find_ledger_time(rf"open_round={index}\b") for index in (round_index, round_index + 1))
    publication = find_ledger_time(rf"published_version={round_index + 1}\b")
    print(f"Round {round_index} took {seal - start:.1f} s to fill, and {publication - seal:.1f} s to publish.\n")
    tail_start = print_phases(machines, round_index + 1, start, seal)
    print("From one seal to the next:\n")
    print_shares(machines, start, seal)
    print("From the seal until 90% of the workers had stored their shards:\n")
    print_shares(machines, seal, tail_start)
    print_counters(machines, start, seal)


if __name__ == "__main__":
    main()
