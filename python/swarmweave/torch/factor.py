"""Applies the organiser's factor to one update, so that it stays in no rate: the scheduler's, a hook's or a state's."""

import contextlib
import operator
from collections.abc import Callable, Collection, Iterator
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from .joined import members, owned_groups

Group = dict[str, Any]
# These step by rates that they keep in their state.
KEEP_RATES = (torch.optim.Rprop, torch.optim.ASGD)


@contextlib.contextmanager
def applied(optimizer: torch.optim.Optimizer, factor: float, unread: Collection[int] = ()) -> Iterator[None]:
    """Surrounds a step. In the groups whose rate is `unread` or missing, it scales what the step changes."""
    if factor == 1:
        yield
        return
    with contextlib.ExitStack() as afterwards:
        present, hooks = afterwards.enter_context(contextlib.ExitStack()), _Hooks(factor)

        def to_step(*_: Any) -> None:
            present.close()
            for index, (owner, group) in enumerate(owned_groups(optimizer)):
                if isinstance(owner, KEEP_RATES) or index in unread or group.get("lr") is None:
                    for weight in (weight for weight in group["params"] if weight.grad is not None):
                        present.enter_context(_changes_times(owner, weight, factor))
                else:
                    present.enter_context(_rate_times(group, factor))

        def to_hooks(*_: Any) -> None:
            present.close()
            for group in optimizer.param_groups:
                present.enter_context(hooks.given(group))

        # Hooks run twice if a subclass's step calls its parent's, and never if it has not initialised its base.
        kinds: list[tuple[Any, Any]] = []
        for member in members(optimizer):
            kinds.append((member._optimizer_step_pre_hooks, member.register_step_pre_hook))
            kinds.append((member._optimizer_step_post_hooks, member.register_step_post_hook))
        for theirs, register in kinds:
            if theirs:
                theirs.move_to_end(afterwards.enter_context(register(to_hooks)).id, last=False)
                afterwards.enter_context(register(to_step))
        if any(theirs for theirs, _ in kinds):
            afterwards.enter_context(hooks)
        to_step()
        yield


@contextlib.contextmanager
def _rate_times(group: Group, factor: float) -> Iterator[None]:
    rate = group["lr"]
    group["lr"] = rate * factor
    try:
        yield
    finally:
        group["lr"] = rate


@contextlib.contextmanager
def _changes_times(optimizer: torch.optim.Optimizer, weight: torch.Tensor, factor: float) -> Iterator[None]:
    """Scales a weight's change, and that of a master copy, from which the next update would bring the rest back."""
    old, state = weight.detach().clone(), dict(optimizer.state.get(weight, {}))
    olds = {key: value.clone() for key, value in masters(optimizer, weight).items()}
    share = float(state.get("mu", 1)) if isinstance(optimizer, torch.optim.ASGD) else 0
    yield
    with torch.no_grad():
        copies, more = masters(optimizer, weight), (weight - old) * (factor - 1)
        if share and "ax" in optimizer.state.get(weight, {}):  # ASGD's mean has that share of the new weights
            optimizer.state[weight]["ax"].add_(more, alpha=share)
        weight.add_(more)
        for key, master in copies.items():
            if key in olds or key not in state:
                weight.copy_(master.add_((master - olds.get(key, old)) * (factor - 1)))


def masters(optimizer: torch.optim.Optimizer, weight: torch.Tensor) -> dict[str, torch.Tensor]:
    """Finds the tensors in a weight's state that round to it."""
    states = (member.state.get(weight) for member in members(optimizer) if not isinstance(member, KEEP_RATES))
    state: dict[str, Any] = next(filter(None, states), {})
    floats = {key: value for key, value in state.items() if torch.is_tensor(value) and value.is_floating_point()}
    return {key: v for key, v in floats.items() if v.data_ptr() != weight.data_ptr() and v.to(weight).equal(weight)}


class _Rate(float):
    """A rate as a hook finds it, or a number that the hook computes from one. Only a tensor is given it `scaled`.

    So a hook that sets the next rate leaves no factor in it, and one that decays weights by the rate has the factor.
    """

    scaled: float
    hooks: "_Hooks"

    def __reduce__(self) -> tuple[type, tuple[float]]:
        return float, (float(self),)

    def __neg__(self) -> float:
        return self * -1


def _on_both(operation: Callable[[Any, Any], Any], *, reflected: bool) -> Any:
    def method(rate: _Rate, other: Any) -> Any:
        if not isinstance(other, int | float):
            return NotImplemented
        order, hooks = -1 if reflected else 1, rate.hooks
        plain = operation(*(float(rate), float(other))[::order])
        try:
            return hooks.rate(plain, float(operation(*(rate.scaled, hooks.scaled(other))[::order])))
        except (ArithmeticError, TypeError):  # only the scaled one is out of range
            return plain

    return method


for _name in ("add", "sub", "mul", "truediv", "pow"):
    setattr(_Rate, f"__{_name}__", _on_both(getattr(operator, _name), reflected=False))
    setattr(_Rate, f"__r{_name}__", _on_both(getattr(operator, _name), reflected=True))


class _Hooks(TorchFunctionMode):
    """The rates of one update's hooks. One that a hook keeps is a plain number afterwards, as it is once saved."""

    def __init__(self, factor: float) -> None:
        super().__init__()
        self._factor = factor

    def rate(self, plain: float, scaled: float) -> _Rate:
        rate = _Rate(plain)
        rate.scaled, rate.hooks = scaled, self
        return rate

    def scaled(self, number: float) -> float:
        return number.scaled if isinstance(number, _Rate) and number.hooks is self else float(number)

    @contextlib.contextmanager
    def given(self, group: Group) -> Iterator[None]:
        own = given = group.get("lr")
        if isinstance(own, int | float):
            given = group["lr"] = self.rate(own, own * self._factor)
        try:
            yield
        finally:
            if isinstance(left := group.get("lr"), _Rate):
                group["lr"] = own if left is given else float(left)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        args, kwargs = tree_map_only(_Rate, self.scaled, (args, kwargs or {}))
        return func(*args, **kwargs)
