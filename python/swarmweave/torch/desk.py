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
from ..errors import Stale, Unavailable
from ..messages import Json
from ..peer import in_background
from . import lane
from .activations import Parcel, Tensors
from .basis import Basis
from .checkpoint import raw_bytes
from .part import Part
from .passes import Passes, receive

SEND_BUFFER_BYTES = 1 << 20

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
    """One `pipeline` request: a step's tasks."""

    def __init__(self, premise: object, basis: Basis, passes: Passes, way: lane.Lane) -> None:
        self.premise, self.basis, self.passes, self._lane = premise, basis, passes, way
        self.has_worked = self.has_changed = False  # the weights have, amid the microbatches
        self.waiting: collections.deque[_Task] = collections.deque()
        self._computed: queue.SimpleQueue[_Task | None] = queue.SimpleQueue()
        self._failure: Exception | None = None
        self.earlier: Sitting | None = None  # of the step before, until this one has looked ahead

    def begin(self, client: Client, request: Json, bell: threading.Event) -> None:
        """The bell rings for each task, and at the end."""
        self._line, self._bell = Line(client, "pipeline"), bell
        with contextlib.suppress(OSError):
            self._line.connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
        self._sending = in_background(self._send_all)
        self.call = in_background(lambda: client.converse(self._line, request | {"repeats": True}, self._receive))
        self.call.add_done_callback(functools.partial(_ring, self._bell, self._computed))

    def close(self) -> None:
        self._line.hang_up()
        with self._lane.waiting():
            self._sending.result()  # it ends after the call
        self.waiting.clear()

    def was_refused(self) -> bool:
        return self.call.done() and isinstance(self.call.exception(), Stale | Unavailable)

    def conclude(self) -> None:
        """Raises what has ended the request, if that was no tally."""
        if self.has_worked and not self.has_changed:
            with self.basis.in_place():
                weights = self.basis.weights()
            self.has_changed = not self.basis.is_intact(weights)
        if self.has_changed:  # which may have made a backward pass fail
            return
        if self._failure:
            raise self._failure
        self.call.result()

    def _receive(self, reply: Json) -> None:
        if fields := reply.get("task"):
            self.passes.expect(reply["event"], fields)
            began, data = time.monotonic(), self._lane.room(fields["bytes"])
            self._line.read_into(raw_bytes(data))
            with self._lane.beside():
                given = receive(data, fields, self.passes.device)
            self.waiting.append(_Task(reply["event"], fields, given, time.monotonic() - began))
            self._bell.set()

    def look_ahead(self) -> None:
        """Is put off until the first task, or the earlier step's end, so that the guess has the most microbatches."""
        earlier, self.earlier = self.earlier, None
        if earlier:
            self.basis.look_ahead(earlier.basis, earlier.passes)
            self.passes.work.guessed_from = list(earlier.passes.work.microbatches)

    def compute(self) -> None:
        """Does the next task. An error waits until its step is the script's, which may never be."""
        self.look_ahead()
        task, began, self.has_worked = self.waiting.popleft(), time.monotonic(), True
        try:
            with (
                self._lane.computing(task.given if isinstance(task.given, dict) else {}) as task.ticket,
                self.basis.in_place(),
            ):
                if not (self.has_changed or self._failure):
                    task.parcel = self.passes.do(task.event, task.fields, task.given)
                    task.weights = self.basis.weights()
        except Exception as error:
            self._fail(error)
            return
        task.ended_at = time.monotonic()
        task.took_s = task.ended_at - began
        self._computed.put(task)

    def _fail(self, error: Exception) -> None:
        self._failure = self._failure or error
        self._line.hang_up()

    def _send_all(self) -> None:
        try:
            while self._send_some():
                pass
        except Exception as error:
            self._fail(error)

    def _send_some(self) -> bool:
        """Nothing leaves that changed weights have computed. One reading of them serves all tasks that have ended."""
        ended = [self._computed.get(), *(self._computed.get() for _ in range(self._computed.qsize()))]
        if len(tasks := [task for task in ended if task]) < len(ended):
            return False
        for task in tasks:
            task.took_s = self.passes.own_share(task.event, task.fields, max(task.took_s, self._lane.wait(task.ticket)))
        used = {tuple(map(id, task.weights)): task.weights for task in tasks if task.parcel.header}
        with self._lane.beside():
            files = [task.parcel.copy_out() for task in tasks]
            self.has_changed = self.has_changed or not all(map(self.basis.is_intact, used.values()))
        for task, file in zip(tasks, files, strict=True):
            self._answer(task, file)
        return True

    def _answer(self, task: _Task, file: list[memoryview]) -> None:
        head = {"coded": task.parcel.coded, "input_size": task.fields.get("input_size", 0), "took_s": task.took_s}
        if self.has_changed:
            head["coded"], file = [], self.passes.lose(task.event, task.fields).copy_out()
        head |= {flag: True for flag in ("lost", "weightless") if task.fields.get(flag)}
        head["beside_s"] = task.receiving_s + time.monotonic() - task.ended_at
        self._line.send(head | {"bytes": sum(piece.nbytes for piece in file)}, *file)


def _ring(bell: threading.Event, computed: queue.SimpleQueue[_Task | None], _: object) -> None:
    computed.put(None)
    bell.set()


class Desk:
    """Has a sitting for the next step, and with overlap for the step after."""

    def __init__(self, client: Client) -> None:
        for earlier in list(_desks):  # a script may make its stage anew
            if earlier._client is client:
                earlier.close()
        self._client: Client = client
        self._bell = threading.Event()
        self.sittings: dict[int, Sitting] = {}
        self._lane = lane.Lane()
        _desks.add(self)

    def open(self, request: Json, premise: object, basis: Basis, passes: Passes) -> None:
        self._lane = self._lane if self.sittings else lane.to(passes.device)
        sitting = Sitting(premise, basis, passes, self._lane)
        sitting.earlier = self.sittings.get(request["step"] - 1)
        sitting.begin(self._client, request, self._bell)
        self.sittings[request["step"]] = sitting

    def keep(self, premises: Mapping[int, object]) -> None:
        """Throws away the work of all other steps, any that was begun on another premise, and any to begin anew."""
        for step, sitting in list(self.sittings.items()):
            if sitting.premise != premises.get(step) or (step > min(premises) and sitting.was_refused()):
                self.sittings.pop(step).close()

    def close(self) -> None:
        self.keep({})

    def follow(self, part: Part, stage: int) -> None:
        """Is told of a part that a load has made. Work on copies of the same stage's weights goes on."""
        if any(sitting.passes.work.stage != stage for sitting in self.sittings.values()):
            self.close()
        for sitting in self.sittings.values():
            sitting.basis.serve(part)

    def finish(self, sitting: Sitting) -> None:
        """Does tasks until that sitting has no more."""
        try:
            self._work_until(sitting.call)
        finally:
            self.sittings.pop(sitting.passes.work.step).close()
        for later in self.sittings.values():
            later.look_ahead()
        sitting.conclude()

    def meanwhile(self, call: Callable[[], Json]) -> Json:
        """Does tasks while a request waits for its reply."""
        if not self.sittings:
            return call()
        reply = in_background(call)
        reply.add_done_callback(lambda _: self._bell.set())
        self._work_until(reply)
        return reply.result()

    def _work_until(self, reply: futures.Future[Json]) -> None:
        self._bell.clear()
        while not reply.done():
            if due := [step for step, sitting in self.sittings.items() if sitting.waiting and not sitting.call.done()]:
                self.sittings[min(due)].compute()
            else:
                with self._lane.waiting():
                    self._bell.wait(TICK_S)
                self._bell.clear()
