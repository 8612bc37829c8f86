"""Trains a pipeline whose stages pass on only a few learned values for each token, so that slow lines can take part.

A stage ends with a projection down, and the next begins with one up. The tokens travel along, at a byte each, and every
stage embeds them anew. So the narrow values need to carry only what the layers have found out.
"""

import argparse
import contextlib
import functools

import torch
from torch import Tensor, nn

import language_model as lm
import swarmweave
from pipeline import MICROBATCHES, SAMPLES, batch
from swarmweave.torch import Part, Stage, activation_bytes
from volunteers import Volunteers

STAGES = 4

Crossing = dict[str, Tensor]


class Narrow(nn.Module):
    """One stage: a block between two narrow boundaries."""

    def __init__(self, stage: int, values: int) -> None:
        super().__init__()
        self.is_last = stage == STAGES - 1
        self.embedding, self.block = lm.Embedding(lm.WIDTH), lm.Block(lm.WIDTH)
        if stage > 0:
            self.up = nn.Linear(values, lm.WIDTH)
        self.down = nn.Sequential(nn.LayerNorm(lm.WIDTH), nn.Linear(lm.WIDTH, lm.BYTES if self.is_last else values))

    def forward(self, given: Tensor | Crossing) -> Tensor | Crossing:
        if isinstance(given, Tensor):
            tokens, found = given, 0
        else:
            tokens, found = given["tokens"].long(), self.up(given["found"])
        output: Tensor = self.down(self.block(self.embedding(tokens) + found))
        return output if self.is_last else {"tokens": tokens.byte(), "found": output}


def whole(values: int) -> nn.Sequential:
    torch.manual_seed(0)
    return nn.Sequential(*(Narrow(stage, values) for stage in range(STAGES)))


def build(values: int, stage: int) -> Part:
    model = whole(values)
    return Part(model[stage], lm.optimizer(model[stage]), model=model)


def train(peer: swarmweave.Peer, values: int, steps: int) -> dict[str, Tensor]:
    stage = Stage(peer, functools.partial(build, values), batch, lm.loss, codec="compact", overlap=True)
    while stage.steps < steps:
        stage.step()
    return stage.part.weights()


def run(values: int, steps: int) -> tuple[int, float]:
    """Returns the bytes that a microbatch sends across a boundary, and the trained model's held-out loss."""
    model = whole(values)
    size = activation_bytes(model[0](batch(0, 0)[0]), "compact")
    swarm = swarmweave.LocalSwarm(stages=STAGES, microbatches=MICROBATCHES, activation_bytes=size)
    with swarm, Volunteers(swarm) as volunteers:
        for name in (f"peer-{index}" for index in range(STAGES)):
            volunteers.join(name, up_limit_mbit=10, down_limit_mbit=20)
            volunteers.train(name, train, values, steps)
        model.load_state_dict({name: w for weights in volunteers.results().values() for name, w in weights.items()})
    return size, lm.held_out_loss(model)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--values", type=int, default=16, help=f"for a token at a boundary, of the model's {lm.WIDTH}")
    parser.add_argument("--steps", type=int, default=150)
    size, loss = run(**vars(parser.parse_args()))
    wide = activation_bytes(torch.empty(SAMPLES, lm.CONTEXT, lm.WIDTH))
    print(f"A microbatch crosses in {size} bytes, and not in {wide}. The loss on held-out text is {loss:.3f}.")


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
