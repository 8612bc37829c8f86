"""Keeps a trainer's place in an iterable dataset by the run's committed steps, and proves it at a restart.

A stream's order depends only on its seed and epoch. A restart reads the marked epoch from its start, and stops unless
the batches that it skips have the mark's digest: journal/570-a-stream-resumes-provably.md.
"""

import contextlib
import json
import os
import random
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import numpy as np
import torch

from ..errors import Error
from ..peer import SOCKET, Peer
from .digest import extended
from .generators import Generators, branch
from .wrapper import Wrapper

FILE = "streams.sqlite"
# Under this key a framework's checkpoint has a copy of the place, for a peer whose folder has none.
IN_CHECKPOINTS = "swarmweave_stream"
# Under Lightning, 0.2.0 stored the numbers that made the first epoch's iterator as those of this epoch.
BEFORE_FIRST = -1
SPARE_BATCHES = 10_000  # for an epoch that is shorter than a step, and so may have no mark


def trainer_index() -> int:
    return int(os.environ.get("SWARMWEAVE_TRAINER_INDEX", "0"))


def _folder(peer: Peer) -> Path:
    """A machine's only trainer and its first of several have one number, so they read one stream."""
    is_first = peer.dir.name == "trainer-0" and (peer.dir.parent / SOCKET).exists()
    return peer.dir.parent if is_first else peer.dir


def _drawn() -> str:
    now = [torch.get_rng_state(), random.getstate(), np.random.get_state(legacy=False)]
    return json.dumps(now, default=lambda array: array.tolist())


def _seeds_span_epochs(loader: Any) -> bool:
    return getattr(loader, "persistent_workers", False) or getattr(loader, "generator", None) is not None


class Place(NamedTuple):
    """The end of a batch. An epoch's last batch ends in that epoch, so a restart always has a batch to check."""

    epoch: int = 0
    samples: int = 0  # say where it is if it has no digest, as 0.2.0 stored none
    batches: int = 0
    digest: str = ""  # of the epoch's batches so far

    def is_after(self, other: "Place") -> bool:
        if self.digest:
            return (self.epoch, self.batches) > (other.epoch, other.batches)
        return (self.epoch, self.samples) > (other.epoch, other.samples)


class Bookmark:
    """Notes in the peer's folder how far each step has read. A machine's trainers have a folder each.

    `place` begins where the steps that are in the model have left it, or at `first` if the folder knows of none.
    That is from a framework's checkpoint, which was saved after `first_steps` of the run's steps.
    """

    def __init__(self, peer: Peer, dataset: str, optimizer: Wrapper, first: Place, first_steps: int = 0) -> None:
        status, self._optimizer, self._dataset = peer.status(), optimizer, dataset
        self._path, self._stream = _folder(peer) / FILE, f"{status.id} {dataset}"
        with self._marks() as marks:
            marks.execute("CREATE TABLE IF NOT EXISTS draws (stream, epoch, generators, PRIMARY KEY (stream, epoch))")
            marks.execute("CREATE TABLE IF NOT EXISTS marks (stream, step, epoch, samples, PRIMARY KEY (stream, step))")
            columns = {name for (name,) in marks.execute("SELECT name FROM pragma_table_info('marks')")}
            for name, default in [("batches", "0"), ("digest", "''")]:
                if name not in columns:
                    marks.execute(f"ALTER TABLE marks ADD COLUMN {name} DEFAULT {default}")
        step = optimizer.steps
        if not self._value("SELECT 1 FROM marks WHERE stream = ?"):
            if first_steps > step and optimizer.next_step > 1:  # a new run may begin from another's export
                raise Error(
                    f"the checkpoint's place in the stream is after {first_steps} steps, but the model has only "
                    f"{step}, as after a rewind, and this peer's folder has no earlier place. The samples between "
                    "would be left out: resume from an earlier checkpoint, or from none"
                )
            with self._marks() as marks:
                marks.execute("INSERT INTO marks VALUES (?, 0, ?, ?, ?, ?)", (self._stream, *first))
        self.place = self._resumed = self._after(step)
        # What an earlier trainer has handed in for the open step stands, whatever this one reads for that.
        # A restarted peer has forgotten its hand-in, and that step may have ended since this trainer caught up.
        is_unbegun = status.ready and not (status.begun or status.handed_in) and status.step <= optimizer.next_step
        self._open_step, self._standing = step + 1, self._after(step + (not is_unbegun))
        self._last_opened = -1
        self.fetched = 0  # the batches of the epoch that is being read, skipped ones too

    def first_epoch(self, loaders: Iterable[Any]) -> int:
        """The epoch that a restart reads first. That is the marked one, unless its seed comes from an earlier one."""
        last_without_digest = self._value("SELECT MAX(epoch) FROM marks WHERE stream = ? AND digest = ''")
        is_older = last_without_digest is not None and last_without_digest >= self.place.epoch
        return self._after(0).epoch if is_older or any(map(_seeds_span_epochs, loaders)) else self.place.epoch

    def read(
        self, epoch: int, loader: Iterable[Any], size: Callable[[Any], int], data: Callable[[Any], Any] = lambda b: b
    ) -> Iterator[Any]:
        """Gives an epoch's batches that are new. `data` picks what a batch has from streams.

        `size` counts a batch's samples, and is called only on the way to a place that has no digest.
        """
        at, marks, self.fetched = Place(epoch), (self._resumed, self._standing), 0
        # A hook or a former limit may have cut an endless epoch short. Its end was then near some mark.
        most = 2 * self._value("SELECT MAX(MAX(samples, batches)) FROM marks WHERE stream = ?") + SPARE_BATCHES
        for batch in self._fetch(epoch, loader):
            is_old = self._trained().is_after(at)
            is_sized = any(not mark.digest and mark.epoch == epoch and mark.is_after(at) for mark in marks)
            samples = at.samples + (size(batch) if is_sized else 0)
            at = Place(epoch, samples, at.batches + 1, extended(at.digest, data(batch)))
            self.fetched = at.batches
            for mark in marks:
                if (mark.epoch, mark.batches) == (epoch, at.batches) and mark.digest != at.digest:
                    self._refuse(mark, "are others now")
            if not is_old:
                self.place = at
                yield batch
            elif at.batches > most:
                return
        if (mark := self._trained()).epoch == epoch and mark.batches > at.batches:
            self._refuse(mark, f"are only {at.batches} now")

    def note(self) -> None:
        """Call it before each step of the optimizer, so that no sample gets into the model unnoted."""
        step = self._next_step()
        place = self._standing if step == self._open_step and self._standing.is_after(self.place) else self.place
        with self._marks() as marks:
            marks.execute("DELETE FROM marks WHERE stream = ? AND step >= ?", (self._stream, step))  # as after a rewind
            marks.execute("INSERT INTO marks VALUES (?, ?, ?, ?, ?, ?)", (self._stream, step, *place))

    def _trained(self) -> Place:
        """How far earlier trainers have read for the steps that are over."""
        return self._standing if self._next_step() > self._open_step else self._resumed

    def _refuse(self, mark: Place, how: str) -> NoReturn:
        name = f'the stream "{self._dataset}"' if self._dataset else "the stream"
        raise Error(
            f"{name} cannot be resumed: the first {mark.batches} batches of its epoch {mark.epoch} are in the model, "
            f"but they {how}, so samples would be repeated or left out. Give it the data, batch size and workers that "
            "it had. If its order or collator depends on more than a seed and the epoch, mend that. Then give a new "
            "dataset_name, which begins at the stream's start. To keep no place, give Callback dataset_name=None, or "
            "TrainingArguments ignore_data_skip=True"
        )

    def _fetch(self, epoch: int, loader: Iterable[Any]) -> Iterator[Any]:
        """Gives an epoch's batches, with the random numbers that they first had."""
        if epoch > self._last_opened + 1:  # the script's seed would give it an earlier epoch's numbers
            branch(epoch)
        self._last_opened = epoch
        is_older = epoch == 0 and self._value(f"SELECT 1 FROM draws WHERE stream = ? AND epoch = {BEFORE_FIRST}")
        generators, end = self._seed(BEFORE_FIRST if is_older else epoch), object()
        with generators.lent():
            batches = iter(loader)
        if is_older:
            generators = self._seed(epoch)
        while True:
            with generators.lent():
                batch = next(batches, end)
            if batch is end:
                return
            yield batch

    def _seed(self, epoch: int) -> Generators:
        """Sets the global generators as they were when that epoch was first opened. They are the stream's seed."""
        key = self._stream, epoch
        with self._marks() as marks:
            marks.execute("INSERT OR IGNORE INTO draws VALUES (?, ?, ?)", (*key, _drawn()))
            (first,) = marks.execute("SELECT generators FROM draws WHERE stream = ? AND epoch = ?", key).fetchone()
        torchs, (version, words, spare), numpys = json.loads(first)
        torch.set_rng_state(torch.tensor(torchs, dtype=torch.uint8, device="cpu"))
        random.setstate((version, tuple(words), spare))
        np.random.set_state(numpys)
        return Generators()

    def _next_step(self) -> int:
        return self._optimizer.steps + self._optimizer.steps_under_way + 1

    def _after(self, step: int) -> Place:
        last = f"SELECT {', '.join(Place._fields)} FROM marks WHERE stream = ? AND step <= ? ORDER BY step DESC LIMIT 1"
        with self._marks() as marks:
            return Place(*marks.execute(last, (self._stream, step)).fetchone())

    def _value(self, query: str) -> Any:
        with self._marks() as marks:
            return (marks.execute(query, (self._stream,)).fetchone() or [None])[0]

    @contextlib.contextmanager
    def _marks(self) -> Iterator[sqlite3.Connection]:
        try:
            with contextlib.closing(sqlite3.connect(self._path)) as marks, marks:
                yield marks
        except sqlite3.Error as error:
            raise Error(f"the place in this dataset cannot be kept in {self._path}: {error}") from error
