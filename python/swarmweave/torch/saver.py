"""Gives a replica's state to its peer while training goes on."""

import contextlib
import itertools
import logging
import threading
import time
import weakref
from collections.abc import Generator, Iterator

import torch

from .. import devices
from ..errors import Error, PeerGone
from ..messages import Json
from ..peer import Peer
from .checkpoint import raw_bytes
from .part import Part
from .seal import Seal

log = logging.getLogger("swarmweave")

# A run is taken to rest when no update has come for this many times as long as the last step took.
REST = 3
POLL_S = 0.05
OFFER_AGAIN_S = 1.0

Copies = dict[torch.Tensor, torch.Tensor]


class _Changed(Exception):
    """The part no longer has the state that was to be saved."""


class _Source:
    """Reads a state out of its part. While the script may change the weights, copies of them are read instead."""

    def __init__(self, part: Part, seal: Seal, frozen_copies: Copies) -> None:
        self.file, self._seal, self._frozen_copies = part.to_save(), seal, frozen_copies
        self._trained, self._frozen = list(part.parameters().values()), part.frozen()
        sealed = {*seal.tensors(), *self._frozen}
        self._small = {tensor: _on_host(tensor) for tensor in self.file.tensors if tensor not in sealed}
        self._copies, self._loan, self._switching = self._small, contextlib.ExitStack(), part.reading

    def shelter(self, peer: Peer) -> None:
        """Copies the trained weights into the hand-in's memory, and the frozen ones unless an earlier save has."""
        with self._switching:
            if self._copies is not self._small:
                return
            self._frozen_copies |= {w: _on_host(w) for w in self._frozen if w not in self._frozen_copies}
            room, copies = torch.from_numpy(self._loan.enter_context(peer.spare_vector()).memory), {}
            for weight in self._trained:
                copies[weight], room = _place_for(weight, room), room[weight.nbytes + -weight.nbytes % 8 :]
            devices.copy_all(copies.items())
            self._copies = self._small | self._frozen_copies | copies

    def expose(self) -> None:
        with self._switching:
            self._copies = self._small
            self._loan.close()

    def pieces(self) -> Iterator[memoryview]:
        """Holds the last back until the state is found intact. The peer keeps nothing of a file that is cut short."""
        last, unsent = memoryview(self.file.header), self.file.size_bytes
        for tensor in filter(torch.numel, self.file.tensors):
            for index, _ in enumerate(devices.pieces(self._copies.get(tensor, tensor).detach())):
                if (unsent := unsent - len(last)) <= 0:
                    raise _Changed
                yield last
                last = self._read(tensor, index)
        with self._switching:
            if not self._seal.holds_for(self._copies, self._frozen):
                self._frozen_copies.clear()
                raise _Changed
        yield last

    def _read(self, tensor: torch.Tensor, index: int) -> memoryview:
        with self._switching:
            piece = next(itertools.islice(devices.pieces(self._copies.get(tensor, tensor).detach()), index, None))
            return raw_bytes(_on_host(piece))  # its place may have another use before it is sent


def _on_host(tensor: torch.Tensor) -> torch.Tensor:
    devices.copy(tensor, to=(copy := _place_for(tensor)))
    return copy


def _place_for(tensor: torch.Tensor, room: torch.Tensor | None = None) -> torch.Tensor:
    """It is in the room, if it fits."""
    if room is None or len(room) <= tensor.nbytes:
        room = torch.empty(tensor.nbytes + 8, dtype=torch.uint8, device="cpu")
    return room[: tensor.nbytes].view(tensor.dtype).view(tensor.shape)


class Saver:
    """Saves one state at a time, which streams from the part to the peer's disk."""

    def __init__(self, peer: Peer) -> None:
        self._peer = peer
        self._thread: threading.Thread | None = None
        self._source: _Source | None = None
        self._frozen_copies: weakref.WeakKeyDictionary[Seal, Copies] = weakref.WeakKeyDictionary()
        self._request: Json = {}
        self._due, self._outdated, self._was_read = (threading.Event() for _ in range(3))
        self._reading, self._ending = threading.Lock(), threading.Lock()
        self._updated_at, self._step_s = time.monotonic(), 0.0

    def start(self, part: Part, seal: Seal, request: Json, *, may_wait: bool) -> None:
        """Leaves the save to a thread. One that `may_wait` is made only if the run rests or ends here."""
        if self._thread and self._thread.is_alive() and request == self._request:
            self._due.set()
            return
        self._peer.finish_save()
        self._source, self._request = _Source(part, seal, self._frozen_copies.setdefault(seal, {})), request
        for event in (self._due, self._outdated, self._was_read):
            event.clear()
        # It is no daemon, so the program's end waits for it.
        thread = threading.Thread(target=self._run, args=(self._source, may_wait), daemon=False)
        thread.start()
        self._thread, self._peer.finish_save = thread, self.finish

    def shelter(self) -> None:
        """Comes before the script's turn. That step may have been its last, and it may then change the weights."""
        with self._ending:
            if self._source and not self._outdated.is_set():
                self._source.shelter(self._peer)

    def expose(self) -> None:
        """Comes before a hand-in, which needs its memory back, and has found the weights intact."""
        if source := self._source:
            source.expose()

    def finish(self) -> None:
        """Returns once the last state is on the peer's disk, or has failed."""
        if self._thread:
            self._due.set()
            self._thread.join()

    def before_update(self) -> None:
        """Returns once the part may be changed."""
        if self._thread:
            self._outdated.set()
            self._due.set()
            self._was_read.wait()
        with self._reading:
            self._step_s, self._updated_at = time.monotonic() - self._updated_at, time.monotonic()

    def _run(self, source: _Source, may_wait: bool) -> None:
        try:
            devices.keep_out_of_captures()
            if not may_wait or self._rests():
                self._offer(source)
        except _Changed:
            pass  # the next hand-in says so
        except (Error, OSError) as error:
            log.warning("%s", error)  # other peers save too, and results are kept until they have
        finally:
            with self._ending:
                source.expose()
                self._source = None
            self._was_read.set()

    def _offer(self, source: _Source) -> None:
        """Outlasts a peer that is paused or restarts, while nothing waits for that. This may be the last state."""
        while True:
            try:
                with contextlib.closing(self._body(source)) as body:
                    self._peer.client.call("save", bytes=source.file.size_bytes, body=body, **self._request)
            except PeerGone:
                if self._peer.client.closed or self._due.wait(OFFER_AGAIN_S) or not threading.main_thread().is_alive():
                    raise
            else:
                return

    def _body(self, source: _Source) -> Generator[memoryview, None, None]:
        with self._reading:
            if self._was_read.is_set() and self._outdated.is_set():
                raise _Changed
            yield from source.pieces()
        self._was_read.set()

    def _rests(self) -> bool:
        until = time.monotonic() + REST * self._step_s
        while not self._due.wait(POLL_S) and time.monotonic() < until and threading.main_thread().is_alive():
            pass
        return not self._outdated.is_set()
