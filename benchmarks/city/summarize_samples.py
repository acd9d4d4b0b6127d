"""Prints where the time of a `bench city` run went, as Markdown tables.

Usage: summarize_samples.py PHASE... -- SAMPLE_FILE...
The files come from `sample_host.py`. A phase is NAME:START_S:END_S or NAME:START_S:END_S:METRIC, in seconds from the
first sample. With a metric, a relay has finished the phase once that has made 99% of its rise over the phase.
"""

from __future__ import annotations

import contextlib
import gzip
import json
import statistics
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from typing import Any, NamedTuple

FINISHED_SHARE = 0.99
TICK_MS = 10
RELAY_THREAD_NAME = "tangle-loop"
Sample = dict[str, Any]


class Phase(NamedTuple):
    name: str
    start_s: float
    end_s: float
    metric: str | None


def parse_phase(text: str) -> Phase:
    name, start_s, end_s, *metric = text.split(":")
    return Phase(name, float(start_s), float(end_s), next(iter(metric), None))


def read_relays(paths: list[str]) -> dict[int, list[Sample]]:
    """Returns each relay's samples, with its host's `cpu_ticks` and with `time_s`."""
    host_samples: list[Sample] = []
    for path in paths:
        # The file of a run that was stopped has no trailer.
        with gzip.open(path, "rt") as file, contextlib.suppress(EOFError):
            host_samples.extend(map(json.loads, file))
    start_s = min(sample["unix_s"] for sample in host_samples)
    relays: dict[int, list[Sample]] = defaultdict(list)
    for sample in host_samples:
        for index, relay in sample["relays"].items():
            if "read_bytes" in relay:
                relays[int(index)].append(
                    relay | {"time_s": sample["unix_s"] - start_s, "cpu_ticks": sample["cpu_ticks"]}
                )
    return relays


def select_samples(samples: list[Sample], start_s: float, end_s: float) -> list[Sample]:
    return [sample for sample in samples if start_s <= sample["time_s"] <= end_s]


def find_finish_time(samples: list[Sample], metric: str) -> float | None:
    values = [(sample["time_s"], sample["metrics"][metric]) for sample in samples if sample["metrics"]]
    if not values:
        return None
    threshold = values[0][1] + FINISHED_SHARE * max(0, values[-1][1] - values[0][1])
    return next((time_s for time_s, value in values if value >= threshold), None)


def sum_usage(samples: list[Sample]) -> Counter[str]:
    """Adds up the intervals in which the relay's process did not change."""
    usage: Counter[str] = Counter()
    for before, after in pairwise(samples):
        if before["process_id"] != after["process_id"]:
            continue
        usage["wall_ms"] += round(1000 * (after["time_s"] - before["time_s"]))
        usage.update({name: after[name] - before[name] for name in ("user_ticks", "system_ticks", "write_bytes")})
        usage.update({name: ticks - before["cpu_ticks"][name] for name, ticks in after["cpu_ticks"].items()})
        usage["host_ticks"] += sum(after["cpu_ticks"].values()) - sum(before["cpu_ticks"].values())
        times_ms = (sample["thread_ms"].get(RELAY_THREAD_NAME, [0, 0]) for sample in (before, after))
        for name, before_ms, after_ms in zip(("running_ms", "runnable_ms"), *times_ms, strict=True):
            usage[name] += after_ms - before_ms
        usage.update(disk_states=before["states"].get("D", 0), all_states=sum(before["states"].values()))
    return usage


def format_usage(usage: Counter[str]) -> list[str]:
    wall_ms, cpu_ticks = max(1, usage["wall_ms"]), max(1, usage["user_ticks"] + usage["system_ticks"])
    shares = [usage["running_ms"] / wall_ms, usage["runnable_ms"] / wall_ms]
    shares.append(usage["disk_states"] / max(1, usage["all_states"]))
    shares += [max(0, 1 - sum(shares)), usage["system_ticks"] / cpu_ticks, usage["steal"] / max(1, usage["host_ticks"])]
    return [*(f"{share:.0%}" for share in shares), f"{cpu_ticks * TICK_MS / wall_ms:.2f}"]


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |")


def print_phase(phase: Phase, relays: dict[int, list[Sample]]) -> None:
    """Prints a row for all relays until 90% have finished, and one for each of the last three."""
    relays = {index: select_samples(samples, phase.start_s, phase.end_s) for index, samples in relays.items()}
    end_s, times, last_indexes = phase.end_s, "", []
    if phase.metric:
        finish_times = {
            index: find_finish_time(samples, phase.metric) or phase.end_s for index, samples in relays.items()
        }
        order = sorted(finish_times, key=finish_times.__getitem__)
        marks = [finish_times[order[round(share * (len(order) - 1))]] for share in (0.5, 0.9, 1)]
        end_s, times, last_indexes = marks[1], " / ".join(f"{mark - phase.start_s:.0f}" for mark in marks), order[-3:]
    usage: Counter[str] = Counter()
    for samples in relays.values():
        usage.update(sum_usage(select_samples(samples, phase.start_s, end_s)))
    rss_mb = [max(sample["rss_pages"] for sample in samples) * 4096 / 1e6 for samples in relays.values() if samples]
    print_row([phase.name, times, *format_usage(usage), f"{statistics.median(rss_mb):.0f} / {max(rss_mb):.0f}"])
    for index in last_indexes:
        samples = select_samples(relays[index], phase.start_s, finish_times[index])
        time = f"{finish_times[index] - phase.start_s:.0f}"
        print_row([f"Relay {index}", time, *format_usage(sum_usage(samples)), ""])


def main() -> None:
    separator_index = sys.argv.index("--")
    relays = read_relays(sys.argv[separator_index + 1 :])
    header = ["Phase", "50% / 90% / last, s", "Thread runs", "Waits for a core", "For the disk", "For input"]
    header += ["Kernel's share of CPU", "Stolen CPU", "Cores a relay", "RSS, median / max MB"]
    print_row(header)
    print_row(["---"] * len(header))
    for text in sys.argv[1:separator_index]:
        print_phase(parse_phase(text), relays)


if __name__ == "__main__":
    main()
