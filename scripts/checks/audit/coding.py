"""Rounds with a target, written from docs/coding.md alone."""

import functools

import numpy as np
import rates
from blake3 import blake3

CHUNK, LOSSLESS = 16_384, 32
RATE = 64  # plus its sixteenths, as the ledger stores it
GOLDEN = 0x9E3779B97F4A7C15


def mix(z):
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9
    z = (z ^ z >> 27) * 0x94D049BB133111EB
    return z ^ z >> 31


def rotation(names):
    r = np.zeros(1, np.uint64)
    for name in names:
        r = mix(r + np.uint64(GOLDEN) + np.uint64(name))
    return r


@functools.lru_cache(1024)  # the judge replays the first steps for each planted lie
def at_a_rate(data: bytes, sixteenths: int, key: int, with_bytes: bool) -> tuple[bytes, rates.Floats]:
    return rates.code(np.frombuffer(data, "<f4"), sixteenths, key, with_bytes=with_bytes)


def code(values, first, bits, names, exact, with_bytes=False):
    """Returns a chunk's bytes if they are wanted, and what they decode to. Its values must be finite.

    `exact` is a range of the vector's.
    """
    if bits == LOSSLESS:
        return values.tobytes(), values
    key = int(mix(rotation(names) + np.uint64((first + 1) * GOLDEN % 2**64))[0]) % 2**32
    places = np.arange(first, first + len(values))
    is_exact = (exact.start <= places) & (places < exact.stop)
    coded, decoded = at_a_rate(np.where(is_exact, np.float32(0), values).tobytes(), bits - RATE, key, with_bytes)
    return coded + values[is_exact].tobytes(), np.where(is_exact, values, decoded)


def mean(weighted):
    sums, total = 0.0, 0.0
    for weight, values in weighted:
        sums, total = sums + weight * values.astype(np.float64), total + weight
    return total, (sums / total).astype("<f4")


def precision(record, prefix=""):
    return RATE + round(16 * record[prefix + "rate"]) if prefix + "rate" in record else record.get(prefix + "bits")


def is_sound(receipt, has_target):
    """All that lose anything have rates: with a target, 1 bit or more for every member, and 4 for the result. Some member has weight."""
    if not any(member["weight"] for member in receipt["members"]):
        return False
    allowed = (*range(RATE + (16 if has_target else 12), RATE + 113), LOSSLESS)
    for member in receipt["members"]:
        turns = [r["from_turn"] for r in member.get("coding", [])]
        if turns[:1] != [0] or turns != sorted(set(turns)) or len(turns) > 8:
            return False
        if any(precision(r) not in allowed for r in member["coding"]):
            return False
    return precision(receipt, "result_") in set(allowed) - set(range(RATE, RATE + 64) if has_target else ())


def result(receipt, inputs, exact):
    """Takes the input of each member that has weight, by its ID. Returns the digest, the coded bytes, and the values that a trainer gets."""
    step, bits, chunks, decoded = (receipt["step"], receipt["stage"]), precision(receipt, "result_"), [], []
    starts = range(0, receipt["values"], CHUNK)
    for chunk, first in enumerate(starts):
        its_turn, groups = chunk // max(1, len(starts) // 4096) * 2654435769 % 2**32, {}
        for m in receipt["members"]:
            parts = groups.setdefault(m["group"], [])
            if m["weight"]:
                own_bits = [precision(r) for r in m["coding"] if r["from_turn"] <= its_turn][-1]
                _, part = code(inputs[m["id"]][first : first + CHUNK], first, own_bits, (*step, 0, int(m["id"], 16)), exact)
                parts.append((m["weight"], part))
        means = {group: mean(parts) for group, parts in sorted(groups.items()) if parts}
        if len(groups) > 1:
            finest = RATE + 112 if bits > RATE else LOSSLESS
            _, average = mean((total, code(v, first, finest, (*step, 1, g), exact)[1]) for g, (total, v) in means.items())
        else:
            [(_, average)] = means.values()
        coded, values = code(average, first, bits, (*step, 2, 0), exact, with_bytes=True)
        chunks.append(coded)
        decoded.append(values)
    return blake3(b"".join(blake3(c).digest() for c in chunks)).hexdigest(), b"".join(chunks), np.concatenate(decoded)
