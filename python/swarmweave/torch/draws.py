"""Values for new adapters that every trainer can repeat, so that the first one does not choose them."""

import collections
import hashlib
import math
import re
from collections.abc import Iterable

import numpy as np
import torch

from . import arithmetic
from .checkpoint import Tensors

# No values tell a draw from a trained matrix. These names do: PEFT's, and those of the other libraries for LoRA.
LORA = re.compile(r"\blora_((embedding_)?[ab]|down|up)\b", re.IGNORECASE)
# A smaller matrix does not show whether it was drawn.
LEAST_RANK, LEAST_LENGTH = 4, 16
# A value is the sum of so many uniform ones.
UNIFORM, NORMAL = 1, 12


def replaceable(trained: Tensors, *, surely: bool) -> dict[str, set[str]]:
    """Gives the random halves of LoRA's pairs, and their other halves. Those are zero, so any draw is the same model.

    Whoever redraws is more lenient than whoever must be `surely` right to insist on it.
    """
    named = {name: weight for name, weight in trained.items() if LORA.search(name)}
    matrices = {name: w for name, w in named.items() if w.dim() == 2 and w.element_size() > 1 and not w.is_meta}
    zeros = collections.defaultdict(set)
    for name in (name for name, weight in matrices.items() if not weight.any()):
        for sibling in _siblings(name):
            zeros[sibling, min(matrices[name].shape)].add(name)
    pairs = {name: {z for s in _siblings(name) for z in zeros[s, min(w.shape)]} for name, w in matrices.items()}
    return {name: others for name, others in pairs.items() if others and _looks_drawn(matrices[name], surely)}


def redraw(name: str, weight: torch.Tensor) -> None:
    """Keeps the size of the values, and whether they are uniform or normal."""
    values = _draw(name, weight, UNIFORM if _kurtosis(_rows(weight)) < 2.4 else NORMAL)
    weight.detach().copy_(values.float())


def is_redrawn(name: str, weight: torch.Tensor) -> bool:
    most = arithmetic.norm([weight]) * (1e-2 if weight.element_size() < 4 else 1e-6)
    return any((_draw(name, weight, terms) - weight.double()).norm() <= most for terms in (UNIFORM, NORMAL))


def _draw(name: str, like: torch.Tensor, terms: int) -> torch.Tensor:
    """It comes from a hash, since no generator of torch's gives the same numbers on every device and version."""
    words = np.frombuffer(hashlib.shake_128(name.encode()).digest(2 * terms * like.numel()), "<i2")
    values = torch.from_numpy((words.reshape(-1, terms) + 0.5).sum(axis=1)).view(like.shape)
    return values * (arithmetic.norm([like]) / arithmetic.norm([values]))


def _siblings(name: str) -> Iterable[tuple[str, ...]]:
    """Two names have one of these in common if they differ in one word, which is among the last three."""
    words = name.split(".")
    return [(*words[:index], "", *words[index + 1 :]) for index in range(len(words))][-3:]


def _looks_drawn(weight: torch.Tensor, surely: bool) -> bool:
    """What a script has built with care is left alone: orthogonal, sparse, lopsided or correlated rows."""
    rank, length = sorted(weight.shape)
    if rank < LEAST_RANK or length < max(LEAST_LENGTH, 2 * rank):
        return False
    rows, leeway = _rows(weight), 1 if surely else 2
    units = rows / rows.norm(dim=1, keepdim=True)
    overlap = (units @ units.T).triu(1).square().sum().item() * length / math.comb(rank, 2)  # a draw's is about 1
    lean = (rows.sum() / rows.norm()).abs().item()
    return 1e-2 / leeway**7 < overlap < 5 * leeway and lean < 5 * leeway and _kurtosis(rows) < 6 * leeway


def _rows(weight: torch.Tensor) -> torch.Tensor:
    values = weight.detach().cpu().double()
    return values if len(values) < values.shape[1] else values.T


def _kurtosis(values: torch.Tensor) -> float:
    return (values.pow(4).mean() / values.square().mean().square()).item()
