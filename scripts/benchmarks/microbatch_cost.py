"""Measures what a microbatch costs the trainer of a middle stage beside its passes, and what it costs that one's peer.

    PYTHONPATH=examples .venv/bin/python scripts/benchmarks/microbatch_cost.py

It prints milliseconds of processor time, on Linux. The stage has next to no weights, so their checks are left out.
"""

import argparse
import functools
import json
import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
from torch import Tensor

import swarmweave
from swarmweave.torch import Part, Stage, activation_bytes
from volunteers import Volunteers

STAGES, MICROBATCHES, STEPS, WARM_UP_STEPS = 3, 32, 6, 2


class Stopwatch:
    total_s = 0.0

    def timed(self, function: Callable[..., Any], *arguments: object) -> Any:
        began, result = time.thread_time(), function(*arguments)
        self.total_s += time.thread_time() - began
        return result


PASSES = Stopwatch()


class Shift(torch.nn.Module):
    """Its passes are real, but cheap."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.by = torch.nn.Parameter(torch.zeros(width))

    def forward(self, x: Tensor) -> Any:
        return PASSES.timed(torch.add, x, self.by)


def peer_s(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def train(
    peer: swarmweave.Peer, tokens: int, width: int, device: str, repeatable: bool
) -> tuple[int, dict[str, float]]:
    torch.set_num_threads(1)
    samples, pid = torch.randn(1, tokens, width), peer.client.call("status")["status"]["pid"]
    vars(torch.autograd)["backward"] = functools.partial(PASSES.timed, torch.autograd.backward)

    def build(_: int) -> Part:
        return Part(module := Shift(width).to(device), torch.optim.SGD(module.parameters(), lr=1e-3))

    def clocks() -> Tensor:
        return torch.tensor([time.thread_time(), time.process_time(), PASSES.total_s, peer_s(pid)], dtype=torch.float64)

    options: Any = {"codec": "compact", "repeatable": repeatable}
    stage = Stage(peer, build, lambda *_: (samples, samples), lambda y, _: y.square().mean(), **options)
    steps = []
    while stage.steps < STEPS:
        began, number = clocks(), stage.step().stage
        script, process, passes, its_peer = ((clocks() - began) * 1000 / MICROBATCHES).tolist()
        steps.append({"script's thread": script - passes, "other threads": process - script, "peer": its_peer})
    return number, {name: round(statistics.median(s[name] for s in steps[WARM_UP_STEPS:]), 1) for name in steps[0]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokens", type=int, default=2048)
    parser.add_argument("--width", type=int, default=2048)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--repeatable", action="store_true", help="as the ready trainer's stages are")
    asked = parser.parse_args()
    size = activation_bytes(torch.empty(1, asked.tokens, asked.width), "compact")
    with (
        swarmweave.LocalSwarm(stages=STAGES, microbatches=MICROBATCHES, activation_bytes=size) as swarm,
        Volunteers(swarm) as volunteers,
    ):
        for index in range(STAGES):
            volunteers.join(f"peer-{index}", up_limit_mbit=1000, down_limit_mbit=1000)
        for name in volunteers.peers:
            volunteers.train(name, train, asked.tokens, asked.width, asked.device, asked.repeatable)
        print(json.dumps(dict(volunteers.results().values())[1]))


if __name__ == "__main__":
    main()
