"""A way for other threads to copy from and to a device while the script's computes on it."""

import contextlib
import threading
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

from .. import devices
from .activations import Tensors


class Lane:
    """On a CPU, threads need nothing to work side by side."""

    def room(self, count: int) -> torch.Tensor:
        """Gives bytes that are quick to copy to the device."""
        return torch.from_numpy(np.empty(count or 1, np.uint8))[:count]  # numpy asks for huge pages, which fill sooner

    def computing(self, given: Tensors) -> contextlib.AbstractContextManager[Any]:
        """Surrounds a pass, and gives a ticket for `wait`."""
        return contextlib.nullcontext()

    def wait(self, ticket: Any) -> float:
        """Returns once the device has done that pass, with the seconds that it took, if the device times it."""
        return 0

    def beside(self) -> contextlib.AbstractContextManager[Any]:
        """Surrounds another thread's work, which is done at the end."""
        return contextlib.nullcontext()

    def waiting(self) -> contextlib.AbstractContextManager[Any]:
        """Surrounds a wait of the script's thread."""
        return contextlib.nullcontext()


class _Turns(Lane):
    """For a device, such as Apple's, that only one thread may use at a time. Others run while the script's waits."""

    def __init__(self) -> None:
        self._turn = threading.Semaphore(0)

    def beside(self) -> contextlib.AbstractContextManager[Any]:
        return self._turn

    @contextlib.contextmanager
    def waiting(self) -> Iterator[None]:
        self._turn.release()
        try:
            yield
        finally:
            self._turn.acquire()


class _Streams(Lane):
    def __init__(self, device: torch.device) -> None:
        self._device, self._stream = device, torch.cuda.Stream(device)

    def room(self, count: int) -> torch.Tensor:
        with self._entered():
            return torch.empty(count, dtype=torch.uint8, device="cpu", pin_memory=True)

    @contextlib.contextmanager
    def computing(self, given: Tensors) -> Iterator[Any]:
        stream = torch.cuda.current_stream(self._device)
        for tensor in given.values():
            if tensor.is_cuda:
                tensor.record_stream(stream)  # or its memory might be reused while the pass still reads it
        began, ended = (torch.cuda.Event(enable_timing=True, blocking=True) for _ in range(2))
        began.record(stream)
        yield began, ended
        ended.record(stream)

    def wait(self, ticket: Any) -> float:
        with self._entered():
            began, ended = ticket
            ended.synchronize()
            return float(began.elapsed_time(ended)) / 1000

    @contextlib.contextmanager
    def beside(self) -> Iterator[None]:
        with self._entered():
            yield
            self._stream.synchronize()

    def _entered(self) -> contextlib.AbstractContextManager[Any]:
        devices.keep_out_of_captures()
        return torch.cuda.stream(self._stream)


def to(device: torch.device) -> Lane:
    return Lane() if device.type == "cpu" else _Streams(device) if device.type == "cuda" else _Turns()
