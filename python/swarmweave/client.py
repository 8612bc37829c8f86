"""The local API of docs/local-api.md: one request to a connection, and no wait without an end."""

import contextlib
import json
import logging
import os
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from . import forks, vectors
from .errors import BY_CODE, Error, PeerGone, Timeout, Unavailable
from .messages import Json

log = logging.getLogger("swarmweave")

# Waits are counted in ticks, not read off a clock, so that time spent suspended does not count.
TICK_S = 0.25
PROBE_EVERY_S = 5.0
FROZEN_AFTER_S = 60.0
ASK_AGAIN_S = 1.0
LONGEST_ASKING_S = 120.0  # a peer says `unavailable` within 90 s, so a longer gap was a sleep
LONGEST_ADDRESS_BYTES = 100


class Client:
    """Talks to the peer that listens on `path`. It may be used from several threads."""

    def __init__(self, path: Path, timeout_s: float, last_words: Callable[[], str] = lambda: "") -> None:
        if not hasattr(socket, "AF_UNIX"):
            raise Error("this Python has no Unix sockets: on Windows, run the trainer and its peer under WSL")
        self.path = path.absolute()  # the script may change its working folder
        self.timeout_s = timeout_s
        self.last_words = last_words
        self.closed = False
        self._notice = ""

    def call(
        self, op: str, *, events: list[Json] | None = None, body: Iterable[memoryview] = (), **request: Any
    ) -> Json:
        """Makes a request, and returns the final reply or raises its error. The lines before are added to `events`.

        The `body` is sent when the peer asks for it.
        """

        def heed(event: Json) -> None:
            if event["event"] == "ready":
                line.stream(body)
            if events is not None:
                events.append(event)

        return self.converse(line := Line(self, op), request, heed)

    def converse(self, line: "Line", request: Json, on_event: Callable[[Json], None]) -> Json:
        """Is `call` on a line that the caller has too, to read tasks' inputs, answer them, or hang up."""
        with line.connection:
            line.ask(request)
            while "event" in (reply := line.read_reply()):
                if reply.get("notice", self._notice) != self._notice:
                    self._notice = reply["notice"]
                    log.warning("%s", self._notice)
                on_event(reply)
        if error := reply.get("error"):
            if error["code"] == "stopped":
                log.warning("%s", error["message"])  # or the program would end without a word
            failure = BY_CODE.get(error["code"], Error)(error["message"])
            failure.history = reply.get("receipt", {}).get("history")
            raise failure
        return reply

    def is_paused(self) -> bool:
        return bool(self.call("status")["status"]["paused"])

    def insist(self, op: str, **request: Any) -> Json:
        """Makes a request that is safe to repeat, and repeats it for as long as it is `Unavailable`."""
        patience = Patience(self)
        while True:
            try:
                return self.call(op, **request)
            except Unavailable as error:
                patience.bear(error)

    def gone(self, how: str) -> PeerGone:
        """Explains a missing peer, in its own last words if it has left any."""
        return PeerGone(self.last_words() or f"the peer at {self.path} {how}: start it again, with `swarmweave peer`")


class Patience:
    """Bears errors that asking again will mend, for `timeout_s`. Sleeps and pauses of the run do not count."""

    def __init__(self, client: Client) -> None:
        self._client, self._warning, self._waited_s = client, "", 0.0
        self._failed_at: float | None = None

    def bear(self, error: Error) -> None:
        """Returns when it is time to ask again, or raises `Timeout`."""
        if str(error) != self._warning:
            self._warning = str(error)
            log.warning("%s", error)
        if not isinstance(error, Unavailable):
            return
        now = time.monotonic()
        self._waited_s += min(now - (self._failed_at or now), LONGEST_ASKING_S)
        self._failed_at = now
        if self._client.is_paused():
            self._waited_s = 0.0
        elif self._waited_s > self._client.timeout_s:
            raise Timeout(f"no step for {self._client.timeout_s:g} s: {error}") from error
        time.sleep(ASK_AGAIN_S)


@contextlib.contextmanager
def socket_address(path: Path) -> Iterator[str]:
    """Names a socket in the few bytes that its address may have, however deep its folder is."""
    if path.is_file():  # its folder cannot hold a socket, so this says where it is
        path = Path(os.fsdecode(path.read_bytes()))
    if len(os.fsencode(path)) <= LONGEST_ADDRESS_BYTES:
        yield str(path)
    elif sys.platform == "linux":
        folder = os.open(path.parent, os.O_PATH)
        try:
            yield f"/proc/self/fd/{folder}/{path.name}"
        finally:
            os.close(folder)
    else:
        yield os.path.relpath(path)


class Line:
    """One call's connection."""

    def __init__(self, client: Client, op: str) -> None:
        connection = socket.socket(socket.AF_UNIX)
        self.client, self.op, self.connection = client, op, connection
        self.unread, self.warned = bytearray(), False
        self.has_asked, self._sending = threading.Event(), threading.Lock()
        connection.settimeout(FROZEN_AFTER_S)
        forks.close_in_children(connection)
        try:
            with socket_address(client.path) as address:
                connection.connect(address)
        except OSError as error:
            connection.close()
            raise client.gone(f"does not answer ({error})") from None
        connection.settimeout(TICK_S)

    def ask(self, request: Json) -> None:
        """Sends the request with its file. However late a paused peer reads it, it gets that file and no later one."""
        if (descriptor := vectors.descriptor_of(request.get("input") or request.get("output") or "")) is not None:
            with contextlib.suppress(ConnectionError):  # the next read says why
                socket.send_fds(self.connection, [b" "], [descriptor])
        self.send({"op": self.op, "folder": str(self.client.path.resolve().parent), **request})
        self.has_asked.set()

    def hang_up(self) -> None:
        """Ends the call from any thread."""
        with contextlib.suppress(OSError):
            self.connection.shutdown(socket.SHUT_RDWR)

    def send(self, head: Json, *pieces: memoryview) -> None:
        self.stream([json.dumps(head, allow_nan=False).encode() + b"\n", *pieces])

    def stream(self, pieces: Iterable[bytes | memoryview]) -> None:
        """Takes no more pieces once the peer has hung up. The next read says why."""
        with self._sending:
            all(map(self._send, pieces))

    def _send(self, data: bytes | memoryview) -> bool:
        """Waits for a paused peer as a read does. With only a part sent, each would wait for the other."""
        unsent, waited_s = memoryview(data), 0.0
        while unsent and not self.client.closed:
            try:
                unsent, waited_s = unsent[self.connection.send(unsent) :], 0.0
            except TimeoutError:
                waited_s = self._count_wait(waited_s + TICK_S)
            except OSError:
                break
        return not unsent

    def read_reply(self) -> Json:
        while (end := self.unread.find(b"\n")) < 0:
            room = memoryview(bytearray(1 << 16))
            self.unread += room[: self._receive(room)]
        reply: Json = json.loads(self.unread[:end])
        del self.unread[: end + 1]
        return reply

    def read_into(self, room: memoryview) -> None:
        count = min(len(self.unread), len(room))
        room[:count] = self.unread[:count]
        del self.unread[:count]
        while count < len(room):
            count += self._receive(room[count:])

    def _receive(self, room: memoryview) -> int:
        waited_s = 0.0
        while not self.client.closed:
            try:
                count = self.connection.recv_into(room)
            except TimeoutError:
                waited_s = self._count_wait(waited_s + TICK_S)
                continue
            except ConnectionError:
                count = 0
            if not count:
                raise self.client.gone("has stopped")
            return count
        raise PeerGone("this Peer has been closed: start or attach another")

    def _count_wait(self, waited_s: float) -> float:
        """Returns the wait that counts, which a pause of the run does not, and raises if it is too long.

        A step may take an hour, but a sound peer gives its status at once.
        """
        overdue = waited_s >= self.client.timeout_s
        if self.op == "status":
            if waited_s >= min(FROZEN_AFTER_S, self.client.timeout_s):
                raise self.client.gone(f"has been silent for {waited_s:g} s")
        elif (overdue or waited_s % PROBE_EVERY_S == 0) and self.client.is_paused():
            self._warn_of_pause()
            return 0.0
        elif overdue:
            raise Timeout(
                f"{self.op} has had no answer for {waited_s:g} s: check that the other trainers run, "
                "and if a step does take this long, raise timeout_s"
            )
        return waited_s

    def _warn_of_pause(self) -> None:
        if not self.warned:
            self.warned = True
            log.warning("the organiser has paused the run, so this trainer waits")
