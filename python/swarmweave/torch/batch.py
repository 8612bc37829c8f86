"""Gathers a peer's batches into hand-ins: for a global batch, and for computing while a round is under way."""

import collections
import logging
import math
import os
import time
import warnings
from collections.abc import Callable
from concurrent import futures

import torch

from ..messages import Receipt, Status
from .passes import Loss, mean_loss
from .replica import Replica

log = logging.getLogger("swarmweave")

# A batch that takes over so many times the upper quartile of the recent ones has had a pause, as for an evaluation.
LONGEST, RECENT = 4, 9


class Pace:
    """Says when to hand in, so that all uploads end together and carry the global batch between them.

    Nobody is in charge. Two figures are averaged with the gradients, and from them each peer finds the same time.
    """

    FIGURES = 2

    def __init__(self, target: float) -> None:
        self.target = target
        # From a step's result to the end of the next step's uploads, and when that is. Both are unknown to a newcomer.
        self._span_s: float | None = None
        self.due_at: float | None = None
        self._speed = 0.0  # the swarm's, in weight a second

    def figures(self, compute_s: float, upload_s: float, is_full: bool = False) -> list[float]:
        """The first is this peer's speed over its weight, so its weighted average is the same of the whole swarm.

        The second is the span that it has used. One that `is_full` has stopped before the end of it.
        """
        taken_s = compute_s + upload_s
        span_s = taken_s if self._span_s is None else self._span_s
        return [1 / compute_s, min(span_s, taken_s) if is_full else span_s]

    def follow(self, figures: list[float], total_weight: float, result_at: float) -> None:
        """Lengthens the last step by the time in which the swarm would have computed what that lacked."""
        self._speed = speed = figures[0] * total_weight
        span_s = figures[1]
        self._span_s = max(0, span_s + (self.target - total_weight) / speed) if speed > 0 else 0
        self.due_at = result_at + self._span_s

    def slack_s(self, upload_s: float) -> float:
        """How long after a result this peer may hand in, if the next step is like the last."""
        return math.inf if self._span_s is None else max(0, self._span_s - upload_s)

    def lose_track(self, figures: list[float]) -> None:
        """Follows a step that did not count this peer. Any average that it has applied still tells the span."""
        self.due_at, self._span_s = None, figures[1] if figures[0] > 0 else self._span_s

    def has_share(self, weight: float, compute_s: float, sharers: int) -> bool:
        """Whether the swarm has the global batch, if all have computed for as long as this peer."""
        return (compute_s * self._speed if self._speed > 0 else weight * sharers) >= self.target


class Gatherer:
    """Sums gradients until they are due. With no `target`, each is due at once."""

    def __init__(
        self,
        replica: Replica,
        target: float | None,
        overlap_until: int,
        early_batch: Callable[[int], float] | None = None,
    ) -> None:
        self._replica, self.overlap_until, self._early_batch = replica, overlap_until, early_batch
        self._pace = Pace(target) if target else None
        if self._pace:
            self._pace.lose_track(replica.part.figures)
        self._resumed_at = time.monotonic()
        # Of the last hand-in: when it was, how long its upload should take, and how long an answer took.
        self._given_at = self._upload_s = self._answer_s = 0.0
        self._updating_s = 0.0  # from the last result until this peer could compute again
        self._trainers = int(os.environ.get("SWARMWEAVE_TRAINER_COUNT", "1"))  # that share this peer
        self._recent_s: collections.deque[float] = collections.deque(maxlen=RECENT)
        self._purpose: tuple[int, ...] | None = None  # of the sums. It is None while they are being changed.
        self._clear()

    def step(self, weight: float, loss: float | None) -> Receipt | None:
        """Adds the part's gradients. Returns the receipt of the last step that this applied, if it counted the peer."""
        replica, receipt, batch_s = self._replica, None, time.monotonic() - self._resumed_at
        if replica.state is None:  # an update or a load was interrupted, so this batch is of no step's weights
            return self._conclude(lambda: None)
        self._drop_if_outdated()
        self._add(weight, loss, batch_s)
        batch_s = self._without_pauses_s([batch_s])  # what to expect of the next
        if replica.under_way:
            futures.wait([replica.under_way], timeout=self._patience_s(batch_s))
        if replica.under_way and (replica.under_way.done() or self._has_share(replica.peer.status())):
            receipt = self._conclude(replica.finish)
        if self._batches_s and not replica.under_way and self._is_due(status := replica.peer.status(), batch_s):
            total, loss = self._give(status)
            # A guess at a step that is over would be false, and make this peer late for the next one too.
            if self._overlaps() and status.step <= replica.next_step:
                replica.begin(total, loss)
            else:
                receipt = self._conclude(lambda: replica.step(total, loss))
        self._resumed_at = time.monotonic()
        return receipt

    def finish(self) -> Receipt | None:
        """Waits for the step that is under way, and applies it."""
        receipt = self._conclude(self._replica.finish)
        self._resumed_at = time.monotonic()
        return receipt

    def _overlaps(self) -> bool:
        """Whether the next hand-in goes on without its average. Ask while none is under way."""
        return self._replica.part.updates + 1 < self.overlap_until

    def _is_full(self) -> bool:
        return not self._pace or self._seen >= self._pace.target

    def _has_share(self, status: Status) -> bool:
        compute_s = self._without_pauses_s(self._batches_s)
        sharers = status.stage_peers * self._trainers
        return not self._pace or self._is_full() or self._pace.has_share(self._seen, compute_s, sharers)

    def _without_pauses_s(self, batches_s: list[float]) -> float:
        usual_s = sorted(self._recent_s)[(len(self._recent_s) - 1) * 3 // 4]
        return sum(batch_s if batch_s <= LONGEST * usual_s else usual_s for batch_s in batches_s)

    def _patience_s(self, batch_s: float) -> float:
        """How long to wait for the average, since another batch would make the next hand-in late for everybody."""
        expected_in_s = self._given_at + self._answer_s - time.monotonic()
        if not self._pace or expected_in_s + self._pace.slack_s(self._upload_s) >= batch_s:
            return 0
        return max(0, expected_in_s + batch_s)  # a round that is later than this may be long

    def _is_due(self, status: Status, batch_s: float) -> bool:
        if not self._pace or self._is_full() or status.step > self._replica.next_step:
            return True
        if status.stage_peers * self._trainers == 1:  # it needs no clock
            return False
        if self._pace.due_at is None:
            # To go sooner than a whole span would start the deadline for those who know when the step is due.
            if (slack_s := self._pace.slack_s(0 if self._overlaps() else _upload_s(status))) < math.inf:
                is_timed = len(self._recent_s) > 1  # the first batch has the script's start in it
                return status.begun or (is_timed and self._without_pauses_s(self._batches_s) + batch_s > slack_s)
            return status.begun or self._has_share(status)
        if self._overlaps() and self._has_share(status):  # it began before the last result came
            return True
        late_s = time.monotonic() + batch_s + _upload_s(status) - self._pace.due_at
        # If nobody has begun, the others have paused too, and all make up for it.
        paused_s = self._updating_s + sum(self._batches_s) - self._without_pauses_s(self._batches_s)
        return late_s > 0 and (status.begun or late_s > paused_s)

    def _conclude(self, decide: Callable[[], Receipt | None]) -> Receipt | None:
        step = self._replica.current().step + 1
        receipt = decide()
        self._replica.catch_up()
        self._drop_if_outdated()
        if self._pace and receipt and self._replica.current().step == step:
            self._pace.follow(self._replica.part.figures, receipt.weight, self._replica.answered_at)
            self._answer_s = self._replica.answered_at - self._given_at
            self._updating_s = time.monotonic() - self._replica.answered_at
        elif self._pace:
            self._pace.lose_track(self._replica.part.figures)
        return receipt

    def _drop_if_outdated(self) -> None:
        """The sums are for one step, and of one load's weights or a guess that counted. So none is over a step old."""
        replica = self._replica
        if self._pace and self._early_batch:
            self._pace.target = self._early_batch(replica.part.updates + (replica.under_way is not None))
        if (purpose := (replica.next_step, replica.loads, replica.false_guesses)) != self._purpose:
            self._clear()
            self._purpose = purpose

    def _clear(self) -> None:
        self._sums: dict[str, torch.Tensor] = {}
        self._losses: list[Loss] = []
        self._batches_s: list[float] = []
        self._weight = self._seen = 0.0  # the second counts batches that were left out too

    def _add(self, weight: float, loss: float | None, batch_s: float) -> None:
        if self._pace and weight > self._pace.target:
            warnings.warn(
                "one batch outweighs global_batch: give that in the weight's unit, such as tokens", stacklevel=1
            )
        purpose, self._purpose = self._purpose, None
        self._seen += weight
        if self._pace and weight and not math.isfinite(self._replica.part.norm()):
            log.warning("a gradient has a NaN or an infinity, so its batch is left out")
            weight, loss = 0, None
        self._losses += [] if loss is None else [Loss(loss, weight)]
        self._weight += weight
        self._batches_s.append(batch_s)
        self._recent_s.append(batch_s)
        for name, parameter in self._replica.part.parameters().items():
            if weight and parameter.grad is not None:
                if name not in self._sums:
                    self._sums[name] = torch.zeros_like(parameter, dtype=torch.float32)
                self._sums[name].add_(parameter.grad, alpha=weight)
        self._purpose = purpose

    def _give(self, status: Status) -> tuple[float, float | None]:
        """Puts the mean gradients into the part, and returns their weight and their mean loss."""
        part, weight, loss = self._replica.part, self._weight, mean_loss(self._losses)
        self._purpose = None
        for name, parameter in part.parameters().items():
            parameter.grad = self._sums[name].div_(weight).to(parameter.dtype) if name in self._sums else None
        self._given_at, self._upload_s = time.monotonic(), _upload_s(status)
        if self._pace:
            upload_s = 0 if self._overlaps() else self._upload_s  # then an upload takes no time from computing
            part.figures = self._pace.figures(self._without_pauses_s(self._batches_s), upload_s, self._is_full())
        self._clear()
        return weight, loss


def _upload_s(status: Status) -> float:
    megabits = status.values * status.bits / 1e6
    return megabits / status.up_mbit if status.up_mbit else 0
