"""The tokens that corpus.py has made, and a model's loss on those that are held out."""

from pathlib import Path

import network
import numpy as np
import torch
from setting import Setting

HELD_OUT_TOKENS = 1 << 16


def load(tokens: Path, setting: Setting) -> dict[str, torch.Tensor]:
    return {name: torch.tensor(ids).int() for name, ids in np.load(tokens / f"{setting.vocabulary}.npz").items()}


def windows_of(text: torch.Tensor, count: int, context: int, draws: np.random.Generator) -> torch.Tensor:
    starts = torch.tensor(draws.integers(len(text) - context, size=(count, 1)))
    return text[starts + torch.arange(context + 1)].long()


@torch.no_grad()
def held_out_losses(weights: network.Weights, texts: dict[str, torch.Tensor], setting: Setting) -> dict[str, float]:
    losses = {}
    for name in ("tuning", "final"):
        windows = windows_of(texts[name], HELD_OUT_TOKENS // setting.context, setting.context, np.random.default_rng(0))
        losses[name] = round(torch.stack([network.loss(weights, some) for some in windows.chunk(32)]).mean().item(), 4)
    return losses
