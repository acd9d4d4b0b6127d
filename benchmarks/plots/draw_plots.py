"""Draws the plots of docs/performance.md from the CSV files in this directory."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.figure import Figure

DATA_DIRECTORY = Path(__file__).resolve().parent
IMAGE_DIRECTORY = DATA_DIRECTORY.parents[1] / "docs" / "images"
PEAK_POSTS_PER_S = 25

# The start and the end in seconds, and the label.
Fault = tuple[int, int, str]
RELAY_FAULTS: list[Fault] = [(40, 50, "kill 2"), (54, 64, "freeze 2"), (68, 70, "wipe 1"), (80, 91, "backlog")]
PARTITION_FAULTS: list[Fault] = [(59, 71, "partition")]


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


def draw_run(axes: Axes, file_name: str, faults: list[Fault]) -> None:
    columns = read_columns(file_name)
    for name in ("reconnect", "saved", "shown"):
        axes.plot(columns["second"], columns[f"{name}_p99_ms"], linewidth=1, label=name)
    for start_s, end_s, label in faults:
        axes.axvspan(start_s, end_s, color="0.9")
        axes.text((start_s + end_s) / 2, 40_000, label, fontsize=8, horizontalalignment="center")
    axes.set(yscale="log", ylim=(100, 80_000), ylabel="p99 (ms)")


def draw_timeline() -> Figure:
    figure, (upper_axes, lower_axes) = plt.subplots(2, figsize=(9, 4.5), layout="constrained")
    draw_run(upper_axes, "city-faults.csv", RELAY_FAULTS)
    draw_run(lower_axes, "city-partition.csv", PARTITION_FAULTS)
    upper_axes.legend(loc="upper right", ncols=3, fontsize=8)
    lower_axes.set_xlabel("Scheduled time of the operation (s)")
    return figure


def main() -> None:
    # A fixed salt and no date make the output reproducible.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tangle"})
    for name, figure in (("latency-by-load", draw_load()), ("city-timeline", draw_timeline())):
        figure.savefig(IMAGE_DIRECTORY / f"{name}.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
