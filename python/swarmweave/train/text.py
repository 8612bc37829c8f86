"""Makes shards from documents, in one pass and with little memory."""

import dataclasses
import hashlib
import json
import random
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import Error
from . import shards
from .documents import Document
from .tokens import Encoder

HELD_OUT_SHARE = 0.1  # at most


def shard(documents: Iterable[Document], encoder: Encoder, to: Path, length: int, held_out: int) -> shards.Index:
    """Packs the documents into samples of one length. The index appears last, once all is whole."""
    to = to.resolve()
    if to.exists() and any(path.name != "lost+found" for path in to.iterdir()):
        raise Error(f"{to} has files already: name a new folder")
    index = shards.Index(length, max(encoder.tokenizer.get_vocab().values()) + 1, fingerprint(encoder.tokenizer))
    tokens = (np.array(some, index.token_type).tobytes() for some in encoder.tokens(documents))
    to.parent.mkdir(parents=True, exist_ok=True)
    # A folder that exists may be a volume, which nothing can be renamed over, or into from outside.
    with tempfile.TemporaryDirectory(dir=to if to.exists() else to.parent, prefix="unfinished-shards-") as scratch:
        (folder := Path(scratch, "shards")).mkdir()
        kept: list[bytes] = []
        training = list(shards.write(folder, "training", _keep_some(_cut(tokens, index.sample_bytes), held_out, kept)))
        if not training:
            raise Error(f"the text has fewer than {length} tokens: give more, or a lower --length")
        index = dataclasses.replace(index, training=training, held_out=list(shards.write(folder, "held-out", kept)))
        (folder / shards.INDEX).write_bytes(index.encode())
        to.mkdir(exist_ok=True)
        for name in [*(shard.name for shard in (*training, *index.held_out)), shards.INDEX]:
            (folder / name).replace(to / name)
    return index


def fingerprint(tokenizer: Any) -> str:
    return hashlib.sha256(json.dumps(tokenizer.get_vocab(), sort_keys=True).encode()).hexdigest()


def _cut(stream: Iterable[bytes], size: int) -> Iterator[bytes]:
    rest = b""
    for more in stream:
        rest += more
        whole = len(rest) - len(rest) % size
        yield from (rest[start : start + size] for start in range(0, whole, size))
        rest = rest[whole:]


def _keep_some(samples: Iterable[bytes], most: int, kept: list[bytes]) -> Iterator[bytes]:
    """Moves an even draw of the samples into `kept`, by reservoir sampling, and gives all the others."""
    chance, seen = random.Random(0), 0
    for seen, sample in enumerate(samples, 1):
        if seen <= most:
            kept.append(sample)
            continue
        if (place := chance.randrange(seen)) < most:
            sample, kept[place] = kept[place], sample
        yield sample
    chance.shuffle(kept)
    while len(kept) > HELD_OUT_SHARE * seen:
        yield kept.pop()
