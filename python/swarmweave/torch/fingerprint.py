"""Shows whether tensors have the very bits that they had."""

import functools
import hashlib
import itertools
from collections.abc import Iterable

import torch

from . import sketch

ROW_BYTES = 4096
WHOLE = slice(None)
# A core's cache holds so many rows, so that a CPU reads its memory once for all three sums.
CACHED_ROWS = 192

Sums = tuple[list[torch.Tensor], list[torch.Tensor]]


def fingerprint(tensors: Iterable[torch.Tensor], rows: slice = WHOLE) -> bytes:
    """Hashes the sums of rows and of columns of bytes, taken as integers. That is quick, and alike on every device.

    The rows' hash comes first, and a sketch has only that. The columns show values that change places within a row.
    """
    return hashed([sums(tensors, rows)])[0]


@torch.no_grad()
def sums(tensors: Iterable[torch.Tensor], rows: slice = WHOLE) -> Sums:
    """Is the half of `fingerprint` that waits for no device. The sums take a five-hundredth of the tensors' room."""
    across, down = [], []
    for joined in sketch.join_small(tensors):
        data = joined.view(torch.uint8)
        end = len(data) - len(data) % ROW_BYTES
        words = (data.clone() if data.storage_offset() % 8 else data)[:end].view(torch.int64)
        table = words.view(-1, ROW_BYTES // 8)[rows]
        blocks = table.split(CACHED_ROWS * torch.get_num_threads()) if table.is_cpu else [table]
        # In any sum, an even number of changes to a top bit cancel. So each row's first word is kept too.
        of_rows, of_columns, firsts = zip(*((b.sum(1), _add_rows(b), b[:, :1].sum(1)) for b in blocks), strict=True)
        across += [*of_rows, data[end:].clone()]
        down += [functools.reduce(torch.add, of_columns), *firsts]
    return across, down


def _add_rows(block: torch.Tensor) -> torch.Tensor:
    """Each thread adds up the rows that its own cache has."""
    if not block.is_cpu or len(block) != CACHED_ROWS * torch.get_num_threads():
        return block.sum(0)
    return torch.unflatten(block, 0, (-1, CACHED_ROWS)).sum(1).sum(0)


def hashed(taken: Iterable[Sums]) -> list[bytes]:
    """Makes fingerprints of sums. They leave their device together."""
    halves = [half for pair in taken for half in pair]
    pieces = iter(sketch.on_host([piece for half in halves for piece in half]))
    hashes = [_hash(itertools.islice(pieces, len(half))) for half in halves]
    return [across + down for across, down in zip(hashes[::2], hashes[1::2], strict=True)]


def _hash(pieces: Iterable[memoryview]) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.digest()
