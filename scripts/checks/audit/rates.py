"""A chunk at a rate, written from "Rates" in docs/coding.md alone. Its values must be finite."""

import itertools
import math
import struct

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Integers = NDArray[np.int64]


def segments(x: Floats, most: int) -> tuple[list[int], list[float]]:
    """Returns their edges, from 0 to the end, and their levels."""
    sums = np.abs(np.pad(x, (0, -len(x) % 16))).reshape(-1, 16)
    for half in 8, 4, 2, 1:
        sums = sums[:, :half] + sums[:, half:]
    a = np.pad(sums[:, 0].astype(float), 1, "edge")
    of_groups, ratio = np.maximum(np.median([a[:-2], a[1:-1], a[2:]], axis=0), a[1:-1] / 1024).tolist(), 2.0
    while len(cuts := cut(of_groups, ratio)) > most:
        ratio *= ratio
    edges, levels = [*(16 * j for j in cuts), len(x)], list(cuts.values())
    for i, (before, after) in enumerate(itertools.pairwise(levels), 1):
        way = 1 if before < after else -1
        for _ in range(min(15, abs(edges[i + way] - edges[i]) - 1)):
            if 64 * float(x[edges[i] + min(0, way)]) ** 2 <= before * after:
                edges[i] += way
    return edges, levels


def cut(of_groups: list[float], ratio: float) -> dict[int, float]:
    """Returns each segment's level, by its first group."""
    levels, first, total = {}, 0, 0.0
    for j, level in enumerate(of_groups):
        if level * (j - first) > ratio * total or ratio * (level * (j - first)) < total:
            first, total = j, 0.0
        total += level
        levels[first] = total / (j - first + 1)
    return levels


class Tokens:
    def __init__(self, numbers: Integers, k: int) -> None:
        self.numbers = np.pad(numbers, (0, -len(numbers) % 8 if len(numbers) else 8))
        is_large = self.numbers >= 2**k
        self.lows = np.where(is_large, np.frexp(self.numbers)[1] - 2, 0)
        self.tokens = np.where(is_large, 2**k + 2 * (self.lows + 1 - k) + (self.numbers >> self.lows & 1), self.numbers)
        counts = np.bincount(self.tokens)
        self.f = np.maximum(counts > 0, (4096 * counts + len(self.tokens)) // (2 * len(self.tokens)))
        while excess := self.f.sum() - 2048:
            self.f[self.f.argmax()] -= min(1, excess)
        cost = int(counts @ (11266 - np.floor(1024 * np.log2(np.maximum(1, self.f)))))
        self.most_bytes = (
            35 + len(self.f) + int((self.f >= 128).sum()) + math.ceil(self.lows.sum() / 8) + 4 * (cost // 32768)
        )

    def __bytes__(self) -> bytes:
        f, start, tokens = self.f.tolist(), (self.f.cumsum() - self.f).tolist(), self.tokens.tolist()
        table = b"".join(bytes([each] if each < 128 else [128 + each % 128, each // 128]) for each in f)
        places = np.arange(22)
        lows = np.packbits(
            (self.numbers[:, None] >> places & 1)[places < self.lows[:, None]], bitorder="little"
        ).tobytes()
        states, words = [2**31] * 4, []
        for p in reversed(range(len(tokens) // 2)):
            x, u, v = states[p % 4], tokens[2 * p], tokens[2 * p + 1]
            if x >= f[u] * f[v] << 41:
                x, word = divmod(x, 2**32)
                words.append(word)
            x = 2048 * (x // f[v]) + x % f[v] + start[v]
            states[p % 4] = 2048 * (x // f[u]) + x % f[u] + start[u]
        return (
            bytes([len(f)])
            + table
            + struct.pack(f"<H{len(lows)}s4Q{len(words)}I", len(lows), lows, *states, *words[::-1])
        )


def code(x: Floats, s: int, key: int, *, with_bytes: bool) -> tuple[bytes, Floats]:
    """Returns the chunk's bytes, which take most of the time, and what they decode to."""
    size = 64 + s * min(128, math.ceil(len(x) / 128) + 3)
    edges, levels = segments(x, size // 16 - 3)
    lengths, peaks = np.diff(edges), np.maximum.reduceat(np.abs(x), edges[:-1]).astype(float)
    h = np.uint32(key) + np.arange(len(x), dtype=np.uint32) * np.uint32(0x9E3779B9)
    d = ((((h ^ h >> 16) * np.uint32(0x85EBCA6B)).view(np.int32) >> 8) / 2**24).astype(np.float32)
    t, misses, live = 154 - 4 * s + 6500 // (s * s + 16), 0, np.repeat(peaks > 0, lengths)
    fitted: list[int] = []
    while True:
        factor = (12288 + 128 * (t % 64) + (t % 64) ** 2) / 12288 * 2.0 ** (min(t // 64, 400) - 4)
        halves = (
            np.maximum(peaks / 2**20, np.array(levels) * factor).clip(2.0**-120, 2.0**104).astype("<f4").view("<u4")
            >> 16
        )
        steps = np.repeat((halves << 16).view("<f4"), lengths)
        q = np.rint(x * (np.float32(1) / steps) + d)
        folded = np.where(d < 0, -q, q).astype(np.int64)[live]
        tokens = Tokens(np.where(folded < 0, -2 * folded - 1, 2 * folded), min(7, max(5, (s + 24) // 16)))
        spare = size - 6 - 4 * len(levels) - tokens.most_bytes
        b = 512 * abs(spare) // max(2048, len(folded))
        if spare < 0:
            t, misses = min(t + 64, t + (2 + b) * (1 + misses // 2), *fitted), misses + 1
        elif b >= 2 and len(folded) >= 2048 and len(fitted) < 3 and t not in fitted:
            fitted.append(t)
            t -= min(b - 1, 256)
        else:
            break
    head = (
        struct.pack("<IH", key, len(levels)) + np.column_stack([lengths, halves * (peaks > 0)]).astype("<u2").tobytes()
    )
    coded = (head + bytes(tokens)).ljust(size, b"\0") if with_bytes else b""
    return coded, np.where(live, (q - d) * steps, np.float32(0))
