"""Races Swarmweave's optimizer against hivemind's to the same validation loss, behind the lab's links.

    uv pip install .[torch] hivemind==1.1.12 matplotlib
    PYTHONPATH=examples python scripts/benchmarks/training-race/run.py

Each race adds a line to out/training-race/runs.jsonl, and the plot beside it shows all that are there.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

import matplotlib.pyplot as plt
import torch
import trainer

import language_model as lm
from swarmweave import daemon

HERE = Path(__file__).parent
SCENARIO = HERE.parents[2] / "scenarios" / "unequal-8.yaml"
WAYS = {
    "swarmweave": {"color": "#1f5fa8"},
    "swarmweave --overlap": {"color": "#1f5fa8", "linestyle": "--"},
    "swarmweave --coded": {"color": "#1f5fa8", "linestyle": ":"},
    "hivemind": {"color": "#d98c3f"},
    "hivemind --coded": {"color": "#d98c3f", "linestyle": ":"},
    # Its overlap needs a batch that outlasts a round and the search for the next group.
    "hivemind --overlap --global-batch=720": {"color": "#d98c3f", "linestyle": "--"},
}
TARGET_S = 1.5  # in which the slowest uplinks send about 8 bits a value
WARM_UP_STEPS, GOALS = 3, (2.9, 2.6)


@contextlib.contextmanager
def racing(way, seed, folder):
    swarm = ["--swarm"] if way.startswith("swarmweave") else []
    command = [sys.executable, HERE / "trainer.py", *way.split(), f"--seed={seed}"]
    scenario, target_s = folder / SCENARIO.name, TARGET_S if "--coded" in way else 0
    scenario.write_text(SCENARIO.read_text().replace("work: {", f"work: {{target_s: {target_s}, "))
    with (folder / "lab.log").open("w") as log:
        arguments = [daemon.binary(), "lab", "exec", scenario, "--out", folder, *swarm, "--", *command]
        with subprocess.Popen(arguments, stdout=log, stderr=log) as lab:
            try:
                yield lab
            finally:
                lab.terminate()


def race(way, seed, patience_s, folder):
    """Returns each model's time and validation loss, until one reaches the last goal or the time is up."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    model, curve, give_up_at = lm.build(seed, trainer.WIDTH), [], time.monotonic() + patience_s
    with racing(way, seed, folder) as lab:
        while time.monotonic() < give_up_at and not (curve and curve[-1][1] <= GOALS[-1]):
            if lab.poll() is not None:
                sys.exit(f"the lab has ended: see {folder}/lab.log")
            if not (path := min(folder.glob("[0-9]*.pt"), default=None)):
                time.sleep(0.1)
                continue
            model.load_state_dict(torch.load(path))
            curve.append((float(path.stem), round(lm.held_out_loss(model), 4)))
            path.unlink()
    return curve


def use_of_compute(folder):
    """Says what became of the peers' time, from the first peer's end of the warm-up to its last step."""
    peers = {
        path.stem: list(map(json.loads, path.read_text().splitlines())) for path in sorted(folder.glob("*.batches"))
    }
    first, *steps = [batch for batch in next(iter(peers.values())) if batch["stepped"]][WARM_UP_STEPS - 1 :]
    start_s, end_s = first["at_s"], steps[-1]["at_s"]
    could = {name: (end_s - start_s) / batches[0]["batch_s"] for name, batches in peers.items()}
    did = {name: sum(start_s < batch["at_s"] <= end_s for batch in batches) for name, batches in peers.items()}
    counted = sum(sum(step["counted"].values()) for step in steps if step["counted"]) / trainer.BATCH
    return {
        "step_s": round((end_s - start_s) / len(steps), 2),
        "computed": round(sum(did.values()) / sum(could.values()), 3),
        "counted": round(counted / sum(could.values()), 3) or None,
        "computed_by": {name: round(did[name] / could[name], 2) for name in peers},
    }


def plot(runs, path):
    figure, axes = plt.subplots(figsize=(7, 4), layout="tight")
    for way, style in WAYS.items():
        for number, run in enumerate(run for run in runs if run["way"] == way):
            axes.plot(*zip(*run["curve"], strict=True), **style, linewidth=1, label=None if number else way)
    for goal in GOALS:
        axes.axhline(goal, color="grey", linewidth=0.5)
    axes.set(xlabel="seconds", ylabel="validation loss", xlim=0, ylim=(GOALS[-1] - 0.1, 4.5), title=SCENARIO.stem)
    axes.legend()
    with plt.rc_context({"svg.fonttype": "none"}):
        figure.savefig(path, metadata={"Date": None})


def summarise(runs):
    for way in dict.fromkeys(run["way"] for run in runs):
        print(way)
        for run in (run for run in runs if run["way"] == way):
            times = [next((f"{s:.0f} s" for s, loss in run["curve"] if loss <= goal), "never") for goal in GOALS]
            counted = f", and {run['counted']:.1%} counted" if run["counted"] else ""
            print(
                f"  seed {run['seed']}: losses of {GOALS} after {' and '.join(times)}, in {len(run['curve'])} steps of "
                f"{run['step_s']} s. {run['computed']:.1%} of the compute was used{counted}."
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("ways", nargs="*", default=WAYS, help="trainer.py's arguments (default: all ways, in turn)")
    parser.add_argument("--seeds", nargs="*", type=int, default=[1, 2, 3], help="none: only draw the plot")
    parser.add_argument("--patience-s", type=float, default=300, help="for one race")
    parser.add_argument("--out", type=Path, default=Path("out/training-race"))
    flags = parser.parse_args()
    results = flags.out / "runs.jsonl"
    for seed in flags.seeds:
        for way in flags.ways:
            folder = flags.out.resolve() / f"{way.replace(' --', '-')}-{seed}"
            run = {
                "way": way,
                "seed": seed,
                "curve": race(way, seed, flags.patience_s, folder),
                **use_of_compute(folder),
            }
            with results.open("a") as file:
                print(json.dumps(run), file=file)
    runs = list(map(json.loads, results.read_text().splitlines()))
    summarise(runs)
    plot(runs, flags.out / "race.svg")


if __name__ == "__main__":
    main()
