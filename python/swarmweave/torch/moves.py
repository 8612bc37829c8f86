"""How far an update moves each tensor. Two computations of a state agree if they are closer than that."""

import collections
import contextlib
import itertools
import math
from collections.abc import Callable, Iterator, Mapping

import numpy as np
import torch
from torch._utils import _flatten_dense_tensors

from .checkpoint import raw_bytes

# A copy of the whole state would double its memory. So many values give a move to within about a tenth.
SAMPLED = 1024


@contextlib.contextmanager
def measuring(tensors: Callable[[], Mapping[str, torch.Tensor]], moves: dict[str, float]) -> Iterator[None]:
    """Surrounds an update, and then adds the root mean square of each tensor's change to `moves`."""
    before = _samples(tensors())
    yield
    after = _samples(tensors())
    by_length = collections.defaultdict(list)
    for name, sample in after.items():
        if len(before.get(name, sample)) == len(sample):
            by_length[len(sample)].append(name)
    for length, names in by_length.items():
        zeros = np.zeros(length)  # an optimizer makes its state in its first step
        with np.errstate(all="ignore"):
            changes = np.subtract([after[name] for name in names], [before.get(name, zeros) for name in names])
            found = np.sqrt(np.square(changes).mean(axis=1)).tolist()
        # They are rounded so that replicas with equal tensors save equal bytes.
        moves |= {name: float(f"{move:.2g}") for name, move in zip(names, found, strict=True) if math.isfinite(move)}


@torch.no_grad()
def _samples(tensors: Mapping[str, torch.Tensor]) -> dict[str, np.ndarray]:
    """Reads each device once."""
    by_device: dict[torch.device, dict[str, torch.Tensor]] = collections.defaultdict(dict)
    for name, tensor in tensors.items():
        if tensor.is_floating_point() and (size := tensor.numel()):
            # An odd stride does not fall into step with rows whose length is a power of two.
            stride = size // SAMPLED | 1
            by_device[tensor.device][name] = (tensor.reshape(-1)[::stride] if stride > 1 else tensor).float()
    samples: dict[str, np.ndarray] = {}
    for pieces in by_device.values():
        values = np.frombuffer(raw_bytes(_flatten_dense_tensors(list(pieces.values()))), np.float32).astype(np.float64)
        spans = itertools.pairwise(itertools.accumulate(map(torch.Tensor.numel, pieces.values()), initial=0))
        samples |= {name: values[start:end] for name, (start, end) in zip(pieces, spans, strict=True)}
    return samples
