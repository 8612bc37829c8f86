"""Tabulates and plots the lines that train.py printed: report.py RUNS.jsonl PLOT.svg"""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

LAST_STEP = 1500
# Seconds a step for 5 GB. Without loss that is the floor of the slowest uplink, and with loss the whole target.
STEP_S = {"exact": 4000, "fast-only": 400, "planned": 180, "coded": 180, "shared-rotation": 180, "top-k": 180}

runs = defaultdict(dict)
for line in map(json.loads, Path(sys.argv[1]).read_text().splitlines()):
    runs[line["way"], line["rate"], line["seed"]][line["step"]] = line["loss"]
final = {run: losses[LAST_STEP] for run, losses in runs.items() if LAST_STEP in losses}
rate = min((loss, rate) for (way, rate, seed), loss in final.items() if (way, seed) == ("exact", 1))[1]

figure, (by_step, by_time, gaps) = plt.subplots(1, 3, figsize=(13, 4), layout="constrained")
print(f"At a rate of {rate}:\n\n| Way | Loss, by seed | Mean | Against exact, by seed | Mean |\n" + "| --- " * 5 + "|")
for color, (way, step_s) in enumerate(STEP_S.items()):
    pairs = [(runs[run], runs["exact", *run[1:]]) for run in sorted(final) if run[:2] == (way, rate)]
    ends = [own[LAST_STEP] for own, _ in pairs]
    percent = {step: [100 * (own[step] / exact[step] - 1) for own, exact in pairs] for step in pairs[0][0]}
    print(
        f"| {way} | {', '.join(f'{end:.4f}' for end in ends)} | {statistics.mean(ends):.4f} "
        f"| {', '.join(f'{gap:+.2f}%' for gap in percent[LAST_STEP])} | {statistics.mean(percent[LAST_STEP]):+.2f}% |"
    )
    steps, style = list(percent), {"color": f"C{color}", "label": way}
    losses = [statistics.mean(own[step] for own, _ in pairs) for step in steps]
    gaps.plot(steps, [statistics.mean(percent[step]) for step in steps], **style)
    if way in ("exact", "fast-only", "planned"):  # the rivals would hide behind these
        by_step.plot(steps, losses, linestyle="--" if way == "planned" else "-", **style)
        by_time.semilogx([step * step_s / 86400 for step in steps], losses, **style)

by_step.set(xlabel="steps", ylabel="validation loss, mean of the seeds")
by_time.set(xlabel="days on the links of five-gigabytes-64", ylabel="validation loss")
gaps.set(xlabel="steps", ylabel="% above exact averaging", yscale="symlog")
gaps.set_yticks([0, 0.5, 1, 2, 5, 10], ["0", "0.5", "1", "2", "5", "10"])
for axes in by_step, by_time, gaps:
    axes.legend()
    axes.grid(alpha=0.3)
with plt.rc_context({"svg.fonttype": "none"}):
    figure.savefig(sys.argv[2])
