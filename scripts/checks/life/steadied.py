"""The run's second code: the ready trainer, with PaLM's z-loss added to the model's own."""

import contextlib
import logging
from pathlib import Path

import torch

import swarmweave
from swarmweave.train import loops, settings
from swarmweave.train.job import Job

STRENGTH = 1e-3


class Steadied(Job):
    def loss(self, logits: torch.Tensor, tokens: torch.Tensor) -> tuple[torch.Tensor, float]:
        mean, weight = super().loss(logits, tokens)
        return mean + STRENGTH * logits.logsumexp(-1).square().mean(), weight


if __name__ == "__main__":
    logging.basicConfig(format="%(message)s")
    loops.log.setLevel(logging.DEBUG)
    with contextlib.suppress(KeyboardInterrupt), swarmweave.Peer.start() as peer:
        loops.train(Steadied(settings.read(Path("train.toml"))), peer)
