"""Refuses a cut that unties a weight. Two stages would each have a copy of it, and train them apart."""

import collections
import contextlib
import itertools
import threading
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves
from torch.utils.weak import WeakIdKeyDictionary

from ..errors import Error

ADVICE = "give the first stage both, with swarmweave.torch.Ends, or use swarmweave.torch.causal_lm.cut"

# Where each module was first put: its parent, and its name there. That is known even once a cut has taken it out.
Places = dict[torch.nn.Module, tuple[torch.nn.Module, str]]

_watched = threading.local()


def refuse(stage: torch.nn.Module, model: torch.nn.Module) -> None:
    own = {id(parameter) for parameter in stage.parameters()}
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
def watching() -> Iterator[Places]:
    """Notes the modules that this thread puts together."""
    _watched.places = places = Places()
    try:
        yield places
    finally:
        del _watched.places


class Outsiders(TorchFunctionMode):
    """Refuses a loss that computes with a weight of the model that its stage lacks, which no load would ever reach.

    `weights` are the model's outside the stage. With no model given, they are None, and any weight may be one.
    """

    def __init__(self, weights: Iterable[tuple[str, torch.Tensor]] | None) -> None:
        super().__init__()
        self._names = WeakIdKeyDictionary({weight: name for name, weight in weights or ()})
        self._has_no_model = weights is None

    @contextlib.contextmanager
    def watching(self, own: Iterable[torch.Tensor]) -> Iterator[None]:
        self._own = set(map(id, own))
        self._traced: list[torch.Tensor] = []  # the compiler can note a weight, but cannot look it up
        with self if self._names or self._has_no_model else contextlib.nullcontext():
            yield
        while self._traced:
            if name := self._name_of(self._traced.pop()):
                raise _lacking(name)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        for weight in _read_by(getattr(func, "__name__", ""), args, kwargs) if torch.is_tensor(result) else ():
            if torch.compiler.is_compiling():
                if isinstance(weight, torch.nn.Parameter):
                    self._traced.append(weight)
            elif torch.is_tensor(weight) and (name := self._name_of(weight)):
                if not torch._C._is_alias_of(result, weight):  # type: ignore[attr-defined]
                    raise _lacking(name)
                self._names[result] = name  # a view may yet be asked only for its type
        return result

    def _name_of(self, weight: torch.Tensor) -> str | None:
        if self._has_no_model and isinstance(weight, torch.nn.Parameter) and id(weight) not in self._own:
            return f"a weight {list(weight.shape)}"
        name: str | None = self._names.get(weight)
        return name


def _lacking(name: str) -> Error:
    return Error(
        f"the loss uses {name}, which this stage lacks: give it to its optimizer. If it is a teacher's, pass the "
        "stage's own module as Part(model=...), or in a new run the whole student"
    )


def refuse_untrained(loss: Any, output: Any, own: Iterable[torch.Tensor]) -> None:
    """Refuses a loss that gives a gradient to a weight which its stage lacks, wherever that weight has come from."""
    seen, reached = {None, *_origins(output)}, []
    nodes = _origins(loss)
    while nodes:
        if (node := nodes.pop()) not in seen:
            seen.add(node)
            nodes += [earlier for earlier, _ in node.next_functions]
            reached += [weight] if isinstance(weight := getattr(node, "variable", None), torch.nn.Parameter) else []
    for weight in {*reached} - {*own} if reached else ():
        raise Error(
            f"the loss trains a weight {list(weight.shape)} which this stage lacks, so each peer would keep its own: "
            "give it to the stage's optimizer. If it is a teacher's, freeze that with requires_grad_(False)"
        )


def _origins(tensors: Any) -> list[Any]:
    return [tensor.grad_fn for tensor in tree_leaves(tensors) if torch.is_tensor(tensor)]


def _read_by(function: str, args: Any, kwargs: Any) -> list[Any]:
    """Leaves out the arguments of which a function takes only the type, the device or the shape."""
    if function == "to" or function.endswith("_as"):
        return list(args[:1])
    if function == "new" or function.startswith("new_") or function.endswith("_like"):
        return list(args[1:])
    return tree_leaves((args, kwargs))


class Owners:
    """Finds a weight that is in two of the stages that one trainer builds, from one model or each from a new one."""

    def __init__(self) -> None:
        self._first = WeakIdKeyDictionary()
        self._tied: dict[tuple[str, ...], int] = {}  # the stage that has the weight with these two names
        self._named: dict[str, int] = {}  # the stage that has the weight with this name in the whole model

    def add_names(self, stage: int, names: Iterable[str]) -> None:
        for name in names:
            if (first := self._named.setdefault(name, stage)) != stage:
                raise Error(f"{name} of stage {first} and that of stage {stage} are one weight: {ADVICE}")

    def add(self, stage: int, module: torch.nn.Module, trained: dict[str, torch.Tensor], places: Places) -> None:
        for name, weight in trained.items():
            if (first := self._first.setdefault(weight, (name, stage)))[1] != stage:
                raise Error(f"{first[0]} of stage {first[1]} and {name} of stage {stage} are one weight: {ADVICE}")
        for pair in itertools.chain(_cut_ties(module, trained, places), _cut_repeats(module, trained, places)):
            if self._tied.setdefault(pair, stage) != stage:
                raise Error(f"{' and '.join(pair)} are one weight, but not in one stage: {ADVICE}")
        places.clear()  # or the other stages' weights would stay in memory


def _cut_ties(stage: torch.nn.Module, trained: dict[str, torch.Tensor], places: Places) -> Iterator[tuple[str, ...]]:
    """Names the weights that the stage shares with a layer outside it. That is harmless if no other stage has one."""
    inside = {id(module._parameters) for module in stage.modules()}
    holders: dict[int, dict[str, bool]] = {id(weight): {} for weight in trained.values()}
    for module in {*places, *(parent for parent, _ in places.values())}:
        for name, weight in module._parameters.items():
            if id(weight) in holders:
                holders[id(weight)][_path(module, name, places)] = id(module._parameters) in inside
    for names in holders.values():
        if not all(names.values()):
            yield from itertools.combinations(sorted(names), 2)


def _cut_repeats(stage: torch.nn.Module, trained: dict[str, torch.Tensor], places: Places) -> Iterator[tuple[str, ...]]:
    """Likewise names the weights of a layer that a model has in more places than the stage has."""
    own = _names(stage)
    for model in {parent for parent, _ in places.values()} - places.keys():
        names = _names(model)
        for weight in map(id, trained.values()):
            if len(names[weight]) > len(own[weight]):
                yield from itertools.combinations(sorted(names[weight]), 2)


def _names(module: torch.nn.Module) -> dict[int, list[str]]:
    names = collections.defaultdict(list)
    for name, weight in module.named_parameters(remove_duplicate=False):
        names[id(weight)].append(name)
    return names


def _path(module: torch.nn.Module, name: str, places: Places) -> str:
    seen = set()
    while module in places and module not in seen:
        seen.add(module)
        module, place = places[module]
        name = f"{place}.{name}"
    return name


def _note(parent: torch.nn.Module, name: str, child: torch.nn.Module | None) -> None:
    if child is not None and not torch.compiler.is_compiling() and hasattr(_watched, "places"):
        _watched.places.setdefault(child, (parent, name))


# It stays, since torch's table of hooks must not change while another thread builds a module.
torch.nn.modules.module.register_module_module_registration_hook(_note)
