"""Trains on unlike processors with overlap, and fails if a replica is refused or two disagree on a checkpoint.

    PYTHONPATH=examples python scripts/learning/unlike.py muon --steps 2000

One trainer joins halfway. The archive's script computes no gradient: it replays every step, with kernels of its own.
"""

import argparse
import contextlib
import subprocess
import sys
import time

import torch
from torch.nn.utils import parameters_to_vector

import language_model as lm
import swarmweave
import swarmweave.torch
from optimizers import OTHER_KERNELS

SAMPLES = 2
KERNELS = {
    "ada": {},
    "ben": OTHER_KERNELS | {"ATEN_CPU_CAPABILITY": "avx2"},
    "cai": {"ONEDNN_MAX_CPU_ISA": "AVX512_CORE", "MKL_ENABLE_INSTRUCTIONS": "AVX512"},
    "archive": OTHER_KERNELS,
}


def optimizers_of(model: torch.nn.Sequential, kind: str) -> list[torch.optim.Optimizer]:
    hidden = [weight for weight in model[1:-1].parameters() if weight.dim() == 2]
    rest = [weight for weight in model.parameters() if weight not in set(hidden)]
    if kind == "short":
        return [swarmweave.torch.ShortVectors(hidden, 0.003, shorter=8), torch.optim.AdamW(rest, 0.01)]
    return [torch.optim.Muon(hidden, 0.01, adjust_lr_fn="match_rms_adamw"), torch.optim.AdamW(rest, 0.01)]


def train(peer: swarmweave.Peer, kind: str, steps: int) -> None:
    model = lm.build()
    optimizers = optimizers_of(model, kind)
    schedulers = [torch.optim.lr_scheduler.LinearLR(each, 1, 0, steps) for each in optimizers]
    optimizer = swarmweave.torch.Optimizer(peer, model, optimizers, schedulers, max_grad_norm=1, overlap_until=steps)
    while optimizer.steps < steps:
        inputs, labels = lm.batch(SAMPLES, optimizer.next_step, peer.dir.name)
        optimizer.zero_grad()
        (loss := lm.loss(model(inputs), labels)).backward()
        optimizer.step(weight=SAMPLES, loss=loss)
    torch.save((parameters_to_vector(model.parameters()).detach(), lm.held_out_loss(model)), peer.dir / "end.pt")


def run(kind: str, steps: int) -> None:
    with swarmweave.LocalSwarm() as swarm, contextlib.ExitStack() as cleanup:
        trainers: list[subprocess.Popen[bytes]] = []

        def command(name: str) -> list[str]:
            kernels = [f"{variable}={value}" for variable, value in KERNELS[name].items()]
            return ["env", *kernels, sys.executable, __file__, kind, f"--steps={steps}", "--train"]

        def start(name: str) -> swarmweave.Peer:
            peer = swarm.add_peer(name)
            trainers.append(subprocess.Popen([*command(name), peer.dir]))
            cleanup.callback(trainers[-1].kill)
            return peer

        swarm.add_archive(*command("archive"))
        ada, _ = start("ada"), start("ben")
        while ada.status().step < steps // 2 and all(trainer.poll() is None for trainer in trainers):
            time.sleep(1)
        start("cai")
        if any(trainer.wait() for trainer in trainers):
            raise SystemExit("A trainer has failed: see its error above.")
        report(swarm)


def report(swarm: swarmweave.LocalSwarm) -> None:
    receipts, first = swarm.receipts(), torch.load(swarm.dir / "ada" / "end.pt")[0]
    refused = [(r.step, drop.name, drop.reason) for r in receipts for drop in r.dropped if drop.reason != "late"]
    for name in ("ada", "ben", "cai"):
        weights, loss = torch.load(swarm.dir / name / "end.pt")
        counted = sum(member.name == name for receipt in receipts for member in receipt.members)
        apart = (weights - first).norm() / first.norm()
        print(f"{name} counted in {counted} steps, and ends {apart:.1e} from ada at a loss of {loss:.3f}")
    logs = [line for path in swarm.dir.rglob("*.log") for line in path.read_text().splitlines()]
    disagreements = [line for line in logs if "not found to agree" in line]
    print(f"{sum(bool(r.aborted) for r in receipts)} aborts, {len(disagreements)} disagreements, refusals: {refused}")
    print(*disagreements[:3], swarm.control("status"), sep="\n")
    if disagreements or any(reason == "diverged" for *_, reason in refused):
        raise SystemExit("The replicas have split.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("optimizer", choices=["muon", "short"])
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--train", nargs="?", const="", help=argparse.SUPPRESS)
    flags = parser.parse_args()
    if flags.train is not None:  # the archive names its folder itself
        train(swarmweave.Peer.attach(flags.train, timeout_s=300), flags.optimizer, flags.steps)
    else:
        run(flags.optimizer, flags.steps)
