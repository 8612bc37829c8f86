"""Steps that are taken by a copy of an optimizer, and so leave no trace in it."""

from __future__ import annotations

import contextlib
import copy
import functools
import inspect
import math
import os
import warnings
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import torch
from torch.utils._pytree import tree_leaves

from ..errors import Error
from . import arithmetic, checkpoint
from .factor import masters
from .joined import Joined, identity, is_vetted, members, name_of
from .undo import note_draws

if TYPE_CHECKING:
    from .part import Part

STEPS = 2
# An optimizer may keep another kind of state for a tensor of so many values, as those with 8 bits do.
LARGE = 4096
# A group's rate counts as unread if a quarter of it alters an update by less than this share.
RATE, LEAST_SHARE = 2.0**-6, 0.05
SHIFT = 2.0**-4

Choice = Callable[[list[torch.Tensor]], list[torch.Tensor]]  # of the weights of a group that a copy steps

_unread: weakref.WeakKeyDictionary[object, set[int]] = weakref.WeakKeyDictionary()


def twin(optimizer: torch.optim.Optimizer) -> torch.optim.Optimizer:
    """Copies an optimizer, but not its parameters, nor its hooks, nor the `step` that a scheduler has wrapped."""
    weights = checkpoint.parameters_of(optimizer)
    return twin_on(optimizer, {id(weight): weight for weight in weights}, set(weights))


def check_state(part: Part) -> None:
    """Raises if the state cannot be saved, now or after a step. It steps a copy of each group's smallest tensors."""
    with Path(os.devnull).open("wb") as nowhere:
        part.save(nowhere)
        if is_vetted(part.optimizer) and is_vetted(part.scheduler):
            return
        rehearsed = None
        # One that cannot be copied, or that needs all its tensors, shows nothing here.
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            rehearsed = _rehearse(part)
        _check_plain((rehearsed or (None, part.optimizer))[1])
        if rehearsed:
            weights, optimizer, scheduler = rehearsed
            checkpoint.lay_out(weights, optimizer, scheduler.state_dict() if scheduler else None, {}, {})


def _check_plain(optimizer: torch.optim.Optimizer) -> None:
    tensors = filter(torch.is_tensor, tree_leaves(list(optimizer.state.values())))
    if kinds := {type(tensor) for tensor in tensors} - {torch.Tensor, torch.nn.Parameter}:
        raise Error(
            f"{name_of(optimizer)} keeps its state in a {kinds.pop().__name__}, whose values cannot be saved or "
            "compared: choose a class whose state is plain tensors, such as Adafactor if memory is short"
        )


def check_first_state(part: Part) -> None:
    """Raises if the first step would miss a state that the optimizer had, and that first weights have taken away."""
    check_brought_state(part)
    keys = part.beginning().state_keys
    if all(part.optimizer.state.get(weight) for weight in part.parameters().values()) or not keys:
        return
    if (missed := missed_state(part)) in keys:
        raise Error(
            f'{name_of(part.optimizer)} needs the "{missed}" that it was built with, but beside the '
            "organiser's weights a state can begin only as constants and copies of them: wrap a new optimizer, "
            "and have it make any other values in its first step, from a seed that is the same for all"
        )


def check_brought_state(part: Part) -> None:
    """Raises if first weights have brought a state that the optimizer cannot go on from."""
    state = part.optimizer.state
    choose = functools.partial(of_each_state, keys=lambda weight: state.get(weight, ()))
    missed = missed_state(part, choose) if state and is_vetted(part.optimizer) else None
    if isinstance(missed, str) and missed not in part.beginning().state_keys:
        raise checkpoint.of_another_optimizer(missed)


def of_each_state(weights: list[torch.Tensor], keys: Callable[[torch.Tensor], Iterable[str]]) -> list[torch.Tensor]:
    """The smallest weight for each set of keys that their states have."""
    return list({frozenset(keys(weight)): weight for weight in sorted(weights, key=torch.numel, reverse=True)}.values())


def missed_state(part: Part, choose: Choice | None = None) -> object:
    """Gives the key that the next steps would look for in vain, or None."""
    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        try:
            _rehearse(part, choose)
        except KeyError as error:
            return error.args[0]
    return None


def unread_rates(part: Part) -> set[int]:
    """Finds the groups whose update does not follow their rate. It uses values that are the same for every trainer."""
    if (key := identity(part.optimizer)) not in _unread:
        found: set[int] = set()
        if not is_vetted(part.optimizer):
            with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                changes = (_changes(part, smallest, factor) for factor in (1, 0.25))
                for index, (whole, less) in enumerate(zip(*changes, strict=True)):
                    if arithmetic.norm(map(torch.sub, whole, less)) < LEAST_SHARE * arithmetic.norm(whole):
                        found.add(index)
        _unread[key] = found
    return _unread[key]


def now_unread_rates(part: Part) -> set[int]:
    """Adds the groups whose rate makes no difference at all to the next step. Raises if no rehearsal can tell."""
    if is_vetted(part.optimizer):
        return set()
    with warnings.catch_warnings(action="ignore"), _drawing_nothing(part):
        with contextlib.suppress(Exception):  # it may need all its tensors
            return unread_rates(part) | _without_effect(part, smallest)
        try:
            return unread_rates(part) | _without_effect(part, list)
        except Exception as error:
            raise Error(
                f"the organiser has set a factor on the rate, but a copy of {name_of(part.optimizer)} cannot step "
                f"({error!r}), so nothing shows that the factor would reach its update: keep only what copy.deepcopy "
                "takes in the attributes of the optimizer and its scheduler, and start the script again"
            ) from error


def _without_effect(part: Part, choose: Choice) -> set[int]:
    """A NaN is lost in no rounding."""
    changes = (_changes(part, choose, factor, 0) for factor in (1, 0.25, math.nan))
    return {
        index
        for index, (whole, less, spoilt) in enumerate(zip(*changes, strict=True))
        if arithmetic.norm(whole) and all(map(torch.equal, whole * 2, less + spoilt))
    }


def undoes_changes(part: Part) -> bool:
    """Whether a step takes back what was done to the weights, and to their copies in its state, since the last one."""
    if not is_vetted(part.optimizer):
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"), _drawing_nothing(part):
            pairs = zip(_after_shift(part, SHIFT), _after_shift(part, 0), strict=True)
            return any((shifted - plain).abs().mean() < LEAST_SHARE * SHIFT for shifted, plain in pairs)
    return False


def _after_shift(part: Part, shift: float) -> list[torch.Tensor]:
    weights, optimizer, _ = small_copy(part)
    for step in range(STEPS + 1):
        for weight in weights.values():
            weight.grad = torch.empty_like(weight).copy_(_pattern(weight, step + 1))
            for tensor in [weight, *masters(optimizer, weight).values()] if step == STEPS else ():
                tensor.detach().add_(_pattern(weight, 0).to(tensor), alpha=shift)
        optimizer.step()
    return [weight.detach() for weight in weights.values()]


@contextlib.contextmanager
def _drawing_nothing(part: Part) -> Iterator[None]:
    """An optimizer may round at random, and the script's own draws must not depend on a rehearsal."""
    undo = note_draws({weight.device for weight in checkpoint.parameters_of(part.optimizer)})
    try:
        yield
    finally:
        undo()


def _changes(part: Part, choose: Choice, factor: float, steps: int = STEPS) -> list[list[torch.Tensor]]:
    """How each group moves in a step at `factor` times its rate, after some `steps` at the whole rate."""
    weights, optimizer, _ = small_copy(part, choose)
    groups = optimizer.param_groups
    for weight in weights.values():
        weight.detach().copy_(_pattern(weight, 0) / 16)
    for step, share in enumerate([*[1] * steps, factor], 1):
        before = [[weight.detach().clone() for weight in group["params"]] for group in groups]
        for group in (group for group in groups if group.get("lr") is not None):
            group["lr"] = group["lr"] * 0 + RATE * share  # it may be a tensor
        for weight in weights.values():
            weight.grad = torch.empty_like(weight).copy_(_pattern(weight, step))
        optimizer.step()
    return [
        [weight.detach() - old for weight, old in zip(group["params"], olds, strict=True)]
        for group, olds in zip(groups, before, strict=True)
    ]


def _pattern(like: torch.Tensor, index: int) -> torch.Tensor:
    return torch.arange(1, like.numel() + 1).remainder_(1021).add_(index * 7).sin().view(like.shape)


def _rehearse(part: Part, choose: Choice | None = None) -> tuple[checkpoint.Tensors, torch.optim.Optimizer, Any]:
    weights, optimizer, scheduler = small_copy(part, choose or smallest)
    for _ in range(STEPS):
        for weight in weights.values():
            weight.grad = torch.ones_like(weight)
        optimizer.step()
        if scheduler:
            scheduler.step()
    return weights, optimizer, scheduler


def smallest(weights: list[torch.Tensor]) -> list[torch.Tensor]:
    """One of each kind that an optimizer may treat in a way of its own."""
    by_size = sorted(weights, key=torch.numel, reverse=True)
    return list({(weight.dim(), weight.numel() >= LARGE): weight for weight in by_size}.values())


def small_copy(part: Part, choose: Choice = smallest) -> tuple[checkpoint.Tensors, torch.optim.Optimizer, Any]:
    names = {id(weight): name for name, weight in part.parameters().items()}
    stand_ins: dict[int, Any] = {id(weight): weight.new_empty(0) for weight in part.weights().values()}
    groups = part.optimizer.param_groups
    chosen = [weight for group in groups for weight in choose([w for w in group["params"] if id(w) in names])]
    weights: checkpoint.Tensors = {names[id(w)]: torch.nn.Parameter(w.detach().clone()) for w in chosen}
    stand_ins |= {id(weight): weights[names[id(weight)]] for weight in chosen}
    optimizer = twin_on(part.optimizer, stand_ins, set(chosen))
    # A schedule may be a method of the model or its trainer, which would be copied with it.
    stand_ins |= {id(method): method for method in lambdas_of(part.scheduler) if inspect.ismethod(method)}
    return weights, optimizer, copy.deepcopy(part.scheduler, stand_ins)


def lambdas_of(scheduler: Any) -> list[Any]:
    inner = [function for each in getattr(scheduler, "_schedulers", ()) for function in lambdas_of(each)]
    return [*getattr(scheduler, "lr_lambdas", ()), *inner]


def twin_on(
    optimizer: torch.optim.Optimizer, copies: dict[int, Any], kept: Collection[torch.Tensor]
) -> torch.optim.Optimizer:
    """Copies an optimizer for the `kept` weights alone. `copies` has each weight's stand-in by id, and gains the rest.

    What it shares with an optimizer inside it, such as its groups, stays shared between the copies.
    """
    if isinstance(optimizer, Joined):
        copies[id(optimizer)] = joined = Joined(*(twin_on(member, copies, kept) for member in members(optimizer)))
        return joined
    left_out = [weight for weight in checkpoint.parameters_of(optimizer) if weight not in kept]
    copies |= {id(state): {} for weight in left_out if (state := optimizer.state.get(weight))}
    for group in optimizer.param_groups:
        copies[id(group["params"])] = [copies[id(weight)] for weight in group["params"] if weight in kept]
    copies[id(optimizer)] = copied = object.__new__(type(optimizer))
    own = {name: value for name, value in vars(optimizer).items() if name != "step" and not name.endswith("_hooks")}
    copied.__setstate__(copy.deepcopy(own, copies))
    for weight in left_out:
        copied.state.pop(copies[id(weight)], None)
    return copied
