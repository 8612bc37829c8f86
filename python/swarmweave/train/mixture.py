"""Several sources as one stream, in which each is read in its own order: journal/613-a-mixture-of-sources.md."""

import bisect
import itertools
import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from fractions import Fraction
from typing import Self

from ..messages import Gap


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

    def after(self, gaps: Sequence[Gap], rows: int, mixture_of: Callable[[int], "Mixture"]) -> "Stream":
        """Each source goes on from where the gaps' editions have left it: journal/1170-each-source-skips-its-own.md."""
        given: list[int] = []
        start = skipped = 0
        for since, size, edition, repeats in gaps:
            then, reached = mixture_of(edition), (since + size) * rows
            given = _plus(given, then.between(start, reached))
            start, skipped = since * rows, skipped + size * (1 + repeats) * rows
            given = _plus(given, then.between(start, reached), repeats)
        return Stream(self, skipped, _plus(given, self.counts(start), -1))

    def between(self, start: int, end: int) -> list[int]:
        return _plus(self.counts(end), self.counts(start), -1)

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


@dataclass(frozen=True)
class Stream:
    """A mixture whose rows go by what has been trained on, after some samples were skipped."""

    mixture: Mixture
    skipped: int
    leads: Sequence[int]  # how far each source is ahead of the rows

    def counts(self, place: int) -> list[int]:
        return _plus(self.mixture.counts(place - self.skipped), self.leads)

    def at(self, place: int) -> tuple[int, int]:
        source, before = self.mixture.at(place - self.skipped)
        return source, before + self.leads[source]


def _plus(counts: Sequence[int], more: Sequence[int], times: int = 1) -> list[int]:
    """An edition may have more sources than another."""
    return [one + times * other for one, other in itertools.zip_longest(counts, more, fillvalue=0)]


def _split(samples: int, weights: Sequence[float]) -> list[int]:
    """Each takes its share of what those before it have left. So one sample more raises one count, and lowers none."""
    counts, exact = [], [Fraction(str(weight)) for weight in weights]
    for index, weight in enumerate(exact):
        counts.append(samples * weight // sum(exact[index:]) if weight else 0)
        samples -= counts[-1]
    return counts
