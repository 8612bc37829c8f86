"""Has a third of a PyTorch pipeline's volunteers pause at random, and tells how soon they let go and what that cost."""

import argparse
import contextlib
import os
import random
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import swarmweave
from swarmweave import daemon

STAGES, ROWS, WIDTH = 2, 4, 32
TRAINER = f"""
import os, pathlib, sys, time, torch, swarmweave.torch
torch.set_num_threads(1)

class Slow(torch.nn.Linear):
    def forward(self, x):
        time.sleep(float(sys.argv[2]))
        return super().forward(x).tanh()

def build(stage):
    module = Slow({WIDTH}, {WIDTH})
    optimizer = torch.optim.AdamW(module.parameters())

    def weigh_down(*_):
        if stage == 0 and "ballast" not in (state := optimizer.state[module.weight]):
            state["ballast"] = torch.ones(int(sys.argv[1]) * 250_000)

    optimizer.register_step_post_hook(weigh_down)
    return swarmweave.torch.Part(module, optimizer)

def batch(step, microbatch):
    x = torch.randn({ROWS}, {WIDTH}, generator=torch.Generator().manual_seed(1000 * step + microbatch))
    return x, x.roll(1, 1).tanh()

stage = swarmweave.torch.Stage(swarmweave.Peer.start(), build, batch, torch.nn.functional.mse_loss)
while True:
    if stage.step().microbatches:
        pathlib.Path(os.environ["SWARMWEAVE_PEER_DIR"], f"works-{{os.getpid()}}").touch()
"""


@dataclass
class Outcome:
    let_go_s: list[float]
    steps: int
    aborts: list[str]
    short_steps: int  # that lack a microbatch
    kept: int  # states, at a pause
    fetched: int  # likewise, by those that pause


def working(folder: Path) -> int:
    """Waits for a trainer that has done a step's microbatches, and gives its process."""
    while not (pids := [path.name.removeprefix("works-") for path in folder.glob("works-*")]):
        time.sleep(0.05)
    return int(pids[0])


def pause_once(folder: Path, chance: random.Random) -> float:
    pid = working(folder)
    time.sleep(chance.uniform(0, 2))
    began = time.monotonic()
    daemon.run("pause", dir=folder)
    with contextlib.suppress(ProcessLookupError):
        while True:
            os.kill(pid, 0)
            time.sleep(0.01)
    took_s = time.monotonic() - began
    (folder / f"works-{pid}").unlink()
    time.sleep(chance.uniform(0, 2))
    daemon.run("resume", dir=folder)
    return took_s


def trial(volunteers: int, pauses: int, seed: int, state_mb: int = 0, pass_s: float = 0.03) -> Outcome:
    microbatches = 4 * volunteers
    with contextlib.ExitStack() as stack:
        swarm = stack.enter_context(
            swarmweave.LocalSwarm(stages=STAGES, microbatches=microbatches, activation_bytes=8 * ROWS * WIDTH)
        )
        folders = [swarm.dir / f"v{number}" for number in range(volunteers)]
        for folder in folders:
            flags = [f"--dir={folder}", f"--name={folder.name}", "--port=0", "--no-ask-router"]
            flags.append(f"--up-limit-mbit={50 + 2 * state_mb}")  # so that a custodian soon hands a large state over
            command = [daemon.binary(), "volunteer", swarm.invite, *flags, sys.executable, "-c", TRAINER]
            command += [str(state_mb), str(pass_s)]
            log = stack.enter_context(folder.with_suffix(".log").open("w"))
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).kill)
        for folder in folders:
            working(folder)
        folders.sort(key=lambda folder: state_mb and swarmweave.Peer.attach(folder).status().stage)
        before, pausing = len(swarm.receipts()), folders[::3][: 1 if state_mb else None]

        def pause_often(number: int) -> list[float]:
            chance = random.Random(f"{seed} {number}")
            return [pause_once(pausing[number], chance) for _ in range(number, pauses, len(pausing))]

        with ThreadPoolExecutor() as pool:
            let_go_s = [each for some in pool.map(pause_often, range(len(pausing))) for each in some]
        for folder in pausing:
            working(folder)
        receipts = [receipt for receipt in swarm.receipts()[before:] if receipt.stage == 0]
        logs = "".join(folder.with_suffix(".log").read_text().partition("leaving")[2] for folder in pausing)
    short = [receipt for receipt in receipts if not receipt.aborted and receipt.weight < microbatches]
    kept, fetched = logs.count("has kept the trainer's state"), logs.count("fetching a state")
    return Outcome(let_go_s, len(receipts), [r.aborted for r in receipts if r.aborted], len(short), kept, fetched)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"volunteers": 9, "pauses": 100, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--state-mb", type=int, default=0, help="added to the first stage's, of which one pauses")
    parser.add_argument("--pass-s", type=float, default=0.03, help="what a forward pass takes")
    found = trial(**vars(parser.parse_args()))
    print(
        f"{len(found.let_go_s)} pauses in {found.steps} steps. A trainer had ended after a median of "
        f"{statistics.median(found.let_go_s):.1f} s, and {max(found.let_go_s):.1f} s at most. "
        f"{found.short_steps} steps lacked a microbatch, and {len(found.aborts)} aborted: {found.aborts}. "
        f"They kept {found.kept} states, and fetched {found.fetched}."
    )


if __name__ == "__main__":
    main()
