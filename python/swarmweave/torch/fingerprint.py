"""Shows whether tensors have the very bits that they had."""

import hashlib
from collections.abc import Iterable

import torch

from . import sketch
from .checkpoint import raw_bytes

ROW_BYTES = 4096
WHOLE = slice(None)


@torch.no_grad()
def fingerprint(tensors: Iterable[torch.Tensor], rows: slice = WHOLE) -> bytes:
    """Hashes the sums of rows and of columns of bytes, taken as integers. That is quick, and alike on every device.

    The rows' hash comes first, and a sketch has only that. The columns show values that change places within a row.
    """
    across, down = [], []
    for joined in sketch.join_small(tensors):
        data = joined.view(torch.uint8)
        end = len(data) - len(data) % ROW_BYTES
        words = (data.clone() if data.storage_offset() % 8 else data)[:end].view(torch.int64)
        table = words.view(-1, ROW_BYTES // 8)[rows]
        across += [table.sum(1), data[end:].clone()]
        down += [table.sum(0), table[:, :1].sum(1)]  # in any sum, an even number of changes to a top bit cancel
    return _hash(across) + _hash(down)  # only now, so that a GPU is not waited for after each tensor


def _hash(pieces: list[torch.Tensor]) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(raw_bytes(piece))
    return digest.digest()
