"""Several sources as one stream, in which each is read in its own order: journal/613-a-mixture-of-sources.md."""

import bisect
import json
from collections.abc import Sequence
from dataclasses import dataclass
from fractions import Fraction
from typing import Self


@dataclass(frozen=True)
class Mixture:
    """Each row has a place in the stream, and the sources' weights from there on. The first is at 0."""

    rows: Sequence[Sequence[float]]

    @classmethod
    def of(cls, rows_by_tokens: Sequence[Sequence[float]], sample_tokens: int) -> Self:
        return cls([[-(-int(tokens) // sample_tokens), *weights] for tokens, *weights in rows_by_tokens])

    @classmethod
    def decode(cls, text: str) -> Self:
        """With no text, there is one source."""
        return cls(json.loads(text) if text else [[0, 1]])

    def encode(self) -> str:
        return json.dumps(self.rows)

    def delayed(self, gaps: Sequence[tuple[int, int]], rows: int) -> Self:
        """Rows go by what has been trained on, so each begins later by what was skipped before it."""
        first, *later = self.rows
        moved = [[at + rows * sum(size for since, size in gaps if since * rows <= at), *rest] for at, *rest in later]
        return type(self)([first, *moved])

    def weights_at(self, place: int) -> Sequence[float]:
        return self.rows[bisect.bisect_right([row[0] for row in self.rows], place) - 1][1:]

    def counts(self, place: int) -> list[int]:
        """How many samples each source has given before a place."""
        ends = [*(row[0] for row in self.rows[1:]), place]
        shares = [
            _split(int(max(0, min(end, place) - row[0])), row[1:]) for row, end in zip(self.rows, ends, strict=True)
        ]
        return [sum(counts) for counts in zip(*shares, strict=True)]

    def at(self, place: int) -> tuple[int, int]:
        """Gives the source of the sample at a place, and how many it has given before."""
        counts = zip(self.counts(place), self.counts(place + 1), strict=True)
        [found] = [(source, before) for source, (before, after) in enumerate(counts) if after > before]
        return found


def _split(samples: int, weights: Sequence[float]) -> list[int]:
    """Each takes its share of what those before it have left. So one sample more raises one count, and lowers none."""
    counts, exact = [], [Fraction(str(weight)) for weight in weights]
    for index, weight in enumerate(exact):
        counts.append(samples * weight // sum(exact[index:]) if weight else 0)
        samples -= counts[-1]
    return counts
