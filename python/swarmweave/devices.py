"""Copies between a GPU and the host in pieces of bounded size, through pinned memory. It imports no torch itself.

A whole tensor at once would need a temporary copy on one side or the other, and unpinned memory halves the speed.
"""

import collections
import ctypes
import sys
from collections.abc import Iterable, Iterator
from typing import Any

PIECE_VALUES = 1 << 22
PINNING = {"cuda", "xpu"}
RELAXED = 2  # CU_STREAM_CAPTURE_MODE_RELAXED


def copy(source: Any, to: Any) -> None:
    """Copies a torch tensor into another of the same shape, on any devices and of any types."""
    copy_all([(source, to)])


def copy_all(pairs: Iterable[tuple[Any, Any]]) -> None:
    """Is `copy` for each source and its place. It waits for a GPU once for each batch of pieces."""
    crossing: dict[tuple[Any, bool], list[tuple[Any, Any]]] = collections.defaultdict(list)
    for source, to in ((source.detach(), to.detach()) for source, to in pairs):
        on_host, on_device = (source, to) if source.device.type == "cpu" else (to, source)
        if on_host.device.type != "cpu" or on_device.device.type not in PINNING:
            to.copy_(source)
        elif source.numel():
            crossing[on_device.device, on_host is to] += zip(pieces(on_host), pieces(on_device), strict=True)
    for (_, to_host), own in crossing.items():
        for batch in _staged(own):
            # A stream keeps its order, so the last copy waits for them all.
            for index, (on_host, pinned, on_device) in enumerate(batch, 1):
                source, to = (on_device, pinned) if to_host else (pinned.copy_(on_host), on_device)
                to.copy_(source, non_blocking=index < len(batch))
            for on_host, pinned, _ in batch if to_host else ():
                on_host.copy_(pinned)


def _staged(pairs: list[tuple[Any, Any]]) -> Iterator[list[tuple[Any, Any, Any]]]:
    """Gives each pair a place in one pinned buffer. That has the device's type, so that the host converts."""
    sizes = [on_device.nbytes + -on_device.nbytes % 64 for _, on_device in pairs]
    # torch rounds a pinned buffer up to a power of two, and keeps it for the next call.
    room = max(*sizes, min(sum(sizes), 1 << 28 if sum(sizes) > 1 << 30 else 1 << 25))
    buffer = pairs[0][0].new_empty(room, dtype=sys.modules["torch"].uint8, pin_memory=True)
    batch: list[tuple[Any, Any, Any]] = []
    used = 0
    for (on_host, on_device), size in zip(pairs, sizes, strict=True):
        if used + size > room:
            yield batch
            batch, used = [], 0
        pinned = buffer.narrow(0, used, on_device.nbytes).view(on_device.dtype).view(on_device.shape)
        batch.append((on_host, pinned, on_device))
        used += size
    yield batch


def keep_out_of_captures() -> None:
    """Lets this thread use a CUDA device while another captures a graph, which would otherwise fail for it."""
    try:
        set_mode = ctypes.CDLL("libcuda.so.1").cuThreadExchangeStreamCaptureMode  # torch has no call for this
    except (OSError, AttributeError):
        return
    set_mode(ctypes.byref(ctypes.c_int(RELAXED)))


def pieces(tensor: Any) -> Iterator[Any]:
    """Cuts a tensor into views of at most `PIECE_VALUES`, in order, however it is laid out."""
    if tensor.numel() <= PIECE_VALUES:
        yield tensor
    elif rows := PIECE_VALUES // (tensor.numel() // len(tensor)):
        yield from tensor.split(rows)
    else:
        for row in tensor.unbind():
            yield from pieces(row)
