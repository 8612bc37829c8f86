"""Rounds with a target, written from docs/coding.md alone. The rotation is a plain matrix product."""

import functools
import re

import numpy as np
import rates
from blake3 import blake3

BLOCK, CHUNK, LOSSLESS = 128, 16_384, 32
RATE = 64  # plus its sixteenths, as the ledger stores it
GOLDEN = 0x9E3779B97F4A7C15
HADAMARD = np.array([[(-1.0) ** (i & j).bit_count() for j in range(BLOCK)] for i in range(BLOCK)])
TABLE = """
1: 1634
2: 927 3093
3: 502 1548 2752 4407
4: 263 795 1345 1930 2573 3314 4237 5596
5: 135 406 679 956 1239 1530 1832 2148 2482 2839 3228 3660 4155 4747 5511 6678
6: 68 205 343 480 619 758 899 1041 1185 1330 1478 1629 1783 1940 2101 2266 2437 2613 2796 2987 3186 3397 3620 3858
   4116 4397 4708 5061 5473 5975 6636 7668
7: 34 103 172 241 311 380 449 519 589 659 729 799 870 941 1013 1085 1158 1230 1304 1378 1453 1528 1604 1681 1758
   1836 1916 1996 2077 2160 2243 2328 2414 2502 2591 2682 2775 2869 2966 3065 3166 3270 3377 3487 3601 3718 3840
   3966 4097 4235 4379 4530 4691 4861 5044 5241 5456 5692 5958 6261 6619 7060 7649 8580
8: 17 52 87 121 156 190 225 260 294 329 364 399 434 468 503 538 573 608 644 679 714 749 785 820 856 892 927 963 999
   1035 1071 1108 1144 1180 1217 1254 1291 1328 1365 1402 1440 1477 1515 1553 1591 1630 1668 1707 1746 1785 1825
   1864 1904 1944 1984 2025 2066 2107 2148 2190 2232 2274 2317 2360 2403 2447 2491 2536 2581 2626 2672 2718 2764
   2811 2859 2907 2956 3005 3055 3105 3156 3208 3261 3314 3368 3422 3478 3534 3592 3650 3709 3769 3831 3893 3957
   4022 4089 4157 4226 4297 4370 4445 4522 4601 4683 4767 4853 4943 5036 5133 5233 5338 5448 5564 5685 5814 5951
   6097 6254 6425 6612 6820 7054 7323 7643 8040 8574 9428
"""
LEVELS = {bits: np.array(row.split(), float) for bits, row in enumerate(re.split(r"\d: ", TABLE)[1:], 1)}


def mix(z):
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9
    z = (z ^ z >> 27) * 0x94D049BB133111EB
    return z ^ z >> 31


def rotation(names):
    r = np.zeros(1, np.uint64)
    for name in names:
        r = mix(r + np.uint64(GOLDEN) + np.uint64(name))
    return r


def signs(names, first, blocks):
    """Returns A, B and the scale's dither, with a row for each block."""
    counts = 4 * (first // BLOCK) + 1 + np.arange(4 * blocks, dtype=np.uint64)
    words = mix(rotation(names) + counts * np.uint64(GOLDEN)).astype("<u8")
    both = 1.0 - 2 * np.unpackbits(words.view("u1"), bitorder="little").reshape(blocks, 2, BLOCK)
    return both[:, 0], both[:, 1], (mix(words[::4, None]) >> 48).astype("<u4")


def turn(v, sign):
    """T with 1, and T' with -1. Every sum is below 2^53."""
    c = (mix(np.arange(1, 65, dtype=np.uint64)) >> 40).astype(float)
    d, low, high = sign * np.floor(np.sqrt(2.0**48 - c * c)), v[:, :64], v[:, 64:]
    return np.floor((np.hstack([c * low + d * high, c * high - d * low]) + 2**23) / 2**24)


@functools.lru_cache(1024)  # the judge replays the first steps for each planted lie
def at_a_rate(data: bytes, sixteenths: int, key: int) -> tuple[bytes, rates.Floats]:
    return rates.code(np.frombuffer(data, "<f4"), sixteenths, key)


def code(values, first, bits, names):
    """Returns a chunk's bytes, and what they decode to. Every block must be finite, and have some value but 0."""
    if bits == LOSSLESS:
        return values.tobytes(), values
    if bits > RATE:
        return at_a_rate(values.tobytes(), bits - RATE, int(mix(rotation(names) + np.uint64((first + 1) * GOLDEN % 2**64))[0]) % 2**32)
    x = np.pad(values, (0, -len(values) % BLOCK)).reshape(-1, BLOCK)
    a, b, dither = signs(names, first, len(x))
    k = np.minimum(127, 146 - (x.view("<u4") >> 23 & 255).max(axis=1, keepdims=True).astype(int))
    u = np.trunc(x * 2.0**k)
    n = (u * u).sum(axis=1, keepdims=True)
    y = (b * turn((a * u) @ HADAMARD, 1)) @ HADAMARD
    cells = np.minimum(1279, np.trunc(np.abs(y).astype("<f4") * (256 / np.sqrt(128 * n)).astype("<f4")))
    levels = LEVELS[bits]
    index = np.searchsorted(levels[:-1] + levels[1:], 16 * cells + 8)
    p = (np.abs(y) * levels[index]).sum(axis=1, keepdims=True)
    scale = ((n / p * 2.0 ** (18 - k)).astype("<f4").view("<u4") + dither) >> 16
    planes = [y < 0] + [index >> shift & 1 for shift in reversed(range(bits - 1))]
    coded = np.hstack([(scale | 0x8000).astype("<u2").view("u1"), np.packbits(np.hstack(planes), axis=1, bitorder="little")])
    w = a * (turn(b * (np.where(y < 0, -levels[index], levels[index]) @ HADAMARD), -1) @ HADAMARD) + 0.0
    return coded.tobytes(), (w * 2.0**-18 * (scale << 16).view("<f4")).astype("<f4").ravel()[: len(values)]


def mean(weighted):
    sums, total = 0.0, 0.0
    for weight, values in weighted:
        sums, total = sums + weight * values.astype(np.float64), total + weight
    return total, (sums / total).astype("<f4")


def precision(record, prefix=""):
    return RATE + round(16 * record[prefix + "rate"]) if prefix + "rate" in record else record.get(prefix + "bits")


def is_sound(receipt):
    """Every member has 1 bit or more for every value, and the result 4, or all that lose anything have rates. Some member has weight."""
    if not any(member["weight"] for member in receipt["members"]):
        return False
    has_rates = "result_rate" in receipt or any("rate" in r for m in receipt["members"] for r in m.get("coding", []))
    allowed = (*(range(RATE + 12, RATE + 113) if has_rates else LEVELS), LOSSLESS)
    for member in receipt["members"]:
        turns = [r["from_turn"] for r in member.get("coding", [])]
        if turns[:1] != [0] or turns != sorted(set(turns)) or len(turns) > 8:
            return False
        if any(precision(r) not in allowed for r in member["coding"]):
            return False
    return precision(receipt, "result_") in set(allowed) - {1, 2, 3}


def result(receipt, inputs):
    """Takes the input of each member that has weight, by its ID. Returns the digest, the coded bytes, and the values that a trainer gets."""
    step, bits, chunks, decoded = (receipt["step"], receipt["stage"]), precision(receipt, "result_"), [], []
    starts = range(0, receipt["values"], CHUNK)
    for chunk, first in enumerate(starts):
        its_turn, groups = chunk // max(1, len(starts) // 4096) * 2654435769 % 2**32, {}
        for m in receipt["members"]:
            parts = groups.setdefault(m["group"], [])
            if m["weight"]:
                own_bits = [precision(r) for r in m["coding"] if r["from_turn"] <= its_turn][-1]
                _, part = code(inputs[m["id"]][first : first + CHUNK], first, own_bits, (*step, 0, int(m["id"], 16)))
                parts.append((m["weight"], part))
        means = {group: mean(parts) for group, parts in sorted(groups.items()) if parts}
        if len(groups) > 1:
            finest = RATE + 112 if bits > RATE else max(8, bits)
            _, average = mean((total, code(v, first, finest, (*step, 1, g))[1]) for g, (total, v) in means.items())
        else:
            [(_, average)] = means.values()
        coded, values = code(average, first, bits, (*step, 2, 0))
        chunks.append(coded)
        decoded.append(values)
    return blake3(b"".join(blake3(c).digest() for c in chunks)).hexdigest(), b"".join(chunks), np.concatenate(decoded)
