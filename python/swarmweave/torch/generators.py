"""Keeps a stream's random numbers apart from its model's, though both come from the global generators."""

import contextlib
import pickle
import random
import zlib
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch


class _Generator(NamedTuple):
    get: Callable[[], Any]
    set: Callable[[Any], object]
    seed: Callable[[int], object]


_GLOBAL = (
    _Generator(
        lambda: torch.get_rng_state().numpy(),
        lambda state: torch.set_rng_state(torch.from_numpy(state)),
        torch.default_generator.manual_seed,
    ),
    _Generator(random.getstate, random.setstate, random.seed),
    _Generator(lambda: np.random.get_state(legacy=False), np.random.set_state, np.random.seed),
)


def _states() -> list[bytes]:
    return [pickle.dumps(generator.get()) for generator in _GLOBAL]


def places(device: torch.device) -> list[object]:
    """Where the generators are from which a pass on that device may draw."""
    own = [] if device.type == "cpu" else [torch.get_device_module(device).get_rng_state(device).numpy().tobytes()]
    return [*_states(), *own]


def has_own(module: torch.nn.Module) -> bool:
    kinds = torch.Generator | random.Random | np.random.Generator | np.random.RandomState
    return any(isinstance(value, kinds) for owner in module.modules() for value in vars(owner).values())


def branch(number: int) -> None:
    """Gives the global generators numbers that follow from their own, and are others for each `number`."""
    for generator, state in zip(_GLOBAL, _states(), strict=True):
        generator.seed(zlib.crc32(state, number))


class Generators:
    """Gives a stream the numbers that it would draw if nothing ran between its fetches, as in a restart's skipping."""

    def __init__(self) -> None:
        self._streams: list[bytes] = []

    @contextlib.contextmanager
    def lent(self) -> Iterator[None]:
        """Surrounds a fetch. A generator from which only one side draws gives what it would in plain PyTorch."""
        models = _states()
        shared = [(index, state) for index, state in enumerate(self._streams) if state != models[index]]
        for index, state in shared:
            _GLOBAL[index].set(pickle.loads(state))
        try:
            yield
        finally:
            self._streams = _states()
            for index, state in shared:
                if self._streams[index] == state:
                    _GLOBAL[index].set(pickle.loads(models[index]))
                else:  # or the model's noise would go on repeating the stream's
                    _GLOBAL[index].seed(zlib.crc32(models[index] + self._streams[index]))
