"""Gives a peer that has missed steps a copy of one worker's running statistics of layers that are not torch's norms.

Nothing is known of such a buffer: it may be a variance or an index. So no two members' values are ever mixed, and a
coded average is passed over. The worker may lie, so a copy only goes into states, and never into a running model.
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
# A larger value would count in the gradient's norm.
LARGEST = 2.0**40
# After this many batches of its own, a peer's statistics are taken to be as good as any.
MEMORY = 64
# An average rounds a value and its mark twice each, to 24 bits. A value of so many bits comes through that exactly.
BITS = 20


class Copies:
    """Each buffer travels as a mark, which says that the sender has moved it since its load, and then its values.

    The last step's lightest worker sends. A mark's average is the senders' share of the weight, so one below that of
    the two lightest workers proves that only one has sent.
    """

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
        self._copies: Tensors = {}
        self._moved: set[str] = set()  # by its own batches, since the load
        self._updated: set[str] = set()  # by updates, which every peer makes for itself
        self._missed, self._sends = 0, True

    def begin(self) -> None:
        """Follows a load."""
        self._seen, self._copies, self._missed, self._sends = self._own(), {}, 0, True
        self._moved, self._updated = set(), set()

    @contextlib.contextmanager
    def updating(self) -> Iterator[None]:
        """Surrounds an update, whose hooks may change buffers. A copy is from before that."""
        before = self._own()
        yield
        for name, value in self._own().items():
            if value != before.get(name):
                self._updated.add(name)
                if self._seen.get(name) == before.get(name):  # no batch has moved it
                    self._seen[name] = value
        if self._updated & self._copies.keys():
            self._copies = {}

    def to_average(self) -> torch.Tensor:
        """Buffers may belong together, as a sum and its count do. So it sends all that it has moved, or none."""
        values, seen, self._seen = torch.zeros(self.blocks * BLOCK, dtype=torch.float32), self._seen, self._own()
        moved = {name for name in seen if self._seen.get(name) != seen[name]}
        self._moved |= moved
        if not moved or self._missed > MOST_MISSED:
            return values
        self._copies = {}  # its own are newer
        if self._sends:
            places, buffers = self._places(values), self._buffers()
            if self._moved <= (places.keys() & buffers.keys()) - self._updated:
                own = {name: buffers[name].detach().cpu().double().flatten() for name in self._moved}
                if all(len(value) + 1 == len(places[name]) and _fits(value) for name, value in own.items()):
                    for name, value in own.items():
                        places[name][0], places[name][1:] = 1, _rounded(value)
        return values

    def follow(self, average: torch.Tensor, receipt: Receipt, own_id: str, *, is_idle: bool) -> None:
        """Takes a step's average, which must not have been coded. An excerpt does not show who is lightest."""
        workers = [] if receipt.excerpt else sorted((m.weight, m.id) for m in receipt.listed if m.weight > 0)
        self._sends = workers[0][1] == own_id if workers else not receipt.excerpt
        marked = {name: place for name, place in self._places(average).items() if place[0] != 0}
        self._missed = min(MEMORY, self._missed + bool(workers)) if is_idle else max(0, self._missed - 1)
        if workers and len(marks := {place[0].item() for place in marked.values()}) == 1:
            second = workers[1][0] if len(workers) > 1 else workers[0][0]
            is_of_one = 0 < marks.pop() * receipt.weight < (workers[0][0] + second) * (1 - 2.0**-BITS)
            copies = {name: _rounded(place[1:] / place[0]) for name, place in marked.items()}
            if is_of_one and all(copy.abs().le(LARGEST).all() for copy in copies.values()):
                self._copies = copies

    def to_save(self, *, is_idle: bool) -> dict[torch.Tensor, torch.Tensor]:
        """What a state has in the place of outdated buffers."""
        outdated = self._copies.keys() if is_idle else self._moved if self._missed > MOST_MISSED else set()
        buffers = self._buffers() if outdated else {}
        copies = {buffers[name]: self._copies[name] for name in self._copies.keys() & outdated & buffers.keys()}
        cast = {b: copy.to(b.dtype) for b, copy in copies.items()}
        if all(copy.numel() == b.numel() and copy.isfinite().all() for b, copy in cast.items()):
            return {b: copy.view(b.shape) for b, copy in cast.items()}
        return {}

    def _places(self, values: torch.Tensor) -> Tensors:
        sizes = list(self._sizes.values())
        return dict(zip(self._sizes, values[: sum(sizes)].split(sizes), strict=True))

    def _own(self) -> dict[str, bytes]:
        return {name: bytes(raw_bytes(buffer)) for name, buffer in self._buffers().items()} if self._sizes else {}


def _rounded(values: torch.Tensor) -> torch.Tensor:
    """Takes float64, which has 53 bits."""
    last = 1 << (53 - BITS)
    return (values.view(torch.int64) + last // 2).bitwise_and(-last).view(torch.float64)


def _fits(values: torch.Tensor) -> bool:
    """Whole numbers travel exactly or not at all."""
    return bool(values.abs().le(LARGEST).all()) and (_rounded(values).equal(values) or not values.round().equal(values))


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
