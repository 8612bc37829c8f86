"""Turns many tensors into one file of float32 values, and back. It uses torch only if the caller does."""

import contextlib
import ctypes
import functools
import math
import mmap
import os
import sys
import tempfile
import weakref
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import IO, Any

import numpy as np

from . import devices
from .errors import Unavailable

# Named tensors: numpy arrays or torch tensors, by the name that an error should give them.
Named = Mapping[str, Any]
# Their names, and their shapes.
Shapes = tuple[list[str], list[tuple[int, ...]]]
# A result's sum weighs its values by blocks of this length.
SUM_BLOCK_VALUES = 1024
# A smaller tensor is read again in less time than its device would take to sum it.
LEAST_SUMMED_VALUES = 1 << 16
STATE_PIECE_VALUES = 256 * SUM_BLOCK_VALUES


def named(tensors: Any) -> Named:
    """Names one tensor, or those of a list, a tuple or a dict."""
    if isinstance(tensors, Mapping):
        found = {str(name): tensor for name, tensor in tensors.items()}
    else:
        found = {f"tensor {i}": t for i, t in enumerate(tensors if isinstance(tensors, list | tuple) else [tensors])}
    for name, tensor in found.items():
        if not (tensor.is_floating_point() if _is_torch(tensor) else _is_float_array(tensor)):
            kind = getattr(tensor, "dtype", type(tensor).__name__)
            raise TypeError(f"{name} is of {kind}: give floating-point arrays or tensors, alone or in a list or dict")
    return found


def empty_like(tensors: Any) -> Any:
    """Makes new tensors with the same arrangement, shapes, types and devices."""
    if isinstance(tensors, Mapping):
        return {name: empty_like(tensor) for name, tensor in tensors.items()}
    if isinstance(tensors, list | tuple):
        empty = [empty_like(tensor) for tensor in tensors]
        return tuple(empty) if isinstance(tensors, tuple) else empty
    return tensors.new_empty(tensors.shape) if _is_torch(tensors) else np.empty(tensors.shape, tensors.dtype)


def shapes(tensors: Named) -> Shapes:
    return list(tensors), [tensor.shape for tensor in tensors.values()]


def memory_file() -> tuple[IO[bytes], str]:
    """Opens a file that the peer can read, and gives its path. On Linux it is memory, which no crash can leak."""
    if sys.platform == "linux":
        # A Python that was built against an old C library, as conda's may be, has no `os.memfd_create`.
        flags = 1 | 2  # MFD_CLOEXEC and MFD_ALLOW_SEALING
        if (descriptor := ctypes.CDLL(None, use_errno=True).memfd_create(b"swarmweave", flags)) < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        return os.fdopen(descriptor, "r+b"), f"/proc/{os.getpid()}/fd/{descriptor}"
    file = tempfile.NamedTemporaryFile(prefix="swarmweave-")  # noqa: SIM115
    return file, file.name


def forbid_shrinking(file: IO[bytes]) -> None:
    """Seals a `memory_file` on Linux, so that another process can trust its pages to stay."""
    add_seals, shrink = 1033, 2  # that old Python lacks their names too
    if ctypes.CDLL(None, use_errno=True).fcntl(file.fileno(), add_seals, shrink) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def descriptor_of(path: str) -> int | None:
    """Is that of a `memory_file`, whose path means nothing outside this process's container."""
    folder, _, number = path.rpartition("/")
    return int(number) if folder == f"/proc/{os.getpid()}/fd" else None


@contextlib.contextmanager
def held(path: str) -> Iterator[str]:
    """Opens a file that the peer has named, and gives a path that lasts even if the peer deletes the file.

    One that is gone already is `Unavailable`: the run has gone on while the trainer slept, and asking again mends that.
    """
    try:
        with Path(path).open("rb") as file:
            yield f"/proc/self/fd/{file.fileno()}" if sys.platform == "linux" else path
    except FileNotFoundError as error:
        if Path(path).exists():
            raise
        raise Unavailable(f"the peer no longer has {path}, as this trainer was held up: it asks again") from error


@contextlib.contextmanager
def checked(path: str, state_sum: str) -> Iterator[str]:
    """Is `held` for a state. It ends with `Unavailable` if the file then has another sum, whatever the load raised."""
    with held(path) as lasting:
        try:
            yield lasting
        except Exception:
            _check_state(path, lasting, state_sum)
            raise
        _check_state(path, lasting, state_sum)


def _check_state(path: str, lasting: str, state_sum: str) -> None:
    sums = []
    try:
        with Path(lasting).open("rb") as file:
            for index, piece in enumerate(iter(functools.partial(file.read, 4 * STATE_PIECE_VALUES), b"")):
                words = np.frombuffer(piece + bytes(-len(piece) % 4), "<u4")
                sums.append((index * STATE_PIECE_VALUES, _block_sums(words, 0)))
    except OSError as error:
        raise Unavailable(f"{path} can no longer be read ({error}): the trainer asks again") from error
    _check_sum(path, sums, state_sum)


class Input:
    """A vector to hand in. Filling one again is much quicker than making another."""

    def __init__(self, values: int, alignment: int = 1) -> None:
        file, self.path = memory_file()
        weakref.finalize(self, file.close)
        file.truncate(4 * values)
        self._vector = np.frombuffer(mmap.mmap(file.fileno(), 4 * values), "<f4")
        self._alignment = alignment

    @property
    def memory(self) -> Any:
        """Its bytes, for any other use between two hand-ins."""
        return self._vector.view(np.uint8)

    def fill(self, tensors: Named) -> None:
        """Lays the tensors in order, each from a multiple of the alignment, with zeros between and after them."""
        filled = 0
        for _, span in _spans(tensors, self._alignment):
            self._vector[filled : span.start] = 0
            filled = span.stop
        self._vector[filled:] = 0
        _copy([(tensor, _like(tensor, self._vector[span])) for tensor, span in _spans(tensors, self._alignment)])


def read(path: str, into: Named, alignment: int = 1, result_sum: str | None = None) -> None:
    """Copies a result into the tensors, rounded to their types. It is `Unavailable` if its sum then differs."""
    vector = _mapped(path)
    _copy([(_like(tensor, vector[span]), tensor) for tensor, span in _spans(into, alignment)])
    if result_sum:
        _check_sum(path, [(0, _block_sums(vector.view("<u4"), 0))], result_sum)


def confirm(path: str, into: Named, alignment: int, result_sum: str) -> None:
    """Follows a `read`. Tensors that hold the result's very bits are summed where they lie, and the rest read again."""
    vector, sums, others, summed = _mapped(path), [], [], 0
    for tensor, span in _spans(into, alignment):
        if _is_summable(tensor):
            sums.append((summed, _block_sums(vector[summed : span.start].view("<u4"), summed)))
            sums.append((span.start, _block_sums(tensor.view(-1).view(sys.modules["torch"].int32), span.start)))
            summed = span.stop
        else:
            others.append((_like(tensor, vector[span]), tensor))
    _copy(others)
    _check_sum(path, [*sums, (summed, _block_sums(vector[summed:].view("<u4"), summed))], result_sum)


def _mapped(path: str) -> Any:
    with held(path) as lasting, Path(lasting).open("rb") as file:
        return np.asarray(np.memmap(file, "<f4", mode="c"))  # torch wants an array that it could write


def _is_summable(tensor: Any) -> bool:
    torch = sys.modules["torch"]
    is_plain = type(tensor) is torch.Tensor and tensor.dtype == torch.float32 and tensor.is_contiguous()
    return bool(is_plain and tensor.numel() >= LEAST_SUMMED_VALUES)


def _block_sums(words: Any, start: int) -> Any:
    """Sums the words that each block has of those that begin at `start`. It waits for no device."""
    head = min(len(words), SUM_BLOCK_VALUES - start % SUM_BLOCK_VALUES)
    tail = len(words) - (len(words) - head) % SUM_BLOCK_VALUES
    tables = words[None, :head], words[head:tail].reshape(-1, SUM_BLOCK_VALUES), words[None, tail:]
    if not _is_torch(words):
        return np.concatenate([table.sum(axis=1, dtype=np.int64) for table in tables])
    torch = sys.modules["torch"]
    rows = 64 * torch.get_num_threads() if words.is_cpu else devices.PIECE_VALUES // SUM_BLOCK_VALUES
    return torch.cat([some.long().bitwise_and_(2**32 - 1).sum(1) for table in tables for some in table.split(rows)])


def _check_sum(path: str, sums: list[tuple[int, Any]], result_sum: str) -> None:
    totals: dict[object, Any] = {}  # by device, so that each is waited for once. They wrap around.
    for start, of_blocks in sums:
        first, device = 2 * (start // SUM_BLOCK_VALUES) + 1, of_blocks.device if _is_torch(of_blocks) else None
        count_up = functools.partial(sys.modules["torch"].arange, device=device) if device else np.arange
        weighted = of_blocks * count_up(first, first + 2 * len(of_blocks), 2)
        totals[device] = weighted[None].sum(1) + totals.get(device, 0)
    if sum(total.item() for total in totals.values()) % 2**64 != int(result_sum, 16):
        raise Unavailable(f"the disk damaged {path} while it was read: the trainer asks again")


def _spans(tensors: Named, alignment: int) -> Iterator[tuple[Any, slice]]:
    end = 0
    for tensor in tensors.values():
        start = end + -end % alignment
        end = start + math.prod(tensor.shape)
        yield tensor, slice(start, end)


def _like(tensor: Any, values: Any) -> Any:
    shaped = values.reshape(tensor.shape)
    return sys.modules["torch"].from_numpy(shaped) if _is_torch(tensor) else shaped


def _copy(pairs: list[tuple[Any, Any]]) -> None:
    devices.copy_all((source, to) for source, to in pairs if _is_torch(to))
    for source, to in pairs:
        if not _is_torch(to):
            to[...] = source


def _is_torch(tensor: Any) -> bool:
    return "torch" in sys.modules and isinstance(tensor, sys.modules["torch"].Tensor)


def _is_float_array(tensor: Any) -> bool:
    return isinstance(tensor, np.ndarray) and (tensor.dtype.kind == "f" or tensor.dtype.name == "bfloat16")
