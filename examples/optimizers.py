"""Tries every optimizer and scheduler of torch.optim on three peers: one has other kernels, and one joins late.

Each must train without a refusal, or be declined at the wrapping, before it has become the run's recipe.
"""

import argparse
import contextlib
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import torch
from torch import nn, optim
from torch.nn.utils import parameters_to_vector
from torch.optim import lr_scheduler, swa_utils

import swarmweave
import swarmweave.torch

OTHER_KERNELS = {"ATEN_CPU_CAPABILITY": "default", "ONEDNN_MAX_CPU_ISA": "AVX2", "MKL_ENABLE_INSTRUCTIONS": "AVX2"}
WIDTH = 64

# Any class that is not named here is made with its defaults.
SETTINGS: dict[str, Callable[[Any], dict[str, Any]]] = {
    "SGD": lambda _: {"lr": 0.01, "momentum": 0.9},
    "ASGD": lambda _: {"t0": 10},
    "LambdaLR": lambda _: {"lr_lambda": lambda step: 1 / (1 + step)},
    "MultiplicativeLR": lambda _: {"lr_lambda": lambda _: 0.95},
    "StepLR": lambda _: {"step_size": 15},
    "MultiStepLR": lambda _: {"milestones": [5, 30]},
    "ConstantLR": lambda _: {"total_iters": 30},
    "LinearLR": lambda _: {"total_iters": 30},
    "ExponentialLR": lambda _: {"gamma": 0.95},
    "PolynomialLR": lambda _: {"total_iters": 40, "power": 2},
    "CosineAnnealingLR": lambda _: {"T_max": 40},
    "CosineAnnealingWarmRestarts": lambda _: {"T_0": 7, "T_mult": 2},
    "CyclicLR": lambda _: {"base_lr": 1e-4, "max_lr": 1e-2, "step_size_up": 7},
    "OneCycleLR": lambda _: {"max_lr": 1e-2, "total_steps": 1000, "pct_start": 0.03},
    "SequentialLR": lambda optimizer: {"schedulers": two_schedulers(optimizer), "milestones": [30]},
    "ChainedScheduler": lambda optimizer: {"schedulers": two_schedulers(optimizer)},
    "SWALR": lambda _: {"swa_lr": 1e-2, "anneal_epochs": 30},
}
CLASSES = {
    name: found
    for module in (optim, lr_scheduler, swa_utils)
    for name, found in sorted(vars(module).items())
    if isinstance(found, type)
    and issubclass(found, optim.Optimizer | lr_scheduler.LRScheduler)
    and name.lstrip("_") not in ("Optimizer", "LRScheduler")
}


def two_schedulers(optimizer: optim.Optimizer) -> list[lr_scheduler.LRScheduler]:
    return [lr_scheduler.LinearLR(optimizer, total_iters=30), lr_scheduler.ExponentialLR(optimizer, 0.95)]


def build(name: str, dtype: torch.dtype) -> swarmweave.torch.Part:
    """A scheduler is tried with AdamW. The model has no biases, as Muon takes only matrices."""
    model = nn.Sequential(nn.Linear(WIDTH, 256, bias=False), nn.Tanh(), nn.Linear(256, WIDTH, bias=False)).to(dtype)
    tried: Any = CLASSES[name]
    settings = SETTINGS.get(name, lambda _: {})
    if issubclass(tried, optim.Optimizer):
        return swarmweave.torch.Part(model, tried(model.parameters(), **settings(None)))
    optimizer = optim.AdamW(model.parameters())
    return swarmweave.torch.Part(model, optimizer, tried(optimizer=optimizer, **settings(optimizer)))


def train(folder: Path, name: str, dtype: torch.dtype, steps: int) -> torch.Tensor | str:
    """One volunteer. It returns its last weights, or why it was declined."""
    torch.set_num_threads(1)
    part, peer = build(name, dtype), swarmweave.Peer.attach(folder, timeout_s=120)
    peer.wait_for(peers=2)
    try:
        optimizer = swarmweave.torch.Optimizer(peer, part.module, part.optimizer, part.scheduler)
    except swarmweave.Error as error:
        if peer.check_recipe().values:
            raise
        return str(error)
    while optimizer.steps < steps:
        inputs = torch.randn(32, WIDTH, dtype=dtype)
        optimizer.zero_grad()
        loss = nn.functional.mse_loss(part.module(inputs), inputs.flip(1))
        loss.backward()
        receipt = optimizer.step(weight=len(inputs), loss=loss)
        if receipt and receipt.step >= steps // 3 and len(receipt.members) < 3:
            time.sleep(0.5)  # or the run would be over before cai is in
    return parameters_to_vector(part.module.parameters()).detach().double()


def warm_up() -> None:
    """torch imports its compiler with the first optimizer. On a busy machine, that can outlast the run."""
    build("SGD", torch.float32)


@contextlib.contextmanager
def processes() -> Iterator[dict[str, ProcessPoolExecutor]]:
    """A process for each volunteer, which serves for all the runs."""
    with contextlib.ExitStack() as cleanup:
        pools = {}
        for name, kernels in {"ada": {}, "ben": OTHER_KERNELS, "cai": {}}.items():
            pools[name] = cleanup.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
            with mock.patch.dict(os.environ, kernels):
                pools[name].submit(warm_up)  # which starts it
        yield pools


def run(pools: dict[str, ProcessPoolExecutor], name: str, dtype: torch.dtype, steps: int) -> tuple[bool, str]:
    """Says whether the class did as it must, and what happened."""
    with swarmweave.LocalSwarm() as swarm:
        peers = {
            volunteer: swarm.add_peer(volunteer, up_limit_mbit=50, down_limit_mbit=50) for volunteer in ("ada", "ben")
        }

        def start(volunteer: str) -> Future[torch.Tensor | str]:
            return pools[volunteer].submit(train, peers[volunteer].dir, name, dtype, steps)

        early = [start(volunteer) for volunteer in peers]
        while peers["ada"].status().step <= steps // 3 and not any(trainer.done() for trainer in early):
            time.sleep(0.01)
        if early[0].done() and isinstance(reason := early[0].result(), str):
            return early[1].result() == reason, f"declined: {reason}"
        peers["cai"] = swarm.add_peer("cai", up_limit_mbit=50, down_limit_mbit=50)
        ends: list[Any] = [trainer.result() for trainer in [*early, start("cai")]]
        receipts = swarm.receipts()
    counted = [sum(member.name == who for receipt in receipts for member in receipt.members) for who in peers]
    refusals = sum(drop.reason == "diverged" for receipt in receipts for drop in receipt.dropped)
    apart = max(((end - ends[0]).norm() / ends[0].norm()).item() for end in ends)
    sound = refusals == 0 and all(counted) and not any(receipt.aborted for receipt in receipts)
    return sound, f"counted in {counted} steps, {refusals} refusals, the weights end {apart:.0e} apart"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("classes", nargs="*", default=CLASSES, help="such as Muon or StepLR (default: all)")
    parser.add_argument("--steps", type=int, default=50)
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    flags = parser.parse_args()
    failed = []
    with processes() as volunteers:
        for tried in flags.classes:
            sound, outcome = run(volunteers, tried, getattr(torch, flags.dtype), flags.steps)
            print(f"{tried:28} {outcome}", flush=True)
            failed += [] if sound else [tried]
    if failed:
        raise SystemExit(f"These failed: {', '.join(failed)}.")
