"""Has a trainer work only while it computes the gradients that the others of its stage do."""

import base64
import logging
import secrets
import time
from collections.abc import Callable, Sequence
from concurrent import futures

from ..errors import Stale
from ..messages import Json
from ..peer import Peer, in_background
from . import question
from .passes import Sample
from .slopes import FalseGradient

log = logging.getLogger("swarmweave")

ANSWER_EVERY = 400  # microbatches. An answer costs three, and the first six.
IDLE_STEPS = 8
ASK_EVERY_S, WAIT_S = 5.0, 1.0
SHORT_WAITS = 2  # it keeps its microbatches for so many, as an edition's second trainer comes soon after its first
FIRST_WAITS, MOST_WAITS = 4, 32  # until it follows the run to a later step, and answers there
QUIET_WAITS = 15  # the others may take so long to show that the model has changed
WAITS = (
    "waits until another trainer shows whether its gradients or %s's are right. "
    "If that volunteer is faulty or gone for good, the organiser can end the wait with `swarmweave revoke`"
)
BLIND = (
    "this trainer's gradients are compared with the others' only in part: in %.0f%% of this model's tensors, "
    "a gradient that is halved or worse would pass for rounding"
)


class Examination:
    """A trainer's part in the comparison of one stage, or of a ring's end. The leading coordinator counts the votes."""

    def __init__(
        self, peer: Peer, stage: int = 0, *, is_end: bool = False, stand_aside: Callable[[], None] = lambda: None
    ) -> None:
        """`stand_aside` keeps the run from waiting for the trainer, and is called for as long as that waits."""
        self._stand_aside = stand_aside
        self._peer, self._names = peer, {"stage": stage, "end": is_end, "trainer": secrets.randbits(32)}
        self._question, self._answer = b"", list[Json]()
        self._step = self._answered_in = self._tried_in = self._since_ms = 0  # three steps, and the leader's time
        self._wait, self._pause = 0, 1  # in microbatches: until the next answer, and after the next failure
        self._watching: futures.Future[None] | None = None
        self._is_amiss = False  # as that has last heard
        self._is_cleared = False  # its newest answer, by a leader
        self._is_wanted = False  # the next step's answer
        self._has_warned = False
        self._waits = 0  # since it last worked
        self._outvoted_in: int | None = None
        self._verdict: FalseGradient | None = None  # it lasts, as a step that was given up tells no later error

    def attend(self, step: int, of: Sample) -> None:
        """Precedes each microbatch. It waits for the leader only with a new answer, or if something may be amiss.

        `Stale` says that the trainer may not work yet: it is to follow the run, and come again.
        """
        if self._verdict:
            raise self._verdict
        self._wait, self._step = self._wait - 1, max(step, self._step)
        is_watched = self._watching is not None and not self._watching.done()
        if self._answer and (self._wait <= 0 or (self._is_wanted and self._step > self._tried_in)):
            self._make_answer(self._question, of, self._answer)
            self._heed(self._ask(with_answer=True), of)
        elif self._wait <= 0 or (self._answer and (self._is_amiss or not self._is_cleared or not is_watched)):
            self._heed(self._ask(), of)
        if self._answer and not is_watched:
            self._watching = in_background(self._watch)

    def _watch(self) -> None:
        """Keeps the trainer's vote alive while the run stands still, and until it has gone on without the trainer."""
        time.sleep(ASK_EVERY_S)
        while self._peer.status().step <= self._step + IDLE_STEPS:
            if (finding := self._ask())["kind"] == "unanswered":  # as by a new leader
                finding = self._ask(with_answer=True)
            self._is_amiss = finding["kind"] != "agreed" or finding.get("again", False)
            time.sleep(ASK_EVERY_S)

    def _heed(self, finding: Json, of: Sample) -> None:
        """Returns once the trainer may work. An answer that differs may be old or a mishap, so it is made again."""
        is_confirmed = self._is_amiss = self._is_cleared = False
        most_waits = self._waits + min(max(FIRST_WAITS, self._waits), MOST_WAITS)
        while (kind := finding["kind"]) != "agreed":
            if kind == "unjudged":
                self._wait = ANSWER_EVERY
                break
            if kind == "unanswered":
                asked = base64.b64decode(finding.get("question", "")) or self._question
                if asked != self._question or not self._answer:
                    self._question, self._answer = b"", []
                    self._make_answer(asked, of)
                if not self._answer:
                    return
                finding = self._ask(with_answer=True)
            elif not is_confirmed:
                self._make_answer(self._question, of)
                finding, is_confirmed = self._ask(with_answer=True), True
            else:
                if kind == "outvoted":
                    self._accept(finding["rival"])
                self._bear(finding["rival"], most_waits)
                finding = self._ask()
        self._is_cleared, self._is_wanted = True, finding.get("again", False)
        self._waits, self._outvoted_in = 0, None

    def _accept(self, rival: str) -> None:
        """It takes a second step's answer, as with overlap two scripts may reach a model's next phase a step apart."""
        if self._outvoted_in is None:
            self._outvoted_in = self._answered_in
        elif self._answered_in > self._outvoted_in:
            self._verdict = FalseGradient(f"{rival} and most others compute other gradients")
            raise self._verdict

    def _bear(self, rival: str, most_waits: int) -> None:
        """Waits a little. Only by following the run does a trainer hear of its end, a move, or the model's changes."""
        if self._waits == QUIET_WAITS:
            log.warning(WAITS, rival)
        if self._waits >= SHORT_WAITS:
            self._stand_aside()
        time.sleep(WAIT_S)
        self._waits, self._is_wanted = self._waits + 1, True
        if self._waits >= most_waits or self._peer.status().stopped:
            raise Stale("this trainer has waited for a vote on its gradients, so others did its microbatches")

    def _make_answer(self, asked: bytes, of: Sample, earlier: Sequence[Json] = ()) -> None:
        """With no question yet, its own microbatch is one."""
        self._tried_in = self._step
        try:
            asked = asked or question.pose(of)
            self._question, self._answer = asked, question.answer(asked, of, earlier)
            self._wait, self._answered_in, self._is_cleared = ANSWER_EVERY, self._step, False
            if not self._has_warned and (blind := question.blind_share(self._answer)) > 1 / 2:
                self._has_warned = True
                log.warning(BLIND, 100 * blind)
        except Exception as error:  # such as too little memory, or a neighbour's odd microbatch
            self._wait, self._pause = self._pause, min(4 * self._pause, ANSWER_EVERY)
            log.warning("this trainer's gradients cannot be compared with the others' now: %.300r", error)

    def _ask(self, *, with_answer: bool = False) -> Json:
        probe: Json = self._names | {"edition": self._peer.edition or 0, "since_ms": self._since_ms}
        if with_answer:
            probe |= {"question": base64.b64encode(self._question).decode(), "answer": self._answer}
        finding: Json = self._peer.client.insist("compare", step=self._answered_in, probe=probe)["finding"]
        self._since_ms = finding.get("since_ms", self._since_ms)
        return finding
