"""What crosses between stages. A coded one begins with its seed, so that its receiver can tell what was sent."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

SEED_BYTES, WIDTH, ERROR = 16, 128, 0.001


def tensor(seed: bytes) -> NDArray[np.float32]:
    """Tokens and channels differ in size, and channels have means, as in a real model."""
    rng = np.random.default_rng(list(seed))
    rows = rng.integers(16, 64)
    sizes = np.exp(rng.normal(size=(rows, 1)) + rng.normal(size=WIDTH))
    return (sizes * rng.normal(size=(rows, WIDTH)) + rng.normal(size=WIDTH)).astype("<f4")


def make(seed: bytes) -> tuple[bytes, dict[str, Any]]:
    """Returns an output, and the mark that lets the peer code it."""
    values = tensor(seed)
    return seed + values.tobytes(), {"at": SEED_BYTES, "rows": len(values), "width": WIDTH, "error": ERROR}


def error(received: bytes) -> float:
    sent = tensor(received[:SEED_BYTES])
    if len(received) != SEED_BYTES + sent.nbytes:
        return float("inf")
    got = np.frombuffer(received[SEED_BYTES:], "<f4").reshape(sent.shape)
    return float((((got - sent) ** 2).sum(axis=1) / ((sent - sent.mean(axis=0)) ** 2).sum(axis=1)).mean())
