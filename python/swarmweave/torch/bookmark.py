"""Keeps a trainer's place in an iterable dataset by the run's committed steps: journal/341-a-streams-place.md."""

import contextlib
import json
import os
import random
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

from ..errors import Error
from ..peer import SOCKET, Peer
from .generators import Generators
from .wrapper import Wrapper

FILE = "streams.sqlite"
# Under this key a framework's checkpoint has a copy of the place, for a peer whose folder has none.
IN_CHECKPOINTS = "swarmweave_stream"
KEPT_EPOCHS = 64  # whose random numbers a restart can draw again, as after a rewind


def trainer_index() -> int:
    return int(os.environ.get("SWARMWEAVE_TRAINER_INDEX", "0"))


def has_lasting_workers(loader: object) -> bool:
    """Their generators go on from epoch to epoch, out of our reach, so a restart skips all the earlier epochs too."""
    return bool(getattr(loader, "persistent_workers", False))


def _folder(peer: Peer) -> Path:
    """A machine's only trainer and its first of several have one number, so they read one stream."""
    is_first = peer.dir.name == "trainer-0" and (peer.dir.parent / SOCKET).exists()
    return peer.dir.parent if is_first else peer.dir


class Place(NamedTuple):
    epoch: int = 0
    samples: int = 0  # that have been read in it


class Bookmark:
    """Notes in the peer's folder how far each step has read. A machine's trainers have a folder each.

    `place` begins where the steps that are in the model have left it, or at `first` if the folder knows of none.
    """

    def __init__(self, peer: Peer, dataset: str, optimizer: Wrapper, first: Place) -> None:
        status = peer.status()
        self._path, self._stream, self._optimizer = _folder(peer) / FILE, f"{status.id} {dataset}", optimizer
        with self._marks() as marks:
            marks.execute("CREATE TABLE IF NOT EXISTS marks (stream, step, epoch, samples, PRIMARY KEY (stream, step))")
            marks.execute("CREATE TABLE IF NOT EXISTS draws (stream, epoch, generators, PRIMARY KEY (stream, epoch))")
            marks.execute("INSERT OR IGNORE INTO marks VALUES (?, 0, ?, ?)", (self._stream, *first))
        step = optimizer.steps
        self.first, self.place = self._after(0), self._after(step)
        # What an earlier trainer has handed in for the open step stands, whatever this one reads for that.
        # A restarted peer has forgotten its hand-in, and that step may have ended since this trainer caught up.
        is_unbegun = status.ready and not (status.begun or status.handed_in) and status.step <= optimizer.next_step
        self._standing = step + 1, self._after(step + (not is_unbegun))
        self.generators = Generators()

    def open(self, epoch: int, *, keeps_all: bool = False) -> None:
        """Sets the global generators as they were when that epoch was first opened, since they may decide its order."""
        now = [torch.get_rng_state(), random.getstate(), np.random.get_state(legacy=False)]
        key, text = (self._stream, epoch), json.dumps(now, default=lambda array: array.tolist())
        with self._marks() as marks:
            if not keeps_all:
                marks.execute("DELETE FROM draws WHERE stream = ? AND epoch <= ? - ?", (*key, KEPT_EPOCHS))
            marks.execute("INSERT OR IGNORE INTO draws VALUES (?, ?, ?)", (*key, text))
            [text] = marks.execute("SELECT generators FROM draws WHERE stream = ? AND epoch = ?", key).fetchone()
        torchs, (version, words, spare), numpys = json.loads(text)
        torch.set_rng_state(torch.tensor(torchs, dtype=torch.uint8, device="cpu"))
        random.setstate((version, tuple(words), spare))
        np.random.set_state(numpys)
        self.generators = Generators()

    def read(self, epoch: int, loader: Iterable[Any]) -> Iterator[Any]:
        """Gives an epoch's batches, in the order that they first had."""
        self.open(epoch, keeps_all=has_lasting_workers(loader))
        batches, end = iter(loader), object()
        while True:
            with self.generators.lent():
                batch = next(batches, end)
            if batch is end:
                return
            yield batch

    def note(self) -> None:
        """Call it before each step of the optimizer, so that no sample gets into the model unnoted."""
        step = self._next_step()
        place = max(self.place, self._standing[1]) if step == self._standing[0] else self.place
        with self._marks() as marks:
            marks.execute("DELETE FROM marks WHERE stream = ? AND step >= ?", (self._stream, step))  # as after a rewind
            marks.execute("INSERT INTO marks VALUES (?, ?, ?, ?)", (self._stream, step, *place))

    def is_past(self, start: Place) -> bool:
        """Whether a batch that starts there has been read before."""
        self.advance(start)
        return self.place > start

    def advance(self, place: Place) -> bool:
        """Moves to the end of a batch, and says whether that batch is a new one."""
        if self._next_step() > self._standing[0]:
            self.place = max(self.place, self._standing[1])
        is_new, self.place = place > self.place, max(place, self.place)
        return is_new

    def _next_step(self) -> int:
        return self._optimizer.steps + self._optimizer.steps_under_way + 1

    def _after(self, step: int) -> Place:
        last = "SELECT epoch, samples FROM marks WHERE stream = ? AND step <= ? ORDER BY step DESC LIMIT 1"
        with self._marks() as marks:
            return Place(*marks.execute(last, (self._stream, step)).fetchone())

    @contextlib.contextmanager
    def _marks(self) -> Iterator[sqlite3.Connection]:
        try:
            with contextlib.closing(sqlite3.connect(self._path)) as marks, marks:
                yield marks
        except sqlite3.Error as error:
            raise Error(f"the place in this dataset cannot be kept in {self._path}: {error}") from error
