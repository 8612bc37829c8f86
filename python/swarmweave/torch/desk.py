"""Where a trainer does its microbatches. The script's thread only computes: others receive, check and send."""

import collections
import contextlib
import functools
import queue
import socket
import threading
import time
import weakref
from collections.abc import Callable, Mapping
from concurrent import futures
from dataclasses import dataclass, field
from typing import Any

import torch

from ..client import TICK_S, Client, Line
from ..errors import Outdated, Stale, Unavailable
from ..messages import Json
from ..peer import in_background
from . import lane, rooms
from .activations import Parcel, Tensors
from .basis import Basis
from .checkpoint import raw_bytes
from .lookahead import Share
from .part import Part
from .passes import FAILURES, REFUSED, Passes, receive

SEND_BUFFER_BYTES = 1 << 20
ALIVE_EVERY_S = 1.0
# The replies that end a step and that withdraw a third one come at once, but on two lines.
OUTDATED_WITHIN_S = 0.02

_desks: weakref.WeakSet["Desk"] = weakref.WeakSet()


@dataclass
class _Task:
    """A task on its way from thread to thread."""

    event: str
    fields: Json
    given: Tensors | Exception
    receiving_s: float
    parcel: Parcel = field(default_factory=Parcel)
    weights: list[torch.Tensor] = field(default_factory=list)  # those that the module had after the pass
    ticket: Any = None
    took_s: float = 0
    ended_at: float = 0


class Sitting:
    """One `pipeline` request: a step's tasks, until that is decided or its sum is void."""

    def __init__(self, premise: object, basis: Basis, passes: Passes, way: lane.Lane) -> None:
        self.premise, self.basis, self.passes, self._lane = premise, basis, passes, way
        self.has_changed = self._is_unchecked = False  # the weights have, amid the microbatches
        self.is_spoilt = False  # its sum is
        self.due: int | None = None  # the serial of the contribution that the peer waits for
        self.waiting: collections.deque[_Task] = collections.deque()
        self._computed: queue.SimpleQueue[_Task | None] = queue.SimpleQueue()
        self._failure: Exception | None = None
        self.earlier: list[Sitting] = []  # of the steps since its base, until this one has looked ahead
        self._first_sum: tuple[Share, list[int]] | None = None  # that it has handed in, if a third step needs it

    def begin(self, client: Client, request: Json, bell: threading.Event, memory: rooms.Memory | None) -> None:
        """The bell rings for each task, and at the end."""
        self._line, self._bell, self._rooms = Line(client, "pipeline"), bell, rooms.Rooms(memory)
        with contextlib.suppress(OSError):
            self._line.connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
        self._sending = in_background(self._send_all)
        self.call = in_background(lambda: self._converse(client, request | {"contributes": True}))
        self.call.add_done_callback(functools.partial(_ring, self._bell, self._computed))
        in_background(self._beat)

    def close(self) -> None:
        self.earlier = []
        self._line.hang_up()
        with self._lane.waiting():
            self._sending.result()  # it ends after the call
        self.waiting.clear()

    def begin_anew(self) -> None:
        self.basis.take_back()
        self.passes.begin_anew()

    def release(self) -> None:
        self._first_sum = None
        self.passes.release()
        self.basis.release()

    def was_refused(self) -> bool:
        return self.call.done() and isinstance(self.call.exception(), Stale | Unavailable)

    def is_outdated(self) -> bool:
        return self.call.done() and isinstance(self.call.exception(), Outdated)

    def is_intact(self) -> bool:
        """Reads the weights, if they have been computed with since."""
        if self._is_unchecked and not self.has_changed:
            with self.basis.in_place():
                weights = self.basis.weights()
            self._is_unchecked = False
            if not self.basis.is_intact(weights):
                self.has_changed = True
        return not self.has_changed

    def conclude(self) -> None:
        """Raises what has ended the request, if that was not the step's end."""
        if not self.is_intact():  # which may have made a backward pass fail
            return
        if self._failure:
            raise self._failure
        self.call.result()

    def _converse(self, client: Client, request: Json) -> Json:
        has_reply = False
        try:
            reply, has_reply = client.converse(self._line, request | self._rooms.offer(), self._receive), True
            return reply
        finally:
            self._rooms.end(has_reply=has_reply)

    def _beat(self) -> None:
        """Lets the peer tell a long pass from a frozen process."""
        while not self.call.done():
            if self._line.has_asked.wait(TICK_S):
                self._line.send({"alive": True})
                futures.wait([self.call], ALIVE_EVERY_S)

    def _receive(self, reply: Json) -> None:
        if reply["event"] == "contribute":
            self.due = reply["serial"]
            self._bell.set()
        elif fields := reply.get("task"):
            self.passes.expect(reply["event"], fields)
            began = time.monotonic()
            if (data := self._rooms.receive(fields)) is None:
                data = self._lane.room(fields["bytes"])
                self._line.read_into(raw_bytes(data))
            with self._lane.beside():
                given = receive(data, fields, self.passes.device)
            self.waiting.append(_Task(reply["event"], fields, given, time.monotonic() - began))
            self._bell.set()

    def look_ahead(self) -> None:
        """Is put off until the first task, or the earlier step's end, so that the guess has the most microbatches."""
        earlier, self.earlier = self.earlier, []
        if earlier:
            shares, seen = zip(*(sitting.own_sum() for sitting in earlier), strict=True)
            self.basis.look_ahead(*shares)
            self.passes.work.also_guessed_from, self.passes.work.guessed_from = [[], *seen][-2:]

    def own_sum(self) -> tuple[Share, list[int]]:
        """What a later step's guess may rest on, and its microbatches."""
        # Outputs of a guess that had followed changed weights would leave before this step could be given up.
        if not self.is_intact():
            return Share({}, 0), []
        return self._first_sum or (self.basis.share_of(self.passes), list(self.passes.work.microbatches))

    def keep_mean(self) -> None:
        """Follows `leave_mean`. Only the first contribution is kept, as later ones are repairs."""
        share, seen = self.own_sum()
        self._first_sum = self._first_sum or (share._replace(weight=float(share.weight > 0)), seen)

    def compute(self) -> None:
        """Does the next task. An error waits until its step is the script's, which may never be."""
        self.look_ahead()
        task, began, self._is_unchecked = self.waiting.popleft(), time.monotonic(), True
        try:
            with (
                self._lane.computing(task.given if isinstance(task.given, dict) else {}) as task.ticket,
                self.basis.in_place(),
            ):
                if not (self.has_changed or self._failure):
                    task.parcel = self.passes.do(task.event, task.fields, task.given)
                    task.weights = self.basis.weights()
        except Exception as error:
            self.fail(error)
            return
        task.ended_at = time.monotonic()
        task.took_s = task.ended_at - began
        self._computed.put(task)

    def fail(self, error: Exception) -> None:
        self._failure = self._failure or error
        self._line.hang_up()

    def _send_all(self) -> None:
        try:
            while self._send_some():
                pass
        except Exception as error:
            self.fail(error)

    def _send_some(self) -> bool:
        """Nothing leaves that changed weights have computed. One reading of them serves all tasks that have ended."""
        ended = [self._computed.get(), *(self._computed.get() for _ in range(self._computed.qsize()))]
        if len(tasks := [task for task in ended if task]) < len(ended):
            return False
        for task in tasks:
            task.took_s = self.passes.own_share(task.event, task.fields, max(task.took_s, self._lane.wait(task.ticket)))
        used = {tuple(map(id, task.weights)): task.weights for task in tasks if task.parcel.header}
        with self._lane.beside():
            flags = [self.passes.flags(task.event, task.fields) for task in tasks]
            files = [task.parcel.copy_out() for task in tasks]
            if not all(map(self.basis.is_intact, used.values())):
                self.has_changed = True
        if self.has_changed:
            self._line.hang_up()  # which gives the sum up
            return False
        for task, own, file in zip(tasks, flags, files, strict=True):
            self._answer(task, own, file)
        return True

    def _answer(self, task: _Task, flags: Json, file: list[memoryview]) -> None:
        self.is_spoilt |= REFUSED in flags
        coded, file = ([], []) if flags.keys() & FAILURES else (task.parcel.coded, file)
        head = flags | {"coded": coded, "input_size": task.fields.get("input_size", 0), "took_s": task.took_s}
        place, file = self._rooms.place(file)
        head["beside_s"] = task.receiving_s + time.monotonic() - task.ended_at
        self._line.send(head | place, *file)


def _ring(bell: threading.Event, computed: queue.SimpleQueue[_Task | None], _: object) -> None:
    computed.put(None)
    bell.set()


class Desk:
    """Has a sitting for the next step, and with overlap for one or two after it."""

    def __init__(self, client: Client) -> None:
        for earlier in list(_desks):  # a script may make its stage anew
            if earlier._client is client:
                earlier.close()
        self._client: Client = client
        self._bell = threading.Event()
        self.sittings: dict[int, Sitting] = {}
        self._lane = lane.Lane()
        self._memory: rooms.Memory | None = None
        _desks.add(self)

    def open(self, request: Json, premise: object, basis: Basis, passes: Passes) -> None:
        self._lane = self._lane if self.sittings else lane.to(passes.device)
        sitting = Sitting(premise, basis, passes, self._lane)
        passes.work.base = base = request["state"]["step"]
        sitting.earlier = [self.sittings[step] for step in range(base + 1, request["step"])]
        self._memory = rooms.usable(self._memory)
        sitting.begin(self._client, request, self._bell, self._memory)
        self.sittings[request["step"]] = sitting

    def keep(self, premises: Mapping[int, object]) -> None:
        """Throws away the work of all other steps, any that was begun on another premise, and any to begin anew."""
        is_spoilt = False  # a sum that is thrown away, on which later guesses may rest
        for step, sitting in sorted(self.sittings.items()):
            is_void = is_spoilt or sitting.premise != premises.get(step) or sitting.is_outdated()
            if is_void or (step > min(premises) and sitting.was_refused()):
                is_spoilt |= sitting.is_spoilt
                self.sittings.pop(step).close()

    def close(self) -> None:
        self.keep({})

    def stand_aside(self) -> None:
        """Gives all steps' work up at once, even amid a pass."""
        for sitting in self.sittings.values():
            sitting.fail(Stale("this trainer has waited for a vote on its gradients, so others did its microbatches"))

    def follow(self, part: Part, stage: int) -> None:
        """Is told of a part that a load has made. Work on copies of the same stage's weights goes on."""
        if any(sitting.passes.work.stage != stage for sitting in self.sittings.values()):
            self.close()
        for sitting in self.sittings.values():
            sitting.basis.serve(part)

    def serve(self, sitting: Sitting) -> int | None:
        """Does tasks until that sitting has a contribution due, whose serial it gives, or has ended."""
        self._work_until(lambda: sitting.call.done() or sitting.due is not None)
        if following := self.sittings.get(sitting.passes.work.step + 1):
            following.look_ahead()
        serial, sitting.due = sitting.due, None
        return None if sitting.call.done() else serial

    def finish(self, sitting: Sitting) -> None:
        """A third step can wait no longer with its guess, which begins on the state before this step's update."""
        self.sittings.pop(sitting.passes.work.step, sitting).close()
        for later in self.sittings.values():
            if later.earlier and not futures.wait([later.call], OUTDATED_WITHIN_S).done:
                later.look_ahead()

    def meanwhile(self, call: Callable[[], Json]) -> Json:
        """Does tasks while a request waits for its reply."""
        if not self.sittings:
            return call()
        reply = in_background(call)
        reply.add_done_callback(lambda _: self._bell.set())
        self._work_until(reply.done)
        return reply.result()

    def _work_until(self, is_done: Callable[[], bool]) -> None:
        self._bell.clear()
        while not is_done():
            if due := [step for step, sitting in self.sittings.items() if sitting.waiting and not sitting.call.done()]:
                self.sittings[min(due)].compute()
            else:
                with self._lane.waiting():
                    self._bell.wait(TICK_S)
                self._bell.clear()
