#!/usr/bin/env python3
"""Plots run.csv, the first long run of ../../peak-on-real-machines.md in rows of 5 s, to the image file in the argument."""

import csv
import sys
from pathlib import Path

import matplotlib.pyplot as plt

EVENTS = [(383, 640, "retransmission storm"), (735, 908, "CPU steal"), (1200, 1220, "site lost")]

with open(Path(__file__).with_name("run.csv")) as file:
    rows = list(csv.DictReader(file))
columns = {name: [float(row[name]) for row in rows] for name in rows[0]}
panels = [
    ("goodput (1,000/s)", {"goodput": [value / 1000 for value in columns["goodput_per_s"]]}),
    ("latency (ms)", {"p50": columns["p50_ms"], "p99": columns["p99_ms"], "p99.9": columns["p999_ms"]}),
    ("cores", {"nodes": columns["node_cores"], "steal on the worst\nleader machine": columns["max_steal_cores"]}),
    ("site b", {"resident GiB": columns["resident_gib"], "million tokens": columns["ledger_million"], "disk GB": columns["disk_gb"]}),
]
figure, all_axes = plt.subplots(len(panels), sharex=True, figsize=(10, 8), layout="constrained")
for axes, (label, series) in zip(all_axes, panels):
    for name, values in series.items():
        axes.plot(columns["seconds"], values, linewidth=1, label=name)
    axes.set(ylabel=label, xlim=(0, columns["seconds"][-1]), ylim=(0, None))
    axes.grid(axis="y", linewidth=0.3)
    if len(series) > 1:
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize=8)
    for start_seconds, end_seconds, _ in EVENTS:
        axes.axvspan(start_seconds, end_seconds, color="0.9", zorder=0)
all_axes[1].set(yscale="log", ylim=(70, 8000))
all_axes[1].set_yticks([100, 300, 1000, 5000], ["100", "300", "1,000", "5,000"])
for start_seconds, end_seconds, name in EVENTS:
    all_axes[0].text((start_seconds + end_seconds) / 2, 1.03, name, ha="center", transform=all_axes[0].get_xaxis_transform())
all_axes[-1].set_xlabel("seconds")
figure.savefig(sys.argv[1], dpi=90)
