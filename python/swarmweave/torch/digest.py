"""Hashes a batch of any type by its values, so that another process finds the same digest."""

import contextlib
import hashlib
import inspect
from collections.abc import Iterator, Mapping, Set
from typing import Any

import numpy as np
import torch

from .checkpoint import raw_bytes


def extended(digest: str, batch: Any) -> str:
    """The digest of some batches and then this one, from theirs."""
    running = hashlib.sha256(digest.encode())
    for piece in _pieces(batch, ()):
        data = piece.encode() if isinstance(piece, str) else piece
        running.update(b"%d:" % len(data))
        running.update(data)
    return running.hexdigest()


def _pieces(value: Any, parents: tuple[int, ...]) -> Iterator[str | bytes | memoryview]:
    if isinstance(value, torch.Tensor) and value.layout == torch.strided and not value.is_nested:
        yield f"{value.dtype}{list(value.shape)}"
        yield raw_bytes(value)
    elif isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject:
        yield f"{value.dtype}{list(value.shape)}"
        yield value.tobytes()
    elif value is None or isinstance(value, int | float | complex | str):
        yield ascii(value)
    elif isinstance(value, bytes):
        yield value
    elif id(value) not in parents and not inspect.isroutine(value):  # an object may refer to its owner
        members = _members(value)
        yield str(len(members))
        for member in members:
            yield from _pieces(member, (*parents, id(value)))


def _members(value: Any) -> list[Any]:
    match value:
        case torch.Tensor() if value.is_nested:
            return list(value.unbind())
        case torch.Tensor():
            sparse = value.to_sparse_coo().coalesce()
            return [sparse.indices(), sparse.values()]
        case np.ndarray():
            return [value.tolist()]
        case Mapping():
            return sorted(value.items(), key=lambda item: extended("", item[0]))
        case Set():
            return sorted(extended("", member) for member in value)
        case list() | tuple():
            return list(value)
    with contextlib.suppress(Exception):  # what cannot be pickled is a handle, and no data
        _, arguments, *rest = value.__reduce_ex__(4)
        return [arguments, *rest[:1], *(list(items or ()) for items in rest[1:3])]
    return []
