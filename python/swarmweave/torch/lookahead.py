"""A guess at the weights that a round will bring, on which a peer computes while that round is under way."""

import contextlib
import functools
import itertools
import threading
from collections.abc import Callable
from typing import NamedTuple

import torch

from . import arithmetic, checkpoint, factor
from .joined import hooks_of, is_vetted
from .part import Part
from .passes import seeded
from .rehearsal import twin, twin_on, unread_rates
from .seal import fingerprint
from .twice import undo_of_step
from .undo import note_draws

# A pipeline takes the last update under way so many times, and any before it once. Once would only make up for the
# delay: journal/170-the-look-ahead.md.
REACH = 2
BUCKETS = 4

Copies = dict[torch.Tensor, torch.Tensor]


class Share(NamedTuple):
    """What a replica knows of a step under way: the sum of its own gradients, and their weight."""

    sums: Copies
    weight: float


@torch.no_grad()
def move_on(part: Part, copies: Copies, *shares: Share) -> None:
    """Moves copies of the weights by the updates that this replica's own `shares` would give, the oldest first.

    The replicas' guesses differ, but their mean is near the true updates. With no microbatch, momentum moves them.
    """
    trained, reaches = part.parameters().values(), [*[1] * (len(shares) - 1), REACH]
    owns = [Share({w: sums[w] for w in trained if w in sums and total}, total) for sums, total in shares]
    if part.hooks() and _needs_hooks(part):
        _move_on_with_hooks(part, copies, owns, reaches)
        return
    most = part.max_grad_norm
    clipped = [Share(sums, max(total, arithmetic.norm(sums.values()) / most if most else 0)) for sums, total in owns]
    optimizer, weights = part.optimizer, checkpoint.parameters_of(part.optimizer)
    stand_ins = {id(weight): copies.get(weight, weight) for weight in weights}
    # torch's own update each weight by itself, so only a part of their state needs to be copied at a time.
    count = BUCKETS if is_vetted(optimizer) else 1
    with seeded(part.updates, weights[0].device), arithmetic.updating(weights):
        for bucket in (weights[first::count] for first in range(count)):
            held = {weight: copies[weight] for weight in bucket if weight in copies}
            if any(optimizer.state.get(weight) or weight in own.sums for weight in held for own in owns):
                guesser = twin_on(optimizer, dict(stand_ins), set(bucket))
                for own, reach in zip(clipped, reaches, strict=True):
                    _step_copies(guesser, held, own, reach * part.learning_rate_factor)
                del guesser


def _step_copies(guesser: torch.optim.Optimizer, copies: Copies, own: Share, reach: float) -> None:
    moved = {weight: copy for weight, copy in copies.items() if weight in own.sums or guesser.state.get(copy)}
    before = [copy.clone() for copy in moved.values()]
    for weight, copy in moved.items():
        copy.grad = _mean(own, weight)
    if moved:
        with arithmetic.common_betas(guesser):
            guesser.step()
    for copy, old in zip(moved.values(), before, strict=True):
        copy.sub_(old).nan_to_num_(0, 0, 0).mul_(reach).add_(old)
        copy.grad = None


def _mean(own: Share, weight: torch.Tensor) -> torch.Tensor:
    mean = torch.zeros_like(weight)
    return torch.div(own.sums[weight], own.weight, out=mean) if weight in own.sums else mean


def _needs_hooks(part: Part) -> bool:
    """Until an update has been made, nothing shows whether a hook only watches. One before the step seldom does."""
    return part.needs_hooks_or_draws or any(hooks_of(part.optimizer)[::2])


def _move_on_with_hooks(part: Part, copies: Copies, owns: list[Share], reaches: list[int]) -> None:
    weights = list(part.parameters().values())

    def step(own: Share) -> None:
        for weight in weights:
            weight.grad = _mean(own, weight) if weight in own.sums or part.optimizer.state.get(weight) else None
        part.step_optimizer(part.learning_rate_factor)

    with seeded(part.updates, weights[0].device):
        guesses = _weights_after(part, weights, *(functools.partial(step, own) for own in owns))
    for (olds, news), reach in zip(itertools.pairwise([weights, *guesses]), reaches, strict=True):
        for weight, old, new in zip(weights, olds, news, strict=True):
            copies[weight].add_((new - old).nan_to_num_(0, 0, 0), alpha=reach)


class Lookahead:
    """Moves the weights by the step that this peer's own gradient would give. Nothing else of the state changes.

    On the old weights, the next gradient would find the same way again, and the two steps would overshoot together.
    """

    @torch.no_grad()
    def __init__(self, part: Part) -> None:
        self._weights = list(part.parameters().values())
        self._others = [weight.clone() for weight in self._weights]
        if not part.guesser and _needs_hooks(part):
            step = functools.partial(part.step_optimizer, part.learning_rate_factor)
            swap(self._weights, _weights_after(part, self._weights, step)[0])
        else:
            part.clip()
            guesser = part.guesser or twin(part.optimizer)
            unread = () if part.guesser else unread_rates(part)
            with factor.applied(guesser, part.learning_rate_factor, unread), arithmetic.updating(self._weights):
                guesser.step()
        if not all(weight.isfinite().all() for weight in self._weights):  # or every later gradient would be NaN too
            for weight, old in zip(self._weights, self._others, strict=True):
                weight.copy_(old)
        self._guess = fingerprint(self._weights)
        self._is_in_place, self._lock = True, threading.RLock()

    def swap(self) -> None:
        """Puts the run's weights in the guess's place, or the other way round."""
        with self._lock:
            swap(self._weights, self._others)
            self._is_in_place = not self._is_in_place

    def withdraw(self) -> None:
        """Makes the run's weights the guess. Any thread may call it, if all that is computed meanwhile is dropped."""
        with self._lock:
            guess, true = (self._weights, self._others) if self._is_in_place else (self._others, self._weights)
            if fingerprint(guess) == self._guess:
                for weight, old in zip(guess, true, strict=True):
                    weight.data.copy_(old.data)  # unseen by autograd, or a pass under way would fail
                self._guess = fingerprint(guess)

    def end(self) -> None:
        """Puts the run's weights back. A change that the training loop has made is left for the seal to find."""
        with self._lock:
            if fingerprint(self._weights) == self._guess:
                self.swap()
            self._weights = self._others = []


def _weights_after(part: Part, weights: list[torch.Tensor], *steps: Callable[[], None]) -> list[list[torch.Tensor]]:
    """Hooks know the real optimizer and model, so no copy can take their steps. They are taken, and undone."""
    undo, undo_draws = undo_of_step(part), note_draws({weight.device for weight in weights})
    with part.reading, contextlib.ExitStack() as afterwards:
        afterwards.callback(undo)
        afterwards.callback(undo_draws)
        afterwards.callback(setattr, part, "arithmetic", part.arithmetic)
        found = []
        for step in steps:
            with undo.noting_writes():
                step()
            found.append([weight.clone() for weight in weights])
        return found


@torch.no_grad()
def swap(weights: list[torch.Tensor], others: list[torch.Tensor]) -> None:
    for weight, other in zip(weights, others, strict=True):
        held = weight.clone()
        weight.copy_(other)
        other.copy_(held)
    torch.clear_autocast_cache()
