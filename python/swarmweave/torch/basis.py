"""The weights that one step's microbatches are computed on."""

import contextlib
import copy
import threading
from collections.abc import Iterator
from typing import Any

import torch

from ..errors import Error
from . import lookahead
from .part import Part
from .passes import Passes, gradients_aside
from .residuals import Residuals
from .seal import fingerprint


def check_copyable(part: Part) -> None:
    """Only what a module holds can be replaced by a step's copy."""
    held = set(part.module.parameters())
    for name, weight in part.parameters().items():
        if weight not in held:
            raise Error(f'with overlap, "{name}" must be a parameter of the stage\'s module: register it there')


class Basis:
    """Without overlap they are the part's own. With it they are copies, which outlast the part's next update."""

    def __init__(self, part: Part, residuals: Residuals) -> None:
        self._part, self._computing, own = part, threading.Lock(), part.parameters().values()
        self._residuals = residuals
        self._copies = {weight: _copy(weight) for weight in own if part.overlaps}
        self.trained = [self._copies.get(weight, weight) for weight in own]
        # A hook of the optimizer may change these buffers in the update that comes amid this step.
        copies = self._copies | {buffer: buffer.clone() for buffer in part.updated_buffers().values() if part.overlaps}
        weights = part.weights() if part.overlaps else {}
        self._stand_ins = {name: copies[w] if w in copies else _alias(w) for name, w in weights.items()}
        self._slots: list[tuple[dict[str, Any], str]] = []
        self._aside: list[torch.Tensor] = []
        self.serve(part)
        with self.in_place():
            self._fingerprint = fingerprint(self.weights())

    def share_of(self, passes: Passes) -> lookahead.Share:
        """The sum of the passes so far on these copies, by the part's own weights."""
        sums = passes.sums()
        return lookahead.Share(
            {own: sums[other] for own, other in self._copies.items() if other in sums}, passes.weight
        )

    def look_ahead(self, *shares: lookahead.Share) -> None:
        """Guesses the updates of the steps before. Weights that have changed stay to be found."""
        with self.in_place():
            weights = self.weights()
        if self.is_intact(weights):
            sent = [lookahead.Share(dict(sums), weight) for sums, weight in shares]
            for share in sent:
                self._residuals.foresee(self._part, *share)
            lookahead.move_on(self._part, self._copies, *sent)
            self._fingerprint = fingerprint(weights)

    def serve(self, part: Part) -> None:
        """Has the copies stand in for this part's weights too. A load makes a new one, and the loss may read that."""
        if not part.overlaps:
            return
        others = {weight: self._stand_ins[name] for name, weight in part.weights().items()}
        self._copies |= {weight: others[weight] for weight in part.parameters().values()}
        tables: list[Any] = [table for owner in part.module.modules() for table in (owner._parameters, owner._buffers)]
        slots = [(table, name) for table in tables for name, weight in table.items() if weight in others]
        self._slots += slots
        self._aside += [others[table[name]] for table, name in slots]

    @contextlib.contextmanager
    def in_place(self) -> Iterator[None]:
        """Surrounds a pass, in which the module has these weights."""
        own = [table[name] for table, name in self._slots]
        with self._computing, gradients_aside(self._copies):
            try:
                self._put(self._aside)
                yield
                self._aside = [table[name] for table, name in self._slots]
            finally:
                self._put(own)
            if strays := {weight for weight in self._copies if weight.grad is not None}:
                name = next(name for name, weight in self._part.parameters().items() if weight in strays)
                raise Error(f'with overlap, take "{name}" from its module in each pass, and keep no reference to it')

    def _put(self, weights: list[torch.Tensor]) -> None:
        for (table, name), weight in zip(self._slots, weights, strict=True):
            table[name] = weight

    def weights(self) -> list[torch.Tensor]:
        """Lists all that a pass computes with and must not change. Call it in place."""
        others = {*self._part.statistics(), *self._copies}
        return [weight for weight in self._part.weights().values() if weight not in others]

    def is_intact(self, weights: list[torch.Tensor]) -> bool:
        """Reads every weight, in any thread. A pass may change one and put it back, so look again between passes."""
        if fingerprint(weights) == self._fingerprint:
            return True
        with self._computing:
            if weights[0].is_cuda:
                torch.cuda.synchronize(weights[0].device)
            return fingerprint(weights) == self._fingerprint

    def hand_over(self) -> None:
        """Gives the part the copies' gradients."""
        for weight, other in self._copies.items():
            weight.grad = other.grad

    def take_back(self) -> None:
        for weight in self._copies:
            weight.grad = None

    def release(self) -> None:
        self._copies, self._stand_ins, self.trained, self._slots, self._aside = {}, {}, [], [], []


def _copy(weight: torch.Tensor) -> torch.Tensor:
    other: torch.Tensor = copy.deepcopy(weight)
    other.grad = None
    take_hooks(other, weight)
    return other


def take_hooks(other: torch.Tensor, weight: torch.Tensor) -> None:
    """Gives a weight's stand-in its attributes, and the hooks on its gradient."""
    vars(other).update(vars(weight))
    for hook in (weight._backward_hooks or {}).values():
        other.register_hook(hook)
    for hook in (weight._post_accumulate_grad_hooks or {}).values():
        other.register_post_accumulate_grad_hook(hook)


def _alias(weight: torch.Tensor) -> torch.Tensor:
    """Shares its memory, but not its version. A replay loads the same values again, and autograd would object."""
    if type(weight) not in (torch.Tensor, torch.nn.Parameter):
        return weight
    is_parameter = isinstance(weight, torch.nn.Parameter)
    other = torch.nn.Parameter(weight.data, weight.requires_grad) if is_parameter else weight.data
    vars(other).update(vars(weight))
    return other
