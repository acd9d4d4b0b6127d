"""Draws the plots of docs/performance.md from the files in this directory.

Each NAME.json is a report of `tangle-lab bench city --json`. It gives NAME-load.svg if it has rate steps, and
NAME-timeline.svg otherwise. The timeline is that of the emulated devices, if there are any.
"""

import csv
import json
import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.figure import Figure

DATA_DIRECTORY = Path(__file__).resolve().parent
IMAGE_DIRECTORY = DATA_DIRECTORY.parents[1] / "docs" / "images"
PEAK_POSTS_PER_S = 25

# A JSON object of a report: the whole, a second or a phase.
Entry = dict[str, Any]
# The label and the target in milliseconds of each latency of a report.
LATENCIES = {
    "reconnect_to_current": ("reconnect", 500),
    "publish_to_saved": ("saved", 100),
    "publish_to_shown": ("shown", 150),
}
# The same for the emulated devices.
CITY_LATENCIES = {
    "reconnect_to_current": ("Reconnect", 200),
    "publish_to_saved": ("Saved", 100),
    "publish_to_shown": ("Shown", 120),
}
HOST_GROUPS = {"relay_host_cpu_percent": "relay hosts", "device_host_cpu_percent": "device hosts"}


def read_columns(file_name: str) -> dict[str, list[float]]:
    with (DATA_DIRECTORY / file_name).open(newline="") as file:
        rows = list(csv.DictReader(file))
    return {name: [float(row[name]) for row in rows] for name in rows[0]}


def draw_load() -> Figure:
    columns = read_columns("share.csv")
    loads = [rate / PEAK_POSTS_PER_S for rate in columns["posts_per_s"]]
    figure, axes = plt.subplots(figsize=(6, 3), layout="constrained")
    labels = {"delivered_p99_ms": "delivered, p99", "saved_p99_ms": "saved, p99", "delivered_p50_ms": "delivered, p50"}
    for name, label in labels.items():
        axes.plot(loads, columns[name], marker="o", label=label)
    axes.set(xlabel="Load, as a multiple of a relay's share of the peak", ylabel="Latency (ms)", xticks=loads)
    axes.set_ylim(bottom=0)
    axes.legend()
    return figure


def draw_percentile(axes: Axes, positions: list[float], latencies: list[Entry], field: str, **style: Any) -> Any:
    """Draws one percentile of `latencies`, and returns the line's color."""
    values = [latency[field] or math.nan for latency in latencies]
    (line,) = axes.plot(positions, values, linewidth=1, **style)
    # A percentile of null with samples is infinite. It is marked at the top edge.
    for position, latency in zip(positions, latencies, strict=True):
        if latency["count"] and latency[field] is None:
            axes.plot(position, 1, "^", color=line.get_color(), transform=axes.get_xaxis_transform(), clip_on=False)
    return line.get_color()


def draw_entries(entries: list[Entry], positions: list[float], x_label: str, marker: str) -> Figure:
    """Draws the p99 latencies of `entries` against `positions`, above the CPU use of the hosts."""
    figure, (latency_axes, cpu_axes) = plt.subplots(
        2, sharex=True, height_ratios=(2, 1), figsize=(9, 4.5), layout="constrained"
    )
    for field, (label, target_ms) in LATENCIES.items():
        latencies = [entry[field] for entry in entries]
        line_color = draw_percentile(latency_axes, positions, latencies, "p99_ms", marker=marker, label=label)
        latency_axes.axhline(target_ms, color=line_color, linewidth=0.7, linestyle=":")
    for (field, label), color in zip(HOST_GROUPS.items(), ("C3", "C4"), strict=True):
        for statistic, linestyle in (("mean", "-"), ("max", ":")):
            values = [entry[field][statistic] for entry in entries]
            cpu_axes.plot(positions, values, linestyle, color=color, linewidth=1, label=f"{label}, {statistic}")
    latency_axes.set(yscale="log", ylabel="p99 (ms); targets dotted")
    cpu_axes.set(xlabel=x_label, ylabel="CPU (%)", ylim=(0, 105))
    figure.legend(loc="outside lower center", ncols=7, fontsize=8, frameon=False)
    return figure


def draw_report_timeline(report: Entry) -> Figure:
    seconds = report["timeline"][: report["workload"]["duration_s"]]
    figure = draw_entries(seconds, [entry["second"] for entry in seconds], "Scheduled time of the operation (s)", "")
    latency_axes = figure.axes[0]
    for fault in report["workload"]["faults"]:
        latency_axes.axvspan(fault["start_s"], fault["start_s"] + fault["duration_s"], color="0.9")
    phases = [phase for phase in report["phases"] if not phase["name"].startswith("after_")]
    names = [phase["name"].replace("_", " ") for phase in phases]
    phase_axis = latency_axes.secondary_xaxis("top")
    phase_axis.set_ticks([phase["start_s"] for phase in phases], names, fontsize=8, horizontalalignment="left")
    return figure


def group_faults(faults: list[Entry]) -> Iterator[tuple[int, int, str]]:
    """Yields the start, the end and a label for each group of faults that end together."""
    for end_s in sorted({fault["start_s"] + fault["duration_s"] for fault in faults}):
        group = [fault for fault in faults if fault["start_s"] + fault["duration_s"] == end_s]
        counts: Counter[str] = Counter()
        for fault in group:
            counts[fault["kind"].replace("_", " ")] += fault["relay_count"]
        label = ", ".join(f"{kind} {count}" if count else kind for kind, count in counts.items())
        yield min(fault["start_s"] for fault in group), end_s, label


def draw_city_timeline(report: Entry) -> Figure:
    duration_s = report["workload"]["duration_s"]
    seconds = report["emulated"]["timeline"][:duration_s]
    positions = [entry["second"] for entry in seconds]
    figure, all_axes = plt.subplots(len(CITY_LATENCIES) + 1, sharex=True, figsize=(9, 7), layout="constrained")
    for axes, (field, (label, target_ms)) in zip(all_axes, CITY_LATENCIES.items(), strict=False):
        for percentile in ("p99", "p50"):
            draw_percentile(axes, positions, [entry[field] for entry in seconds], f"{percentile}_ms", label=percentile)
        axes.axhline(target_ms, color="C0", linewidth=0.7, linestyle=":", label="target for the p99")
        axes.set(yscale="log", ylabel=f"{label} (ms)")
    relay_count = report["relays"]["process_count"]
    cores = [entry["relay_cpu_percent"]["mean"] * relay_count / 100 for entry in report["timeline"][:duration_s]]
    all_axes[-1].plot(range(len(cores)), cores, color="C3", linewidth=1)
    all_axes[-1].set(xlabel="Scheduled time of the operation (s)", ylabel="Relay cores", ylim=(0, None))
    starts_s, ends_s, labels = zip(*group_faults(report["workload"]["faults"]), strict=True)
    for axes in all_axes:
        for start_s, end_s in zip(starts_s, ends_s, strict=True):
            axes.axvspan(start_s, end_s, color="0.9")
    all_axes[0].secondary_xaxis("top").set_ticks(starts_s, labels, fontsize=8, horizontalalignment="left")
    figure.legend(*all_axes[0].get_legend_handles_labels(), loc="outside lower center", ncols=3, frameon=False)
    return figure


def draw_report_load(report: Entry) -> Figure:
    phases = [phase for phase in report["phases"] if phase["name"] == "normal" or phase["name"].startswith("rate_")]
    peak_posts_per_s = PEAK_POSTS_PER_S * report["relays"]["process_count"]
    loads = [phase["posts_per_s"] / peak_posts_per_s for phase in phases]
    return draw_entries(phases, loads, "Posts for each relay, as a multiple of its share of the peak", "o")


def draw_figures() -> Iterator[tuple[str, Figure]]:
    yield "latency-by-load", draw_load()
    for path in sorted(DATA_DIRECTORY.glob("*.json")):
        report = json.loads(path.read_text())
        if report["workload"]["rate_steps"]:
            yield f"{path.stem}-load", draw_report_load(report)
        elif "emulated" in report:
            yield f"{path.stem}-timeline", draw_city_timeline(report)
        else:
            yield f"{path.stem}-timeline", draw_report_timeline(report)


def main() -> None:
    # A fixed salt and no date make the output reproducible.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tangle"})
    for name, figure in draw_figures():
        figure.savefig(IMAGE_DIRECTORY / f"{name}.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
