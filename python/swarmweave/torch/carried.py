"""Finds what an optimizer's hooks carry from step to step outside the state, and can take it away, as a restart does.

The hooks' code is followed to the variables and attributes that it names: journal/602-a-users-round.md.
"""

import collections
import contextlib
import functools
import inspect
import itertools
import json
import operator
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.weak import WeakIdKeyDictionary

from .undo import dense, refill, storage

# Their code carries nothing for an update, and some have threads of their own at work.
FRAMEWORKS = "swarmweave torch numpy lightning transformers accelerate tqdm rich wandb mlflow tensorboard tensorboardX"
LIBRARIES = {*FRAMEWORKS.split(), *sys.stdlib_module_names}
MOST_MEMBERS = 4096  # of a container that are searched, as a log may be long
LARGEST_ARRAY = 1 << 20  # a larger one is data
ABSENT = object()


class Slot(NamedTuple):
    """What a variable, an attribute or a container held at one time."""

    held: list[Any]
    put_back: Callable[[], object]

    def is_like(self, other: "Slot") -> bool:
        return len(self.held) == len(other.held) and all(map(_is_same, self.held, other.held))


class Survey:
    """All that can be reached from the roots, by the names in their code, but what is `saved`."""

    def __init__(self, roots: Iterable[Any], saved: Iterable[Any]) -> None:
        self.slots: dict[object, Slot] = {}
        self.versions: list[tuple[torch.Tensor, int]] = []
        self.has_iterator = False  # which can be neither read nor wound back
        self._seen, self._queue = {id(each): each for each in saved}, list(roots)
        self._names: set[str] = set()
        self._owners: list[Any] = []
        while self._queue:
            if id(value := self._queue.pop()) not in self._seen:
                self._seen[id(value)] = value
                self._visit(value)

    def _visit(self, value: Any) -> None:
        match value:
            case types.FunctionType():
                self._visit_function(value)
            case types.MethodType():
                self._queue += [value.__func__, value.__self__]
            case functools.partial():
                self._queue += [value.func, value.args, value.keywords]
            case tuple():
                self._queue += value[:MOST_MEMBERS]
            case dict():
                items = dict(value)
                self.slots[id(value)] = Slot([*items, *items.values()], functools.partial(refill, value, items))
                self._queue += itertools.islice(items.values(), MOST_MEMBERS)
            case list() | set() | collections.deque():
                held = list(value)
                self.slots[id(value)] = Slot(held, functools.partial(_fill, value, held))
                self._queue += held[:MOST_MEMBERS]
            case np.ndarray() if value.flags.writeable and value.size <= LARGEST_ARRAY:
                copy = value.copy()
                self.slots[id(value)] = Slot([copy.tobytes()], functools.partial(np.copyto, value, copy))
            case torch.Tensor():
                self.versions += [(each, each._version) for each in dense(value) if not each.is_inference()]
                self._visit_owner(value)
            case Iterator() if not hasattr(value, "__dict__"):
                self.has_iterator = True
            case types.ModuleType():
                if not _is_librarys(value.__name__):
                    self._visit_owner(value)
            case torch.optim.Optimizer() if _may_carry(type(value)):  # what its own code keeps has been rehearsed
                self._visit_owner(value)
            case _ if hasattr(value, "__dict__") and _may_carry(value if isinstance(value, type) else type(value)):
                self._visit_owner(value)
                self._queue += [type(value), *getattr(value, "__bases__", ())]
                self._queue += [type(value).__call__] if not isinstance(value, torch.nn.Module) else []
                self._queue += value.children() if isinstance(value, torch.nn.Module) else []

    def _visit_function(self, function: types.FunctionType) -> None:
        self._queue.append(getattr(function, "__wrapped__", None))
        if _is_librarys(function.__globals__.get("__name__")):
            return
        self._queue += [function.__defaults__, function.__kwdefaults__]
        for cell in function.__closure__ or ():
            with contextlib.suppress(ValueError):  # the variable has no value yet
                self._note(id(cell), cell.cell_contents, functools.partial(setattr, cell, "cell_contents"))
        names, scope = set(_names_in(function.__code__)), function.__globals__
        for name in names:
            self._note((id(scope), name), scope.get(name, ABSENT), functools.partial(_put_item, scope, name))
        new, self._names = names - self._names, self._names | names
        for owner in self._owners:
            self._note_attributes(owner, new)
        self._visit_owner(function)

    def _visit_owner(self, owner: Any) -> None:
        self._owners.append(owner)
        self._note_attributes(owner, self._names)

    def _note_attributes(self, owner: Any, names: set[str]) -> None:
        own = vars(owner)
        for name in names:
            self._note((id(owner), name), own.get(name, ABSENT), functools.partial(_put_attribute, owner, name))

    def _note(self, key: object, value: Any, put: Callable[[Any], object]) -> None:
        if isinstance(value, itertools.count):  # it cannot be wound back, but it shows where it is
            arguments = repr(value).removeprefix("count(").removesuffix(")")
            self.slots[key] = Slot([arguments], lambda: put(itertools.count(*json.loads(f"[{arguments}]"))))
        else:
            self.slots[key] = Slot([value], functools.partial(put, value))
            self._queue.append(value)


class Carried:
    """All that the hooks have changed so far, outside the state."""

    def __init__(self) -> None:
        self._firsts: dict[object, Slot] = {}
        self._tensors = WeakIdKeyDictionary()
        self.unlike_makings = 0  # of updates whose hooks have an iterator
        self._written: list[torch.Tensor] = []

    def __bool__(self) -> bool:
        return bool(self._firsts or self._tensors)

    def note(self, before: Survey, after: Survey, written: list[torch.Tensor], saved: Iterable[Any]) -> None:
        for key, slot in before.slots.items():
            if not slot.is_like(after.slots.get(key, slot)):
                self._firsts.setdefault(key, slot)
        states, changed = set(map(storage, dense(list(filter(torch.is_tensor, saved))))), set(map(storage, written))
        self._written = written  # some are views that nothing else keeps
        for tensor, version in [*before.versions, *((tensor, None) for tensor in written)]:
            if (tensor._version != version or storage(tensor) in changed) and storage(tensor) not in states:
                self._tensors[tensor] = None

    def put_back(self, survey: Survey) -> None:
        for key in self._firsts.keys() & survey.slots.keys():
            survey.slots[key].put_back()

    def forget(self, survey: Survey) -> None:
        """A tensor gets zeros, which spares a copy of its first values."""
        for key in self._firsts.keys() & survey.slots.keys():
            self._firsts[key].put_back()
        for tensor in list(self._tensors):
            tensor.detach().zero_()


def _is_same(one: Any, other: Any) -> bool:
    return operator.eq(one, other) if type(one) is type(other) in (str, bytes) else one is other


def _is_librarys(module: str | None) -> bool:
    return (module or "").partition(".")[0] in LIBRARIES


def _may_carry(kind: type) -> bool:
    is_holder = issubclass(kind, torch.nn.Module | torch.optim.Optimizer | types.SimpleNamespace)
    return not kind.__module__.startswith("swarmweave.") and (is_holder or not _is_librarys(kind.__module__))


def _names_in(code: types.CodeType) -> Iterator[str]:
    """A string may name an attribute too, as in getattr."""
    yield from code.co_names
    for constant in code.co_consts:
        if inspect.iscode(constant):
            yield from _names_in(constant)
        elif isinstance(constant, str) and constant.isidentifier():
            yield constant


def _fill(container: Any, members: list[Any]) -> None:
    container.clear()
    (container.update if isinstance(container, set) else container.extend)(members)


def _put_item(scope: dict[str, Any], name: str, value: Any) -> None:
    if value is ABSENT:
        scope.pop(name, None)
    else:
        scope[name] = value


def _put_attribute(owner: Any, name: str, value: Any) -> None:
    if not isinstance(owner, type):
        _put_item(vars(owner), name, value)
    elif value is not ABSENT:
        setattr(owner, name, value)
    elif name in vars(owner):
        delattr(owner, name)
