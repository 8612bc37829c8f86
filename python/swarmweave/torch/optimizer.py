"""Data-parallel training."""

import contextlib
import time
import warnings
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch

from ..client import log
from ..errors import Error, Stopped
from ..messages import Receipt
from ..peer import Peer
from . import recipe, usage
from .batch import Gatherer, Pace
from .joined import Optimizers, Schedulers, join
from .part import Part
from .replica import Replica
from .wrapper import Wrapper


class Optimizer(Wrapper):
    """Wraps a torch optimizer, so that it steps with the swarm's average gradient, and only on a commit.

    Making one brings the model, the optimizer and the scheduler to the swarm's current step, and so does every `step`.
    The model's own weights count only if they are the run's first. `weight` is for a `step` that is given none.
    The optimizer and the scheduler may each be a list, as of Muon for the matrices and AdamW for the rest.
    With `ShortVectors` for the matrices, far fewer values travel.
    `max_grad_norm` clips the average. `settings` are anything else that all the run's trainers must agree on.

    With `global_batch`, `step` gathers gradients until the swarm's weights add up to about that. With `overlap_until`,
    it does not wait for the average of any step before that one. Meanwhile the model holds a guess at the next weights.
    """

    _is_outer = False

    def __init__(
        self,
        peer: Peer,
        model: torch.nn.Module,
        optimizer: Optimizers,
        scheduler: Schedulers = None,
        *,
        weight: float = 1.0,
        # Off by default, as it is in torch: it changes the updates. Set it if you would clip on one machine, against
        # spikes. Its gain was not measured (journal/65-frameworks.md).
        max_grad_norm: float | None = None,
        # Off by default, as its size is the researcher's to choose, and a step only comes near it. Set it when trainers
        # differ in speed. Among eight that differ tenfold, whose batches were sleeps, 65% of the compute counted in
        # place of 18% (journal/67-a-global-batch.md).
        global_batch: float | None = None,
        # Gives the global batch of the step that follows so many, if that grows. Name its schedule in `settings`.
        early_batch: Callable[[int], float] | None = None,
        # Off by default, as gradients are then taken at a guess of the weights, and it needs the run's last step. Set
        # it when averaging is much of a step. Eight peers reached a loss in 124 to 131 s in place of 150 to 155 s, on
        # one small model; hundreds were not measured (journal/96-looking-ahead.md).
        overlap_until: int = 0,
        settings: Mapping[str, object] | None = None,
    ) -> None:
        optimizer, scheduler = join(optimizer, scheduler)
        super().__init__(peer, optimizer, scheduler, weight)
        if early_batch and not global_batch:
            raise Error("early_batch goes with global_batch, which is the size that it grows to: give both")
        if (run := peer.check_recipe()).stages > 1:
            raise Error("this run is a pipeline: use swarmweave.torch.Stage")
        self.part = Part(model, optimizer, scheduler)
        self.part.max_grad_norm, self.part.is_outer = max_grad_norm, self._is_outer
        # A hook may clip by value. That none does is said too, as only an older run may lack the setting.
        self.part.settings = {"max_grad_value": "None", **(settings or {}), "global_batch": global_batch}
        self.part.figures = [0.0] * Pace.FIGURES if global_batch else []
        # A later edition may have a global batch, but no other vector.
        usage.fit_to_run(self.part, run, 0, 0 if global_batch or run.values else Pace.FIGURES)
        recipe.check_all_trained(self.part, run, 0)
        recipe.forget_if_set_anew(self.part, peer.status().id)
        # Check before catching up, so that no step comes to wait for a peer with the wrong recipe.
        recipe.check(peer, recipe.describe(self.part, 0))
        self._replica = Replica(peer, lambda _: self.part)
        self._replica.catch_up()
        self._show_statistics(is_idle=True)
        self.zero_grad()
        self._gatherer = (
            Gatherer(self._replica, global_batch, overlap_until, early_batch) if global_batch or overlap_until else None
        )
        self._resumed_at, self._was_late = time.monotonic(), False

    @property
    def steps(self) -> int:
        """The swarm's committed steps, which the model contains. It can rise by more than one in a `step`."""
        return self._replica.shown_updates()

    @property
    def steps_under_way(self) -> int:
        return int(self._replica.under_way is not None)

    @property
    def next_step(self) -> int:
        """The step that the next gradient is for, as receipts number it: aborted ones have numbers too."""
        return self._replica.shown().step + self.steps_under_way + 1

    @property
    def updates(self) -> int:
        return self.steps

    @property
    def doubts(self) -> int:
        """Rises when a gradient is refused, or weights are replaced that may have been wrong while in use."""
        return self._replica.doubts

    @contextlib.contextmanager
    def run_weights(self) -> Iterator[None]:
        """With overlap, gives the model the run's weights for a while, as for an evaluation. Do not step meanwhile."""
        with contextlib.ExitStack() as afterwards:
            if lookahead := self._replica.lookahead:
                lookahead.swap()
                afterwards.callback(lookahead.swap)
            yield

    def _step(self, weight: float, loss: float | None) -> Receipt | None:
        with self._replica.in_use():
            if not (is_idle := weight == 0) and sum(estimate.take_back() for estimate in self.part.estimates):
                log.warning("a frozen norm layer had other peers' statistics, so this batch is left out")
                weight, loss = 0, None
            try:
                receipt = self._hand_in(weight, loss)
            except Stopped:
                self._show_statistics(is_idle=True)
                raise
            self._show_statistics(is_idle=is_idle)
        hand_ins = [member.hand_in for member in receipt.listed if member.weight > 0] if receipt else []
        if len(set(hand_ins)) < len(hand_ins):
            warnings.warn("peers compute the same gradients: give each its own samples (torch.seed())", stacklevel=3)
        return receipt

    @property
    def _has_own_weights(self) -> bool:
        return self.steps_under_way > 0

    def _overflow(self) -> Receipt | None:
        assert self._gatherer
        with self._replica.in_use():
            try:
                return self._gatherer.finish()
            finally:
                self._show_statistics(is_idle=True)

    def _hand_in(self, weight: float, loss: float | None) -> Receipt | None:
        replica, batch_s = self._replica, time.monotonic() - self._resumed_at
        is_late = replica.state is not None and replica.peer.status().step > replica.next_step
        if self._gatherer:
            receipt = self._gatherer.step(weight, loss)
        else:
            receipt = replica.step(weight, loss)
            replica.catch_up()
        if is_late and self._was_late and not replica.under_way:
            self._fall_in(time.monotonic() + batch_s)
        self._resumed_at, self._was_late = time.monotonic(), is_late
        return receipt

    def _fall_in(self, until: float) -> None:
        """A batch that is begun amid a step is late again. So it waits for the next, if that comes within a batch."""
        while time.monotonic() < until and self._replica.peer.status().step <= self._replica.next_step:
            time.sleep(0.05)
        self._replica.catch_up()

    def _show_statistics(self, *, is_idle: bool) -> None:
        for estimate in self.part.estimates:
            estimate.show(is_idle=is_idle)

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Keeps the run's state, which no checkpoint can be ahead of. A model that was loaded gets it back too."""
        with self._replica.in_use():
            self._replica.finish()
            self._replica.verify()
            self._replica.catch_up()
            self._show_statistics(is_idle=True)
        self.zero_grad()  # or the next gradient would be added to the last average that was replayed
