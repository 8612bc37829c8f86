"""A trainer's handle on its peer."""

import atexit
import contextlib
import functools
import hashlib
import math
import os
import secrets
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Generic, Self, TypeVar

from . import vectors
from .client import TICK_S, Client, Patience
from .daemon import GOODBYE_S, Daemon, Flag
from .errors import Aborted, BadInput, Dropped, Error, PeerGone, Stale, Timeout, Unavailable, WrongRecipe
from .messages import Json, Receipt, Run, Status

SOCKET = "peer.sock"
DEFAULT_DIR = "swarmweave-peer"
VOLUNTEERED = "SWARMWEAVE_PEER_DIR"  # the variable in which `swarmweave volunteer` names its peer's folder
DEFAULT_TIMEOUT_S = 3600.0
START_TIMEOUT_S = 60.0
POLL_S = 0.05
LARGEST_LOSS = 1e38  # it travels as a float32

# One array or tensor, or a list, tuple or dict of them.
Tensors = TypeVar("Tensors")
Result = TypeVar("Result")


@dataclass(frozen=True)
class Average(Generic[Tensors]):
    """A step's committed average. It is the same on every peer, whether or not this call's values were `counted`.

    `counted` is None if an interrupted call's values may be in it, and the peer's disk has lost the note of that.
    `zeros` says that it stands in for one that hostile members made not finite, or larger than the run's bound.
    """

    tensors: Tensors
    receipt: Receipt
    counted: bool | None
    zeros: bool = False


class Given:
    """An input that may count, though its call has failed. Its memory is kept until it has been hashed."""

    def __init__(self, vector: vectors.Input | None) -> None:
        self._vector, self._hash = vector, b""

    def hash(self) -> bytes:
        if self._vector:
            self._hash, self._vector = hashlib.sha256(self._vector.memory).digest(), None
        return self._hash


class Peer:
    """The volunteer's daemon on this machine. Get one from `start` or `attach`.

    Ctrl-C interrupts any call. A call raises `PeerGone` if the peer dies or freezes, and `Timeout` if the swarm has
    had nothing for it in `timeout_s`.
    """

    def __init__(self, dir: str | Path, timeout_s: float, daemon: Daemon | None = None) -> None:
        self.dir, self.daemon = _folder(dir).absolute(), daemon
        self.client = Client(self.dir / SOCKET, timeout_s, daemon.last_words if daemon else lambda: "")
        # Waits for a state that is being saved in the background, which may be the run's last.
        self.finish_save: Callable[[], None] = lambda: None
        # The process that has them, and the two of `before_leaving`.
        self._last_duty: tuple[int, Callable[[], None], Callable[[], None] | None] | None = None
        self._spare_inputs: list[vectors.Input] = []
        self._checked_shapes: tuple[int, vectors.Shapes] | None = None  # with their stage
        self._awaited_peers = 0  # by a `wait_for` that came before the recipe
        self._values = 0
        self.edition: int | None = None  # the one that has accepted its last recipe
        self.edition_name = ""
        self.when_accepted: list[Callable[[str], None]] = []  # get the name of each that accepts its first stage
        self._stage: int | None = None  # that of the script's tensors: the first that a status names, or after `Stale`
        self._has_moved = False  # until the script asks where to
        self._next_step = 0  # 0 until the first average
        self._history: dict[tuple[int, int], str | None] = {}  # of the last step that the script was told, by its place
        self._given: dict[str, Given] = {}  # the inputs of this step's calls, by the names that the peer was told
        self._pending: list[futures.Future[Any]] = []  # the last average_async, which the next average follows

    @classmethod
    def start(
        cls,
        invite: str | None = None,
        dir: str | Path = DEFAULT_DIR,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        **flags: Flag,
    ) -> Self:
        """Starts a peer, which leaves the run when it is closed or this program ends.

        The invite defaults to $SWARMWEAVE_INVITE. The flags are those of `swarmweave peer`, such as `name="ada"`,
        `port=0` or `up_limit_mbit=20`. If it cannot start, `PeerGone` has its own words. Its log is `dir`/peer.log.
        Under `swarmweave volunteer` it attaches to that command's peer instead, whose own flags hold.
        """
        if volunteered := os.environ.get(VOLUNTEERED):
            return cls.attach(volunteered, timeout_s=timeout_s)
        if not (invite := invite or os.environ.get("SWARMWEAVE_INVITE")):
            raise Error("a peer needs the run's invite: pass it, or set SWARMWEAVE_INVITE")
        if _answers(dir := _folder(dir)):
            raise Error(f"a peer already runs in {dir}: use Peer.attach, or give this one another dir")
        Path(dir).mkdir(mode=0o700, parents=True, exist_ok=True)
        hidden, folder = {"SWARMWEAVE_INVITE": invite}, Path(dir).absolute()

        def lingers() -> bool:
            return bool(_answers(folder, GOODBYE_S))

        daemon = Daemon("peer", folder / "peer.log", hidden, lingers, command=(), dir=dir, **flags)
        peer = cls(dir, timeout_s, daemon)
        with contextlib.ExitStack() as unless_started:
            unless_started.callback(peer.close)
            deadline = time.monotonic() + min(timeout_s, START_TIMEOUT_S)
            while not ((reply := _answers(dir)) and daemon.owns(reply["status"].get("pid"))):
                if daemon.process.poll() is not None or time.monotonic() > deadline:
                    raise PeerGone(daemon.last_words() or f"the peer has not got into the run. {daemon.tail()}")
                time.sleep(POLL_S)
            unless_started.pop_all()
        return peer

    @classmethod
    def attach(cls, dir: str | Path | None = None, *, timeout_s: float = DEFAULT_TIMEOUT_S) -> Self:
        """Uses the peer that `swarmweave peer --dir DIR` runs, and leaves it running afterwards."""
        peer = cls(dir or os.environ.get(VOLUNTEERED, DEFAULT_DIR), timeout_s)
        peer.status()
        return peer

    def close(self) -> None:
        """Ends any calls under way, and has a peer that `start` made leave the run, as the program's end does too.

        If the run's archive still needs the peer's last state, that waits until it has been copied.
        """
        self._leave()
        self.client.closed = True
        if self.daemon:
            self.daemon.stop()

    def before_leaving(self, duty: Callable[[], None], if_interrupted: Callable[[], None] | None = None) -> None:
        """Has `close` or the program's end call the duty, in place of any earlier one, unless an error has led there.

        The other is called if `swarmweave volunteer` has interrupted the program.
        """
        atexit.unregister(self._leave)
        atexit.register(self._leave)
        self._last_duty = os.getpid(), duty, if_interrupted

    def _leave(self) -> None:
        atexit.unregister(self._leave)
        last, self._last_duty = self._last_duty, None
        self.finish_save()
        error = sys.exception() or getattr(sys, "last_value", None)
        if not last or last[0] != os.getpid():
            return
        if error is None or isinstance(error, SystemExit):
            last[1]()
        elif isinstance(error, KeyboardInterrupt) and last[2] and VOLUNTEERED in os.environ:
            last[2]()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def status(self) -> Status:
        """Asks the peer about itself."""
        status = Status.parse(self.client.call("status")["status"])
        if status.joined and (self._stage is None or self._has_moved):
            self._stage, self._has_moved = status.stage, False
        return status

    def wait_for(self, peers: int = 1) -> Status:
        """Waits until the stage has that many peers, and this one's link is measured. A step waits for no newcomer.

        A run has no stages before it has a recipe. Then this returns at once, and the call that gives one waits.
        """
        if (status := self.status()).archive:
            return status
        if not status.joined and not self.check_recipe().values:
            self._awaited_peers = peers
            return status
        return self._await(lambda status: status.ready and status.stage_peers >= peers, f"{peers} peers in its stage")

    def placed(self) -> Status:
        """Waits until the peer has a stage. The tensors of the next `average` are taken to be for that."""
        status = self._placed()
        if status.stage != self._stage and all(average.done() for average in self._pending):
            self._stage, self._next_step, self._given = status.stage, 0, {}
        return status

    def _placed(self) -> Status:
        return self._await(lambda status: status.joined, "a place in the run")

    def average(
        self, tensors: Tensors, weight: float = 1.0, *, out: Tensors | None = None, step: int = 0, history: str = ""
    ) -> Average[Tensors]:
        """Hands in the tensors as one vector, and waits for the stage's weighted average.

        The average comes in new tensors like those given, or in `out`, which may be `tensors` itself. Each call is the
        next step, so a peer that falls behind still gets every average in order. After `Aborted` too the next call is
        the next step. After any other error it is the same step again, and values that the peer had accepted stand.
        The first call is the step that the stage has reached, unless `step` names one, as after a checkpoint.
        In a restored run, that call needs the `history` of the last receipt that the weights have, or "none".
        In a run of several stages, `Stale` says that the peer has been moved: ask `placed` for its stage.
        """
        return self._prepare(tensors, weight, out, step, history)()

    def average_async(
        self, tensors: Tensors, weight: float = 1.0, *, out: Tensors | None = None, step: int = 0, history: str = ""
    ) -> futures.Future[Average[Tensors]]:
        """Like `average`, but returns once the tensors are copied. They may then be changed; `out` may not."""
        future = in_background(self._prepare(tensors, weight, out, step, history))
        self._pending = [future]
        return future

    def check_recipe(self, *stages: Json, since: int | None = None) -> Run:
        """Raises `WrongRecipe` unless the stages' recipes are the run's. A stage that has none takes this one.

        The answer names the settings that have changed `since` an edition.
        """
        self._checked_shapes = None
        code, edition, self.edition = os.environ.get("SWARMWEAVE_CODE"), self.edition, None
        run = Run.parse(self.client.insist("recipe", recipe=stages, code=code, since=since)["run"])
        self.edition = run.edition if stages else edition
        self.edition_name = run.edition_name if stages else self.edition_name
        for tell in self.when_accepted if any(not stage.get("stage") for stage in stages) else []:
            tell(run.edition_name)
        if len(stages) == 1 and run.stage_values:  # that is the stage which it hands in for, until it checks another
            self._values, self._spare_inputs = run.stage_values[stages[0]["stage"]], []
        if stages and run.values and self._awaited_peers:
            peers, self._awaited_peers = self._awaited_peers, 0
            self.wait_for(peers)
        return run

    def deal(self, count: int, *, dataset: str = "", description: str = "") -> range:
        """Takes places in the run's endless stream of samples. No trainer is ever given the same ones.

        It raises `WrongRecipe` if another trainer has given another `description` of that `dataset`.
        """
        end = self.client.insist("deal", count=count, dataset=dataset, description=description)["dealt"]
        return range(end - count, end)

    @contextlib.contextmanager
    def packed(self, tensors: vectors.Named, weight: float, loss: float | None = None) -> Iterator[Json]:
        """Gives the fields of a request that hands in the tensors, whose shapes must have been checked."""
        with self._filled(tensors, weight) as vector:
            loss = loss if loss is not None and abs(loss) < LARGEST_LOSS else None  # nor a NaN
            yield {"input": vector.path, "weight": float(weight), "loss": loss} if vector else {}

    @contextlib.contextmanager
    def _filled(self, tensors: vectors.Named, weight: float) -> Iterator[vectors.Input | None]:
        if not 0 <= weight < math.inf:
            raise BadInput(f"the weight is {weight}: give a finite one, from 0 up")
        with self.spare_vector() if weight else contextlib.nullcontext() as vector:
            if vector:
                vector.fill(tensors)
            yield vector

    @contextlib.contextmanager
    def spare_vector(self) -> Iterator[vectors.Input]:
        """Lends the memory of a hand-in."""
        self._values, spares = self._values or self._placed().values, self._spare_inputs
        vector = spares.pop() if spares else vectors.Input(self._values, self._alignment)
        yield vector
        spares.append(vector)  # not after an error, when the peer may still be reading it

    def unpack(self, result: str, into: vectors.Named, result_sum: str | None = None) -> None:
        """Copies the file of a result into tensors like those that were packed."""
        vectors.read(result, into, self._alignment, result_sum)

    def confirm(self, result: str, into: vectors.Named, result_sum: str) -> None:
        """Follows `unpack`, and raises `Unavailable` unless the tensors now have the result with that sum."""
        vectors.confirm(result, into, self._alignment, result_sum)

    @functools.cached_property
    def _alignment(self) -> int:
        return self._placed().alignment

    def _prepare(
        self, tensors: Tensors, weight: float, out: Tensors | None, step: int, history: str
    ) -> Callable[[], Average[Tensors]]:
        """Copies the tensors, and returns the rest of an `average`."""
        given = vectors.named(tensors)
        result = vectors.empty_like(tensors) if out is None else out
        into, shapes = given if result is tensors else vectors.named(result), vectors.shapes(given)
        if into is not given and vectors.shapes(into) != shapes:
            raise ValueError("out must have the same names and shapes as the tensors")
        stage = self._check_shapes(shapes)
        status, earlier = self.status(), self._pending
        holding = contextlib.ExitStack()
        vector = holding.enter_context(self._filled(given, weight))
        hand_in: Json = {"input": vector.path, "weight": float(weight)} if vector else {}

        def finish() -> Average[Tensors]:
            futures.wait(earlier)
            self._next_step = step or self._next_step or status.step
            hand_in["history"] = history or self._history.get((stage, self._next_step - 1))
            with holding:
                reply, counted = self._decide(hand_in, Given(vector), stage)
                self._read(reply, into, stage)
                self._pass(stage, reply["receipt"]["history"])
            return Average(result, Receipt.parse(reply["receipt"]), counted, reply.get("zeros", False))

        return finish

    def _pass(self, stage: int, history: str | None) -> None:
        self._history = {(stage, self._next_step): history}
        self._next_step, self._given = self._next_step + 1, {}

    def _check_shapes(self, shapes: vectors.Shapes) -> int:
        """The recipe of a trainer that only averages is its tensors' shapes. Returns the stage that they are for."""
        meant = self._stage
        if self._has_moved:
            raise self._moved()
        if not self.status().joined and not (run := self.check_recipe()).values:
            if run.stages > 1:
                raise WrongRecipe("a run of several stages that only averages must be created with --values")
            self.check_recipe(_recipe(0, shapes))
        if (stage := self._placed().stage) != meant and meant is not None:
            raise self._moved()
        if (stage, shapes) != self._checked_shapes:
            self.check_recipe(_recipe(stage, shapes))
            self._checked_shapes = stage, shapes
        return stage

    def _moved(self) -> Stale:
        self._has_moved, self._next_step, self._given = True, 0, {}
        return Stale("this peer has been moved to another stage: ask `placed` which, and compute the tensors for that")

    def _decide(self, hand_in: Json, given: Given, stage: int) -> tuple[Json, bool | None]:
        """Returns the next step's reply, and whether it counts these values, from this call or from an earlier one."""
        for earlier in self._given.values():
            earlier.hash()  # which frees its memory
        name = secrets.token_hex(8)
        self._given[name] = given
        try:
            reply = self.client.call("average", step=self._next_step, stage=stage, names=[name], checks=True, **hand_in)
        except Stale:
            raise self._moved() from None
        except Dropped:
            return self.client.call("result", step=self._next_step, checks=True), False
        except Aborted as aborted:
            self._pass(stage, aborted.history)
            raise
        if reply.get("unnamed") and any(one.hash() == given.hash() for one in self._given.values() if one is not given):
            return reply, None
        counted = [self._given[one] for one in reply.get("counted", []) if one in self._given]
        return reply, given in counted or any(one.hash() == given.hash() for one in counted)

    def _read(self, reply: Json, into: vectors.Named, stage: int) -> None:
        """Asks for the result again if its file has gone or been damaged meanwhile."""
        patience = Patience(self.client)
        while True:
            if reply["receipt"]["stage"] != stage:  # a missed step is looked up in the peer's present stage
                raise self._moved()
            try:
                return self.unpack(reply["result"], into, reply.get("result_sum"))
            except Unavailable as error:
                patience.bear(error)
            reply = self.client.insist("result", step=self._next_step, checks=True)

    def _await(self, enough: Callable[[Status], bool], what: str) -> Status:
        """Neither a sleep nor a pause of the run counts toward the timeout."""
        waited_s, asked_at = 0.0, time.monotonic()
        while not enough(status := self.status()):
            now = time.monotonic()
            waited_s, asked_at = 0.0 if status.paused else waited_s + min(now - asked_at, TICK_S), now
            if waited_s > self.client.timeout_s:
                raise Timeout(f"the peer has waited {self.client.timeout_s:g} s for {what}: see its log. {status}")
            time.sleep(POLL_S)
        return status


@contextlib.contextmanager
def uninterrupted() -> Iterator[None]:
    """Has a volunteer's first interrupt wait for an update, of which half would leave no state to keep."""
    is_main = threading.current_thread() is threading.main_thread()
    if not (is_main and VOLUNTEERED in os.environ and signal.getsignal(signal.SIGINT) is signal.default_int_handler):
        yield
        return

    def restore(*_: object) -> object:
        return signal.signal(signal.SIGINT, signal.default_int_handler)

    signal.signal(signal.SIGINT, restore)
    try:
        yield
    finally:
        if restore() is signal.default_int_handler:  # an interrupt has done that already
            raise KeyboardInterrupt


def in_background(call: Callable[[], Result]) -> futures.Future[Result]:
    future: futures.Future[Result] = futures.Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()  # an executor's thread would hold up the exit after Ctrl-C
    return future


def _recipe(stage: int, shapes: vectors.Shapes) -> Json:
    return {"stage": stage, "tensors": [{"name": name, "shape": shape} for name, shape in zip(*shapes, strict=True)]}


def _folder(dir: str | Path) -> Path:
    """A folder named ~ may have a peer's key, which would be left behind."""
    if (meant := Path(dir).expanduser()) != Path(dir) and Path(dir).exists():
        raise Error(f"{dir} is also in a folder named ~ here: move ./{dir} to {meant}")
    return meant


def _answers(dir: str | Path, within_s: float = 1) -> Json | None:
    """A peer's socket is there from its start, but is silent until the peer is enrolled."""
    try:
        return Client(Path(dir) / SOCKET, within_s).call("status")
    except PeerGone:
        return None
