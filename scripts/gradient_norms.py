"""Measures how far honest gradient norms stray from their stage's, which the default rule must allow (journal 44).

Run it from the repository's root with `PYTHONPATH=examples .venv/bin/python scripts/gradient_norms.py`.
"""

import statistics
from collections.abc import Callable

import torch
from torch import Tensor, nn

import language_model

Loss = Callable[[int, int, int], Tensor]  # of a batch's size, a step and a peer
BATCHES = (1, 1, 2, 4, 16, 32)


def measure(name: str, model: nn.Module, loss: Loss, optimizer: torch.optim.Optimizer, steps: int) -> None:
    """Prints the largest norm of the run, as a multiple of each candidate for the usual norm."""
    worst = dict.fromkeys(("smallest", "median", "last median", "peak median", "peak median of a pair"), 0.0)
    last = peak = pair_peak = 0.0
    parameters = list(model.parameters())
    for step in range(steps):
        gradients = [torch.autograd.grad(loss(size, step, peer), parameters) for peer, size in enumerate(BATCHES)]
        norms = [torch.cat([g.flatten() for g in gradient]).double().norm().item() for gradient in gradients]
        median = statistics.median_low([norm for norm in norms if norm > 0] or [last])
        pair = min(norms[0], norms[-1])
        usual = (min(norm or median for norm in norms), median, max(median, last), max(median, peak))
        ratios = [max(norms) / norm for norm in usual] + [max(norms[0], norms[-1]) / max(pair, pair_peak)]
        worst = {key: max(was, ratio) for (key, was), ratio in zip(worst.items(), ratios, strict=True)}
        last = median
        peak = max(peak, min(median, 2 * peak)) or median
        pair_peak = max(pair_peak, min(pair, 2 * pair_peak)) or pair
        for parameter, parts in zip(parameters, zip(*gradients, strict=True), strict=True):
            parameter.grad = torch.stack([n * g for n, g in zip(BATCHES, parts, strict=True)]).sum(0) / sum(BATCHES)
        optimizer.step()
    print(name, {key: f"{ratio:.3g}" for key, ratio in worst.items()}, flush=True)


def transformer(rate: float, *, junk: bool = False) -> None:
    model = language_model.build()

    def loss(size: int, step: int, peer: int) -> Tensor:
        inputs, labels = language_model.batch(size, step, peer)
        if junk and peer == 0 and step % 20 == 19:  # a document of one repeated byte
            inputs = labels = torch.full_like(inputs, step % 256)
        return language_model.loss(model(inputs), labels)

    measure(f"transformer, rate {rate}, junk {junk}", model, loss, torch.optim.AdamW(model.parameters(), rate), 400)


def classifier() -> None:
    """It learns its data by heart, so that most gradients all but vanish."""
    torch.manual_seed(0)
    points = torch.randn(512, 16)
    labels = (points[:, 0] * points[:, 1] > 0).long()
    model = nn.Sequential(nn.Linear(16, 64), nn.ReLU(), nn.Linear(64, 2))

    def loss(size: int, _step: int, _peer: int) -> Tensor:
        chosen = torch.randint(len(points), (size,))
        return nn.functional.cross_entropy(model(points[chosen]), labels[chosen])

    measure("classifier", model, loss, torch.optim.AdamW(model.parameters(), 0.03), 3000)


if __name__ == "__main__":
    classifier()
    transformer(3e-3)
    transformer(3e-3, junk=True)
    transformer(0.1)
