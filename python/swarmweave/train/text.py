"""Makes shards from files of text, in one pass and with little memory."""

import dataclasses
import gzip
import hashlib
import itertools
import json
import random
import tempfile
import zlib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO, Any

import numpy as np

from ..errors import Error
from . import shards

# A longer text is tokenized in pieces of whole lines, many of which the tokenizer takes at once, on all cores.
PIECE_CHARACTERS, PIECES = 1 << 16, 256
HELD_OUT_SHARE = 0.1  # at most

# Some text, and whether a document ends with it.
Piece = tuple[str, bool]


def shard(files: Sequence[Path], tokenizer: Any, to: Path, length: int, held_out: int) -> shards.Index:
    """Packs the documents into samples of one length. The folder appears only when it is whole."""
    if to.exists() and any(to.iterdir()):
        raise Error(f"{to} has files already: name a new folder")
    if missing := [str(file) for file in files if not file.exists() or file.is_dir()]:
        raise Error(f"there is no file {', '.join(missing)}: name each file of text")
    index = shards.Index(length, max(tokenizer.get_vocab().values()) + 1, fingerprint(tokenizer))
    tokens = (np.array(some, index.token_type).tobytes() for some in _tokens(files, tokenizer))
    to.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=to.parent, prefix=f".{to.name}-") as scratch:
        (folder := Path(scratch, "shards")).mkdir()
        kept: list[bytes] = []
        training = list(shards.write(folder, "training", _keep_some(_cut(tokens, index.sample_bytes), held_out, kept)))
        if not training:
            raise Error(f"the text has fewer than {length} tokens: give more, or a lower --length")
        index = dataclasses.replace(index, training=training, held_out=list(shards.write(folder, "held-out", kept)))
        (folder / shards.INDEX).write_bytes(index.encode())
        folder.replace(to)
    return index


def fingerprint(tokenizer: Any) -> str:
    return hashlib.sha256(json.dumps(tokenizer.get_vocab(), sort_keys=True).encode()).hexdigest()


def _tokens(files: Sequence[Path], tokenizer: Any) -> Iterator[list[int]]:
    end = [] if tokenizer.eos_token_id is None else [tokenizer.eos_token_id]
    start = [token for token in tokenizer("a")["input_ids"][:1] if token == tokenizer.bos_token_id]
    pieces, begins = itertools.chain.from_iterable(map(_pieces, files)), True
    while some := list(itertools.islice(pieces, PIECES)):
        encoded = tokenizer([text for text, _ in some], add_special_tokens=False, verbose=False)["input_ids"]
        for tokens, (_, ends) in zip(encoded, some, strict=True):
            yield start * begins + tokens + end * ends
            begins = ends


def _pieces(path: Path) -> Iterator[Piece]:
    name = path.name.lower()
    has_records = name.removesuffix(".gz").endswith((".jsonl", ".ndjson", ".json"))
    try:
        with (gzip.open if name.endswith(".gz") else open)(path, "rt", encoding="utf-8-sig") as file:
            yield from _records(path, file) if has_records else _document(path, file)
    except UnicodeDecodeError as error:
        raise Error(f"{path} is not text in UTF-8: save it so") from error
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise Error(f"{path} cannot be unpacked: {error}") from error


def _document(path: Path, file: IO[str]) -> Iterator[Piece]:
    texts = iter(lambda: file.read(PIECE_CHARACTERS) + file.readline(PIECE_CHARACTERS), "")
    for text, following in itertools.pairwise(itertools.chain(texts, [""])):
        if "\0" in text:
            raise Error(f"{path} has zero bytes, so it is not text in UTF-8: save it so")
        yield text, not following


def _records(path: Path, file: IO[str]) -> Iterator[Piece]:
    for number, line in enumerate(file, 1):
        try:
            if line.strip() and (text := json.loads(line)["text"]).encode():  # which refuses half a surrogate pair
                yield text, True
        except (ValueError, KeyError, TypeError, AttributeError) as error:
            raise Error(f'line {number} of {path} is not like {{"text": "A document."}}: {error!r:.100}') from error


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
