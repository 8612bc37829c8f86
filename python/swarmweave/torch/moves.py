"""How far an update moves each tensor. Two computations of a state agree if they are closer than that."""

import collections
import contextlib
from collections.abc import Callable, Iterator, Mapping

import numpy as np
import torch

from .checkpoint import raw_bytes

# A copy of the whole state would double its memory. So many values give a move to within about a tenth.
SAMPLED = 1024


@contextlib.contextmanager
def measuring(tensors: Callable[[], Mapping[str, torch.Tensor]], moves: dict[str, float]) -> Iterator[None]:
    """Surrounds an update, and then adds the root mean square of each tensor's change to `moves`."""
    before = _samples(tensors())
    yield
    for name, after in _samples(tensors()).items():
        was = before.get(name, np.zeros_like(after))  # an optimizer makes its state in its first step
        if was.shape == after.shape:
            with np.errstate(all="ignore"):
                move = np.sqrt(np.square(after - was).mean())
            if np.isfinite(move):
                moves[name] = float(f"{move:.2g}")  # so replicas with equal tensors save equal bytes


@torch.no_grad()
def _samples(tensors: Mapping[str, torch.Tensor]) -> dict[str, np.ndarray]:
    """Reads each device once."""
    by_device: dict[torch.device, dict[str, torch.Tensor]] = collections.defaultdict(dict)
    for name, tensor in tensors.items():
        if tensor.is_floating_point() and (size := tensor.numel()):
            # An odd stride does not fall into step with rows whose length is a power of two.
            by_device[tensor.device][name] = tensor.reshape(-1)[:: size // SAMPLED | 1].float()
    samples: dict[str, np.ndarray] = {}
    for pieces in by_device.values():
        values = np.frombuffer(raw_bytes(torch.cat(list(pieces.values()))), np.float32).astype(np.float64)
        ends = np.cumsum([len(piece) for piece in pieces.values()])
        samples |= dict(zip(pieces, np.split(values, ends[:-1]), strict=True))
    return samples
