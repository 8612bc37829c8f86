"""Pipeline-parallel training."""

import copy
import functools
import itertools
import re
from collections.abc import Callable
from typing import Any, Never

import torch

from ..errors import BadInput, Error, WrongRecipe
from ..messages import Json, Place, Receipt
from ..peer import Peer
from . import recipe, setups, slopes, ties, usage
from .activations import CODECS, Activation, Codec
from .basis import Basis, check_copyable
from .checkpoint import parameters_of
from .desk import Desk, Sitting
from .examination import Examination
from .part import Part
from .passes import Job, Passes, Sample, Work, mean_loss
from .replica import MENDABLE, Pool, Replica, State

# Options of the data-parallel wrappers, and why a pipeline has none of them.
DECLINED = {
    "global_batch": "its batch is global already: the run's --microbatches go to each stage's peers by their speed",
    "overlap_until": "all its stages must work on the same steps: give the whole run overlap=True",
    "local_steps": "a microbatch takes any peer of each stage, so their weights must agree: raise --microbatches",
}
# A module that takes no activation at all in so many steps, or runs out of memory in each, is itself at fault.
MOST_UNFIT_STEPS = 3
LIKENESS_PROTOCOL = 11  # a trainer of an earlier one would give a likeness to its module
THIRD_STEP_PROTOCOL = 11


class Stage:
    """Trains whichever stage of a pipeline the swarm gives this peer, and follows it if it is moved.

    - `build(stage)` makes that stage's part, whose weights count only if they are the first. Its module takes a tensor
      or a dict of them, and returns the next stage's.
    - `batch(step, microbatch)` gives inputs and labels, the same on every peer.
    - `prefetch(place.first + microbatch)` hears of a batch ahead, in another thread. It must not wait.
    - `by_place` promises that `batch` goes by `place(step)`, so that an aborted step's samples can come again.
    - `loss(output, labels)` gives a mean, or a mean and its weight if microbatches count unequally.
    - `held_out(step, microbatch)` says which microbatches are only evaluated, the same on every peer.
    - `max_grad_norm` clips the whole model's gradient.
    - `codec` rounds what crosses between stages.
    - With `overlap`, the next step's microbatches run while a step is averaged. All trainers of a run must agree on it.
      With `open_steps=3`, a third step may begin where this peer would idle. Each trainer chooses that for itself.
    - Microbatches keep what their backward pass needs while memory is to spare, or up to `most_graphs` of them. The
      others keep only their input, and are computed again.
    - With `check_gradients`, a trainer stops if all its gradients are turned around, zeroed, or scaled by hooks, or if
      it computes others than the rest of its stage.
    - `repeatable` promises that the module's output follows from its input, its weights and the global generators
      alone. A pass that is made again may then be near the first, where otherwise it must have the same bits.
    """

    def __init__(
        self,
        peer: Peer,
        build: Callable[[int], Part],
        batch: Callable[[int, int], tuple[Activation, torch.Tensor]],
        loss: Callable[[Any, torch.Tensor], torch.Tensor | tuple[torch.Tensor, float]],
        *,
        # Off by default, as those microbatches train nothing. Set it to evaluate a model that no peer has whole. There
        # is no gain to measure (journal/70-hugging-face-pipelines.md).
        held_out: Callable[[int, int], bool] | None = None,
        # Off by default, as it is in torch: it changes the updates. Set it if you would clip on one machine, against
        # spikes. Its gain was not measured (journal/70-hugging-face-pipelines.md).
        max_grad_norm: float | None = None,
        # Off by default, as it adds noise to gradients: in SmolLM2-135M, 2% with "int8" and 15% with "compact". They
        # send a quarter and a seventh of the bytes: set one when the links between stages set the pace
        # (journal/169-the-activations-coder.md).
        codec: Codec = None,
        # Off by default, as a step is then computed at guessed weights, of which a trainer holds three more copies. The
        # microbatches and the averaging run side by side: set it when each takes a good part of a step, and a replica
        # has thousands of tokens in one (journal/222-each-replicas-own-look-ahead.md).
        overlap: bool = False,
        # A third lets workers go on while two steps are being decided. Off by default, as a loss then takes up to a
        # fifth more steps, and a trainer holds two more copies of its weights. Set it only if you have measured that it
        # makes your run's steps a fifth shorter (journal/1145-what-a-third-open-step-costs.md).
        open_steps: int = 2,
        most_graphs: int | None = None,
        prefetch: Callable[[int], object] | None = None,
        # Off by default, as a script may go by the step's number. Set it in a new run, and 20 s of faults cost no
        # more than a step's samples, where they cost 66 to 96 steps' (journal/1041-the-ledger-counts-the-data.md).
        by_place: bool = False,
        check_gradients: bool = True,
        # Off by default, as nothing can check that promise. With overlap or on unlike GPUs it spares the later stages
        # their passes in a repair, which in simulation gains 2 to 16 points of goodput under churn. Set it unless the
        # module has a generator or a counter of its own (journal/905-the-same-bits-or-a-whole-trip.md).
        repeatable: bool = False,
        **declined: Never,
    ) -> None:
        for option in declined:
            if option in DECLINED:
                raise Error(f"a pipeline has no {option}, as {DECLINED[option]}")
            raise TypeError(f"Stage has no option {option}")

        if codec not in CODECS:
            raise Error(f"there is no codec {codec!r}: give one of {CODECS}")
        if open_steps not in (2, 3) or (open_steps == 3 and not overlap):
            raise Error(f"open_steps is 2, or 3 with overlap, and not {open_steps!r} with overlap={overlap}")
        self._desk, run = Desk(peer.client), peer.check_recipe()

        def build_part(stage: int) -> Part:
            part = build(stage)
            part.max_grad_norm, part.overlaps = max_grad_norm, overlap
            part.goes_by_place = by_place and run.by_place
            if overlap:
                check_copyable(part)
            usage.fit_to_run(part, run, stage)
            recipe.forget_if_set_anew(part, peer.status().id)
            return part

        def describe(stage: int, owners: ties.Owners) -> Json:
            with ties.watching() as places:
                part = build_part(stage)
            recipe.check_all_trained(part, run, stage)
            owners.add(stage, part.module, part.parameters(), places)
            owners.add_names(stage, part.model_names & part.parameters().keys())
            return recipe.describe(part, stage)

        self._fitted: set[int] = set()  # the stages whose module has taken an activation here
        self._protocol = 0  # the highest that the run has been seen to speak
        self._unfit_steps = self._full_steps = self._refused_steps = 0

        def watched_loss(output: Any, labels: torch.Tensor) -> Any:
            own = [*self.part.module.parameters(), *parameters_of(self.part.optimizer)]
            with self.part.outsiders.watching(own):
                value = loss(output, labels)
            ties.refuse_untrained(value, output, own)
            return value

        examination_of = functools.cache(functools.partial(Examination, peer, stand_aside=self._desk.stand_aside))

        def examine(work: Work, is_end: bool, sample: Sample) -> None:
            examination_of(work.stage, is_end=is_end).attend(work.step, sample)

        checks = check_gradients, overlap, examine if check_gradients else None
        self._job = Job(batch, watched_loss, held_out, codec, most_graphs, prefetch, *checks, repeatable, open_steps)
        if run.missing:  # the first trainer gives the whole recipe, one part at a time
            peer.check_recipe(*map(describe, run.missing, itertools.repeat(ties.Owners())))
        self._replica = Replica(peer, build_part, self._desk)
        try:
            self._replica.catch_up()
        except WrongRecipe:
            if self._replica.loads:
                raise
            # That refusal was an earlier trainer's. The peer has no stage until some recipe is accepted.
            recipe.check(peer, describe(0, ties.Owners()))
            self._replica.catch_up()
        self._lend_statistics()

    @property
    def part(self) -> Part:
        """The part that this peer now trains. After a step, its gradients are the stage's average."""
        return self._replica.part

    @property
    def steps(self) -> int:
        """The swarm's committed steps, which the part contains."""
        return self._replica.shown_updates()

    @property
    def next_step(self) -> int:
        """The step that is next, as receipts and `batch` number it: aborted ones have numbers too."""
        return self._replica.shown().step + 1

    def microbatches_before(self, step: int) -> int:
        """For `batch` to call: how many all earlier steps have had, as the organiser may change their number."""
        return self._desk.sittings[step].passes.microbatches_before

    def place(self, step: int) -> Place:
        """For `batch` to call. It begins at `microbatches_before`, unless the run was begun with `by_place`."""
        return self._desk.sittings[step].passes.place

    @setups.uncompiled
    def step(self) -> Work:
        """Works on the next step's microbatches, and updates the part with the mean gradient of all its stage's.

        A move takes effect here, and not after the step before: that may have been the last, and the new stage's peers
        gone. If catching up passes the step that was next, there is no work, so that the caller can count again.
        """
        with self._replica.in_use():
            for estimate in self.part.estimates:
                estimate.withdraw()
            try:
                with self._replica.handing_in():
                    return self._step()
            except BaseException:
                self._desk.close()
                raise
            finally:
                self._lend_statistics()

    def _lend_statistics(self) -> None:
        """The script may evaluate the part between steps. The estimate is others' word, so no gradient rests on it."""
        for estimate in self.part.estimates:
            estimate.lend()

    def _step(self) -> Work:
        replica, before, loads = self._replica, self._replica.current(), self._replica.loads
        if self.part.has_moved():
            self._desk.close()
        replica.verify()
        replica.catch_up()
        state = replica.current()
        # A loaded state may be of another history. A step that was only applied leaves the work ahead as sound as ever.
        if state != before and replica.loads != loads:
            self._desk.close()
        if state.step != before.step or not (sitting := self._sit(state)):
            replica.current()
            return Work(state.stage, before.step + 1)
        pool, work = replica.new_pool(), sitting.passes.work
        contributed: list[Work] = []  # what had been done by each contribution
        try:
            self._serve(sitting, pool, contributed)
            self._check_fit(sitting.passes, state.stage)
            self._refused_steps = 0
        except (*MENDABLE, BadInput) as error:  # a neighbour's odd values may have made an answer too long to code
            self._refused_steps += isinstance(error, BadInput)
            if self._refused_steps >= MOST_UNFIT_STEPS:
                raise
            replica.tolerate(error)
            replica.verify()
            replica.catch_up()
            return work
        except Exception:
            if not replica.state:  # its weights keep changing
                raise
            replica.verify()  # a changed weight makes a backward pass fail
            if replica.state:
                raise
        if not replica.state:
            replica.catch_up()
            return work
        receipt = replica.receive(pool)
        return _counted(work, dict(zip(pool.serials, contributed, strict=True)), receipt, replica.id)

    def _sit(self, state: State) -> Sitting | None:
        """Asks for the next step's microbatches, unless they are under way, and with overlap for later steps'."""
        replica, part = self._replica, self.part
        if self._protocol < max(LIKENESS_PROTOCOL, THIRD_STEP_PROTOCOL):
            self._protocol = max(self._protocol, replica.peer.status().protocol)
        depth = self._job.open_steps if self._protocol >= THIRD_STEP_PROTOCOL else 2
        # What each step's work presumes of the state that it will be handed in on. A load for rounding keeps that.
        premises = {
            state.step + 1 + ahead: (state.stage, replica.doubts, part.updates + ahead)
            for ahead in range(depth if part.overlaps else 1)
        }
        self._desk.keep(premises)
        part.optimizer.zero_grad()
        new = {step: Basis(part, replica.residuals) for step in premises if step not in self._desk.sittings}
        if not (shown := replica.vouch()):  # after the copies and their fingerprints are made
            return None
        may_prove = self._protocol >= LIKENESS_PROTOCOL
        for step, basis in new.items():
            with basis.in_place():
                work = Work(state.stage, step)
                passes = Passes(self._job, part.module, work, basis.trained, part.estimates, may_prove=may_prove)
            self._desk.open(shown | {"step": step}, premises[step], basis, passes)
        return self._desk.sittings[state.step + 1]

    def _serve(self, sitting: Sitting, pool: Pool, contributed: list[Work]) -> None:
        """Does tasks and contributes until the step is decided. It ends at once if the state is lost."""
        replica, passes = self._replica, sitting.passes
        try:
            try:
                while (serial := self._desk.serve(sitting)) and sitting.is_intact():
                    replica.verify()
                    if not replica.state:
                        return
                    new_losses = passes.work.losses[len(contributed[-1].losses) if contributed else 0 :]
                    contributed.append(copy.deepcopy(passes.work))
                    self._leave_mean(sitting)
                    replica.contribute(pool, serial, passes.weight, mean_loss(new_losses), sitting.begin_anew)
            finally:
                self._desk.finish(sitting)
            sitting.conclude()
        finally:
            sitting.release()
            replica.doubts += sitting.is_spoilt  # the next step's guess may rest on that sum
            if sitting.has_changed:
                replica.note_change()

    def _leave_mean(self, sitting: Sitting) -> None:
        """Gives the part the mean gradient of the microbatches since the last contribution."""
        passes = sitting.passes
        sums, weight = slopes.sample(map(passes.sums().get, sitting.basis.trained)), passes.weight
        passes.leave_mean()
        if any(sitting in later.earlier for later in self._desk.sittings.values()):
            sitting.keep_mean()
        sitting.basis.hand_over()
        if self._job.check_gradients:
            slopes.check_mean(sums, weight, slopes.sample(p.grad for p in self.part.parameters().values()))

    def _check_fit(self, passes: Passes, stage: int) -> None:
        self._full_steps = self._full_steps + 1 if _is_out_of_memory(passes.failure) else 0
        if self._full_steps >= MOST_UNFIT_STEPS:
            raise Error(
                "this trainer keeps losing microbatches for want of memory: lower most_graphs, or give it more"
            ) from passes.failure
        if passes.fitted:
            self._fitted, self._unfit_steps = self._fitted | {stage}, 0
        elif passes.failure and stage not in self._fitted:
            self._unfit_steps += 1
            if self._unfit_steps >= MOST_UNFIT_STEPS:
                raise Error(
                    f"no microbatch has passed this stage: check the cut ({passes.failure!r})"
                ) from passes.failure


def _counted(work: Work, contributed: dict[int, Work], receipt: Receipt | None, own_id: str) -> Work:
    """The step may have gone on without a trainer's later contributions, or without all."""
    if not receipt:
        return work
    serials = [one["serial"] for member in receipt.listed if member.id == own_id for one in member.contributions]
    if serials := [serial for serial in serials if serial in contributed]:
        work = contributed[max(serials)]
    elif work.microbatches or work.ends:
        return work
    work.receipt = receipt
    return work


def _is_out_of_memory(error: BaseException | None) -> bool:
    """Only CUDA's allocator has an error of its own."""
    said = isinstance(error, RuntimeError) and re.search("can't allocate memory|out of memory", str(error))
    return bool(said) or isinstance(error, MemoryError | torch.cuda.OutOfMemoryError)
