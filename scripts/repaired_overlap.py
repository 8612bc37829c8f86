"""Measures what repairs cost a pipeline with overlap, in held-out loss at equal tokens. Each run is one line of JSON.

    PYTHONPATH=examples .venv/bin/python scripts/repaired_overlap.py --every 0 3

A repairer computes at its own guess of the weights, with a gradient that was made for the lost trainer's output. Here
a trainer loses both its steps' work at the worst moment, when it is about to contribute.
"""

import argparse
import functools
import json
import math
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.nn.utils import parameters_to_vector, vector_to_parameters

import language_model as lm
import swarmweave
from swarmweave.torch import Part, Stage, activation_bytes
from volunteers import Volunteers

CUTS = [slice(0, 3), slice(3, 6)]
PEERS, MICROBATCHES, SAMPLES, WARM_UP_STEPS = 6, 12, 4, 20


class Lost(Exception):
    pass


def train(peer: swarmweave.Peer, index: int, steps: int, every: int, seed: int) -> tuple[int, Tensor]:
    def rate(step: int) -> float:
        return min(1, (step + 1) / WARM_UP_STEPS) * (1 + math.cos(math.pi * min(1, step / steps))) / 2

    def build(number: int) -> Part:
        optimizer = lm.optimizer(module := lm.build(seed)[CUTS[number]])
        return Part(module, optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, rate))

    def call(op: str, plainly: Callable[..., Any] = peer.client.call, **request: Any) -> Any:
        if op == "contribute" and every and request["step"] % (every * PEERS) == every * index:
            raise Lost
        return plainly(op, **request)

    vars(peer.client)["call"] = call
    stage = Stage(peer, build, functools.partial(lm.batch, SAMPLES, seed), lm.loss, max_grad_norm=1.0, overlap=True)
    while stage.steps < steps:
        try:
            number = stage.step().stage
        except Lost:
            continue
    return number, parameters_to_vector(stage.part.module.parameters()).detach()


def run(steps: int, every: int, seed: int) -> dict[str, float]:
    size = activation_bytes(torch.empty(SAMPLES, lm.CONTEXT, lm.WIDTH))
    shape: dict[str, Any] = {"stages": len(CUTS), "microbatches": MICROBATCHES, "activation_bytes": size}
    with swarmweave.LocalSwarm(placement="random", sharing="equal", **shape) as swarm, Volunteers(swarm) as volunteers:
        for index in range(PEERS):
            volunteers.join(f"peer-{index}", up_limit_mbit=400, down_limit_mbit=400)
        for index, name in enumerate(volunteers.peers):
            volunteers.train(name, train, index, steps, every, seed, together=PEERS // len(CUTS))
        weights, receipts, model = dict(volunteers.results().values()), swarm.receipts(), lm.build()
    for number, cut in enumerate(CUTS):
        vector_to_parameters(weights[number], model[cut].parameters())
    cells = sum(receipt.weight for receipt in receipts if not receipt.aborted)
    return {
        "loss": round(lm.held_out_loss(model), 4),
        "microbatches": cells / len(CUTS),
        "repaired": round(sum(repair.microbatches for receipt in receipts for repair in receipt.repairs) / cells, 3),
        "aborted": len({receipt.step for receipt in receipts if receipt.aborted}),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--steps", type=int, default=150)
    parser.add_argument("--every", type=int, nargs="+", default=[0, 3], help="steps from loss to loss, or 0 for none")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    flags = parser.parse_args()
    for seed in flags.seeds:
        for every in flags.every:
            print(json.dumps({"seed": seed, "every": every} | run(flags.steps, every, seed)), flush=True)


if __name__ == "__main__":
    main()
