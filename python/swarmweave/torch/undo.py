"""Takes back what a step did to an optimizer or a scheduler. It does so in place, so every reference stays good."""

import collections
import contextlib
import functools
import random
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch
from torch.autograd.grad_mode import _unsafe_preserve_version_counter
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from .memory import free_on

LEAST_PLACED_BYTES = 1 << 20


class Scratch:
    """Host memory for one undo after another. A copy into fresh pages takes several times as long."""

    def __init__(self) -> None:
        self._bytes = torch.empty(0, dtype=torch.uint8, device="cpu")

    def places_for(self, tensors: list[torch.Tensor]) -> dict[int, torch.Tensor]:
        """Gives room for each that is large and plain, by its id. It takes back all room that it gave before."""
        large = [t for t in tensors if _is_plain(t) and t.nbytes >= LEAST_PLACED_BYTES]
        sizes = [t.nbytes + -t.nbytes % 64 for t in large]
        if sum(sizes) > len(self._bytes):
            self._bytes = torch.from_numpy(np.empty(sum(sizes), np.uint8))  # numpy asks for huge pages
        rooms = self._bytes[: sum(sizes)].split(sizes)
        return {id(t): room[: t.nbytes].view(t.dtype).view(t.shape) for t, room in zip(large, rooms, strict=True)}


def _is_plain(tensor: torch.Tensor) -> bool:
    is_dense = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.layout == torch.strided
    return is_dense and tensor.is_cpu and tensor.is_contiguous()


class Undo:
    """Copies all that can be reached from the roots, through containers, optimizers and schedulers."""

    @torch.no_grad()
    def __init__(self, roots: Iterable[Any], but: Iterable[Any] = (), scratch: Scratch | None = None) -> None:
        self._seen = set(map(id, but))
        self._steps: list[Callable[[], object]] = []
        self._tensors: list[torch.Tensor] = []
        self._others: list[tuple[torch.Tensor, torch.Tensor]] = []
        self._note(roots)
        homes, places = _homes(self._tensors), (scratch or Scratch()).places_for(self._tensors)
        self._copies = [
            places[id(t)].copy_(t) if id(t) in places else t.clone() if t.is_cpu else t.to(homes[t.device], copy=True)
            for t in self._tensors
        ]

    @torch.no_grad()
    def __call__(self) -> None:
        for step in self._steps:
            step()
        others, self._others = self._others[::-1], []
        for tensor, copy in [*others, *zip(self._tensors, self._copies, strict=True)]:
            tensor.data.copy_(copy)

    def note_entries(self, mapping: dict[Any, Any]) -> None:
        self._steps.append(functools.partial(refill, mapping, dict(mapping)))

    def noting_writes(self) -> TorchDispatchMode:
        """Within this, any other tensor is copied before it is written to, as is a moving average of a hook's."""
        return _Writes(set(map(storage, dense(self._tensors))), self._others)

    def written(self) -> list[torch.Tensor]:
        """Those other tensors, since the last undo."""
        return [tensor for tensor, _ in self._others]

    def _note(self, values: Iterable[Any]) -> None:
        for value in values:
            if id(value) not in self._seen:
                self._seen.add(id(value))
                self._note(self._keep(value))

    def _keep(self, value: Any) -> Iterable[Any]:
        """Returns what the value refers to."""
        match value:
            case torch.Tensor():
                self._tensors.append(value)
                if value.requires_grad and value.is_leaf:
                    self._steps.append(functools.partial(setattr, value, "grad", value.grad))
                    version = _unsafe_preserve_version_counter(value)  # it shows a skipped update
                    self._steps.append(version.__exit__)
                    return [value.grad]
            case dict():
                self.note_entries(value)
                return value.values()
            case list() | collections.deque():
                self._steps += [value.clear, functools.partial(value.extend, list(value))]
                return value
            case tuple():
                return value
            case Optimizer() | LRScheduler():
                return [vars(value)]
            case torch.Generator():
                self._steps.append(functools.partial(value.set_state, value.get_state()))
            case np.ndarray() if value.flags.writeable:
                self._steps.append(functools.partial(np.copyto, value, value.copy()))
        return ()


class _Writes(TorchDispatchMode):
    def __init__(self, needless: set[int], copies: list[tuple[torch.Tensor, torch.Tensor]]) -> None:
        super().__init__()
        self._needless, self._copies = needless, copies

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        schema, kwargs = func._schema, kwargs or {}
        given = dict(zip((argument.name for argument in schema.arguments), args, strict=False)) | kwargs
        written = [given.get(a.name) for a in schema.arguments if a.alias_info and a.alias_info.is_write]
        self._copies += [(t, t.detach().clone()) for t in dense(written) if storage(t) not in self._needless]
        result = func(*args, **kwargs)
        self._needless |= set(map(storage, dense(result))) - set(map(storage, dense(given)))  # these are new
        return result


def dense(values: Any) -> list[torch.Tensor]:
    return [value for value in tree_leaves(values) if torch.is_tensor(value) and value.layout == torch.strided]


def storage(tensor: torch.Tensor) -> int:
    return tensor.untyped_storage().data_ptr()


def _homes(tensors: list[torch.Tensor]) -> dict[torch.device, torch.device]:
    """Copies stay on their GPU if they leave the step half of its free memory."""
    needs: collections.Counter[torch.device] = collections.Counter()
    for tensor in tensors:
        needs[tensor.device] += tensor.nbytes
    return {
        at: torch.device("cpu") if at.type == "cuda" and 2 * need > free_on(at) else at for at, need in needs.items()
    }


def refill(mapping: dict[Any, Any], items: dict[Any, Any]) -> None:
    """It is never empty meanwhile, as another thread may look."""
    for key in mapping.keys() - items.keys():
        del mapping[key]
    for key, item in items.items():
        mapping[key] = item


def note_draws(devices: set[torch.device]) -> Callable[[], None]:
    """Returns what puts the process's random generators back."""
    undo = contextlib.ExitStack()
    undo.callback(random.setstate, random.getstate())
    undo.callback(np.random.set_state, np.random.get_state())
    undo.callback(torch.set_rng_state, torch.get_rng_state())
    for device in (device for device in devices if device.type not in ("cpu", "meta")):
        module = torch.get_device_module(device)
        undo.callback(module.set_rng_state, module.get_rng_state(device), device)
    return undo.close
