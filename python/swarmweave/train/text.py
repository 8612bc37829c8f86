"""Makes shards from files of documents, on all cores and with little memory. Stopped, it goes on where it was."""

import collections
import contextlib
import dataclasses
import functools
import hashlib
import itertools
import json
import logging
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from ..errors import Error
from . import documents, shards, unfinished
from .documents import Reader
from .packing import Packer
from .tokens import Encoded, Encoder, Piece
from .unfinished import Place, Progress

log = logging.getLogger("swarmweave.train")

BATCH_CHARACTERS = 1 << 18
# So many batches wait for each worker, which is enough while a shard is written.
BATCHES_AHEAD = 6
TELL_EVERY_S = 5.0


class Batch(NamedTuple):
    pieces: list[Piece]
    end: Place


def shard(
    files: Sequence[Path], reader: Reader, encoder: Encoder, to: Path, length: int, held_out: int
) -> tuple[shards.Index, collections.Counter[str]]:
    """Packs the documents into samples of one length, and counts spelt special tokens. The index appears last."""
    documents.refuse_missing(files)
    index = shards.Index(length, encoder.vocabulary, fingerprint(encoder.tokenizer))
    options: dict[str, object] = {"--model": index.tokenizer, "--length": length, "--held-out": held_out}
    options |= {"--format": reader.form, "--column": reader.column, "--special-tokens": encoder.means_special_tokens}
    options |= {"--quoting": reader.quoting}
    folder = unfinished.Folder(to.resolve(), files, options)
    # The workers come first, or they would inherit the folder's lock.
    with _workers(encoder, files) as encode_all, folder.claimed():
        progress = folder.resume() or Progress(Packer(held_out))
        packer, meter = progress.packer, _Meter(files, reader, progress.packer.seen * length)
        for end, encoded in encode_all(_batches(files, reader, encoder, progress.place)):
            packer.add(encoded.tokens, index.sample_bytes)
            progress.place = end
            progress.lookalikes += encoded.lookalikes
            if packer.write_full(folder.path):
                folder.keep(progress)
            meter.tell(end, packer.seen * length)
        folder.finish(index := packer.finish(folder.path, index))
    return index, progress.lookalikes


def fingerprint(tokenizer: Any) -> str:
    return hashlib.sha256(json.dumps(tokenizer.get_vocab(), sort_keys=True).encode()).hexdigest()


def _batches(files: Sequence[Path], reader: Reader, encoder: Encoder, start: Place) -> Iterator[Batch]:
    """The file in which it starts is read from its beginning, but not tokenized."""
    reader.tally, pieces, characters, end = dataclasses.replace(start.tally), [], 0, start
    for number, path in enumerate(files[start.file :], start.file):
        before, done = dataclasses.replace(reader.tally), start.pieces if number == start.file else 0
        of_file = itertools.chain.from_iterable(map(encoder.pieces, reader.read(path)))
        for count, piece in itertools.islice(enumerate(of_file, 1), done, None):
            pieces.append(piece)
            characters, end = characters + len(piece.text), Place(number, count, before)
            if characters >= BATCH_CHARACTERS:
                yield Batch(pieces, end)
                pieces, characters = [], 0
    yield Batch(pieces, end)


# A worker's. A tokenizer spends half its time in malloc, and a new thread has a heap that no import has left in pieces.
_encoder: Encoder
_thread: ThreadPoolExecutor


def _begin_work(encoder: Encoder) -> None:
    global _encoder, _thread
    _encoder, _thread = encoder, ThreadPoolExecutor(1)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_end_with_parent, daemon=True).start()


def _end_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent
    parent.join()
    os._exit(1)


def _work(pieces: list[Piece]) -> Encoded:
    return _thread.submit(_encoder.encode, pieces).result()


@contextlib.contextmanager
def _workers(
    encoder: Encoder, files: Sequence[Path]
) -> Iterator[Callable[[Iterable[Batch]], Iterator[tuple[Place, Encoded]]]]:
    """They are processes, as a tokenizer's own threads would wait for Python's lock to hand their tokens over."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    if all(map(Path.is_file, files)):
        cores = min(cores, sum(path.stat().st_size for path in files) // BATCH_CHARACTERS)
    if cores < 2:
        yield lambda batches: ((batch.end, encoder.encode(batch.pieces)) for batch in batches)
        return
    os.environ["TOKENIZERS_PARALLELISM"] = "false"
    pool = ProcessPoolExecutor(cores, multiprocessing.get_context("fork"), _begin_work, (encoder,))
    try:
        pool.submit(_work, []).result()  # forks them all, before any reader has threads
        yield functools.partial(_in_order, pool, cores * BATCHES_AHEAD)
    except BrokenExecutor:
        raise Error("a process that tokenizes was ended, perhaps for want of memory: repeat this to go on") from None
    finally:
        pool.shutdown(cancel_futures=True)


def _in_order(pool: ProcessPoolExecutor, ahead: int, batches: Iterable[Batch]) -> Iterator[tuple[Place, Encoded]]:
    begun: collections.deque[tuple[Place, Future[Encoded]]] = collections.deque()
    for batch in batches:
        begun.append((batch.end, pool.submit(_work, batch.pieces)))
        if len(begun) > ahead:
            yield begun[0][0], begun.popleft()[1].result()
    yield from ((end, future.result()) for end, future in begun)


class _Meter:
    def __init__(self, files: Sequence[Path], reader: Reader, tokens: int) -> None:
        self._files, self._reader = files, reader
        self._told_at, self._told_tokens = time.monotonic(), tokens
        if tokens:
            log.info("Going on after %s tokens.", f"{tokens:,}")

    def tell(self, place: Place, tokens: int) -> None:
        if (took_s := time.monotonic() - self._told_at) >= TELL_EVERY_S:
            rate, share = (tokens - self._told_tokens) / took_s, self._reader.share_read()
            file = f"file {place.file + 1:,} of {len(self._files):,}{f', {share:.0%} read' if share else ''}"
            log.info("%s tokens so far, %s a second: %s.", f"{tokens:,}", f"{rate:,.0f}", file)
            self._told_at, self._told_tokens = time.monotonic(), tokens
