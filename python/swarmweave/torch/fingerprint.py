"""Shows whether tensors have the very bits that they had."""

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
        of_rows, of_columns, firsts = _sums_of(table)
        across += [of_rows, data[end:].clone()]
        down += [of_columns, firsts]
    return across, down


def _sums_of(table: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor, torch.Tensor]:
    """In any sum, an even number of changes to a top bit cancel. So each row's first word is kept too."""
    threads, firsts = torch.get_num_threads(), table[:, :1].sum(1)
    if not table.is_cpu or not (blocked := len(table) - len(table) % (threads * CACHED_ROWS)):
        return table.sum(1), table.sum(0), firsts
    # Each thread adds up the rows that its own cache has.
    blocks = [*table[:blocked].view(-1, threads, CACHED_ROWS, ROW_BYTES // 8).unbind(), table[None, blocked:]]
    of_rows, of_columns = zip(*[(block.sum(2).view(-1), block.sum(1)) for block in blocks], strict=True)
    return torch.cat(of_rows), torch.cat(of_columns).sum(0), firsts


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
