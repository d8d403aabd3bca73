"""Prints, as JSON lines, what a Linux machine and one process on it do, until that process ends.

Usage: sample_machine.py PID [METRICS_URL]
"""

import contextlib
import json
import os
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

STATE_INTERVAL_SECONDS = 0.05
STATES_PER_SAMPLE = 5
SAMPLES_PER_SCRAPE = 8
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
KERNEL_THREAD_NAMES = {"check", "publish", "evaluate", "fetch", "index"}


def read_threads(pid: int) -> dict[str, tuple[str, str, int, int]]:
    """Returns the name, the state, and the user and system ticks of each thread."""
    threads = {}
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        try:
            head, _, tail = Path(f"/proc/{pid}/task/{thread_id}/stat").read_text().rpartition(") ")
        except OSError:
            continue
        name, fields = head.partition("(")[2], tail.split()
        threads[thread_id] = (
            name if name in KERNEL_THREAD_NAMES else "io",
            fields[0],
            int(fields[11]),
            int(fields[12]),
        )
    return threads


def classify_wait(threads: dict[str, tuple[str, str, int, int]]) -> tuple[str, int]:
    """Returns what the cores without a runnable thread wait for, and their number."""
    runnable_names = [name for name, state, _, _ in threads.values() if state == "R"]
    idle_count = max(0, len(os.sched_getaffinity(0)) - len(runnable_names))
    if KERNEL_THREAD_NAMES.intersection(runnable_names):
        return "threads", idle_count
    return ("disk" if any(state == "D" for _, state, _, _ in threads.values()) else "input"), idle_count


def scrape_metrics(url: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(url, timeout=0.5) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rpartition(" ") for line in lines if not line.startswith("#") and "_bucket{" not in line)
    return {name: float(value) for name, _, value in pairs}


def main() -> None:
    pid, sample_count = int(sys.argv[1]), 0
    previous = read_threads(pid)
    ticks: Counter[str] = Counter()
    while True:
        for _ in range(STATES_PER_SAMPLE):
            time.sleep(STATE_INTERVAL_SECONDS)
            threads = read_threads(pid)
            cause, idle_count = classify_wait(threads)
            ticks[f"wait_{cause}"] += idle_count
        for thread_id, (name, _, user_ticks, system_ticks) in threads.items():
            _, _, previous_user_ticks, previous_system_ticks = previous.get(thread_id, ("", "", 0, 0))
            ticks[f"{name}_user"] += user_ticks - previous_user_ticks
            ticks[f"{name}_system"] += system_ticks - previous_system_ticks
        previous = threads
        machine_ticks = dict(zip(CPU_FIELDS, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False))
        sample: dict[str, object] = {"time": round(time.time(), 3), "ticks": {**ticks, **machine_ticks}}
        if len(sys.argv) > 2 and sample_count % SAMPLES_PER_SCRAPE == 0:
            sample["metrics"] = scrape_metrics(sys.argv[2])
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        sample_count += 1


if __name__ == "__main__":
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        main()
