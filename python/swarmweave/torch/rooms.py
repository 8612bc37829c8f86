"""Memory that a trainer shares with its peer, in which activations cross with no socket between: docs/local-api.md."""

import collections
import contextlib
import mmap
import sys
import threading
import weakref

import numpy as np
import torch

from .. import vectors
from ..messages import Json

# Only the pages that are written take any memory.
FILE_BYTES = 4 << 30
# Fewer bytes cross the socket as quickly.
LEAST_SHARED_BYTES = 32 << 10
MOST_TASKS_AHEAD = 12


class Memory:
    """Rooms of one size, which grows with the activations. The last that was freed is used first."""

    def __init__(self) -> None:
        self._file, self.path = vectors.memory_file()
        weakref.finalize(self, self._file.close)
        self._file.truncate(FILE_BYTES)
        vectors.forbid_shrinking(self._file)
        self._map = mmap.mmap(self._file.fileno(), FILE_BYTES)
        self.has_lost_rooms = False
        self._taking, self._room_bytes, self._end = threading.Lock(), 0, 0
        self._spare: collections.deque[Json] = collections.deque()  # the collector may add to it, in any thread

    def fit(self, count: int) -> None:
        """Has all later rooms hold so many bytes."""
        if count >= LEAST_SHARED_BYTES:
            with self._taking:
                self._room_bytes = max(self._room_bytes, 1 << (count - 1).bit_length())

    def take(self) -> Json | None:
        with self._taking:
            while self._spare:
                if (room := self._spare.pop())["bytes"] == self._room_bytes:
                    return room
            if not 0 < self._room_bytes <= FILE_BYTES - self._end:
                return None
            self._end += self._room_bytes
            return {"at": self._end - self._room_bytes, "bytes": self._room_bytes}

    def free(self, room: Json) -> None:
        self._spare.append(room)

    def at(self, room: Json, count: int) -> np.ndarray:
        return np.frombuffer(self._map, np.uint8, count, room["at"])


def usable(memory: Memory | None) -> Memory | None:
    """Gives that memory or a new one, unless the system allows none."""
    if memory and not memory.has_lost_rooms:
        return memory
    with contextlib.suppress(OSError):
        return Memory() if sys.platform == "linux" else None
    return None


class Rooms:
    """The rooms that one request's peer has."""

    def __init__(self, memory: Memory | None) -> None:
        self._offered = memory
        self._memory: Memory | None = None  # once the peer has taken it
        self._lock = threading.Lock()
        self._lent: dict[int, Json] = {}  # by their places
        self._answered: dict[int, Json] = {}
        self._has_ended = False  # another thread may yet place an answer, which nobody reads

    def offer(self) -> Json:
        """Gives the request's fields."""
        if not self._offered:
            return {}
        return {"shares": True, "output": self._offered.path, "lent": self._lend(self._offered)}

    def receive(self, task: Json) -> torch.Tensor | None:
        """Gives a task's input, if that is in a room. The room is used again only once no tensor has its memory."""
        if not (self._offered and task.get("shares")):
            return None
        memory = self._memory = self._offered
        memory.fit(task["bytes"])
        with self._lock:
            for at in task.get("freed", ()):
                memory.free((self._lent if at in self._lent else self._answered).pop(at))
            if "room" not in task:
                return None
            room = self._lent.pop(task["room"]["at"])
        data = memory.at(room, task["room"]["bytes"])
        weakref.finalize(data, memory.free, room)
        return torch.from_numpy(data)

    def place(self, file: list[memoryview]) -> tuple[Json, list[memoryview]]:
        """Gives an answer's fields, and the pieces that must follow its line."""
        count, memory = sum(piece.nbytes for piece in file), self._memory
        if not memory:
            return {"bytes": count}, file
        memory.fit(count)
        if not (room := memory.take() if count >= LEAST_SHARED_BYTES else None):
            return {"bytes": count, "lent": self._lend(memory)}, file
        # Unlike a memoryview, numpy lets other threads run while it copies.
        np.concatenate([np.frombuffer(piece, np.uint8) for piece in file], out=memory.at(room, count))
        with self._lock:
            if self._has_ended:
                memory.free(room)
            else:
                self._answered[room["at"]] = room
        return {"bytes": 0, "room": {"at": room["at"], "bytes": count}, "lent": self._lend(memory)}, []

    def end(self, *, has_reply: bool) -> None:
        """A peer that has not given its final reply may still write to its rooms, so those are never used again."""
        if not self._offered:
            return
        self._offered.has_lost_rooms |= not has_reply
        with self._lock:
            for room in [*self._lent.values(), *self._answered.values()] if has_reply else ():
                self._offered.free(room)
            self._lent, self._answered, self._has_ended = {}, {}, True

    def _lend(self, memory: Memory) -> list[Json]:
        more: list[Json] = []
        with self._lock:
            while not self._has_ended and len(self._lent) < MOST_TASKS_AHEAD and (room := memory.take()):
                self._lent[room["at"]] = room
                more.insert(0, room)  # the peer takes the last first
        return more
