"""Gives a peer that has missed steps a copy of a lone worker's running statistics of layers that are not torch's norms.

Nothing is known of such a buffer: it may be an index, or a sum that belongs to another. So a copy is of all of them,
exactly, or there is none. The worker may lie, so a copy only goes into states, and never into a running model.
"""

import contextlib
import math
from collections.abc import Callable, Iterator

import torch

from ..messages import Receipt
from .checkpoint import Tensors, raw_bytes
from .norms import BLOCK, MOST_MISSED

# More values than this, or than this share of the trained ones if that is more, are tables. They would slow each round.
MOST_VALUES, MOST_SHARE = 2**16, 1 / 16
# A larger value would count in the gradient's norm, and a smaller one would lose bits on the way.
LARGEST, SMALLEST = 2.0**40, 2.0**-66
# After this many batches of its own, a peer's statistics are taken to be as good as any.
MEMORY = 64


class Copies:
    """Each buffer travels as a mark, and then its values. Only the average of one worker's is not rounded."""

    def __init__(self, buffers: Callable[[], Tensors], trained_values: int) -> None:
        """It asks for the buffers each time, since a cast or a layer may put new tensors in their place."""
        self._buffers = buffers
        # The room is part of a run's recipe, so this choice must stay as it is.
        counting = {_layer(name) for name, buffer in buffers().items() if not buffer.is_floating_point()}
        self._sizes = {
            name: 1 + buffer.numel()
            for name, buffer in buffers().items()
            if _can_travel(name, buffer) and _layer(name) not in counting
        }
        if sum(self._sizes.values()) > max(MOST_VALUES, MOST_SHARE * trained_values):
            self._sizes = {}
        self.blocks = math.ceil(sum(self._sizes.values()) / BLOCK)
        self._seen: dict[str, bytes] = {}
        self._copy: Tensors = {}
        self._missed, self._is_alone, self._has_moved, self._is_hooked = 0, False, False, False

    def begin(self) -> None:
        """Follows a load."""
        self._seen, self._copy = self._own(), {}
        self._missed, self._is_alone, self._has_moved = 0, False, False

    @contextlib.contextmanager
    def updating(self) -> Iterator[None]:
        """Surrounds an update. If its hooks change buffers, a copy is of no use, as it is from before that."""
        before = self._own()
        yield
        if self._own() != before:
            self._is_hooked, self._copy = True, {}

    def to_average(self) -> torch.Tensor:
        values, seen, self._seen = torch.zeros(self.blocks * BLOCK, dtype=torch.float32), self._seen, self._own()
        self._has_moved |= self._seen != seen
        if self._seen == seen or self._missed > MOST_MISSED:
            return values
        self._copy = {}  # its own are newer
        if self._is_alone and not self._is_hooked:
            own = {name: buffer.detach().cpu().float().flatten() for name, buffer in self._buffers().items()}
            if {name: 1 + len(value) for name, value in own.items()} == self._sizes and all(map(_fits, own.values())):
                for name, place in self._places(values).items():
                    place[0], place[1:] = 1, own[name]
        return values

    def follow(self, average: torch.Tensor, receipt: Receipt, own_id: str, *, is_idle: bool) -> None:
        """Takes a step's average, which must not have been coded."""
        workers = [member.id for member in receipt.listed if member.weight > 0]
        is_of_one = len(workers) == 1 and not receipt.excerpt
        self._is_alone = is_of_one and workers == [own_id]
        self._missed = min(MEMORY, self._missed + bool(workers)) if is_idle else max(0, self._missed - 1)
        places = self._places(average)
        if is_of_one and not self._is_hooked and all(place[0] == 1 and _fits(place) for place in places.values()):
            self._copy = {name: place[1:].float() for name, place in places.items()}

    def to_save(self, *, is_idle: bool) -> dict[torch.Tensor, torch.Tensor]:
        """What a state has in the place of outdated buffers."""
        is_outdated = is_idle or (self._has_moved and self._missed > MOST_MISSED)
        if not (is_outdated and self._copy) or (buffers := self._buffers()).keys() != self._copy.keys():
            return {}
        saved = {}
        for name, buffer in buffers.items():
            if (copy := self._copy[name]).equal(buffer.detach().cpu().float().flatten()):
                continue
            if (
                buffer.element_size() > 4
                or len(copy) != buffer.numel()
                or not copy.to(buffer.dtype).float().equal(copy)
            ):
                return {}  # it has not come exactly
            saved[buffer] = copy.to(buffer.dtype).view(buffer.shape)
        return saved

    def _places(self, values: torch.Tensor) -> Tensors:
        sizes = list(self._sizes.values())
        return dict(zip(self._sizes, values[: sum(sizes)].split(sizes), strict=True))

    def _own(self) -> dict[str, bytes]:
        return {name: bytes(raw_bytes(buffer)) for name, buffer in self._buffers().items()} if self._sizes else {}


def _fits(values: torch.Tensor) -> bool:
    sizes = values.abs()
    return bool((sizes.eq(0) | (sizes.ge(SMALLEST) & sizes.le(LARGEST))).all())


def _layer(name: str) -> str:
    return name.rpartition(".")[0]


def _can_travel(name: str, buffer: torch.Tensor) -> bool:
    """What is named as a weight or a bias must be alike in all states."""
    return (
        buffer.is_floating_point()
        and buffer.element_size() > 1
        and buffer.numel() > 0
        and buffer.layout == torch.strided
        and not name.endswith(("weight", "bias"))
    )
