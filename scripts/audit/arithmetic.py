"""What a receipt fixes, and the codecs, written from docs/local-api.md alone."""

import json

import numpy as np
from blake3 import blake3

VALUES = 150_001  # the last chunk is short, and so is the last block of each codec
CHUNK_BYTES = 16_384
STATE_BYTES = 400_003
SEED_BYTES = 8
NO_DATA = "0000000000000001"
INT8_BLOCK = np.dtype([("scale", "<u2"), ("codes", "i1", 126)])
OF_A_GROUP, OF_ALL_GROUPS = 2654435769, 1779033703


def gradient(seed):
    return (np.random.default_rng(seed).random(VALUES, dtype=np.float32) - np.float32(0.5)).astype("<f4")


def digest(data):
    hashes = (blake3(data[at : at + CHUNK_BYTES]).digest() for at in range(0, len(data), CHUNK_BYTES))
    return blake3(b"".join(hashes)).hexdigest()


def padded(vector, block):
    return np.pad(vector, (0, -len(vector) % block))


def widen(bfloat16):
    return (bfloat16.astype("<u4") << 16).view("<f4")


def encode(codec, vector, thresholds):
    if codec == "float32":
        return vector.tobytes()
    if codec == "bfloat16":
        bits = padded(vector, 2).view("<u4")
        return ((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype("<u2").tobytes()
    values = padded(vector, 126).reshape(-1, 126)
    least = np.abs(values).max(axis=1).astype(np.float64) / 127
    blocks = np.zeros(len(values), INT8_BLOCK)
    below = least.astype("<f4").view("<u4") >> 16
    blocks["scale"] = below + (widen(below) < least)
    scales = widen(blocks["scale"])[:, None]
    ratios = np.divide(values, scales, out=np.zeros_like(values), where=scales > 0).astype(np.float64)
    blocks["codes"] = np.floor(np.trunc(ratios * 2**23) / 2**23 + padded(thresholds, 126).reshape(-1, 126))
    return blocks.tobytes()


def decode(codec, data):
    if codec == "float32":
        return np.frombuffer(data, "<f4")
    if codec == "bfloat16":
        return widen(np.frombuffer(data, "<u2"))[:VALUES]
    blocks = np.frombuffer(data, INT8_BLOCK)
    return (blocks["codes"] * widen(blocks["scale"])[:, None]).astype("<f4").ravel()[:VALUES]


def contribution(codec, vector, feedback):
    """Returns the coded contribution, and the feedback that comes of it if it counts."""
    if codec == "float32":
        return vector.tobytes(), None
    halves = np.full(VALUES, 0.5)
    total = vector if feedback is None else vector + feedback
    coded = encode(codec, total, halves)
    return coded, decode(codec, encode(codec, total - decode(codec, coded), halves))


def mean(codec, step, factor, weighted):
    sums, total = np.zeros(VALUES), 0.0
    for weight, coded in weighted:
        sums += weight * decode(codec, coded).astype(np.float64)
        total += weight
    thresholds = (factor * step + 3144134277 * np.arange(VALUES)) % 2**32 / 2**32
    return total, encode(codec, (sums / total).astype("<f4"), thresholds)


def average(codec, step, groups):
    """Takes, for each group in order, its members' (weight, contribution). Returns the coded result."""
    means = [mean(codec, step, OF_A_GROUP, group) for group in groups]
    return (means[0] if len(means) == 1 else mean(codec, step, OF_ALL_GROUPS, means))[1]


def first_state(stage, seed="00" * SEED_BYTES):
    return bytes.fromhex(seed) + blake3(b"stage %d" % stage).digest(STATE_BYTES - SEED_BYTES)


def next_state(state, result_digest):
    """Stands in for an optimizer: every byte after the seed depends on all results so far, and on their order."""
    if not result_digest:
        return state
    return state[:SEED_BYTES] + blake3(state + result_digest.encode()).digest(STATE_BYTES - SEED_BYTES)


def pack(stage, state):
    """Writes a state as a safetensors file, with half of it as the optimizer's."""
    ends = {f"stage.{stage}": (0, len(state) // 2), f"optimizer/stage.{stage}/moment": (len(state) // 2, len(state))}
    header = json.dumps({name: {"dtype": "U8", "shape": [b - a], "data_offsets": [a, b]} for name, (a, b) in ends.items()})
    return len(header).to_bytes(8, "little") + header.encode() + state


def unpack(data):
    """Returns a safetensors file's metadata, and each tensor's bytes."""
    start = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(data[8:start])
    metadata = header.pop("__metadata__", {})
    return metadata, {name: data[start:][slice(*tensor["data_offsets"])] for name, tensor in header.items()}
