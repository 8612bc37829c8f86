"""A joiner that cannot get in is told so, and so is the organiser."""

import time
from concurrent.futures import ThreadPoolExecutor

import torch

from swarmweave import daemon
from swarmweave.torch import Optimizer


def wrap(peer):
    model = torch.nn.Linear(500, 500)  # 1 MB, which takes the joiner 4 s
    return Optimizer(peer, model, torch.optim.AdamW(model.parameters()))


def step(optimizer):
    optimizer.zero_grad()
    optimizer.part.module(torch.randn(3, 500)).square().mean().backward()
    optimizer.step(loss=1)


def test_a_joiner_that_is_too_slow_learns_which_deadline_would_do(swarm_of, together, caplog):
    swarm, *peers = swarm_of(None, "ada", "ben", deadline="4s")
    optimizers = together(wrap, peers)
    for _ in range(4):
        together(step, optimizers)
    ThreadPoolExecutor(1).submit(wrap, swarm.add_peer("cy", up_limit_mbit=2, down_limit_mbit=2))
    patience = time.monotonic() + 90
    while "--deadline" not in caplog.text or "such as cy" not in daemon.run("status", dir=swarm.dir / "coordinator-0"):
        assert time.monotonic() < patience
        together(step, optimizers)
