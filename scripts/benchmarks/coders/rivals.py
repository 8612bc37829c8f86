"""Prints the error of the coders that lost to the product's rates, each made unbiased, on normal values.

Entropy-coded ones are charged their entropy alone, which flatters them by about 0.03 bits. See journal/155-rates.md.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
random = np.random.default_rng(1)
VALUES = random.standard_normal((512, 512))

# Ungerboeck's trellis of 8 states: by state, the two states that lead to it,
# and the quarter of the levels that each branch takes.
BEFORE = np.array([[state // 2, state // 2 + 4] for state in range(8)])
QUARTER = np.array([[0, 2], [2, 0], [1, 3], [3, 1], [2, 0], [0, 2], [3, 1], [1, 3]])


def unbiased_error(coded: Floats) -> float:
    """One scale takes the bias out, if the values were rotated first."""
    return float(np.mean(coded**2) * np.mean(VALUES**2) / np.mean(coded * VALUES) ** 2 - 1)


def entropy(symbols: Floats, contexts: NDArray[np.bool_]) -> float:
    counts = [np.unique(symbols[contexts == side], return_counts=True)[1] for side in (False, True)]
    return float(sum(-(c * np.log2(c / c.sum())).sum() for c in counts) / symbols.size)


def viterbi(levels: Floats) -> NDArray[np.intp]:
    """Returns the index of each value's level, on the best path through its column."""
    nearest = np.array([q + 4 * np.abs(VALUES[..., None] - levels[q::4]).argmin(-1) for q in range(4)])
    misses, columns = (levels[nearest] - VALUES) ** 2, np.arange(VALUES.shape[1])
    costs, choices = np.zeros((8, len(columns))), []
    for row in range(len(VALUES)):
        both = costs[BEFORE] + misses[QUARTER, row]
        costs = both.min(1)
        choices.append(both.argmin(1))
    state, path = costs.argmin(0), []
    for row in reversed(range(len(VALUES))):
        branch = choices[row][state, columns]
        path.append(nearest[QUARTER[state, branch], row, columns])
        state = BEFORE[state, branch]
    return np.array(path[::-1])


def trials() -> Iterator[tuple[str, float, float]]:
    for share in 0.25, 0.5, 2 / 3, 1:
        sent = random.permutation(len(VALUES))[:, None] < share * len(VALUES)
        yield "signs of some chunks", 1.125 * share, unbiased_error(np.sign(VALUES) * sent)
    for bits in 1, 2, 3, 4:
        levels = np.linspace(-1, 1, 2 << bits) * (0.6 + 0.6 * bits)
        for _ in range(8):
            index = viterbi(levels)
            levels = np.bincount(index.ravel(), VALUES.ravel()) / np.bincount(index.ravel())
        yield "trellis", bits + 0.125, unbiased_error(levels[index])
    for step in 0.7, 0.35, 0.17:
        levels = step * np.arange(-32.0, 32)
        index = viterbi(levels)
        yield "trellis, entropy coded", entropy(levels[index], index % 2 == 0), unbiased_error(levels[index])
    for step in 7, 3, 1.1, 0.55:
        dither = random.random(VALUES.shape) - 0.5
        steps, plain = np.rint(VALUES / step + dither), dither > 1
        error = float(np.mean(((steps - dither) * step - VALUES) ** 2))
        yield "rounded at random", entropy(steps, plain), float(np.mean((steps * step - VALUES) ** 2))
        yield "dither taken out", entropy(steps, plain), error
        yield "and its sign used", entropy(steps, dither < 0), error


if __name__ == "__main__":
    for name, rate, error in sorted(trials()):
        print(f"{name:24} {rate:.2f} bits  error {error:<8.3g} {rate - np.log2(1 + 1 / error) / 2:.2f} over the bound")
