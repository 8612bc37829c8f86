"""Token shards, of which any one sample can be fetched and checked by itself.

A shard is a row of records of one size. Each has a sample's tokens, little-endian, and then the sample's path in the
shard's Merkle tree. The index has every tree's root, so its own digest vouches for all the data.
"""

import bisect
import functools
import hashlib
import itertools
import json
import os
import threading
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from ..errors import Error
from ..peer import in_background
from . import sources

INDEX, FORMAT = "index.json", "swarmweave-tokens-1"
TRAINING, HELD_OUT, PARTIAL = "training", "held-out", ".partial"
SHARD_SAMPLES = 8192
KEPT_STRETCHES = 512  # the last that were asked for, as their other samples soon are
DIGEST_BYTES = 32
LEAF, NODE = b"\0", b"\1"

Tokens = NDArray[Any]


def token_type(vocabulary: int) -> np.dtype[Any]:
    return np.dtype("<u2" if vocabulary <= 1 << 16 else "<u4")


class DamagedShard(Error):
    """A sample is not the one that the index names."""


@dataclass(frozen=True)
class Shard:
    name: str
    samples: int
    root: str


@dataclass(frozen=True)
class Index:
    length: int  # of a sample, in tokens
    vocabulary: int  # one more than the largest token
    tokenizer: str  # a digest of its vocabulary
    training: Sequence[Shard] = ()
    held_out: Sequence[Shard] = ()

    @property
    def token_type(self) -> np.dtype[Any]:
        return token_type(self.vocabulary)

    @property
    def sample_bytes(self) -> int:
        return self.length * self.token_type.itemsize

    def record_bytes(self, shard: Shard) -> int:
        return self.sample_bytes + DIGEST_BYTES * (shard.samples - 1).bit_length()

    def encode(self) -> bytes:
        return json.dumps({"format": FORMAT} | asdict(self), indent=1).encode()

    def digest(self) -> str:
        """Is that of the file as it was written, whatever has become of its line ends."""
        return hashlib.sha256(self.encode()).hexdigest()

    @classmethod
    def decode(cls, text: bytes) -> Self:
        fields = dict(json.loads(text))
        if fields.pop("format") != FORMAT:
            raise ValueError("it is of another format")
        fields |= {part: [Shard(**shard) for shard in fields[part]] for part in ("training", "held_out")}
        return cls(**fields)


class Data:
    """The shards in a folder, or under a URL. With a digest, it refuses any other index."""

    def __init__(self, place: str, digest: str = "", stretch: int = 1) -> None:
        self.place, source = place, sources.at(place)
        self.index = source.read(INDEX, functools.partial(_checked_index, place, digest))
        self.training = Samples(place, source, self.index, self.index.training, stretch)
        self.held_out = Samples(place, source, self.index, self.index.held_out, stretch)


def _checked_index(place: str, digest: str, text: bytes) -> Index:
    try:
        index = Index.decode(text)
    except (ValueError, KeyError, TypeError) as error:
        raise Error(f"{INDEX} in {place} is damaged, or not from `swarmweave-train shard`: {error!r}") from error
    if digest and digest.lower() != index.digest():
        raise Error(f"{place} has other data than data_sha256 names, or `init` pinned: its digest is {index.digest()}")
    return index


class Samples:
    """Numbers the samples of some shards. It reads only the stretches that it is asked for, each in one request."""

    def __init__(self, place: str, source: sources.Source, index: Index, shards: Sequence[Shard], stretch: int) -> None:
        self._place, self._source, self._index, self._shards, self._stretch = place, source, index, shards, stretch
        self._starts = [0, *itertools.accumulate(shard.samples for shard in shards)]
        self._readers, self._asking = threading.Semaphore(sources.READERS), threading.Lock()
        self._fetched = functools.lru_cache(KEPT_STRETCHES * (stretch > 1))(self._begin_fetch)

    def __len__(self) -> int:
        return self._starts[-1]

    def take(self, numbers: Iterable[int]) -> Tokens:
        """Gives a row of tokens for each number."""
        with self._asking:
            begun = [(self._fetched(number // self._stretch), number % self._stretch) for number in numbers]
        return np.stack([fetched.result()[within] for fetched, within in begun]).astype(np.int64)

    def __iter__(self) -> Iterator[Tokens]:
        """Gives every sample, and reads a whole shard at a time."""
        for shard in self._shards:
            yield from self._source.read(shard.name, functools.partial(self._all_checked, shard, range(shard.samples)))

    def _all_checked(self, shard: Shard, rows: range, records: bytes) -> list[Tokens]:
        size = self._index.record_bytes(shard)
        return [self._checked(shard, row, records[n * size : (n + 1) * size]) for n, row in enumerate(rows)]

    def _begin_fetch(self, stretch: int) -> Future[list[Tokens]]:
        """Not in an executor, whose threads would keep a stopped trainer alive while they wait for a server."""
        self._readers.acquire()
        first = stretch * self._stretch
        fetched = in_background(functools.partial(self._fetch, first, min(first + self._stretch, len(self))))
        fetched.add_done_callback(lambda _: self._readers.release())
        return fetched

    def _fetch(self, first: int, end: int) -> list[Tokens]:
        assert 0 <= first < end <= len(self)
        samples: list[Tokens] = []
        while (number := first + len(samples)) < end:
            which = bisect.bisect_right(self._starts, number) - 1
            shard, start = self._shards[which], self._starts[which]
            rows, size = range(number - start, min(end - start, shard.samples)), self._index.record_bytes(shard)
            span = range(rows.start * size, rows.stop * size)
            samples += self._source.read(shard.name, functools.partial(self._all_checked, shard, rows), span)
        return samples

    def _checked(self, shard: Shard, row: int, record: bytes) -> Tokens:
        sample = record[: self._index.sample_bytes]
        digest = _hash(LEAF, sample)
        for level, start in enumerate(range(len(sample), len(record), DIGEST_BYTES)):
            other = record[start : start + DIGEST_BYTES]
            digest = _hash(NODE, other, digest) if row >> level & 1 else _hash(NODE, digest, other)
        if digest.hex() != shard.root:
            raise DamagedShard(
                f"the shard {shard.name} in {self._place} is damaged: its sample {row} is not the one that {INDEX} "
                "names, and was not used. The organiser must put a sound copy there"
            )
        return np.frombuffer(sample, self._index.token_type)


def name_of(prefix: str, number: int) -> str:
    return f"{prefix}-{number:05}.tokens"


def write(folder: Path, prefix: str, samples: Iterable[bytes], first: int = 0) -> Iterator[Shard]:
    """Each shard is on disk before it is given."""
    remaining = iter(samples)
    for number, some in enumerate(iter(lambda: list(itertools.islice(remaining, SHARD_SAMPLES)), []), first):
        *levels, (root,) = _tree(some)
        with (folder / (name := name_of(prefix, number))).open("wb") as file:
            for row, sample in enumerate(some):
                file.writelines([sample, *(nodes[row >> level ^ 1] for level, nodes in enumerate(levels))])
            file.flush()
            os.fsync(file.fileno())
        yield Shard(name, len(some), root.hex())


def write_whole(path: Path, content: bytes) -> None:
    with (partial := path.with_name(path.name + PARTIAL)).open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    partial.replace(path)


def _tree(samples: list[bytes]) -> Iterator[list[bytes]]:
    """Gives each level, from the leaves to the root."""
    nodes = [_hash(LEAF, sample) for sample in samples]
    while len(nodes) > 1:
        nodes += [bytes(DIGEST_BYTES)] * (len(nodes) % 2)
        yield nodes
        nodes = [_hash(NODE, *pair) for pair in zip(nodes[::2], nodes[1::2], strict=True)]
    yield nodes


def _hash(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()
