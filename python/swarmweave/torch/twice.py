"""Makes each update twice, so that a mishap in one shows before anything is computed on it.

Every replica does, as none can know whether another that rounds alike will hand in beside it: journal/141-twice.md.
"""

import contextlib
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from ..errors import Error
from . import checkpoint, sketch
from .fingerprint import Sums, fingerprint, hashed, sums
from .joined import hooks_of, members, name_of
from .part import Part
from .undo import Undo, note_draws

# A bucket has so many weights, or one tensor. Its copy, with gradients and state, is all the memory that this takes.
BUCKET_VALUES = 1 << 24
# These update each tensor by itself. A subclass may not.
NAMES = "ASGD Adadelta Adafactor Adagrad Adam AdamW Adamax Muon NAdam RAdam RMSprop Rprop SGD"
PER_TENSOR = {getattr(torch.optim, name, None) for name in NAMES.split()}

Bucket = list[torch.Tensor]


def buckets(part: Part) -> list[Bucket]:
    found: list[Bucket] = [[]]
    held = 0
    for weight in checkpoint.parameters_of(part.optimizer):
        if found[-1] and held + weight.numel() > BUCKET_VALUES:
            found.append([])
            held = 0
        found[-1].append(weight)
        held += weight.numel()
    return found


def state_of(part: Part, of: list[Bucket]) -> list[Bucket]:
    """Lists each bucket's trained weights, and then what the optimizer keeps for it."""
    found = []
    for bucket in of:
        kept: list[Any] = []
        for weight in bucket:
            for _, value in sorted(part.optimizer.state.get(weight, {}).items(), key=_key):
                kept += [value] if isinstance(value, torch.Tensor) else tree_leaves(value)
        found += [[weight for weight in bucket if weight.requires_grad], sketch.as_tensors(kept)]
    return found


def _key(item: tuple[Any, Any]) -> str:
    return str(item[0])


def _of_gradients(bucket: Bucket) -> Sums:
    return sums(weight.grad for weight in bucket if weight.grad is not None and weight.requires_grad)


def undo_of_step(part: Part) -> Undo:
    undo = Undo([part.optimizer, *part.updated_buffers().values()], but=part.frozen())
    for module in part.module.modules():
        undo.note_entries(module._buffers)
    return undo


class Twice:
    """One update. The second making must begin from what was sealed, and end where the first did."""

    def __init__(self, part: Part, sealed: list[bytes]) -> None:
        self._part, self._buckets = part, buckets(part)
        self._inputs = sealed + hashed(map(_of_gradients, self._buckets))
        self._found: list[Sums] = []
        self._found_gradients: list[Sums] = []
        self._outputs: list[Sums] = []
        self._numbers_agree = True

    def agrees_with(self, sealed: list[bytes]) -> bool:
        found = hashed([*self._found, *self._found_gradients, *self._outputs])
        return self._numbers_agree and found == self._inputs + sealed

    def step_optimizer(self, learning_rate_factor: float, norm: float | None) -> None:
        part = self._part
        if part.max_grad_norm and norm is None:
            norm = part.norm()
            self._numbers_agree &= repr(norm) == repr(part.norm())

        def step() -> None:
            part.step_optimizer(learning_rate_factor, norm)

        if not _is_per_tensor(part.optimizer):
            self._step_whole(step)
            return
        for bucket in self._buckets:
            with _only(part.optimizer, bucket):
                undo = self._undo(bucket)
                step()
                self._outputs += map(sums, state_of(part, [bucket]))
                self._go_back(undo, [bucket])
                del undo
                step()

    def _undo(self, bucket: Bucket) -> Callable[[], None]:
        state = self._part.optimizer.state
        new = [weight for weight in bucket if weight not in state]
        undo = Undo([*(weight for weight in bucket if weight.requires_grad), *map(state.get, bucket)])

        def undo_all() -> None:
            undo()
            for weight in new:
                state.pop(weight, None)

        return undo_all

    def _go_back(self, undo: Callable[[], None], of: list[Bucket]) -> None:
        undo()
        self._found += map(sums, state_of(self._part, of))
        self._found_gradients += map(_of_gradients, of)

    def _step_whole(self, plain_step: Callable[[], None]) -> None:
        """Hooks that only watch are called once, since not all that they do elsewhere can be undone."""
        part, arithmetic = self._part, self._part.arithmetic
        devices = {weight.device for weight in part.parameters().values()}
        undo = undo_of_step(part)

        def step() -> None:
            with undo.noting_writes() if part.hooks() else contextlib.nullcontext():
                plain_step()

        def outcome() -> tuple[list[Sums], object]:
            rest = fingerprint(part.updated_buffers().values()), settings(part.optimizer)
            states = list(map(sums, state_of(part, self._buckets)))
            return states, (hashed(states), rest)

        def again() -> bool:
            first, self._found, self._found_gradients, part.arithmetic = outcome(), [], [], arithmetic
            self._go_back(undo, self._buckets)
            step()
            self._outputs = first[0]
            return outcome()[1] == first[1]

        if not part.needs_hooks_or_draws:
            # The step may need its hooks.
            with contextlib.suppress(*([Exception] if part.hooks() else [])), without_hooks(part.optimizer):
                plain_step()
        undo_draws = note_draws(devices)
        if part.needs_hooks_or_draws:
            step()
        elif again():
            return
        undo_draws()
        agrees = again()
        self._numbers_agree &= agrees
        part.needs_hooks_or_draws |= agrees

    def step_scheduler(self) -> None:
        optimizer, outcomes = self._part.optimizer, []
        for prepare in (lambda: None), _undo_of_schedule(self._part):
            prepare()
            self._part.step_scheduler()
            outcomes.append(settings(optimizer))
        self._numbers_agree &= outcomes[0] == outcomes[1]


def _undo_of_schedule(part: Part) -> Undo:
    groups, optimizers = part.optimizer.param_groups, [part.optimizer, *members(part.optimizer)]
    return Undo([part.scheduler, *groups], but=[*optimizers, *(group["params"] for group in groups)])


def rehearse_schedule(part: Part) -> None:
    """Raises if the scheduler cannot take its next step. Once that step had committed, no replica could get past it."""
    if not part.scheduler:
        return
    with contextlib.ExitStack() as afterwards:
        for group in part.optimizer.param_groups:  # a save may be reading a rate that is a tensor
            tensors = {key: value for key, value in group.items() if torch.is_tensor(value)}
            afterwards.callback(group.update, tensors)
            group.update({key: value.clone() for key, value in tensors.items()})
        afterwards.callback(_undo_of_schedule(part))
        if not part.updates:  # torch warns of a scheduler that steps first
            afterwards.enter_context(warnings.catch_warnings(action="ignore"))
        try:
            part.step_scheduler()
        except Exception as error:
            raise Error(
                f"{name_of(part.scheduler)} cannot follow update {part.updates + 1} ({error}), so nothing is "
                "handed in: end the loop with the schedule, or change the run to an edition with a longer one"
            ) from error


def settings(optimizer: torch.optim.Optimizer) -> bytes:
    values = [group[key] for group in optimizer.param_groups for key in sorted(group.keys() - {"params"}, key=str)]
    return fingerprint(sketch.as_tensors(tree_leaves(values)))


def _hooks(optimizer: torch.optim.Optimizer) -> list[dict[int, Any]]:
    everybodys = sys.modules["torch.optim.optimizer"]
    return [*hooks_of(optimizer), everybodys._global_optimizer_pre_hooks, everybodys._global_optimizer_post_hooks]


def has_own_step(optimizer: torch.optim.Optimizer) -> bool:
    """A scheduler wraps a class's step and changes nothing. A script may wrap it too."""
    steps = ((vars(each).get("step"), type(each).step) for each in {optimizer, *members(optimizer)})
    return all(step is None or getattr(step, "__wrapped__", None) is own for step, own in steps)


def _is_per_tensor(optimizer: torch.optim.Optimizer) -> bool:
    is_known = all(type(member) in PER_TENSOR for member in members(optimizer))
    return is_known and has_own_step(optimizer) and not any(_hooks(optimizer))


@contextlib.contextmanager
def _only(optimizer: torch.optim.Optimizer, bucket: Bucket) -> Iterator[None]:
    chosen = set(map(id, bucket))
    with contextlib.ExitStack() as afterwards:
        for group in optimizer.param_groups:
            afterwards.callback(group.update, params=group["params"])
            group["params"] = [weight for weight in group["params"] if id(weight) in chosen]
        yield


@contextlib.contextmanager
def without_hooks(optimizer: torch.optim.Optimizer) -> Iterator[None]:
    with contextlib.ExitStack() as afterwards:
        for hooks in filter(None, hooks_of(optimizer)):
            afterwards.callback(hooks.update, dict(hooks))
            hooks.clear()
        yield
