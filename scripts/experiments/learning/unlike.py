"""Trains on unlike processors with overlap, and fails if a replica is refused or two disagree on a checkpoint.

    PYTHONPATH=examples python scripts/experiments/learning/unlike.py muon --steps 2000 --stages 2

One trainer of each stage joins halfway. The archive's script only replays every step, with kernels of its own.
"""

import argparse
import functools
import subprocess
import sys
import time
from contextlib import ExitStack
from typing import Any

import torch
from torch.nn.utils import parameters_to_vector

import language_model as lm
import swarmweave
import swarmweave.torch
from optimizers import OTHER_KERNELS

SAMPLES, HALVES = 2, [slice(0, 3), slice(3, None)]
LATE = "late", "no_hand_in", "catching_up"
KERNELS = {
    "ada": {},
    "ben": OTHER_KERNELS | {"ATEN_CPU_CAPABILITY": "avx2"},
    "cai": {"ONEDNN_MAX_CPU_ISA": "AVX512_CORE", "MKL_ENABLE_INSTRUCTIONS": "AVX512"},
    "archive": OTHER_KERNELS,
}


def optimizers_of(
    model: torch.nn.Module, kind: str, steps: int
) -> tuple[list[torch.optim.Optimizer], list[torch.optim.lr_scheduler.LRScheduler]]:
    hidden = [w for block in model.modules() if isinstance(block, lm.Block) for w in block.parameters() if w.dim() == 2]
    rest = [weight for weight in model.parameters() if weight not in set(hidden)]
    optimizers: list[torch.optim.Optimizer] = [
        swarmweave.torch.ShortVectors(hidden, 0.003, shorter=8)
        if kind == "short"
        else torch.optim.Muon(hidden, 0.01, adjust_lr_fn="match_rms_adamw"),
        torch.optim.AdamW(rest, 0.01),
    ]
    return optimizers, [torch.optim.lr_scheduler.LinearLR(each, 1, 0, steps) for each in optimizers]


def train(peer: swarmweave.Peer, kind: str, steps: int) -> torch.nn.Module:
    model = lm.build()
    optimizer = swarmweave.torch.Optimizer(
        peer, model, *optimizers_of(model, kind, steps), max_grad_norm=1, overlap_until=steps
    )
    while optimizer.steps < steps:
        inputs, labels = lm.batch(SAMPLES, optimizer.next_step, peer.dir.name)
        optimizer.zero_grad()
        (loss := lm.loss(model(inputs), labels)).backward()
        optimizer.step(weight=SAMPLES, loss=loss)
    return model


def train_a_stage(peer: swarmweave.Peer, kind: str, steps: int) -> torch.nn.Module:
    def build(stage: int) -> swarmweave.torch.Part:
        half = lm.build()[HALVES[stage]]
        return swarmweave.torch.Part(half, *optimizers_of(half, kind, steps))

    batch = functools.partial(lm.batch, SAMPLES)
    stage = swarmweave.torch.Stage(peer, build, batch, lm.loss, max_grad_norm=1, overlap=True)
    while stage.steps < steps:
        stage.step()
    return stage.part.module


def run(kind: str, steps: int, stages: int) -> None:
    size = swarmweave.torch.activation_bytes(torch.empty(SAMPLES, lm.CONTEXT, lm.WIDTH))
    pipeline: dict[str, Any] = {"microbatches": 3, "activation_bytes": size, "placement": "random", "sharing": "equal"}
    with swarmweave.LocalSwarm(stages=stages, **pipeline if stages > 1 else {}) as swarm, ExitStack() as cleanup:
        trainers: dict[str, subprocess.Popen[bytes]] = {}

        def command(processor: str) -> list[str]:
            kernels = [f"{variable}={value}" for variable, value in KERNELS[processor].items()]
            return [
                "env",
                *kernels,
                sys.executable,
                __file__,
                kind,
                f"--steps={steps}",
                f"--stages={stages}",
                "--train",
            ]

        def start(processor: str, *, until: int) -> None:
            """One for each stage. If all came at once, a stage might get two of a kind."""
            for name in (f"{processor}-{index}" for index in range(stages)):
                peer = swarm.add_peer(name)
                trainers[name] = subprocess.Popen([*command(processor), peer.dir])
                cleanup.callback(trainers[name].kill)
            while peer.status().step < until and all(trainer.poll() is None for trainer in trainers.values()):
                time.sleep(1)

        swarm.add_archive(*command("archive"))
        start("ada", until=2)
        start("ben", until=steps // 2)
        start("cai", until=0)
        if any(trainer.wait() for trainer in trainers.values()):
            raise SystemExit("A trainer has failed: see its error above.")
        report(swarm, list(trainers))


def report(swarm: swarmweave.LocalSwarm, names: list[str]) -> None:
    receipts, firsts, model = swarm.receipts(), dict[str, torch.Tensor](), lm.build()
    refused = [(r.step, drop.name, drop.reason) for r in receipts for drop in r.dropped if drop.reason not in LATE]
    for name in names:
        weights = torch.load(swarm.dir / name / "end.pt")
        firsts = weights | firsts
        own, first = (parameters_to_vector(each[key] for key in weights) for each in (weights, firsts))
        stages = [receipt.stage for receipt in receipts for member in receipt.members if member.name == name]
        apart = (own - first).norm() / first.norm()
        print(f"{name} counted in {len(stages)} steps of stage {set(stages)}, and ends {apart:.1e} from its first")
    model.load_state_dict(firsts)
    print(f"The held-out loss is {lm.held_out_loss(model):.3f}.")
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
    parser.add_argument("--stages", type=int, choices=[1, 2], default=1)
    parser.add_argument("--train", nargs="?", const="", help=argparse.SUPPRESS)
    flags = parser.parse_args()
    if flags.train is not None:  # the archive names its folder itself
        peer = swarmweave.Peer.attach(flags.train, timeout_s=300)
        module = (train_a_stage if flags.stages > 1 else train)(peer, flags.optimizer, flags.steps)
        torch.save(module.state_dict(), peer.dir / "end.pt")
    else:
        run(flags.optimizer, flags.steps, flags.stages)
