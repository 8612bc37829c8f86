"""Makes each update twice, so that a mishap in one shows before anything is computed on it.

Every replica does, as none can know whether another that rounds alike will hand in beside it: journal/141-twice.md.
"""

import contextlib
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves

from ..errors import Error
from . import checkpoint, sketch
from .carried import Survey
from .fingerprint import Sums, fingerprint, hashed, sums
from .joined import hooks_of, members, name_of
from .part import Part
from .short import ShortVectors
from .undo import Scratch, Undo, note_draws

# A bucket has so many weights, or one tensor. Its copy, with gradients and state, is all the memory that this takes.
BUCKET_VALUES = 1 << 24
# These update each tensor by itself. A subclass may not.
NAMES = "ASGD Adadelta Adafactor Adagrad Adam AdamW Adamax Muon NAdam RAdam RMSprop Rprop SGD"
PER_TENSOR = {getattr(torch.optim, name, None) for name in NAMES.split()} | {ShortVectors}

MOST_UNLIKE_MAKINGS = 2  # that pass for mishaps, where a hook may be drawing from an iterator
CARRYING_HOOK = (
    "a hook of the optimizer carries something from step to step that changes the update, and that no state saves, "
    "so a peer that restarts or joins would train another model. Keep it in the optimizer, as in "
    'optimizer.param_groups[0]["average"], and start the script again'
)

Bucket = list[torch.Tensor]


class Outcome(NamedTuple):
    states: list[Sums]
    digest: object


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


def _saved(part: Part) -> list[Any]:
    """All that a load, or the next average, puts right."""
    weights, optimizers = list(part.weights().values()), members(part.optimizer)
    tables = [table for each in optimizers for table in (each.state, each.param_groups)]
    entries = [*part.optimizer.state.values(), *part.optimizer.param_groups]
    values = [value for entry in entries if isinstance(entry, dict) for value in entry.values()]
    gradients = [weight.grad for weight in weights if weight.is_leaf]
    return [*weights, *gradients, *members(part.scheduler), *tables, *entries, *values, *tree_leaves(entries)]


def _survey(part: Part) -> Survey:
    hooks = [hook for table in hooks_of(part.optimizer) for hook in table.values()]
    return Survey([*hooks, *members(part.optimizer)], _saved(part)) if hooks else Survey([], [])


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
        scratch = Scratch()
        for bucket in self._buckets:
            with _only(part.optimizer, bucket):
                undo = self._undo(bucket, scratch)
                step()
                self._outputs += map(sums, state_of(part, [bucket]))
                self._go_back(undo, [bucket])
                del undo
                step()

    def _undo(self, bucket: Bucket, scratch: Scratch) -> Callable[[], None]:
        state = self._part.optimizer.state
        new = [weight for weight in bucket if weight not in state]
        undo = Undo([*(weight for weight in bucket if weight.requires_grad), *map(state.get, bucket)], scratch=scratch)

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
        undo, before, undo_draws = undo_of_step(part), _survey(part), note_draws(devices)

        def step(prepare: Callable[[Survey], None] = lambda _: None) -> Outcome:
            nonlocal undo_draws
            undo_draws()
            undo_draws = note_draws(devices)
            with undo.noting_writes() if part.hooks() else contextlib.nullcontext():
                prepare(before)
                plain_step()
            if part.hooks():
                part.carried.note(before, _survey(part), undo.written(), _saved(part))
            return self._outcome()

        def again(prepare: Callable[[Survey], None] = part.carried.put_back) -> Outcome:
            self._found, self._found_gradients, part.arithmetic = [], [], arithmetic
            self._go_back(undo, self._buckets)
            return step(prepare)

        def differs_after_a_restart() -> bool:
            try:
                return again(part.carried.forget).digest != first.digest
            except Exception:  # the hook misses what it has carried
                return True

        if part.needs_hooks_or_draws:
            first = step()
        else:
            # The step may need its hooks.
            with contextlib.suppress(*([Exception] if part.hooks() else [])), without_hooks(part.optimizer):
                plain_step()
            undo_draws, bare = note_draws(devices), self._outcome()
            self._outputs, first = bare.states, again(lambda _: None)
            if first.digest == bare.digest:
                return
        is_suspect = bool(part.carried) and differs_after_a_restart()
        self._outputs, agrees = first.states, again().digest == first.digest
        if is_suspect and agrees:
            if differs_after_a_restart():  # so it was no mishap
                raise Error(CARRYING_HOOK)
            agrees = again().digest == first.digest
        part.carried.unlike_makings += before.has_iterator and not agrees
        if part.carried.unlike_makings > MOST_UNLIKE_MAKINGS:
            raise Error(CARRYING_HOOK)
        self._numbers_agree &= agrees
        part.needs_hooks_or_draws |= agrees

    def _outcome(self) -> Outcome:
        rest = fingerprint(self._part.updated_buffers().values()), settings(self._part.optimizer)
        states = list(map(sums, state_of(self._part, self._buckets)))
        return Outcome(states, (hashed(states), rest))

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
