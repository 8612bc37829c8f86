"""Gives a peer that has missed steps the members' mean of the running statistics of layers that are not torch's norms.

Nothing is known of such a buffer, so nothing is estimated: a coded average, which could make a variance negative, is
passed over. Any member can mislead the mean, so it only goes into states, and never into a running model.
"""

import math
from collections.abc import Callable

import torch

from .checkpoint import Tensors
from .norms import BLOCK, MOST_MISSED

# More values than this, or than this share of the trained ones if that is more, are tables. They would slow each round.
MOST_VALUES, MOST_SHARE = 2**16, 1 / 16
# A larger value would count in the gradient's norm.
LARGEST = 2.0**40
# After this many batches of its own, a peer's statistics are taken to be as good as any.
MEMORY = 64


class Means:
    """Each buffer travels as a mark, which says that this member has moved it, and then its values."""

    def __init__(self, buffers: Callable[[], Tensors], trained_values: int) -> None:
        """It asks for the buffers each time, since a cast or a layer may put new tensors in their place."""
        self._buffers = buffers
        # A sum and its count belong together, so a layer with an integer gets no means.
        counting = {_layer(name) for name, buffer in buffers().items() if not buffer.is_floating_point()}
        self._sizes = {
            name: 1 + buffer.numel()
            for name, buffer in buffers().items()
            if _has_mean(name, buffer) and _layer(name) not in counting
        }
        if sum(self._sizes.values()) > max(MOST_VALUES, MOST_SHARE * trained_values):
            self._sizes = {}
        self.blocks = math.ceil(sum(self._sizes.values()) / BLOCK)
        self._seen: Tensors = {}
        self._means: Tensors = {}
        self._moved: set[str] = set()  # by its own batches, since the load
        self._missed = 0

    def begin(self) -> None:
        """Follows a load."""
        self._seen, self._means, self._moved, self._missed = self._own(), {}, set(), 0

    def to_average(self) -> torch.Tensor:
        values, seen, self._seen = torch.zeros(self.blocks * BLOCK, dtype=torch.float32), self._seen, self._own()
        for name, place in self._places(values).items():
            own = self._seen[name]
            if name in seen and not own.equal(seen[name]) and own.abs().le(LARGEST).all() and len(own) < len(place):
                place[0], place[1 : 1 + len(own)] = 1, own
                self._moved.add(name)
                self._means.pop(name, None)
        return values

    def follow(self, average: torch.Tensor, *, is_idle: bool) -> None:
        """Takes a step's average, which must not have been coded."""
        marked = {name: place[1:] / place[0] for name, place in self._places(average).items() if 0 < place[0] < 2}
        self._means |= {name: mean for name, mean in marked.items() if mean.abs().le(2 * LARGEST).all()}
        self._missed = min(MEMORY, self._missed + bool(marked)) if is_idle else max(0, self._missed - 1)

    def to_save(self, *, is_idle: bool) -> dict[torch.Tensor, torch.Tensor]:
        """What a state has in the place of outdated buffers."""
        outdated = self._means.keys() if is_idle else self._moved if self._missed > MOST_MISSED else set()
        buffers = self._buffers() if outdated else {}
        means = {buffers[name]: self._means[name] for name in self._means.keys() & outdated & buffers.keys()}
        cast = {b: mean.to(b.dtype) for b, mean in means.items()}
        return {
            b: mean.view(b.shape) for b, mean in cast.items() if mean.numel() == b.numel() and mean.isfinite().all()
        }

    def _places(self, values: torch.Tensor) -> Tensors:
        sizes = list(self._sizes.values())
        return dict(zip(self._sizes, values[: sum(sizes)].split(sizes), strict=True))

    def _own(self) -> Tensors:
        buffers = self._buffers() if self._sizes else {}
        return {
            name: buffers.get(name, torch.zeros(0)).detach().cpu().double().flatten().clone() for name in self._sizes
        }


def _layer(name: str) -> str:
    return name.rpartition(".")[0]


def _has_mean(name: str, buffer: torch.Tensor) -> bool:
    """An integer may be an index. What is named as a weight or a bias must be alike in all states."""
    return (
        buffer.is_floating_point()
        and buffer.element_size() > 1
        and buffer.numel() > 0
        and buffer.layout == torch.strided
        and not name.endswith(("weight", "bias"))
    )
