"""How large the values are that a neighbour has sent, as the guard is told it."""

import math
from typing import NamedTuple

import torch

from . import masks
from .activations import Tensors


class _Spread(NamedTuple):
    name: str
    values: int
    total: float
    least: float = 0
    most: float = 0

    def is_like_a_mask(self) -> bool:
        return self.most == 0 or masks.hides(self.least, self.most)


def of(tensors: Tensors) -> float:
    """The mean magnitude, without what is added to attention scores. That has any size, and would hide the rest's."""
    if not tensors:
        return 0
    measures = torch.stack([_measure(x.float(), len(tensors) > 1) for x in tensors.values()]).tolist()
    found = [_Spread(name, x.numel(), *each) for (name, x), each in zip(tensors.items(), measures, strict=True)]
    if not all(spread.most < math.inf for spread in found):
        return math.inf
    found = [spread for spread in found if not masks.NAMES.search(spread.name)] or found
    found = [spread for spread in found if "hidden" in spread.name or not spread.is_like_a_mask()] or found
    return sum(spread.total for spread in found) / sum(spread.values for spread in found)


def _measure(tensor: torch.Tensor, with_extremes: bool) -> torch.Tensor:
    total = torch.linalg.vector_norm(torch.atleast_1d(tensor), 1, -1).sum()
    return torch.stack([total, *(torch.aminmax(tensor) if with_extremes else ())])
