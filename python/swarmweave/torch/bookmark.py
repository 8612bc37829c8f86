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
from torch.utils.weak import WeakIdKeyDictionary

from ..errors import Error
from ..peer import SOCKET, Peer
from .generators import Generators, branch
from .wrapper import Wrapper

FILE = "streams.sqlite"
# Under this key a framework's checkpoint has a copy of the place, for a peer whose folder has none.
IN_CHECKPOINTS = "swarmweave_stream"
# The streams that this process has trained on, which still have what their earlier epochs left.
_trained_on = WeakIdKeyDictionary()


def trainer_index() -> int:
    return int(os.environ.get("SWARMWEAVE_TRAINER_INDEX", "0"))


def may_remember(loader: Any) -> bool:
    """Whether an order may depend on earlier epochs, which a restart must then read. New workers have a fresh copy."""
    if getattr(loader, "persistent_workers", False):
        return True
    is_reused = not getattr(loader, "num_workers", 0) or getattr(loader, "generator", None) is not None
    return is_reused and getattr(loader, "dataset", loader) not in _trained_on


def note_training(loader: Any) -> None:
    _trained_on[getattr(loader, "dataset", loader)] = True


def _folder(peer: Peer) -> Path:
    """A machine's only trainer and its first of several have one number, so they read one stream."""
    is_first = peer.dir.name == "trainer-0" and (peer.dir.parent / SOCKET).exists()
    return peer.dir.parent if is_first else peer.dir


def _drawn() -> str:
    now = [torch.get_rng_state(), random.getstate(), np.random.get_state(legacy=False)]
    return json.dumps(now, default=lambda array: array.tolist())


class Place(NamedTuple):
    epoch: int = 0
    samples: int = 0  # that have been read in it


class Order:
    """Notes in the peer's folder the random numbers that each epoch of a stream began with."""

    def __init__(self, peer: Peer, dataset: str) -> None:
        self._path, self._stream = _folder(peer) / FILE, f"{peer.status().id} {dataset}"
        with self._marks() as marks:
            marks.execute("CREATE TABLE IF NOT EXISTS draws (stream, epoch, generators, PRIMARY KEY (stream, epoch))")
        self.generators = Generators()
        self.epoch_read = -1  # the last that this process has read to its end

    def open(self, epoch: int) -> None:
        """Sets the global generators as they were when that epoch was first opened, since they may decide its order."""
        if epoch > self.epoch_read + 1:  # the script's seed would give it an earlier epoch's numbers
            branch(epoch)
        torchs, (version, words, spare), numpys = json.loads(self._first(epoch, _drawn()))
        torch.set_rng_state(torch.tensor(torchs, dtype=torch.uint8, device="cpu"))
        random.setstate((version, tuple(words), spare))
        np.random.set_state(numpys)
        self.generators = Generators()

    def is_as_at_first(self, moment: int) -> bool:
        """Whether the global generators are as they were when this was first asked of that moment."""
        return self._first(moment, now := _drawn()) == now

    def _first(self, epoch: int, now: str) -> str:
        key = self._stream, epoch
        with self._marks() as marks:
            marks.execute("INSERT OR IGNORE INTO draws VALUES (?, ?, ?)", (*key, now))
            return str(marks.execute("SELECT generators FROM draws WHERE stream = ? AND epoch = ?", key).fetchone()[0])

    def read(self, epoch: int, loader: Iterable[Any]) -> Iterator[Any]:
        """Gives an epoch's batches, in the order that they first had."""
        self.open(epoch)
        batches, end = iter(loader), object()
        while True:
            with self.generators.lent():
                batch = next(batches, end)
            if batch is end:
                self.epoch_read = epoch
                return
            yield batch

    @contextlib.contextmanager
    def _marks(self) -> Iterator[sqlite3.Connection]:
        try:
            with contextlib.closing(sqlite3.connect(self._path)) as marks, marks:
                yield marks
        except sqlite3.Error as error:
            raise Error(f"the place in this dataset cannot be kept in {self._path}: {error}") from error


class Bookmark(Order):
    """Notes in the peer's folder how far each step has read. A machine's trainers have a folder each.

    `place` begins where the steps that are in the model have left it, or at `first` if the folder knows of none.
    """

    def __init__(self, peer: Peer, dataset: str, optimizer: Wrapper, first: Place) -> None:
        super().__init__(peer, dataset)
        status, self._optimizer = peer.status(), optimizer
        with self._marks() as marks:
            marks.execute("CREATE TABLE IF NOT EXISTS marks (stream, step, epoch, samples, PRIMARY KEY (stream, step))")
            marks.execute("INSERT OR IGNORE INTO marks VALUES (?, 0, ?, ?)", (self._stream, *first))
        step = optimizer.steps
        self.first, self.place = self._after(0), self._after(step)
        # What an earlier trainer has handed in for the open step stands, whatever this one reads for that.
        # A restarted peer has forgotten its hand-in, and that step may have ended since this trainer caught up.
        is_unbegun = status.ready and not (status.begun or status.handed_in) and status.step <= optimizer.next_step
        self._standing = step + 1, self._after(step + (not is_unbegun))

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

    def furthest(self) -> int:
        """The most samples that any step has ended on, in any epoch."""
        with self._marks() as marks:
            return int(marks.execute("SELECT MAX(samples) FROM marks WHERE stream = ?", (self._stream,)).fetchone()[0])

    def _next_step(self) -> int:
        return self._optimizer.steps + self._optimizer.steps_under_way + 1

    def _after(self, step: int) -> Place:
        last = "SELECT epoch, samples FROM marks WHERE stream = ? AND step <= ? ORDER BY step DESC LIMIT 1"
        with self._marks() as marks:
            return Place(*marks.execute(last, (self._stream, step)).fetchone())
