"""A guess at the weights that a round will bring, on which a peer computes while that round is under way."""

import contextlib
import functools
import threading
from collections.abc import Callable

import torch

from . import arithmetic, checkpoint, factor
from .joined import hooks_of, is_vetted
from .part import Part
from .passes import seeded
from .rehearsal import twin, twin_on, unread_rates
from .seal import fingerprint
from .twice import undo_of_step
from .undo import note_draws

# A pipeline looks so many updates ahead. One would only make up for the delay: journal/170-the-look-ahead.md.
REACH = 2
BUCKETS = 4

Copies = dict[torch.Tensor, torch.Tensor]


@torch.no_grad()
def move_on(part: Part, copies: Copies, sums: Copies, total_weight: float) -> None:
    """Moves copies of the weights by the update that this replica's own `sums` of gradients would give.

    The replicas' guesses differ, but their mean is near the true update. With no microbatch, momentum alone moves them.
    """
    own = {weight: sums[weight] for weight in part.parameters().values() if weight in sums and total_weight}
    if part.hooks() and _needs_hooks(part):
        _move_on_with_hooks(part, copies, own, total_weight)
        return
    divisor = max(total_weight, arithmetic.norm(own.values()) / part.max_grad_norm if part.max_grad_norm else 0)
    optimizer, weights = part.optimizer, checkpoint.parameters_of(part.optimizer)
    # torch's own update each weight by itself, so only a part of their state needs to be copied at a time.
    count = BUCKETS if is_vetted(optimizer) else 1
    with seeded(part.updates, weights[0].device), arithmetic.updating(weights):
        for bucket in (weights[first::count] for first in range(count)):
            moved = {w: copies[w] for w in bucket if w in copies and (w in own or optimizer.state.get(w))}
            before = [copy.clone() for copy in moved.values()]
            for weight, copy in moved.items():
                copy.grad = torch.zeros_like(copy)
                if weight in own:
                    torch.div(own[weight], divisor, out=copy.grad)
            if moved:
                _step_copies(optimizer, set(bucket), copies)
            for copy, old in zip(moved.values(), before, strict=True):
                copy.sub_(old).nan_to_num_(0, 0, 0).mul_(REACH * part.learning_rate_factor).add_(old)
                copy.grad = None


def _needs_hooks(part: Part) -> bool:
    """Until an update has been made, nothing shows whether a hook only watches. One before the step seldom does."""
    return part.needs_hooks_or_draws or any(hooks_of(part.optimizer)[::2])


def _move_on_with_hooks(part: Part, copies: Copies, sums: Copies, total_weight: float) -> None:
    weights = list(part.parameters().values())

    def step() -> None:
        for weight in weights:
            weight.grad = torch.zeros_like(weight) if weight in sums or part.optimizer.state.get(weight) else None
            if weight in sums:
                torch.div(sums[weight], total_weight, out=weight.grad)
        part.step_optimizer(part.learning_rate_factor)

    with seeded(part.updates, weights[0].device):
        guesses = _weights_after(step, part, weights)
    for weight, guess in zip(weights, guesses, strict=True):
        copies[weight].add_(guess.sub_(weight).nan_to_num_(0, 0, 0), alpha=REACH)


def _step_copies(optimizer: torch.optim.Optimizer, bucket: set[torch.Tensor], copies: Copies) -> None:
    stand_ins = {id(weight): copies.get(weight, weight) for weight in checkpoint.parameters_of(optimizer)}
    guesser = twin_on(optimizer, stand_ins, bucket)
    with arithmetic.common_betas(guesser):
        guesser.step()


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
            swap(self._weights, _weights_after(step, part, self._weights))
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


def _weights_after(step: Callable[[], None], part: Part, weights: list[torch.Tensor]) -> list[torch.Tensor]:
    """Hooks know the real optimizer and model, so no copy can take their step. It is taken, and undone."""
    undo, undo_draws = undo_of_step(part), note_draws({weight.device for weight in weights})
    with part.reading, contextlib.ExitStack() as afterwards:
        afterwards.callback(undo)
        afterwards.callback(undo_draws)
        afterwards.callback(setattr, part, "arithmetic", part.arithmetic)
        with undo.noting_writes():
            step()
        return [weight.clone() for weight in weights]


@torch.no_grad()
def swap(weights: list[torch.Tensor], others: list[torch.Tensor]) -> None:
    for weight, other in zip(weights, others, strict=True):
        held = weight.clone()
        weight.copy_(other)
        other.copy_(held)
    torch.clear_autocast_cache()
