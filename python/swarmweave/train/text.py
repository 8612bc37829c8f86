"""Makes shards from files of text, in one pass and with little memory."""

import dataclasses
import gzip
import hashlib
import io
import itertools
import json
import random
import re
import tempfile
import zlib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO, Any, NamedTuple

import numpy as np

from ..errors import Error
from . import shards

# A longer text is tokenized in pieces, many of which the tokenizer takes at once, on all cores.
PIECE_CHARACTERS, PIECES = 1 << 16, 256
HELD_OUT_SHARE = 0.1  # at most

# A piece ends where a word does, and is tokenized behind so much of what came before it.
WORD_END, CONTEXT_CHARACTERS = re.compile(r"(?<=\w)(?=\W)"), 256


class Piece(NamedTuple):
    before: str  # empty at the start of a document
    text: str
    is_last: bool


def shard(files: Sequence[Path], tokenizer: Any, to: Path, length: int, held_out: int) -> shards.Index:
    """Packs the documents into samples of one length. The index appears last, once all is whole."""
    to = to.resolve()
    if to.exists() and any(path.name != "lost+found" for path in to.iterdir()):
        raise Error(f"{to} has files already: name a new folder")
    if missing := [str(file) for file in files if not file.exists() or file.is_dir()]:
        raise Error(f"there is no file {', '.join(missing)}: name each file of text")
    index = shards.Index(length, max(tokenizer.get_vocab().values()) + 1, fingerprint(tokenizer))
    tokens = (np.array(some, index.token_type).tobytes() for some in _tokens(files, tokenizer))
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


def _tokens(files: Sequence[Path], tokenizer: Any) -> Iterator[list[int]]:
    end = [] if tokenizer.eos_token_id is None else [tokenizer.eos_token_id]
    marked, plain = tokenizer("a")["input_ids"], _encode(tokenizer, ["a"])[0]
    start = list(itertools.takewhile(lambda token: token not in plain, marked[:-1] if plain else marked[:1]))
    pieces = itertools.chain.from_iterable(_pieces(file, tokenizer) for file in files)
    while some := list(itertools.islice(pieces, PIECES)):
        encoded = _encode(tokenizer, [piece.before + piece.text for piece in some])
        contexts = _encode(tokenizer, [piece.before for piece in some])
        for piece, tokens, context in zip(some, encoded, contexts, strict=True):
            yield (tokens[len(context) :] if piece.before else start + tokens) + end * piece.is_last


def _encode(tokenizer: Any, texts: list[str]) -> list[list[int]]:
    return list(tokenizer(texts, add_special_tokens=False, verbose=False)["input_ids"])


def _pieces(path: Path, tokenizer: Any) -> Iterator[Piece]:
    name = path.name.lower()
    has_records = name.removesuffix(".gz").endswith((".jsonl", ".ndjson", ".json"))
    try:
        with (gzip.open if name.endswith(".gz") else open)(path, "rt", encoding="utf-8-sig") as file:
            head = file.read(PIECE_CHARACTERS)
            head += file.readline() if has_records or head.lstrip().startswith("{") else ""
            if has_records or _is_record(head.lstrip().partition("\n")[0]):  # a pipe's name says nothing
                yield from _records(path, itertools.chain(io.StringIO(head), file))
            else:
                yield from _document(path, head, file, tokenizer)
    except UnicodeDecodeError as error:
        raise Error(f"{path} is not text in UTF-8: save it so") from error
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise Error(f"{path} cannot be unpacked: {error}") from error


def _is_record(line: str) -> bool:
    try:
        return isinstance(json.loads(line), dict)
    except (ValueError, RecursionError):
        return False


def _document(path: Path, text: str, file: IO[str], tokenizer: Any) -> Iterator[Piece]:
    before, more = "", text
    while more:
        if "\0" in more:
            raise Error(f"{path} has zero bytes, so it is not text in UTF-8: save it so")
        if cut := _seam(text, len(text) - len(more), tokenizer):
            yield Piece(before, text[:cut], False)
            before, text = text[cut - CONTEXT_CHARACTERS : cut], text[cut:]
        text += (more := file.read(PIECE_CHARACTERS))
    if text:
        yield Piece(before, text, True)


def _seam(text: str, start: int, tokenizer: Any) -> int | None:
    """Finds a place to cut at, from `start` on: what follows it does not change the tokens before it."""
    for found in WORD_END.finditer(text, max(start, CONTEXT_CHARACTERS), len(text) - CONTEXT_CHARACTERS):
        around = text[found.start() - CONTEXT_CHARACTERS : found.start() + CONTEXT_CHARACTERS]
        half, whole = _encode(tokenizer, [around[:CONTEXT_CHARACTERS], around])
        if whole[: len(half)] == half:
            return found.start()
    return None


def _records(path: Path, file: Iterable[str]) -> Iterator[Piece]:
    for number, line in enumerate(file, 1):
        try:
            if line.strip() and (text := json.loads(line)["text"]).encode():  # which refuses half a surrogate pair
                yield Piece("", text, True)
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
