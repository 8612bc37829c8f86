"""A few numbers that show which state a replica has. Two sketches are about as far apart as their states."""

import collections
import functools
import hashlib
from collections.abc import Iterable, Iterator

import numpy as np
import torch
from torch._utils import _flatten_dense_tensors

from ..messages import Json

# With this many, a sketch's distance is within a factor of two of the true one 999 times in 1000.
VALUES = 16
MOST_PARTS = 8
# Tensors are read in blocks that are small enough for a sum in float32 to add no more error than rounding does.
COLUMNS = 1024
BLOCK = 256 * COLUMNS
# The largest relative distance that rounding can explain: journal/42-drift.md has the measurements.
TOLERANCES = {torch.float64: 3e-5, torch.float32: 3e-5}
COARSE_TOLERANCE = 1e-1
LARGEST = 1e38


def sketch(optimizer: torch.optim.Optimizer) -> list[Json]:
    """Sketches an optimizer's weights, its learning rates, and each kind of tensor in its state."""
    weights = [parameter for group in optimizer.param_groups for parameter in group["params"]]
    kinds: dict[str, list[torch.Tensor]] = collections.defaultdict(list)
    for parameter in weights:
        for kind, value in optimizer.state.get(parameter, {}).items():
            if isinstance(value, torch.Tensor):
                kinds[str(kind)[:32]].append(value)
    rates = torch.tensor([float(group.get("lr", 0)) for group in optimizer.param_groups], dtype=torch.float64)
    parts = [("weights", weights), ("lr", [rates]), *sorted(kinds.items())]
    return [
        {
            "name": name,
            "tolerance": max(TOLERANCES.get(tensor.dtype, COARSE_TOLERANCE) for tensor in tensors),
            "values": np.nan_to_num(project(tensors), nan=LARGEST).clip(-LARGEST, LARGEST).tolist(),
        }
        for name, tensors in parts[:MOST_PARTS]
    ]


@torch.no_grad()
def project(tensors: Iterable[torch.Tensor]) -> np.ndarray:
    """A linear map that reads each value once: it adds up all rows with random factors, and then the columns."""
    columns = np.zeros(COLUMNS)
    sums = [_add_rows(block, index) for index, block in enumerate(_blocks(tensors))]
    for block_sum in sums:  # only now, so that a GPU is not waited for after each block
        columns += block_sum.cpu().numpy()
    mixing = _factors("columns", VALUES * COLUMNS, torch.device("cpu")).view(VALUES, COLUMNS).numpy()
    return np.asarray((mixing * columns).sum(axis=1))


def _blocks(tensors: Iterable[torch.Tensor]) -> Iterator[torch.Tensor]:
    """Cuts large tensors and joins small ones, since each call into torch costs as much as reading 50,000 values."""
    small: list[torch.Tensor] = []
    held = 0
    for tensor in tensors:
        if tensor.numel() >= BLOCK // 4:
            yield from tensor.reshape(-1).split(BLOCK)
            continue
        small.append(tensor)
        if (held := held + tensor.numel()) >= BLOCK:
            yield _join(small)
            small, held = [], 0
    if small:
        yield _join(small)


def _join(tensors: list[torch.Tensor]) -> torch.Tensor:
    if len({tensor.device for tensor in tensors}) > 1:
        tensors = [tensor.cpu() for tensor in tensors]
    joined: torch.Tensor = _flatten_dense_tensors(tensors)  # as DistributedDataParallel does, in one call
    return joined


def _add_rows(block: torch.Tensor, index: int) -> torch.Tensor:
    rows, rest = divmod(block.numel(), COLUMNS)
    block, factors = block.float(), _factors(f"block {index}", rows + 1, block.device)
    with torch.autocast(block.device.type, enabled=False):
        total = torch.mv(block[: rows * COLUMNS].view(rows, COLUMNS).T, factors[:rows])
    if rest:
        total[:rest].addcmul_(block[-rest:], factors[-1])
    return total


@functools.cache
def _factors(name: str, count: int, device: torch.device) -> torch.Tensor:
    """Random numbers of either sign, and of sizes from 0.5 to 1.5: mere signs would let equal rows cancel.

    They come from a hash, since no generator of torch's gives the same numbers on every device and version.
    """
    uniform = np.frombuffer(hashlib.shake_128(name.encode()).digest(2 * count), "<i2").astype(np.float32) / 2**15
    return torch.from_numpy(uniform + np.copysign(np.float32(0.5), uniform)).to(device)
