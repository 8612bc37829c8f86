"""Gives each peer its own samples."""

import hashlib
import time
from collections.abc import Iterator

import torch

from ..errors import Error
from ..peer import Peer

# Each deal is a write to the ledger, and what is left of it is skipped if the peer leaves. So it should last this long.
DEAL_S = 10.0
ROUNDS = 4


class Sampler(torch.utils.data.Sampler[int]):
    """Draws indices below `size` that no other peer draws in the same epoch.

    All must give the same size and seed, or the first draw raises `WrongRecipe`. A second dataset needs a `name`.
    """

    def __init__(self, peer: Peer, size: int, *, seed: int = 0, name: str = "") -> None:
        if size < 1:
            raise Error(f"this dataset has {size} samples: check that it was found")
        self._peer, self._size, self._seed, self._name = peer, size, seed, name
        self._places: Iterator[int] = iter(())
        self._count, self._dealt_at = 1, time.monotonic()

    def __len__(self) -> int:
        return self._size

    def __iter__(self) -> Iterator[int]:
        for _ in range(self._size):
            yield sample_at(self._next_place(), self._size, seed=self._seed)

    def _next_place(self) -> int:
        while (place := next(self._places, None)) is None:
            lasted_s, self._dealt_at = time.monotonic() - self._dealt_at, time.monotonic()
            self._count = min(2 * self._count, self._size) if lasted_s < DEAL_S else max(self._count // 2, 1)
            described = f"{self._size} samples, shuffled by seed {self._seed}"
            self._places = iter(self._peer.deal(self._count, dataset=self._name, description=described))
        return place


def sample_at(place: int, size: int, *, seed: int = 0) -> int:
    """Gives the index at a place in an endless stream, which is one shuffled epoch after another."""
    epoch, index = divmod(place, size)
    return shuffled(index, size, f"{seed} {epoch}")


def shuffled(index: int, size: int, key: str) -> int:
    """Permutes the numbers below `size`, with no table: a Feistel network, applied until its answer is in range."""
    half_bits = ((size - 1).bit_length() + 1) // 2
    while True:
        left, right = divmod(index, 1 << half_bits)
        for turn in range(ROUNDS):
            noise = int.from_bytes(hashlib.blake2b(f"{key} {turn} {right}".encode(), digest_size=8).digest())
            left, right = right, left ^ noise % (1 << half_bits)
        if (index := left << half_bits | right) < size:
            return index
