"""Trains the language model on replicas that round differently or skip a step, and shows that they end as one."""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import torch
from torch.nn.utils import parameters_to_vector

import language_model as lm
import overhead
import swarmweave
import swarmweave.torch

SKIPPED_STEP, SAMPLES = 50, 32
HABITS = {
    "ada": "is sound",
    "ben": "has another processor's kernels",
    "cai": f"skips step {SKIPPED_STEP}",
    "dee": "joins late",
    "eli": "rounds every weight up",
}


def train(folder: Path, steps: int) -> None:
    """One volunteer, in a process of its own. It also times its checks."""
    name, model = folder.name, lm.build()
    inner, checks = lm.optimizer(model), overhead.Stopwatch()

    @torch.no_grad()
    def round_up(*_: object) -> None:
        for parameter in model.parameters():
            parameter.mul_(1 + 2**-23)

    if name == "eli":
        inner.register_step_post_hook(round_up)
    optimizer = swarmweave.torch.Optimizer(swarmweave.Peer.attach(folder, timeout_s=300), model, inner)
    step_s = []
    with overhead.timing_checks(checks):
        while (step := optimizer.next_step) <= steps:
            began = time.perf_counter()
            inputs, labels = lm.batch(SAMPLES, step, name)
            optimizer.zero_grad()
            loss = lm.loss(model(inputs), labels)
            loss.backward()
            with (
                mock.patch.object(inner, "step") if (name, step) == ("cai", SKIPPED_STEP) else contextlib.nullcontext()
            ):
                optimizer.step(weight=SAMPLES, loss=loss)
            step_s.append(time.perf_counter() - began)
    figures = {"checks_s": checks.seconds / len(step_s), "step_s": statistics.median(step_s)}
    torch.save((parameters_to_vector(model.parameters()).detach().double(), figures), folder / "returned.pt")


def run(steps: int) -> None:
    with swarmweave.LocalSwarm() as swarm, contextlib.ExitStack() as cleanup:
        trainers: dict[str, subprocess.Popen[bytes]] = {}

        def start(peer: swarmweave.Peer) -> None:
            kernels = {"ATEN_CPU_CAPABILITY": "default"} if peer.dir.name == "ben" else {}
            command = [sys.executable, __file__, "--steps", str(steps), "--train", str(peer.dir)]
            trainers[peer.dir.name] = subprocess.Popen(command, env=os.environ | kernels)
            cleanup.callback(trainers[peer.dir.name].kill)

        def wait_until(done: Callable[[], bool]) -> None:
            while not done():
                if failed := [name for name, trainer in trainers.items() if trainer.poll()]:
                    raise SystemExit(f"The trainer of {failed[0]} failed: see its error above.")
                time.sleep(0.05)

        peers = [swarm.add_peer(name) for name in HABITS if name != "dee"]
        for peer in peers:
            start(peer)
        wait_until(lambda: peers[0].status().step > SKIPPED_STEP + 2)
        status = json.loads(swarmweave.daemon.run("status", "--json", dir=swarm.dir / "coordinator-0"))
        print("status:", *status["health"]["concerns"], sep="\n  ")
        wait_until(lambda: peers[0].status().step > steps // 2)
        start(swarm.add_peer("dee"))
        wait_until(lambda: all(trainer.poll() == 0 for trainer in trainers.values()))
        report(swarm)


def report(swarm: swarmweave.LocalSwarm) -> None:
    receipts, sound = swarm.receipts(), torch.load(swarm.dir / "ada" / "returned.pt")[0]
    faults = []
    for name, habit in HABITS.items():
        weights, figures = torch.load(swarm.dir / name / "returned.pt")
        distance = ((weights - sound).norm() / sound.norm()).item()
        counted = sum(member.name == name for receipt in receipts for member in receipt.members)
        refused = [r.step for r in receipts for drop in r.dropped if (drop.name, drop.reason) == (name, "diverged")]
        fetches = (swarm.dir / name / "peer.log").read_text().count("fetched a state")
        print(
            f"{name} {habit}: counted in {counted} steps, refused in {refused}, fetched {fetches} states, "
            f"ends {distance:.1e} from ada; checks take {figures['checks_s'] / figures['step_s']:.1%} "
            f"of a step of {figures['step_s']:.2f} s"
        )
        if distance > 1e-5 or refused != ([SKIPPED_STEP + 1] if name == "cai" else []):
            faults.append(name)
    if faults:
        raise SystemExit(f"That is wrong for {faults}.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--train", type=Path, help=argparse.SUPPRESS)
    flags = parser.parse_args()
    with contextlib.suppress(KeyboardInterrupt):
        train(flags.train, flags.steps) if flags.train else run(flags.steps)
