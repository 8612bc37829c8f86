"""Refuses a cut that unties a weight. Two stages would each have a copy of it, and train them apart."""

import contextlib
import threading
from collections.abc import Callable, Iterator

import torch
from torch.utils.weak import WeakIdKeyDictionary

from ..errors import Error

ADVICE = "give the first stage both, with swarmweave.torch.Ends, or use swarmweave.torch.causal_lm.cut"

_watched = threading.local()


def refuse(stage: torch.nn.Module, model: torch.nn.Module, *, only_trained: bool = False) -> None:
    own = {id(parameter) for parameter in stage.parameters() if parameter.requires_grad or not only_trained}
    owners = {id(module._parameters) for module in stage.modules()}
    holders: dict[int, list[tuple[str, torch.nn.Module]]] = {}
    for prefix, module in model.named_modules():
        for name, parameter in module.named_parameters(prefix, recurse=False):
            if id(parameter) in own:
                holders.setdefault(id(parameter), []).append((name, module))
    for tied in holders.values():
        if len(tied) > 1 and any(id(module._parameters) not in owners for _, module in tied):
            raise Error(f"{' and '.join(name for name, _ in tied)} are one weight, but not in one stage: {ADVICE}")


@contextlib.contextmanager
def watching() -> Iterator[Callable[[torch.nn.Module], None]]:
    """Gives a function that does as `refuse` with every model that this thread has put together meanwhile."""
    parents: dict[torch.nn.Module, None] = {}

    def check(stage: torch.nn.Module) -> None:
        children = {child for parent in parents for child in parent.children()}
        for model in [parent for parent in parents if parent not in children]:
            refuse(stage, model, only_trained=True)

    _watched.parents = parents
    try:
        yield check
    finally:
        del _watched.parents
        parents.clear()  # or the other stages' weights would stay in memory


class Owners:
    """Finds a weight that is in two of the stages that one trainer builds, as when all are cut from one model."""

    def __init__(self) -> None:
        self._first = WeakIdKeyDictionary()

    def add(self, stage: int, trained: dict[str, torch.Tensor]) -> None:
        for name, weight in trained.items():
            if (first := self._first.setdefault(weight, (name, stage)))[1] != stage:
                raise Error(f"{first[0]} of stage {first[1]} and {name} of stage {stage} are one weight: {ADVICE}")


def _note(parent: torch.nn.Module, *_: object) -> None:
    if hasattr(_watched, "parents"):
        _watched.parents[parent] = None


# It stays, since torch's table of hooks must not change while another thread builds a module.
torch.nn.modules.module.register_module_module_registration_hook(_note)
