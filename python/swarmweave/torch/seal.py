"""Notices any change to a replica's state that no update made. Nothing rounds between updates, so this is exact."""

import contextlib
import itertools
from collections.abc import Iterator, Mapping
from functools import cached_property

import torch

from ..errors import Error
from ..messages import Json
from . import sketch, twice
from .fingerprint import fingerprint as fingerprint
from .fingerprint import hashed, sums
from .part import Part

FROZEN, TRAINED = "a frozen weight or a buffer", "a weight or the optimizer's state"
# Frozen weights may be a hundred times the rest, so a step reads only one of these, which each cross every tensor.
STRIPES = [slice(first, None, 16) for first in range(16)]
WEIGHTS = slice(0, None, 2)  # of what `twice.state_of` lists


class Seal:
    """Fingerprints of a part's state: what is frozen as it was loaded, and the rest as the last update left it."""

    def __init__(self, part: Part) -> None:
        self._part, frozen = part, part.frozen()
        self._frozen = fingerprint(frozen)
        self._shapes = {name: buffer.shape for name, buffer in part.buffers().items()}
        self._stripes = itertools.cycle([(rows, fingerprint(frozen, rows)) for rows in STRIPES])
        self._renew()

    @contextlib.contextmanager
    def updating(self) -> Iterator[None]:
        """Follows an update, and counts it if it was skipped, which would otherwise look like rounding.

        One that writes the same values again is not skipped: on another processor it may have changed a last bit.
        """
        weights, before = self._kinds["weights"], self.buckets[WEIGHTS]
        versions = [weight._version for weight in weights]
        yield
        self._renew()
        written = versions != [weight._version for weight in weights] or _may_write_unseen(self._part.optimizer)
        if self.buckets[WEIGHTS] == before and not written:
            self._part.idle_updates += 1

    def _renew(self) -> None:
        self._kinds = sketch.kinds(self._part)
        self._state, self._buffers = self._list_state(), self._of_buffers()
        *self.buckets, self._rates = hashed(map(sums, [*self._state, self._kinds["lr"]]))
        self.__dict__.pop("sketch", None)

    def _list_state(self) -> list[twice.Bucket]:
        return twice.state_of(self._part, twice.buckets(self._part))

    @cached_property
    def sketch(self) -> list[Json]:
        """Shows the state to the other replicas. It holds for as long as the seal does."""
        exact = f"frozen, {idle} idle updates" if (idle := self._part.idle_updates) else "frozen"
        return [*sketch.of(self._kinds, self._part.arithmetic), sketch.exact(exact, self._frozen)]

    def check_step(self, *, is_wary: bool = False) -> str | None:
        """Says what has changed, before a gradient counts. Unless wary, it may take 16 calls to find frozen values."""
        self._decline_reshaped_buffers()
        rows, expected = next(self._stripes)
        frozen = self._part.frozen()
        if fingerprint(frozen, rows) != expected or (is_wary and fingerprint(frozen) != self._frozen):
            return FROZEN
        kinds, state = sketch.kinds(self._part), self._list_state()
        if hashed(map(sums, [*state, kinds["lr"]])) != [*self.buckets, self._rates]:
            return TRAINED
        self._kinds, self._state = kinds, state  # the same values, but perhaps on another device
        self._decline_moved_buffers()
        return None

    def check_output(self) -> str | None:
        """Reads all that a pass computes with, before another stage is given what it has computed."""
        self._decline_reshaped_buffers()
        if fingerprint(self._part.frozen()) != self._frozen:
            return FROZEN
        if hashed(map(sums, self._list_state()[WEIGHTS])) != self.buckets[WEIGHTS]:
            return TRAINED
        self._decline_moved_buffers()
        return None

    def _decline_reshaped_buffers(self) -> None:
        for name, buffer in self._part.buffers().items():
            if buffer.shape != (shape := self._shapes.get(name, buffer.shape)):
                raise Error(
                    f'the buffer "{name}" has changed its shape from {list(shape)} to {list(buffer.shape)}, which no '
                    "other peer can follow. Keep the inputs within its size. Or, in a new run, give it its largest "
                    "size from the start, or persistent=False"
                )

    def _decline_moved_buffers(self) -> None:
        """Follows a check of the weights, since a load of old ones changes buffers too, and can be mended."""
        if moved := self._of_buffers().items() - self._buffers.items():
            name = min(moved)[0]
            layer, _, own = name.rpartition(".")
            raise Error(
                f'the buffer "{name}" changes outside the optimizer\'s step, so it would differ from peer to peer, and '
                "be stale in a checkpoint. Use one of torch's norm layers, freeze its layer, or change it in a hook of "
                "the optimizer. Or leave it out of the run's state, which takes a new run: "
                f'layer = model.get_submodule("{layer}"); layer.register_buffer("{own}", layer.{own}, persistent=False)'
            )

    def _of_buffers(self) -> dict[str, bytes]:
        buffers = self._part.updated_buffers()
        return dict(zip(buffers, hashed(sums([buffer]) for buffer in buffers.values()), strict=True))

    def check_save(self) -> str | None:
        """Reads what `check_step` does not, before others can be given it."""
        self._decline_reshaped_buffers()
        if fingerprint(self._part.frozen()) != self._frozen:
            return FROZEN
        if self._part.has_spoilt_statistics():
            return "a running statistic, which is now NaN,"
        return None

    def tensors(self) -> Iterator[torch.Tensor]:
        """The trained weights, and the optimizer's state."""
        return itertools.chain.from_iterable(self._state)

    def holds_for(self, copies: Mapping[torch.Tensor, torch.Tensor], frozen: list[torch.Tensor]) -> bool:
        """Checks the state, with copies in some weights' places. It reads only tensors, so any thread may call it."""
        found = hashed(sums(copies.get(tensor, tensor) for tensor in tensors) for tensors in [*self._state, frozen])
        return found == [*self.buckets, self._frozen]


def _may_write_unseen(optimizer: torch.optim.Optimizer) -> bool:
    """A fused kernel raises no tensor's version."""
    return any(g.get("fused") and any(p.grad is not None for p in g["params"]) for g in optimizer.param_groups)
