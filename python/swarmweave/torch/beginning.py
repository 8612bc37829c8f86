"""What a trainer has before its first load. So it need not take another's word for how a run begins."""

import copy
import math
import weakref
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler

from ..errors import Error
from ..messages import Json
from . import arithmetic, checkpoint, draws
from .checkpoint import SWITCHES, Tensors
from .joined import identity, members, name_of

# Two honest draws of so many values, or more, differ in size by less than this factor.
MANY, FACTOR = 64, 4
# These of PEFT's adapters are drawn without a look at the base model. Others may be computed from it, as DoRA's are.
BLIND_KINDS = ("LORA", "IA3", "LOHA", "LOKR", "OFT", "BOFT")
BLIND_DRAWS = (True, False, "gaussian", "orthogonal")


@dataclass(frozen=True)
class Spread:
    """All that two tensors have in common, if one script has drawn them with different seeds."""

    least: float
    most: float
    size: float  # the root mean square

    @classmethod
    def of(cls, tensor: torch.Tensor) -> "Spread":
        least, most = tensor.detach().aminmax()
        return cls(least.item(), most.item(), arithmetic.norm([tensor]) / math.sqrt(tensor.numel()))

    def admits(self, other: "Spread", values: int, *, may_be_trained: bool) -> bool:
        """Training makes new tensors larger, so a trained one says nothing of how small they were."""
        largest = max(-self.least, self.most)
        if not largest or (self.least == self.most and values > 1 and (self.most == 1 or not may_be_trained)):
            return all(math.isclose(end, self.most, rel_tol=0.01) for end in (other.least, other.most))
        if values < MANY:
            return all(abs(end) <= 2 * FACTOR * max(1, largest) for end in (other.least, other.most))
        within = all(abs(end) <= FACTOR * largest for end in (other.least, other.most))
        is_drawn = other.size >= self.size / FACTOR and other.most - other.least >= (self.most - self.least) / FACTOR
        return within and other.size <= FACTOR * self.size and (may_be_trained or is_drawn)


class Beginning:
    """An optimizer's settings and its schedule, which are the recipe's, and what its weights were like."""

    def __init__(
        self, optimizer: torch.optim.Optimizer, scheduler: LRScheduler | None, trained: Tensors, base: Tensors
    ) -> None:
        """`base` has the frozen weights that the trained ones may have been computed from."""
        self.note_settings(optimizer, scheduler)
        self._makers = [maker for member in members(optimizer) for maker in _makers(member)]
        self._unclear = [value for member in members(optimizer) if _makers(member) for value in _unclear(member)]
        self.state_keys = {key for state in _states(optimizer).values() for key in state}
        self._rest = copy.deepcopy(checkpoint.rest_of(optimizer.state_dict()))
        self._spreads = {name: Spread.of(weight) for name, weight in trained.items() if _has_values(weight)}
        self._drawn = draws.replaceable(trained, surely=True)
        self._base = {name: (w.dtype, arithmetic.norm([w])) for name, w in base.items() if _has_values(w)}

    def note_settings(self, optimizer: torch.optim.Optimizer, scheduler: LRScheduler | None) -> None:
        groups = [{key: group[key] for key in group.keys() - SWITCHES - {"params"}} for group in optimizer.param_groups]
        self._settings = copy.deepcopy((groups, scheduler and scheduler.state_dict()))

    def restore(self, optimizer: torch.optim.Optimizer, scheduler: LRScheduler | None) -> None:
        groups, schedule = copy.deepcopy(self._settings)
        for group, first in zip(optimizer.param_groups, groups, strict=False):
            for key in group.keys() - first.keys() - SWITCHES - {"params"}:  # some optimizers add a counter
                del group[key]
            group.update(first)
        if scheduler and schedule:
            scheduler.load_state_dict(schedule)
        if checkpoint.rest_of(saved := optimizer.state_dict()) != {"state": {}}:
            checkpoint.place_state(optimizer, checkpoint.with_rest(saved, copy.deepcopy(self._rest)))

    def complete(self, optimizer: torch.optim.Optimizer) -> None:
        """Gives back the state that the optimizer was built with, where first weights have brought none."""
        for weight, key, spread in self._unclear:
            if not optimizer.state.get(weight) and Spread.of(weight) != spread:
                raise Error(
                    f'{name_of(optimizer)} may have computed its "{key}" from this script\'s weights, which the '
                    "organiser's replace: load the organiser's weights before you build the optimizer"
                )
        for weight, makers in self._makers:
            if not optimizer.state.get(weight):
                optimizer.state[weight] = {key: make(weight) for key, make in makers.items()}

    def check_base(self, file: Any, given: Iterable[str]) -> None:
        """Refuses new adapters that belong to another base than the file's. They would be another model on this one."""
        if self._spreads.keys() <= set(given):
            return
        for name in sorted(self._base.keys() & set(given)):
            dtype, norm = self._base[name]
            if not math.isclose(arithmetic.norm([file.get_tensor(name).to(dtype)]), norm, rel_tol=1e-10):
                raise Error(
                    f'these adapters were made from other frozen weights than the organiser\'s, such as "{name}", and '
                    "their kind may depend on them: load the organiser's model before you add them. If adding them "
                    "changes it, as PiSSA does, the organiser's file must have the whole adapted model"
                )

    def check_new(self, file: Any, checked: Json, *, has_begun: bool) -> None:
        """Refuses adapters that this script could not have made. Once the run has begun, its own may be trained."""
        self.check_base(file, given := set(checked["tensors"]))
        drawn = {name for name, zeros in self._drawn.items() if zeros - given}
        new = self._spreads.keys() & set(file.keys()) - given
        for name in [*sorted(new - drawn), *sorted(new & drawn)]:  # a draw is not repeated if its other half is wrong
            own, theirs = self._spreads[name], file.get_tensor(name)
            if not (
                _has_values(theirs)
                and own.admits(Spread.of(theirs), theirs.numel(), may_be_trained=has_begun and name not in drawn)
                and (name not in drawn or draws.is_redrawn(name, theirs))
            ):
                raise Error(
                    f'{checked["author"]} has begun "{name}", which the organiser\'s weights lack, with other values '
                    "than this script makes. Wrap the model as it was made, and put trained adapters into the "
                    "organiser's file. If you have, ask the organiser to `swarmweave revoke` that peer; once a step "
                    "has committed, it takes a new run"
                )


# An optimizer that is wrapped again has been trained meanwhile.
_beginnings: weakref.WeakKeyDictionary[object, Beginning] = weakref.WeakKeyDictionary()


def of(optimizer: torch.optim.Optimizer, scheduler: LRScheduler | None, trained: Tensors, base: Tensors) -> Beginning:
    """Call it before the first load or step."""
    if (key := identity(optimizer)) not in _beginnings:
        _beginnings[key] = Beginning(optimizer, scheduler, trained, base)
    return _beginnings[key]


def may_depend_on_base(configs: Iterable[Any]) -> bool:
    """Whether PEFT has added adapters of a kind that is not known to be drawn blindly."""
    return any(
        config.peft_type not in BLIND_KINDS
        or getattr(config, "init_lora_weights", True) not in BLIND_DRAWS
        or getattr(config, "use_dora", False)
        or getattr(config, "trainable_token_indices", None)
        for config in configs
    )


Maker = Callable[[torch.Tensor], Any]


def _makers(optimizer: torch.optim.Optimizer) -> list[tuple[torch.Tensor, dict[str, Maker]]]:
    """Says how to make a state of constants and copies of the weights. Any other is taken for a trained one."""
    entries = [(weight, key, value) for weight, state in _states(optimizer).items() for key, value in state.items()]
    varying = {key for _, key, value in entries if torch.is_tensor(value) and (value != value.flatten()[:1]).any()}
    if any(key == "step" and value != 0 for _, key, value in entries) or not all(
        torch.is_tensor(value) and value.equal(weight.to(value)) for weight, key, value in entries if key in varying
    ):
        return []

    def maker(weight: torch.Tensor, key: str, value: Any) -> Maker:
        if not torch.is_tensor(value) or value.shape != weight.shape or (key not in varying and not value.dim()):
            value = copy.deepcopy(value)
            return lambda _: copy.deepcopy(value)
        dtype = value.dtype
        if key in varying:
            return lambda weight: weight.detach().to(dtype, copy=True)
        constant = value.flatten()[:1].sum().item()
        return lambda weight: torch.full_like(weight, constant, dtype=dtype)

    return [
        (w, {key: maker(w, key, value) for key, value in state.items()})
        for w, state in _states(optimizer).items()
        if state
    ]


def _unclear(optimizer: torch.optim.Optimizer) -> list[tuple[torch.Tensor, str, Spread]]:
    """Lists what looks constant, but may follow from the weights: a copy of ones does, and so does a norm."""
    spreads = {
        weight: Spread.of(weight) for weight, state in _states(optimizer).items() if state and _has_values(weight)
    }
    unclear = []
    known = {"step", "sum"} if type(optimizer) is torch.optim.Adagrad else {"step"}
    for key in {key for weight in spreads for key in optimizer.state[weight]} - known:
        values = {w: v for w in spreads if isinstance(v := optimizer.state[w].get(key), float | torch.Tensor)}
        found = [Spread.of(tensor) for v in values.values() if _has_values(tensor := torch.as_tensor(v))]
        if any(spread.least != spread.most for spread in found):
            continue  # these are copies
        constants, kinds = {spread.most for spread in found}, {(spreads[w].least, spreads[w].most) for w in values}
        # One value for unlike weights is a constant, as is 0 for weights that are not.
        if len(constants) > 1 or (constants and len(kinds | ({(0, 0)} if constants == {0} else set())) == 1):
            unclear += [(weight, key, spreads[weight]) for weight in values]
    return unclear


def _states(optimizer: torch.optim.Optimizer) -> dict[torch.Tensor, dict[str, Any]]:
    return {weight: state for weight, state in optimizer.state.items() if torch.is_tensor(weight)}


def _has_values(tensor: torch.Tensor) -> bool:
    return tensor.numel() > 0 and tensor.is_floating_point() and tensor.element_size() > 1 and not tensor.is_meta
