"""Copies between a GPU and the host in pieces of bounded size, through pinned memory. It imports no torch itself.

A whole tensor at once would need a temporary copy on one side or the other, and unpinned memory halves the speed.
"""

import ctypes
from collections.abc import Iterator
from typing import Any

PIECE_VALUES = 1 << 22
PINNING = {"cuda", "xpu"}
RELAXED = 2  # CU_STREAM_CAPTURE_MODE_RELAXED


def copy(source: Any, to: Any) -> None:
    """Copies a torch tensor into another of the same shape, on any devices and of any types."""
    source, to = source.detach(), to.detach()
    on_host, on_device = (source, to) if source.device.type == "cpu" else (to, source)
    if on_host.device.type != "cpu" or on_device.device.type not in PINNING:
        to.copy_(source)
        return
    # It has the device's type, so that the host converts. torch keeps it for the next call.
    pinned = on_host.new_empty(min(source.numel(), PIECE_VALUES), dtype=on_device.dtype, pin_memory=True)
    for piece, place in zip(pieces(source), pieces(to), strict=True):
        place.copy_(pinned.narrow(0, 0, piece.numel()).view(piece.shape).copy_(piece))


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
