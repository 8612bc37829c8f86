"""The local API of docs/local-api.md: one request to a connection, and no wait without an end."""

import contextlib
import json
import logging
import socket
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .errors import BY_CODE, Error, PeerGone, Timeout
from .messages import Json

log = logging.getLogger("swarmweave")

# Waits are counted in ticks, not read off a clock, so that time spent suspended does not count.
TICK_S = 0.25
PROBE_EVERY_S = 5.0
FROZEN_AFTER_S = 60.0

# A Pass does one task: it takes the task's event, its fields and its input, and returns its output.
Pass = Callable[[str, Json, bytearray], bytes]


class Client:
    """Talks to the peer that listens on `path`. It may be used from several threads."""

    def __init__(self, path: Path, timeout_s: float, last_words: Callable[[], str] = lambda: "") -> None:
        if not hasattr(socket, "AF_UNIX"):
            raise Error("this Python has no Unix sockets: on Windows, run the trainer and its peer under WSL")
        self.path = path
        self.timeout_s = timeout_s
        self.last_words = last_words
        self.closed = False
        self._notice = ""

    def call(self, op: str, do: Pass | None = None, **request: Any) -> Json:
        """Makes a request, has `do` answer any tasks, and returns the final reply or raises its error."""
        with socket.socket(socket.AF_UNIX) as connection:
            line = _Line(self, op, connection)
            line.send(json.dumps({"op": op, **request}, allow_nan=False).encode() + b"\n")
            while "event" in (reply := line.read_reply()):
                if reply.get("notice", self._notice) != self._notice:
                    self._notice = reply["notice"]
                    log.warning("%s", self._notice)
                if do and (task := reply.get("task")):
                    output = do(reply["event"], task, line.read(task["bytes"]))
                    line.send(b'{"bytes": %d}\n' % len(output) + output)
        if error := reply.get("error"):
            if error["code"] == "stopped":
                log.warning("%s", error["message"])  # or the program would end without a word
            raise BY_CODE.get(error["code"], Error)(error["message"])
        return reply

    def gone(self, how: str) -> PeerGone:
        """Explains a missing peer, in its own last words if it has left any."""
        return PeerGone(self.last_words() or f"the peer at {self.path} {how}: start it again, with `swarmweave peer`")


class _Line:
    """One call's connection."""

    def __init__(self, client: Client, op: str, connection: socket.socket) -> None:
        self.client, self.op, self.connection = client, op, connection
        self.unread, self.warned = bytearray(), False
        connection.settimeout(FROZEN_AFTER_S)
        try:
            connection.connect(str(client.path))
        except OSError as error:
            raise client.gone(f"does not answer ({error})") from None

    def send(self, data: bytes) -> None:
        self.connection.settimeout(FROZEN_AFTER_S)
        with contextlib.suppress(OSError):  # the next read says why
            self.connection.sendall(data)

    def read_reply(self) -> Json:
        while (end := self.unread.find(b"\n")) < 0:
            self._receive()
        reply: Json = json.loads(self.read(end + 1))
        return reply

    def read(self, count: int) -> bytearray:
        while len(self.unread) < count:
            self._receive()
        data = self.unread[:count]
        del self.unread[:count]
        return data

    def _receive(self) -> None:
        self.connection.settimeout(TICK_S)
        waited_s = 0.0
        while not self.client.closed:
            try:
                data = self.connection.recv(1 << 18)
            except TimeoutError:
                waited_s = self._count_wait(waited_s + TICK_S)
                continue
            except ConnectionError:
                data = b""
            if not data:
                raise self.client.gone("has stopped")
            self.unread += data
            return
        raise PeerGone("this Peer has been closed: start or attach another")

    def _count_wait(self, waited_s: float) -> float:
        """Returns the wait that counts, which a pause of the run does not, and raises if it is too long.

        A step may take an hour, but a sound peer gives its status at once.
        """
        overdue = waited_s >= self.client.timeout_s
        if self.op == "status":
            if waited_s >= min(FROZEN_AFTER_S, self.client.timeout_s):
                raise self.client.gone(f"has been silent for {waited_s:g} s")
        elif (overdue or waited_s % PROBE_EVERY_S == 0) and self.client.call("status")["status"]["paused"]:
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
