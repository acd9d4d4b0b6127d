"""Samples this host and its relays during `bench city`, for `summarize_samples.py`.

Usage: sample_host.py OUTPUT_FILE COMMAND...
It runs COMMAND, and writes a line of JSON every 4 s until that ends. The file is compressed with gzip.
"""

from __future__ import annotations

import contextlib
import gzip
import json
import re
import socket
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

INTERVAL_S = 4
STATE_INTERVAL_S = 0.05
PROC = Path("/proc")
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
RELAY_THREAD_NAME = "tangle-loop"


def list_children(process_id: int) -> list[int]:
    children = []
    for path in (PROC / str(process_id)).glob("task/*/children"):
        with contextlib.suppress(OSError):
            children += [int(word) for word in path.read_text().split()]
    return children


def find_relays(parent_id: int) -> dict[int, Path]:
    """Returns the /proc directory of each relay by its index."""
    relays = {}
    for process_id in list_children(parent_id):
        with contextlib.suppress(OSError):
            directory = PROC / str(process_id)
            if match := re.search(r"relay-(\d+)\.toml", (directory / "cmdline").read_text()):
                relays[int(match[1])] = directory
    return relays


def read_stat(directory: Path) -> list[str]:
    """Returns the fields from the state on."""
    return (directory / "stat").read_text().rpartition(") ")[2].split()


def find_relay_thread(directory: Path) -> Path | None:
    with contextlib.suppress(OSError):
        threads = sorted((directory / "task").iterdir(), key=lambda thread: int(thread.name))
        return next((path for path in threads if (path / "comm").read_text().strip() == RELAY_THREAD_NAME), None)
    return None


def fetch_metrics(directory: Path) -> dict[str, float]:
    """Returns no metrics for a relay that does not answer within the interval."""
    try:
        address = json.loads((directory / "fd/1").read_text().splitlines()[-1])["metrics_address"]
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=INTERVAL_S * 0.8) as response:
            lines = response.read().decode().splitlines()
    except (OSError, ValueError, IndexError):
        return {}
    pairs = (line.removeprefix("tangle_relay_").rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: json.loads(value) for name, value in pairs}


def sample_relay(directory: Path) -> dict[str, Any]:
    thread_ms: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    sample: dict[str, Any] = {"process_id": int(directory.name), "thread_ms": thread_ms}
    with contextlib.suppress(OSError):
        fields = read_stat(directory)
        sample |= {"user_ticks": int(fields[11]), "system_ticks": int(fields[12]), "rss_pages": int(fields[21])}
        counts = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
        sample |= {name: int(counts[name]) for name in ("read_bytes", "write_bytes")}
        for thread in (directory / "task").iterdir():
            # The fields are the nanoseconds on a core, and those in its run queue.
            for index, time_ns in enumerate((thread / "schedstat").read_text().split()[:2]):
                thread_ms[(thread / "comm").read_text().strip()][index] += int(time_ns) // 1_000_000
    return sample | {"metrics": fetch_metrics(directory)}


def count_thread_states(relays: dict[int, Path], end_time: float) -> dict[int, Counter[str]]:
    """Counts how often each relay's main thread runs (R), waits for the disk (D), sleeps (S) or is stopped (T)."""
    threads = {index: thread for index, directory in relays.items() if (thread := find_relay_thread(directory))}
    states: dict[int, Counter[str]] = defaultdict(Counter)
    while time.time() < end_time:
        for index, thread in threads.items():
            with contextlib.suppress(OSError):
                states[index][read_stat(thread)[0]] += 1
        time.sleep(STATE_INTERVAL_S)
    return states


def main() -> None:
    process = subprocess.Popen(sys.argv[2:])
    with gzip.open(sys.argv[1], "wt") as output, ThreadPoolExecutor(64) as executor:
        while process.poll() is None:
            start_time, relays = time.time(), find_relays(process.pid)
            ticks = (PROC / "stat").read_text().split()[1:]
            futures = {index: executor.submit(sample_relay, directory) for index, directory in relays.items()}
            states = count_thread_states(relays, (start_time // INTERVAL_S + 1) * INTERVAL_S)
            sample = {
                "host": socket.gethostname(),
                "unix_s": round(start_time, 1),
                "cpu_ticks": dict(zip(CPU_FIELDS, map(int, ticks), strict=False)),
                "relays": {index: future.result() | {"states": states[index]} for index, future in futures.items()},
            }
            print(json.dumps(sample, separators=(",", ":")), file=output, flush=True)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
