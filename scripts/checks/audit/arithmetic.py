"""What a receipt fixes without a target, written from docs/coding.md alone."""

import json

import numpy as np
from blake3 import blake3

VALUES = 150_001  # the last chunk is short, and so is its last block
CHUNK_BYTES = 16_384
STATE_BYTES = 400_003
SEED_BYTES = 8
CHANGED_TO = np.float32(7)
NO_DATA = "0000000000000001"


def gradient(seed, values, changed=None):
    vector = (np.random.default_rng(seed).random(values, dtype=np.float32) - np.float32(0.5)).astype("<f4")
    if changed is not None:
        vector[changed] = CHANGED_TO
    return vector


def digest(data):
    hashes = (blake3(data[at : at + CHUNK_BYTES]).digest() for at in range(0, len(data), CHUNK_BYTES))
    return blake3(b"".join(hashes)).hexdigest()


def file_digest(data):
    """A file is hashed as a vector, so with zeros up to a whole value."""
    return digest(data + bytes(-len(data) % 4))


def mean(weighted):
    sums, total = 0.0, 0.0
    for weight, values in weighted:
        sums += weight * values.astype(np.float64)
        total += weight
    return total, (sums / total).astype("<f4")


def average(groups):
    """Takes, for each group in order, its members' (weight, values)."""
    means = [mean(group) for group in groups]
    return (means[0] if len(means) == 1 else mean(means))[1]


def first_state(stage, seed="00" * SEED_BYTES):
    return bytes.fromhex(seed) + blake3(b"stage %d" % stage).digest(STATE_BYTES - SEED_BYTES)


def next_state(state, result_digest, rate=""):
    """Stands in for an optimizer: every byte after the seed depends on all results so far, their order and their rates."""
    if not result_digest:
        return state
    return state[:SEED_BYTES] + blake3(state + (result_digest + rate).encode()).digest(STATE_BYTES - SEED_BYTES)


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
