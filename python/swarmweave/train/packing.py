"""Cuts a stream of tokens into samples, holds some out, and writes the others' shards."""

import random
from dataclasses import dataclass, field, replace
from pathlib import Path

from ..errors import Error
from . import shards

HELD_OUT_SHARE = 0.1  # at most


@dataclass
class Packer:
    """All that it has yet to write is in its fields, so a copy of those goes on with the same bytes."""

    most_held_out: int
    seen: int = 0  # samples
    rest: bytes = b""
    waiting: list[bytes] = field(default_factory=list)
    held_out: list[bytes] = field(default_factory=list)
    written: list[shards.Shard] = field(default_factory=list)
    chance: random.Random = field(default_factory=lambda: random.Random(0))

    def add(self, tokens: bytes, sample_bytes: int) -> None:
        stream = self.rest + tokens
        whole = len(stream) - len(stream) % sample_bytes
        self.rest = stream[whole:]
        for start in range(0, whole, sample_bytes):
            self._draw(stream[start : start + sample_bytes])

    def _draw(self, sample: bytes) -> None:
        """Holds an even draw of the samples out, by reservoir sampling."""
        self.seen += 1
        if self.seen <= self.most_held_out:
            self.held_out.append(sample)
            return
        if (place := self.chance.randrange(self.seen)) < self.most_held_out:
            sample, self.held_out[place] = self.held_out[place], sample
        self.waiting.append(sample)

    def write_full(self, folder: Path) -> bool:
        """Writes the shards that it has all samples of, and says whether there were any."""
        if full := len(self.waiting) - len(self.waiting) % shards.SHARD_SAMPLES:
            self._write(folder, full)
        return full > 0

    def _write(self, folder: Path, samples: int) -> None:
        self.written += shards.write(folder, shards.TRAINING, self.waiting[:samples], len(self.written))
        del self.waiting[:samples]

    def finish(self, folder: Path, index: shards.Index) -> shards.Index:
        self.chance.shuffle(self.held_out)
        while len(self.held_out) > HELD_OUT_SHARE * self.seen:
            self.waiting.append(self.held_out.pop())
        self._write(folder, len(self.waiting))
        if not self.written:
            raise Error(f"the text has fewer than {index.length} tokens: give more, or a lower --length")
        return replace(
            index, training=self.written, held_out=list(shards.write(folder, shards.HELD_OUT, self.held_out))
        )
