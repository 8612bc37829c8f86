"""Steps that are taken by a copy of an optimizer, and so leave no trace in it."""

import collections
import contextlib
import copy
import os
import warnings
from pathlib import Path
from typing import Any

import torch

from ..errors import Error
from . import checkpoint
from .part import Part

STEPS = 2


def twin(optimizer: torch.optim.Optimizer) -> torch.optim.Optimizer:
    """Copies an optimizer, but not its parameters, nor its hooks, nor the `step` that a scheduler has wrapped."""
    return _copy(optimizer, {id(parameter): parameter for parameter in checkpoint.parameters_of(optimizer)})


def check_state(part: Part) -> None:
    """Raises if the state cannot be saved, now or after a step. It steps a copy of each group's smallest tensors."""
    with Path(os.devnull).open("wb") as nowhere:
        part.save(nowhere)
        steppers = filter(None, [part.optimizer, part.scheduler])
        if all(type(stepper).__module__.startswith("torch.") for stepper in steppers):
            return
        rehearsed = None
        # One that cannot be copied, or that needs all its tensors, shows nothing here.
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            rehearsed = _rehearse(part)
        if rehearsed:
            checkpoint.begin_save(nowhere, *rehearsed, {})


def check_first_state(part: Part) -> None:
    """Raises if the first step would miss a state that the optimizer had, and that first weights have taken away."""
    keys = part.beginning().state_keys
    if all(part.optimizer.state.get(weight) for weight in part.parameters().values()) or not keys:
        return
    try:
        with warnings.catch_warnings(action="ignore"):
            _rehearse(part)
    except Exception as error:
        if isinstance(error, KeyError) and (missed := keys.intersection(error.args)):
            raise Error(
                f'{type(part.optimizer).__name__} needs the "{missed.pop()}" that it was built with, but beside the '
                "organiser's weights a state can begin only as constants and copies of them: wrap a new optimizer, "
                "and have it make any other values in its first step, from a seed that is the same for all"
            ) from error


def _rehearse(part: Part) -> tuple[checkpoint.Tensors, torch.optim.Optimizer, Any]:
    names, original = {id(weight): name for name, weight in part.parameters().items()}, part.optimizer
    stand_ins: dict[int, Any] = {id(weight): weight.new_empty(0) for weight in part.weights().values()}
    weights: checkpoint.Tensors = {}
    groups = []
    for group in original.param_groups:
        by_size = sorted((p for p in group["params"] if id(p) in names), key=torch.numel, reverse=True)
        smallest = list({parameter.dim(): parameter for parameter in by_size}.values())
        groups.append(group | {"params": smallest})
        for parameter in smallest:
            weights[names[id(parameter)]] = stand_ins[id(parameter)] = torch.nn.Parameter(parameter.detach().clone())
    state = {p: original.state[p] for group in groups for p in group["params"] if p in original.state}
    optimizer = _copy(original, stand_ins, param_groups=groups, state=collections.defaultdict(dict, state))
    scheduler = copy.deepcopy(part.scheduler, stand_ins | {id(original): optimizer})
    for _ in range(STEPS):
        for weight in weights.values():
            weight.grad = torch.ones_like(weight)
        optimizer.step()
        if scheduler:
            scheduler.step()
    return weights, optimizer, scheduler


def _copy(optimizer: torch.optim.Optimizer, in_place: dict[int, Any], **others: Any) -> torch.optim.Optimizer:
    own = {name: value for name, value in vars(optimizer).items() if name != "step" and not name.endswith("_hooks")}
    copied = object.__new__(type(optimizer))
    copied.__setstate__(copy.deepcopy(own | others, in_place))
    return copied
