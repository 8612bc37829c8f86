"""Several optimizers as one, each with weights of its own: journal/572-several-optimizers.md."""

import itertools
import weakref
from collections.abc import Callable, Iterator, MutableMapping, Sequence
from typing import Any

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.hooks import RemovableHandle

from ..errors import Error
from . import products
from .checkpoint import parameters_of, rest_of, with_rest

Optimizers = Optimizer | Sequence[Optimizer]
Schedulers = LRScheduler | Sequence[LRScheduler] | None

NO_REST: dict[str, Any] = {"state": {}}


class Joined(Optimizer):
    """Steps its members in turn, as with `Joined(muon, adamw)`. The groups, states and hooks stay the members'.

    The wrappers make one of a list. Make it yourself for a scheduler of all the groups, or for Lightning.
    """

    def __init__(self, *optimizers: Optimizer) -> None:
        # The base class is not initialised, or torch would run its global hooks around this step too.
        if not optimizers or not all(isinstance(each, Optimizer) for each in optimizers):
            raise Error("give an optimizer, or a list of optimizers that each have weights of their own")
        self.members: list[Optimizer] = [member for each in optimizers for member in members(each)]
        self.state = _States(self.members)  # type: ignore[assignment]
        # A scheduler takes these for settings that every group has, and measures a least rate against the first.
        first, *others = (member.defaults for member in self.members)
        self.defaults = {name: value for name, value in first.items() if all(name in other for other in others)}

    @property
    def param_groups(self) -> list[dict[str, Any]]:  # type: ignore[override]
        return [group for member in self.members for group in member.param_groups]

    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        loss = torch.enable_grad()(closure)() if closure else None
        with products.quick(weight for group in self.param_groups for weight in group["params"]):
            for member in self.members:
                member.step()
        return loss

    def zero_grad(self, set_to_none: bool = True) -> None:
        for member in self.members:
            member.zero_grad(set_to_none)

    def state_dict(self) -> dict[str, Any]:
        """Is in torch's form, and numbers the weights through all the members."""
        state: dict[int, Any] = {}
        groups, rests, first = [], [], 0
        for member in self.members:
            saved = member.state_dict()
            state |= {first + index: values for index, values in saved["state"].items() if isinstance(index, int)}
            groups += [group | {"params": [first + i for i in group["params"]]} for group in saved["param_groups"]]
            rests.append(rest_of(saved))
            first += len(parameters_of(member))
        has_rest = any(rest != NO_REST for rest in rests)
        return {"state": state, "param_groups": groups} | ({"members": rests} if has_rest else {})

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        groups = iter(state_dict["param_groups"])
        for member, rest in zip(self.members, state_dict.get("members", itertools.repeat(NO_REST)), strict=False):
            own = list(itertools.islice(groups, len(member.param_groups)))
            numbers = {index: n for n, index in enumerate(index for group in own for index in group["params"])}
            state = {numbers[index]: values for index, values in state_dict["state"].items() if index in numbers}
            own = [group | {"params": [numbers[index] for index in group["params"]]} for group in own]
            member.load_state_dict(with_rest({"state": state, "param_groups": own}, rest))

    def register_step_pre_hook(self, hook: Any) -> RemovableHandle:
        return self.members[0].register_step_pre_hook(hook)

    def register_step_post_hook(self, hook: Any) -> RemovableHandle:
        return self.members[-1].register_step_post_hook(hook)

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        raise Error("add a group to one of the optimizers, before you join them")

    def __reduce__(self) -> tuple[Any, ...]:
        return Joined, tuple(self.members)


class _States(MutableMapping[Any, Any]):
    """Shows the members' states as one. A load gives a member another, so none is kept."""

    def __init__(self, optimizers: list[Optimizer]) -> None:
        self._members = optimizers
        self._owners = {weight: member for member in optimizers for weight in parameters_of(member)}

    def _having(self, key: Any) -> Any:
        """A key that is no weight is the first member's that has it."""
        owner = self._owners.get(key) or next((each for each in self._members if key in each.state), self._members[0])
        return owner.state

    def __getitem__(self, key: Any) -> Any:
        return self._having(key)[key]

    def __setitem__(self, key: Any, value: Any) -> None:
        self._having(key)[key] = value

    def __delitem__(self, key: Any) -> None:
        del self._having(key)[key]

    def __contains__(self, key: Any) -> bool:
        return key in self._having(key)

    def get(self, key: Any, default: Any = None) -> Any:
        return self._having(key).get(key, default)

    def __iter__(self) -> Iterator[Any]:
        return (key for member in self._members for key in member.state)

    def __len__(self) -> int:
        return sum(len(member.state) for member in self._members)


class JoinedSchedule(LRScheduler):
    """Steps the members' schedulers in turn. Unlike torch's ChainedScheduler, they may be of several optimizers."""

    def __init__(self, optimizer: Optimizer, schedulers: Sequence[LRScheduler]) -> None:
        self.optimizer, self._schedulers = optimizer, list(schedulers)

    @property
    def last_epoch(self) -> list[int | None]:  # type: ignore[override]
        return [getattr(scheduler, "last_epoch", None) for scheduler in self._schedulers]

    def step(self, epoch: int | None = None) -> None:
        for scheduler in self._schedulers:
            scheduler.step()

    @property
    def _last_lr(self) -> list[Any]:  # type: ignore[override]
        return [group.get("lr") for group in self.optimizer.param_groups]

    def state_dict(self) -> dict[str, Any]:
        return {"_schedulers": [scheduler.state_dict() for scheduler in self._schedulers]}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        for scheduler, saved in zip(self._schedulers, state_dict["_schedulers"], strict=True):
            scheduler.load_state_dict(saved)


def join(optimizers: Optimizers, schedulers: Schedulers = None) -> tuple[Optimizer, LRScheduler | None]:
    """Makes one of each list."""
    if isinstance(optimizers, Sequence):
        optimizers = optimizers[0] if len(optimizers) == 1 else Joined(*optimizers)
    if isinstance(schedulers, Sequence):
        schedulers = JoinedSchedule(optimizers, schedulers) if len(schedulers) > 1 else next(iter(schedulers), None)
    return optimizers, schedulers


def members(stepper: Any) -> list[Any]:
    """The script's own optimizers or schedulers, which are what has a class and hooks."""
    if isinstance(stepper, Joined):
        return stepper.members
    return stepper._schedulers if isinstance(stepper, JoinedSchedule) else [] if stepper is None else [stepper]


def owned_groups(optimizer: Optimizer) -> list[tuple[Optimizer, dict[str, Any]]]:
    return [(member, group) for member in members(optimizer) for group in member.param_groups]


def hooks_of(optimizer: Optimizer) -> list[dict[int, Any]]:
    """The tables of the hooks before and after each member's step."""
    kinds = "_optimizer_step_pre_hooks", "_optimizer_step_post_hooks"
    return [getattr(member, kind) for member in members(optimizer) for kind in kinds]


def is_vetted(stepper: Any) -> bool:
    """torch's own classes and `ShortVectors` need no rehearsal."""
    return all(type(each).__module__.startswith(("torch.", "swarmweave.torch.short")) for each in members(stepper))


def name_of(stepper: Any) -> str:
    return "+".join(type(member).__name__ for member in members(stepper))


class _Identity:
    """Stands for some members, and keeps none of them alive."""


_identities: weakref.WeakKeyDictionary[Any, dict[tuple[Any, ...], _Identity]] = weakref.WeakKeyDictionary()


def identity(stepper: Any) -> Any:
    """What to remember an optimizer or a scheduler by. Each wrapping joins a list anew."""
    first, *others = members(stepper)
    if not others:
        return first
    return _identities.setdefault(first, {}).setdefault(tuple(map(weakref.ref, others)), _Identity())
