"""A few numbers that show which state a replica has. Two sketches are about as far apart as their states."""

import collections
import functools
import hashlib
from collections.abc import Iterable, Iterator
from numbers import Real
from typing import Any

import numpy as np
import torch
from torch._utils import _flatten_dense_tensors
from torch.utils._pytree import tree_leaves

from ..messages import Json
from .arithmetic import whole_products
from .checkpoint import as_bytes, raw_bytes
from .part import Part

# With this many, a sketch's distance is within a factor of two of the true one 999 times in 1000.
VALUES = 16
# A sketch has at most 8 parts: these, one for any further kinds, and one for what is frozen.
MOST_KINDS = 6
# Tensors are read in blocks that are small enough for a sum in float32 to add no more error than rounding does.
COLUMNS = 1024
BLOCK = 256 * COLUMNS
BATCH = 64
# The largest relative distance that rounding can explain: journal/42-drift.md has the measurements.
TOLERANCES = {torch.float64: 3e-5, torch.float32: 3e-5}
COARSE_TOLERANCE = 1e-1
LARGEST = 1e38

Kinds = dict[str, list[torch.Tensor]]


def kinds(part: Part) -> Kinds:
    """Sorts all that an update changes: the weights, the learning rates, and each kind of the optimizer's state."""
    kept: dict[str, list[Any]] = collections.defaultdict(list)
    for group in part.optimizer.param_groups:
        for parameter in group["params"]:
            for kind, value in part.optimizer.state.get(parameter, {}).items():
                kept[str(kind)[:32]] += [value] if isinstance(value, torch.Tensor) else tree_leaves(value)
    groups = part.inherited["optimizer"]["groups"] if part.inherited else part.optimizer.param_groups
    rates = [float(group.get("lr") or 0) for group in groups]
    found = {"weights": list(part.parameters().values()), "lr": as_tensors(rates)}
    for kind, values in sorted(kept.items()):
        if tensors := as_tensors(values):
            found.setdefault(kind if len(found) < MOST_KINDS else "the optimizer's other state", []).extend(tensors)
    return found


def of(kinds: Kinds, arithmetic: str | None) -> list[Json]:
    """Sketches each kind. `arithmetic` is the coarsest type in which an update computes, whatever type it stores."""
    return [
        {
            "name": name,
            "tolerance": tolerance(name, tensors, arithmetic),
            "values": np.nan_to_num(project(tensors), nan=LARGEST).clip(-LARGEST, LARGEST).tolist(),
        }
        for name, tensors in kinds.items()
    ]


def exact(name: str, digest: bytes) -> Json:
    """A part of a sketch for what no rounding can change."""
    return {"name": name, "tolerance": 0, "values": np.frombuffer(digest[:8], "<u2").tolist()}


def as_tensors(values: list[Any]) -> list[torch.Tensor]:
    tensors = [value for value in values if isinstance(value, torch.Tensor)]
    numbers = [value for value in values if isinstance(value, Real)] if len(tensors) < len(values) else []
    return [*tensors, torch.tensor(numbers, dtype=torch.float64)] if numbers else tensors


def tolerance(kind: str, tensors: list[torch.Tensor], arithmetic: str | None) -> float:
    types = {tensor.dtype for tensor in tensors}
    # Rates and counters stay exact, and so show a skipped step.
    if arithmetic and kind != "lr" and any(tensor.dim() for tensor in tensors):
        types.add(getattr(torch, arithmetic))
    return max(TOLERANCES.get(dtype, COARSE_TOLERANCE) for dtype in types)


@torch.no_grad()
def project(tensors: Iterable[torch.Tensor]) -> np.ndarray:
    """A linear map that reads each value once: it adds up all rows with random factors, and then the columns."""
    columns = np.zeros(COLUMNS)
    with whole_products():
        sums = _block_sums(tensors)
    for data in on_host(sums):
        for block_sum in np.frombuffer(data, np.float32).reshape(-1, COLUMNS):
            columns += block_sum
    mixing = pattern("columns", VALUES * COLUMNS).reshape(VALUES, COLUMNS)
    return np.asarray((mixing * columns).sum(axis=1))


@torch.no_grad()
def project_in_place(tensor: torch.Tensor) -> torch.Tensor:
    """Is `project` in float32, on the tensor's own device."""
    with whole_products(), torch.autocast(tensor.device.type, enabled=False):
        columns = torch.cat([sums.view(-1, COLUMNS) for sums in _block_sums([tensor])]).sum(0)
        return torch.mv(_factors("columns", VALUES * COLUMNS, tensor.device).view(VALUES, COLUMNS), columns)


def _block_sums(tensors: Iterable[torch.Tensor]) -> list[torch.Tensor]:
    """A GPU takes many blocks in a launch. A CPU takes one for each thread, whose cache holds it."""
    found, index = [], 0
    for joined in join_small(tensors):
        batched, size = len(joined) - len(joined) % BLOCK, BLOCK * (torch.get_num_threads() if joined.is_cpu else BATCH)
        with torch.autocast(joined.device.type, enabled=False):
            for start in range(0, batched, size):
                blocks = joined[start : min(batched, start + size)].view(-1, BLOCK // COLUMNS, COLUMNS)
                found.append(torch.bmm(_factors_of_many(index, len(blocks), blocks.device), blocks.float()))
                index += len(blocks)
            if batched < len(joined):
                found.append(_add_rows(joined[batched:], index))
                index += 1
    return found


def on_host(pieces: list[torch.Tensor]) -> list[memoryview]:
    """Gives the bytes of small tensors, which leave each device joined."""
    by_device: dict[torch.device, list[torch.Tensor]] = collections.defaultdict(list)
    for piece in pieces:
        if not piece.is_cpu and piece.numel():
            by_device[piece.device].append(piece)
    copied = {}
    for own in by_device.values():
        data, end = raw_bytes(torch.cat([as_bytes(piece) for piece in own])), 0
        for piece in own:
            start, end = end, end + piece.nbytes
            copied[id(piece)] = data[start:end]
    return [copied.get(id(piece)) or raw_bytes(piece) for piece in pieces]


def join_small(tensors: Iterable[torch.Tensor]) -> Iterator[torch.Tensor]:
    """Flattens tensors and joins the small ones, since each call into torch costs as much as reading 50,000 values."""
    small: dict[torch.dtype, list[torch.Tensor]] = collections.defaultdict(list)
    held = 0
    for tensor in tensors:
        if (size := tensor.numel()) >= BLOCK // 4:
            yield tensor.contiguous().view(-1)
            continue
        small[tensor.dtype].append(tensor)
        if (held := held + size) >= BLOCK:
            yield from map(_join, small.values())
            small.clear()
            held = 0
    yield from map(_join, small.values())


def _join(tensors: list[torch.Tensor]) -> torch.Tensor:
    if len({tensor.device for tensor in tensors}) > 1:  # an optimizer's counts may be on the host
        gpu = next((tensor.device for tensor in tensors if tensor.is_cuda), None)
        tensors = [tensor.to(gpu or "cpu", non_blocking=bool(gpu)) for tensor in tensors]
    joined: torch.Tensor = _flatten_dense_tensors(tensors)  # as DistributedDataParallel does, in one call
    return joined


def _add_rows(block: torch.Tensor, index: int) -> torch.Tensor:
    rows, rest = divmod(block.numel(), COLUMNS)
    block, factors = block.float(), _factors(f"block {index}", rows + 1, block.device)
    total = torch.mv(block[: rows * COLUMNS].view(rows, COLUMNS).T, factors[:rows])
    if rest:
        total[:rest].addcmul_(block[-rest:], factors[-1])
    return total


@functools.cache
def _factors_of_many(first: int, count: int, device: torch.device) -> torch.Tensor:
    factors = [pattern(f"block {index}", BLOCK // COLUMNS) for index in range(first, first + count)]
    return torch.from_numpy(np.stack(factors)[:, None]).to(device)


@functools.cache
def _factors(name: str, count: int, device: torch.device) -> torch.Tensor:
    return torch.from_numpy(pattern(name, count)).to(device)


@functools.cache
def pattern(name: str, count: int) -> np.ndarray:
    """Random numbers of either sign, and of sizes from 0.5 to 1.5: mere signs would let equal rows cancel.

    They come from a hash, since no generator of torch's gives the same numbers on every device and version.
    """
    uniform = np.frombuffer(hashlib.shake_128(name.encode()).digest(2 * count), "<i2").astype(np.float32) / 2**15
    return np.asarray(uniform + np.copysign(np.float32(0.5), uniform))
