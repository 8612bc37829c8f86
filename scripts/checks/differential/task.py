"""The model, the data and the optimizers, in plain PyTorch. The swarm's scripts and the reference both train these."""

import functools
from collections.abc import Iterable
from typing import Any, Self

import torch
from torch import Tensor, nn

from .draws import Draw

WIDTH, TOKENS, IGNORED = 16, 4, -100
SHARD = 100_000  # so many samples that no run ends an epoch
MICROBATCHES, ROWS = 6, 3
OUTER_RATE = 0.7
SHORTER, RANK = 4, 2  # of short vectors


class FrozenNorm(nn.BatchNorm1d):
    """Stays so when a framework has the model train."""

    def __init__(self) -> None:
        super().__init__(WIDTH, affine=False)
        self.eval()

    def train(self, mode: bool = True) -> Self:
        return super().train(False)


class Layer(nn.Module):
    """Only a batch with a rare sample gives `rare` a gradient, as with an expert."""

    def __init__(self, draw: Draw, generator: torch.Generator) -> None:
        super().__init__()
        self.draw = draw
        self.weight = nn.Parameter(torch.randn(WIDTH, WIDTH, generator=generator) / 4)
        self.bias = nn.Parameter(torch.randn(WIDTH, generator=generator) / 4)
        self.rare = nn.Parameter(torch.randn(WIDTH, generator=generator) / 4)
        self.norms = nn.Sequential(*([FrozenNorm(), nn.BatchNorm1d(WIDTH, affine=False)] if draw.norms else []))

    def forward(self, given: dict[str, Tensor]) -> dict[str, Tensor]:
        normed = self.norms(given["hidden"].flatten(0, 1)).view_as(given["hidden"])
        hidden = nn.functional.linear(normed.tanh(), self.weight, self.bias)
        if "rare" not in self.draw.odd or (given["index"] % 23 == 0).any():
            hidden = hidden + self.rare.to(hidden.dtype)
        return {"hidden": hidden, "index": given["index"]}


def new_model(draw: Draw, seed: int = 0) -> nn.Sequential:
    generator = torch.Generator().manual_seed(draw.seed + seed)
    return nn.Sequential(*(Layer(draw, generator) for _ in range(max(2, draw.stages))))


@functools.lru_cache(4096)
def sample(draw: Draw, index: int) -> dict[str, Tensor]:
    generator = torch.Generator().manual_seed(draw.seed * 1_000_003 + index)
    hidden, luck = torch.randn(TOKENS, WIDTH, generator=generator), torch.rand(2, generator=generator)
    labels = hidden.argmax(1)
    labels[2 + index % (TOKENS - 1) :] = IGNORED
    if "nan" in draw.odd and luck[0] < 0.02:
        hidden[0, 0] = torch.nan
    if "unlabelled" in draw.odd and luck[1] < 0.25:
        labels[:] = IGNORED
    return {"hidden": hidden, "index": torch.tensor(index), "labels": labels}


def batch(draw: Draw, indices: Iterable[int]) -> dict[str, Tensor]:
    samples = [sample(draw, index) for index in indices]
    return {name: torch.stack([one[name] for one in samples]) for name in samples[0]}


def microbatch(draw: Draw, step: int, number: int) -> dict[str, Tensor]:
    first = (step * MICROBATCHES + number) * ROWS
    return batch(draw, range(first, first + (1 if "single" in draw.odd and number % 2 else ROWS)))


def tokens(labels: Tensor) -> int:
    return int((labels != IGNORED).sum())


def summed_loss(output: dict[str, Tensor], labels: Tensor) -> Tensor:
    return nn.functional.cross_entropy(output["hidden"].float().flatten(0, 1), labels.flatten(), reduction="sum")


def autocast(draw: Draw) -> torch.autocast:
    return torch.autocast("cpu", getattr(torch, draw.autocast or "bfloat16"), enabled=bool(draw.autocast))


def first_rate(draw: Draw) -> float:
    return {"AdamW": 0.01, "SGD": 0.1, "RMSprop": 0.003}[draw.optimizer]


def schedule(update: int) -> float:
    return 1 / (1 + update / 5)


def new_optimizer(draw: Draw, model: nn.Module) -> torch.optim.Optimizer:
    # With a small epsilon, the rounding of a tiny gradient would decide a whole update.
    settings = {"momentum": 0.8} if draw.optimizer == "SGD" else {"eps": 1e-2}
    kind = getattr(torch.optim, draw.optimizer)
    optimizer: torch.optim.Optimizer = kind(model.parameters(), first_rate(draw), weight_decay=0.05, **settings)
    if draw.hook == "before":
        optimizer.register_step_pre_hook(_clamp_gradients)
    if draw.hook == "after":
        optimizer.register_step_post_hook(_shrink_weights)
    return optimizer


def new_outer(weights: Iterable[Tensor]) -> torch.optim.Optimizer:
    return torch.optim.SGD(weights, lr=OUTER_RATE, momentum=0.5, nesterov=True)


def flat(model: nn.Module) -> Tensor:
    return torch.cat([weight.detach().flatten() for weight in model.parameters()])


def _clamp_gradients(optimizer: torch.optim.Optimizer, *_: Any) -> None:
    for weight in optimizer.param_groups[0]["params"]:
        if weight.grad is not None:
            weight.grad.clamp_(-0.02, 0.02)


def _shrink_weights(optimizer: torch.optim.Optimizer, *_: Any) -> None:
    for weight in optimizer.param_groups[0]["params"]:
        weight.detach().mul_(0.99)
