"""Gives a replica's state to its peer while training goes on."""

import logging
import threading
import time
import weakref
from collections.abc import Callable

from .. import devices, vectors
from ..errors import Error, PeerGone
from ..messages import Json
from ..peer import Peer
from .part import Part
from .seal import Seal

log = logging.getLogger("swarmweave")

# A run is taken to rest when no update has come for this many times as long as the last step took.
REST = 3
POLL_S = 0.05
OFFER_AGAIN_S = 1.0


class Saver:
    """Saves one state at a time. That needs one state's memory, and only the weights' between saves."""

    def __init__(self, peer: Peer) -> None:
        self._peer = peer
        self._open()
        self._thread: threading.Thread | None = None
        self._request: Json = {}
        self._due, self._outdated, self._copied = (threading.Event() for _ in range(3))
        self._updated_at, self._step_s = time.monotonic(), 0.0

    def start(self, part: Part, seal: Seal, request: Json, *, may_wait: bool) -> None:
        """Copies the weights, which the script may change as soon as its step returns, and leaves the rest to a thread.

        A save that `may_wait` is finished only if the run rests or ends here.
        """
        if self._thread and self._thread.is_alive() and request == self._request:
            self._due.set()
            return
        self._peer.finish_save()
        copy_the_rest = part.begin_save(self._file)
        for event in (self._due, self._outdated, self._copied):
            event.clear()
        # It is no daemon, so the program's end waits for it.
        thread = threading.Thread(target=self._run, args=(copy_the_rest, seal, may_wait), daemon=False)
        self._request = request
        thread.start()
        self._thread, self._peer.finish_save = thread, self.finish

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
            self._copied.wait()
        self._step_s, self._updated_at = time.monotonic() - self._updated_at, time.monotonic()

    def _run(self, copy_the_rest: Callable[[], None], seal: Seal, may_wait: bool) -> None:
        try:
            devices.keep_out_of_captures()
            weights_end = self._file.truncate()  # an earlier state may have been longer
            if may_wait and not self._rests():
                return
            copy_the_rest()
            if seal.is_optimizer_intact():  # or else the next hand-in says so
                self._copied.set()
                self._offer()
            self._file.truncate(weights_end)  # these pages are kept, as new ones take three times as long to fill
        except (Error, OSError) as error:
            log.warning("%s", error)  # other peers save too, and results are kept until they have
            self._renew()
        finally:
            self._copied.set()

    def _offer(self) -> None:
        """Outlasts a peer that is paused or restarts, while nothing waits for that. This may be the last state."""
        while True:
            try:
                self._peer.client.call("save", input=self._path, **self._request)
            except PeerGone:
                if self._peer.client.closed or self._due.wait(OFFER_AGAIN_S) or not threading.main_thread().is_alive():
                    raise
            else:
                return

    def _renew(self) -> None:
        """The peer may still be reading the old file."""
        self._close()
        self._open()

    def _rests(self) -> bool:
        until = time.monotonic() + REST * self._step_s
        while not self._due.wait(POLL_S) and time.monotonic() < until and threading.main_thread().is_alive():
            pass
        return not self._outdated.is_set()

    def _open(self) -> None:
        self._file, self._path = vectors.memory_file()
        self._close = weakref.finalize(self, self._file.close)
