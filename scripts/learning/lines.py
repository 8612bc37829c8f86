"""Runs one race of races.py on real processes, with the product's wrapper, behind the lab's links.

    swarmweave lab exec scenarios/home-6.yaml --out out/home --swarm -- \
        python scripts/learning/lines.py TOKENS update=muon,rate=0.02,ends_rate=0.03,batch=768,steps=72

Every peer computes the same share of the batch. `update` is "adamw" or "muon", unless vectors are `shorter`.
"""

import json
import os
import sys
import time
from pathlib import Path
from typing import Any

import network
import numpy as np
import races
import torch
from setting import Setting

import swarmweave
import swarmweave.torch

RANK, PEERS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
OUT = Path(os.environ["LAB_OUT"])


def wait_until_ready(trainers: int) -> None:
    while len(list(OUT.glob("ready-*"))) < trainers:
        time.sleep(0.1)


def optimizers_of(model: torch.nn.ModuleDict, setting: Setting) -> list[torch.optim.Optimizer]:
    groups: list[dict[str, Any]] = [
        {"params": list(stack.parameters()), "lr": setting.rate_of(name), "weight_decay": races.WEIGHT_DECAY}
        for name, stack in model.items()
    ]
    if setting.shorter > 1:
        return [swarmweave.torch.ShortVectors(groups, shorter=setting.shorter)]
    if setting.update == "adamw":
        return [torch.optim.AdamW(groups, betas=(setting.beta, 0.98))]
    muon = torch.optim.Muon(groups[: -len(network.ENDS)], momentum=setting.beta, adjust_lr_fn="match_rms_adamw")
    return [muon, torch.optim.AdamW(groups[-len(network.ENDS) :], betas=(setting.beta, 0.98))]


def main(tokens: str, settings: str) -> None:
    setting, draws = Setting.parse(settings), np.random.default_rng([RANK, Setting.parse(settings).seed])
    torch.set_num_threads(1)
    torch.manual_seed(setting.seed)
    texts, rows = races.texts_in(Path(tokens), setting), setting.batch // PEERS
    model = torch.nn.ModuleDict()
    for name, stack in network.first_weights(setting).items():
        model[name] = torch.nn.ParameterList(matrix.clone() for matrix in stack)

    def weights() -> network.Weights:
        return {name: torch.stack(list(stack.parameters())) for name, stack in model.items()}

    optimizers = optimizers_of(model, setting)
    schedulers = [torch.optim.lr_scheduler.LambdaLR(each, lambda step: setting.share(step)) for each in optimizers]
    peer = swarmweave.Peer.attach(os.environ["LAB_PEER_DIR"])
    wait_until_ready(0 if RANK == PEERS - 1 else 1)  # the scenario's last line is its fastest, and gives the weights
    optimizer = swarmweave.torch.Optimizer(
        peer,
        model,
        optimizers,
        schedulers,
        weight=rows,
        max_grad_norm=1 if setting.shorter == 1 else None,
        overlap_until=0 if setting.overlap == "no" else setting.steps,
    )
    (OUT / f"ready-{RANK}").touch()
    wait_until_ready(PEERS)
    ends_at, counted = {}, []
    while optimizer.steps < setting.steps:
        optimizer.zero_grad()
        (loss := network.loss(weights(), races.windows_of(texts["training"], rows, setting.context, draws))).backward()
        if receipt := optimizer.step(loss=loss):
            ends_at[optimizer.steps] = time.monotonic()
            counted.append(receipt.count)
    if RANK == 0:
        step_s = (max(ends_at.values()) - min(ends_at.values())) / (max(ends_at) - min(ends_at))
        figures = {"step_s": round(step_s, 3), "seconds": round(step_s * setting.steps), "members": np.mean(counted)}
        print(json.dumps(races.held_out_losses(weights(), texts, setting) | setting.changes() | figures))


if __name__ == "__main__":
    main(*sys.argv[1:])
