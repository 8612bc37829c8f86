"""Keeps a module's weights equal to its stage's. Both wrappers are built on this."""

import contextlib
import functools
import logging
import math
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from dataclasses import dataclass, field
from typing import Any

import torch

from .. import vectors
from ..client import Patience
from ..errors import Aborted, BadInput, Changed, Dropped, Error, Gone, Stale, Stopped, Unavailable, WrongRecipe
from ..messages import Json, Receipt
from ..peer import LARGEST_LOSS, Peer, in_background, uninterrupted
from . import edition, recipe, rehearsal, second, usage
from .desk import Desk
from .lookahead import Lookahead
from .part import Part
from .residuals import Residuals
from .saver import Saver
from .seal import FROZEN, TRAINED, Seal
from .twice import Twice, rehearse_schedule

log = logging.getLogger("swarmweave")

# A state that is changed before this many hand-ins in a row is changed by the training loop, and no reload will help.
MOST_RELOADS = 3
LATE_HOOK = "register the hook before you wrap the optimizer, or the steps that it has replayed would lack it"
# An abort with these words has refused the hand-ins of one half of the stage, and cannot tell of which.
SPLIT = "hand-ins are far larger than the rest"
# What catching up mends, in whichever call it comes.
MENDABLE = (Aborted, Dropped, Gone, Stale, Unavailable)


@dataclass(frozen=True)
class State:
    """Names a stage's weights after a step. `history` tells them from those of a step that a restore has lost."""

    stage: int
    step: int
    history: str

    def fields(self) -> Json:
        return {"state": {"stage": self.stage, "step": self.step}, "history": self.history}


@dataclass(frozen=True)
class Departure:
    """Where a replica was when it went back to compute a state again."""

    state: State
    sketch: list[Json]
    loads: int
    statistics: second.OwnStatistics


@dataclass
class Pool:
    """A trainer's contributions to one step of a pipeline."""

    serials: list[int] = field(default_factory=list)
    weight: float = 0
    # The first's memory, which then takes the result. The peer reads it until the step is decided, so unless `receive`
    # has seen that, it is never used again.
    path: str | None = None
    loan: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)


class Replica:
    """Follows a stage's state: the loop of docs/local-api.md. `build` makes a stage's part, with any weights."""

    part: Part
    _seal: Seal
    _reached: State  # the last state that there was
    _updates: int  # its count of committed steps. The part's own count is unsettled during a load.

    def __init__(self, peer: Peer, build: Callable[[int], Part], desk: Desk | None = None) -> None:
        self._desk = desk  # a pipeline's, whose microbatches go on while a call waits
        self.peer, self._build, self._saver = peer, build, Saver(peer)
        self.id, self._follows = (status := peer.status()).id, status.archive
        self._departure: Departure | None = None
        self._is_last = False  # the script has ended, or closed its peer
        # None while the part holds no whole state, as after an interrupted update. Catching up then loads one.
        self.state: State | None = None
        # Counts the loads. What was computed before one is of other weights, even if they are of the same step.
        self.loads = 0
        self.false_guesses = 0  # counts the lookaheads by a gradient that did not count, which may have been absurd
        # Counts the refused hand-ins, and the loads that replace weights which may have been wrong while in use.
        self.doubts = 0
        self._roundings = 0  # those of the doubts that a replay has raised, which on unlike processors any does
        self.residuals = Residuals()
        self.under_way: futures.Future[Json] | None = None  # between `begin` and `finish`
        self.lookahead: Lookahead | None = None  # likewise
        self.answered_at = 0.0  # when the last average arrived, on the monotonic clock
        self._settled: recipe.Dials | None = None  # as the last load or update left them
        self._hooks: list[int] = []  # likewise
        self._patience = Patience(peer.client)
        self._reloads = 0
        self._mishaps: list[int] = []  # the steps whose updates differed, until one as late has agreed
        self._may_change_in_passes = False  # so a hand-in of no microbatches does not show that the changes are over
        self._left_out = False  # of the last step. A load for mere rounding follows one that counted.
        self._resting_thread: int | None = None  # the script's, between its calls
        peer.before_leaving(self._end, if_interrupted=self._keep)
        if self._follows:
            peer.client.timeout_s = math.inf  # an archive outlasts any rest of its run

    @contextlib.contextmanager
    def in_use(self) -> Iterator[None]:
        """Surrounds each call of the script's that may update or load."""
        self._resting_thread = None
        try:
            yield
        finally:
            self._resting_thread = threading.get_ident()

    def shown(self) -> State:
        """Is `current` for a script. A hook or another thread may be amid an update, and so starts no load."""
        if self.state is None and self._resting_thread == threading.get_ident():
            with self.in_use():
                self.current()
        return self._reached

    def shown_updates(self) -> int:
        """Counts the committed steps in the state that is `shown`. Its step is higher by those that aborted."""
        self.shown()
        return self._updates

    def current(self) -> State:
        """Returns the state, after catching up if there is none."""
        while self.state is None:
            self.catch_up()
        return self.state

    @property
    def next_step(self) -> int:
        """The step that the next hand-in is for."""
        return self.current().step + (2 if self.under_way else 1)

    def call(self, op: str, **request: Any) -> Json:
        """Makes a request that names the state and its history, so that the peer can refuse one of a lost step."""
        request |= self.state.fields() if self.state else {}
        call = functools.partial(self.peer.client.call, op, checks=True, **request)
        return self._desk.meanwhile(call) if self._desk else call()

    def vouch(self) -> Json | None:
        """Reads all that a pass computes with. If that is intact, it gives the fields that show the state to a step."""
        self._give_up_if(self._seal.check_output())
        return self.state.fields() | {"sketch": self._seal.sketch} if self.state else None

    def note_change(self) -> None:
        """Loses the state, as the weights have changed amid a step's microbatches. Nothing computed since has left."""
        self._may_change_in_passes = True
        self._give_up_if(self._seal.check_output() or TRAINED)

    def catch_up(self) -> None:
        """Loads states and applies missed steps until the next gradient would count.

        In an archive it never returns, so the script follows the run with no data and no forward pass.
        """
        while True:
            try:
                if self._follows:
                    self.verify()
                if self._heed(self._ask_for_next()) and not self._follows:
                    return
            except MENDABLE as error:
                self.tolerate(error)
            except Changed:
                if not self.state:
                    raise
                self._go_on_if_alike(self.state.stage)
            except Stopped as stopped:
                stopped.behind = True
                raise

    def _ask_for_next(self, **request: Any) -> Json:
        """Shows each state of a replay, as the peer holds it against the one that the next step was computed on."""
        return self.call("catch_up", sketch=self._seal.sketch if self.state else None, **request)

    def _go_on_if_alike(self, stage: int) -> None:
        """The run's new edition may have this very recipe, and this very code or no say in it."""
        try:
            recipe.check(self.peer, recipe.describe(self.part, stage))
        except (Changed, WrongRecipe):
            self.state = None  # it is saved, so nothing is left to do at the end
            raise

    def _heed(self, reply: Json) -> bool:
        """Does what a `catch_up` says, and returns whether the replica is then current."""
        if reply.get("current"):
            self._save_if_asked(reply)
            return self.state is not None
        if "state" in reply:
            self._load(reply)
        elif "receipt" in reply:
            self._apply(reply)
        else:
            self._save_if_asked(reply)
        return False

    def _end(self) -> None:
        """Does what a checkpoint of the last step needs of this trainer, unless the script has rebuilt its model."""
        if not self._retire():
            return
        try:
            if self._can_replay() and ((reply := self.call("catch_up", last=True)).get("save") or "state" in reply):
                self._compute_last(reply)
        except (Error, OSError) as error:
            log.info("leaves the last checkpoint to others: %s", error)

    def _keep(self) -> None:
        """Leaves the state with the peer, so that after a pause it fetches only the steps that it has missed."""
        if os.environ.get("SWARMWEAVE_TRAINER_INDEX", "0") != "0" or not self._retire():
            return
        try:
            if self._can_replay() and self._is_untouched():
                self._save_now(sketch=self._seal.sketch, private=True)
                log.info("has kept the state after step %d", self._reached.step)
        except (Error, OSError) as error:
            log.debug("keeps no state: %s", error)

    def _retire(self) -> bool:
        """Ends all work, if there is a whole state that no other thread is using."""
        threads = {thread.ident for thread in threading.enumerate()} - {threading.get_ident()}
        if self._resting_thread in threads | {None} or not self.state or self.under_way:
            return False
        self._is_last = True
        if self._desk:
            self._desk.close()
        return True

    def _can_replay(self) -> bool:
        """A load mends any values, types and settings, as after `half` or a load of the best weights."""
        assert self._settled
        writable = {name: w.shape for name, w in self.part.weights().items() if not (w.is_meta or w.is_inference())}
        is_as_built = writable == self._shapes and recipe.dials(self.part).trained == self._settled.trained
        return is_as_built and self.part.hooks() == self._hooks

    def _is_untouched(self) -> bool:
        if recipe.dials(self.part) != self._settled or second.types_of(self.part) != self._types:
            return False
        return not (self.part.has_moved() or self._seal.check_step() or self._seal.check_save())

    def _compute_last(self, reply: Json) -> None:
        last, part, is_untouched = self.current(), self.part, self._is_untouched()
        while is_untouched and reply.get("current") and reply.get("save"):
            self._heed(reply)
            reply = self.call("catch_up", last=True)
        if is_untouched and reply.get("current"):
            return
        with second.undone(part, self._types), contextlib.ExitStack() as afterwards:
            afterwards.callback(setattr, self, "part", part)  # a load may build another
            if not is_untouched:
                self._regain(last)
                reply = self.call("catch_up", last=True)
            while not self._heed(reply) or reply.get("save"):
                reply = self._ask_for_next(last=True)
            if self.state != last:
                raise Error("the replay has not come back to the last step")

    def _regain(self, last: State) -> None:
        """Catches up as a new trainer would, but no further."""
        self.state = None
        while not (state := self.state) or (state.stage == last.stage and state.step < last.step):
            self._heed(self._ask_for_next())
        if state != last:
            raise Error("the run has gone on")

    def step(self, weight: float, loss: float | None = None) -> Receipt | None:
        """Hands in the part's gradients, and applies the average. Returns the receipt, if the step committed with them.

        Catch up before the next gradient is computed.
        """

        def average() -> Json:
            self._saver.expose()
            return self._pack(weight, loss)()

        with self.handing_in():
            return self._conclude(average)

    @contextlib.contextmanager
    def handing_in(self) -> Iterator[None]:
        try:
            yield
        finally:
            self._saver.shelter()

    def new_pool(self) -> Pool:
        self._begin_offers()
        return Pool()

    def _begin_offers(self) -> None:
        purpose = self.current().stage, self.part.edition, self.doubts - self._roundings
        self.residuals.begin(self.next_step, self.part.updates, purpose)

    def contribute(self, pool: Pool, serial: int, weight: float, loss: float | None, then: Callable[[], None]) -> None:
        """Hands in the part's gradients, as a part of a pipeline's step. Verify first. `then` follows their copying."""
        rehearse_schedule(self.part)
        self._saver.expose()
        loan = contextlib.ExitStack() if pool.path else pool.loan
        hand_in = loan.enter_context(self._packed(weight, loss)) | self._course()
        then()
        pool.serials.append(serial)
        pool.path, pool.weight = pool.path or hand_in.get("input"), pool.weight + weight
        try:
            self.call("contribute", step=self.next_step, serial=serial, sketch=self._seal.sketch, **hand_in)
        except BadInput as error:
            self.doubts += 1
            raise Dropped(f"this peer's gradient is left out: {error}") from error

    def receive(self, pool: Pool) -> Receipt | None:
        """Is the rest of `step` once a pipeline's is decided. The receipt need not list this peer."""
        self._may_change_in_passes &= pool.weight == 0
        self.part.own_weight = pool.weight

        def result() -> Json:
            rehearse_schedule(self.part)
            self._saver.expose()
            with pool.loan:
                return self.call("result", step=self.next_step, sketch=self._seal.sketch, output=pool.path)

        receipt = self._conclude(result)
        self._left_out |= bool(receipt and any(drop.id == self.id for drop in receipt.dropped))
        return receipt

    def begin(self, weight: float, loss: float | None) -> None:
        """Is the first half of `step`, and looks ahead to its weights. Call `finish` before any other method."""
        self.verify()
        if self.state:
            self.under_way = in_background(self._pack(weight, loss))
            self.lookahead = Lookahead(self.part)
            if not self.part.is_outer:  # local steps go on from their own weights, as in one process
                self.under_way.add_done_callback(functools.partial(_withdraw_if_false, self.lookahead))
        else:
            self.catch_up()

    def finish(self) -> Receipt | None:
        """Is the second half of `step`."""
        if not (under_way := self.under_way):
            return None
        lookahead, self.lookahead = self.lookahead, None
        if lookahead:
            lookahead.end()
        futures.wait([under_way])
        self.under_way, self.false_guesses = None, self.false_guesses + 1  # until it has counted
        receipt = self._conclude(under_way.result)
        self.false_guesses -= receipt is not None
        return receipt

    def _conclude(self, average: Callable[[], Json]) -> Receipt | None:
        try:
            self.verify()
            if self.state:
                self._reloads, self._left_out = self._reloads if self._may_change_in_passes else 0, False
                receipt = self._apply(average())
                self.current()
                return receipt
        except MENDABLE as error:
            self.tolerate(error)
        self._left_out = True
        self.catch_up()
        return None

    def verify(self) -> None:
        """Gives up a state that anything but an update has changed, so that catching up loads the stage's again."""
        self._check_dials()
        if self.state:
            self._follow_a_move()
            self._give_up_if(self._seal.check_step(is_wary=self._reloads > 0))

    def _follow_a_move(self) -> None:
        """A script or a framework may move the model to its device after the wrapping."""
        if self.part.has_moved():
            self.peer.finish_save()
            self.part.place_state()

    def _give_up_if(self, changed: str | None) -> None:
        if changed:
            self.state, self._reloads = None, self._reloads + 1
            self.doubts += changed == FROZEN
            if self._reloads >= MOST_RELOADS:
                raise Error(
                    f"{changed} keeps changing outside the optimizer's step, which the other replicas cannot follow: "
                    "change trained weights in a hook of the optimizer, and give a cache persistent=False"
                )
            log.warning("%s was changed outside the optimizer's step, so the run's state is loaded again", changed)

    def _check_dials(self) -> None:
        """Refuses what was changed by hand since the last update, as the other replicas have not changed it."""
        if self.state and self.part.hooks() != self._hooks:
            raise Error(LATE_HOOK)
        if self.state and self._settled and recipe.dials(self.part) != self._settled:
            recipe.check(self.peer, recipe.describe_changed(self.part, self.state.stage, self._settled))

    def tolerate(self, error: Error) -> None:
        """Notes an error that catching up will mend, unless it has gone on for too long."""
        self._patience.bear(error)

    def _course(self) -> Json:
        """What the run's history shows of the next update. An outer optimizer's rate would mislead."""
        part = self.part
        rate = None if part.is_outer else part.optimizer.param_groups[0].get("lr")
        is_known = isinstance(rate, float | int | torch.Tensor) and 0 <= float(rate) < LARGEST_LOSS
        return {
            "learning_rate": float(rate or 0) if is_known else None,
            "weight_left": part.weight_left(part.updates + 1) if part.weight_left else None,
        }

    @contextlib.contextmanager
    def _packed(self, weight: float, loss: float | None) -> Iterator[Json]:
        name = secrets.token_hex(8)  # a contribution's serial would not do, as a restarted peer uses it again
        shorts = self.residuals.offer(name, self.part, weight)
        with self.peer.packed({**usage.to_average(self.part), **shorts}, weight, loss) as hand_in:
            del shorts
            yield hand_in | ({"names": [name]} if self.residuals.has_offers else {})

    def _pack(self, weight: float, loss: float | None) -> Callable[[], Json]:
        """Copies the gradients, and returns the call that hands them in and waits for the average."""
        rehearse_schedule(self.part)
        self.part.own_weight = weight
        step, sketch, holding = self.next_step, self._seal.sketch, contextlib.ExitStack()
        self._begin_offers()
        hand_in = holding.enter_context(self._packed(weight, loss))
        hand_in |= {"learning_rate_factor": self.part.local_factor, **self._course()}

        def average() -> Json:
            with holding:
                try:
                    # A coded result is decoded into the input's memory, so no other copy of it is made.
                    reply = self.call("average", step=step, sketch=sketch, output=hand_in.get("input"), **hand_in)
                except BadInput as error:
                    self.peer.client.call("result", step=step, checks=True)  # or the trainer would compute it again
                    raise Dropped(f"this peer's gradient is left out: {error}") from error
            self.answered_at = time.monotonic()
            return reply

        return average

    def _load(self, reply: Json) -> None:
        state = State(reply["state"]["stage"], reply["state"]["step"], reply.get("history", ""))
        if not (is_again := bool(reply.get("again") and self.state)):
            self._departure = None
            self.doubts, self._left_out = self.doubts + bool(self.state and self._left_out), False
        elif self.state and not self._departure:
            self._departure = Departure(self.state, self._seal.sketch, self.loads, second.OwnStatistics(self.part))
        self.state, self.loads, path = None, self.loads + 1, reply["state"].get("path")
        with vectors.checked(path, reply["state"]["sum"]) if path else contextlib.nullcontext() as path:
            self.peer.finish_save()  # it may still be reading the part
            vars(self).pop("_seal", None)  # which would keep the old state in memory beside the new
            if not (is_again and path):
                self.part = self._build(state.stage)
                recipe.check(self.peer, recipe.describe(self.part, state.stage))
                if self._desk:
                    self._desk.follow(self.part, state.stage)
            beginning = self.part.beginning()
            if path:  # what a file lacks is as it was at first, and not as this trainer has left it
                beginning.restore(self.part.optimizer, self.part.scheduler)
            if path and (checked := reply["state"].get("checked")):
                self.part.load_first(path, checked, has_begun=self.peer.status().step > 1)
            elif path and reply.get("save"):
                self.part.make_first(path)
            elif path:
                self.part.updates = state.step  # for an older release's file, which has no count
                edition.load(self.peer, self.part, state.stage, path)
            if path and (checked or reply.get("save")):
                rehearsal.check_first_state(self.part)
            if not path or checked or reply.get("save"):  # its settings are this trainer's
                self.part.edition, self.part.inherited = self.peer.edition or 0, {}
        for estimate in self.part.estimates:
            estimate.begin()
        self.part.optimizer.zero_grad()
        torch.clear_autocast_cache()  # it has 16-bit copies of the weights from before
        if reply.get("save"):
            # Another trainer's weights may come first, so the state stays None until the peer gives the stage's.
            self._save_now(state={"stage": state.stage, "step": 0})
            return
        where = state.stage, state.step
        log.log(logging.DEBUG if is_again else logging.INFO, "has the state of stage %d after step %d", *where)
        self._seal, self._types = Seal(self.part), second.types_of(self.part)
        self._shapes = {name: weight.shape for name, weight in self.part.weights().items()}
        self._reach(state)

    @uninterrupted()
    def _apply(self, reply: Json) -> Receipt:
        receipt = Receipt.parse(reply["receipt"])
        if receipt.rolled_back_to is not None:
            log.warning("step %d: %s", receipt.step, receipt.aborted)
        was_refused = any((drop.id, drop.reason) == (self.id, "bad_input") for drop in receipt.dropped)
        if not self._departure:  # a step that is only computed again says nothing of the work under way
            self.doubts += receipt.rolled_back_to is not None or was_refused or SPLIT in receipt.aborted
        own = [member for member in receipt.listed if member.id == self.id and not receipt.aborted]
        self.residuals.settle(receipt.step, reply.get("counted", ()), sum(member.weight for member in own))
        if not receipt.aborted:
            self._check_dials()
            self._follow_a_move()
            with usage.reading_average(self.peer, reply, self.part):
                twice = Twice(self.part, self._seal.buckets)
            self._saver.before_update()
            factor = 1.0 if self.part.is_outer and receipt.factor_announced else receipt.learning_rate_factor
            self.state, self.part.learning_rate_factor = None, factor
            self.part.edition, self.part.inherited = receipt.edition, {}
            with self._seal.updating():
                self.part.update(factor, receipt.norm, to_save=reply.get("save", False), by=twice)
            if not self._bears_out(receipt.step, twice.agrees_with(self._seal.buckets)):
                return receipt
        if receipt.inherited:  # as if it had loaded the older release's file of this step, which has no count
            self.part.updates = receipt.step
        self._reach(State(receipt.stage, receipt.step, receipt.history))
        self._save_if_asked(reply)
        return receipt

    def _bears_out(self, step: int, agrees: bool) -> bool:
        """Says whether an update stands. One that differs in every replay too is how this machine computes."""
        if agrees:
            self._mishaps = [at for at in self._mishaps if at > step]
        elif len(self._mishaps) < MOST_RELOADS:
            self._mishaps.append(step)
            log.warning("step %d's update came out differently the second time, so the state is loaded again", step)
            return False
        return True

    def _save_if_asked(self, reply: Json) -> None:
        if reply.get("save"):
            self._save(may_wait=reply.get("save_may_wait", False))

    def _save(self, may_wait: bool) -> None:
        self._give_up_if(self._seal.check_save())
        if self.state and self._is_last:  # no thread can be started once the program has ended
            self._save_now(sketch=self._seal.sketch)
        elif self.state:
            request = self.state.fields() | {"sketch": self._seal.sketch}
            self._saver.start(self.part, self._seal, request, may_wait=may_wait)
            if not self._follows:  # an archive's script never has its turn
                self._saver.shelter()

    def _reach(self, state: State) -> None:
        self._reached, self._updates = state, self.part.updates
        self.state, self._settled, self._hooks = state, recipe.dials(self.part), self.part.hooks()
        recipe.note_left(self.part, self.id, self._settled)
        self._patience = Patience(self.peer.client)
        if (departure := self._departure) and departure.state == state:
            self._departure = None
            self._come_back(departure)

    def _come_back(self, departure: Departure) -> None:
        """If the replay has found the same state, all that was computed on the first one still holds."""
        if self._seal.sketch == departure.sketch:
            self.peer.finish_save()
            departure.statistics.restore(self.part)
            self.loads = departure.loads
        else:
            self.doubts, self._roundings = self.doubts + 1, self._roundings + 1

    def _save_now(self, **request: Any) -> None:
        file = self.part.to_save()
        self.call("save", bytes=file.size_bytes, body=file.pieces(), **request)


def _withdraw_if_false(lookahead: Lookahead, average: futures.Future[Json]) -> None:
    """Every batch may overflow on a false guess, and a loop that skips those would never call `step` again."""
    if average.exception():
        lookahead.withdraw()
