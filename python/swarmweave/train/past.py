"""What a run has been trained on, and whether an edition's settings can go on from there."""

import functools
import itertools

from ..errors import Error
from ..messages import Place, Trained
from ..peer import Peer
from ..torch import Part, recipe
from .job import Job
from .mixture import Mixture

NO_EDITION = 2**32  # so it differs in all the settings that the present one has
TOKENIZER = "fixed.data_tokenizer"


class Past:
    """An edition that has made no step leaves no trace, in a run that keeps an intake."""

    def __init__(self, job: Job, peer: Peer, part: Part, stage: int) -> None:
        described, self._job, self._edition = recipe.describe(part, stage), job, peer.edition or 0
        self._since = functools.cache(lambda edition: recipe.check(peer, described, since=edition))
        self._run = self._since(NO_EDITION)
        # An upgraded run's first steps are in no intake.
        then = self._differing_in(self._run.trained.edition_before) if self._run.trained else {}
        self._size_before = float(then.get("global_batch") or job.step_tokens) / job.step_tokens
        trained = self._run.trained or Trained(0, 0)
        for edition in {*trained.editions, *trained.gap_editions, self._edition} if self._run.by_place else ():
            self._since(edition)  # a gap may name any of these, and the peer must not be asked amid a step

    def _differing_in(self, edition: int) -> dict[str, str]:
        """Gives the settings in which an edition's recipe differs from ours, with its values. One it lacks is empty."""
        run = self._since(edition)
        return dict(zip(run.changed, run.earlier, strict=True))

    def mixture_of(self, edition: int) -> Mixture:
        return Mixture.decode(self._mixture_in(self._differing_in(edition)))

    def _earlier_editions(self) -> list[int]:
        editions = self._run.trained.editions if self._run.trained else range(self._edition)
        return [edition for edition in editions if edition < self._edition]

    def tokens(self, updates: int, trained: Trained | None) -> float:
        """Those of so many steps. Any that the run's latest intake lacks count as they were planned."""
        intake = trained or Trained(0, 0)
        return intake.weight + self._job.tokens_in(max(0, updates - intake.steps)) * self._size_before

    def check_step_size(self) -> None:
        """Tokens are turned into steps of one size. With another, the steps so far would stand for other tokens."""
        job = self._job
        for earlier in map(self._differing_in, self._earlier_editions() if job.settings.counts_tokens else ()):
            if size := earlier.get("step_tokens") or earlier.get("global_batch"):
                raise Error(
                    f"the run has had steps of {size} tokens, and these settings make them {job.step_tokens}: "
                    "give the run's length, its warm-up and its decay in steps"
                )
            if "growth" in earlier:
                raise Error(
                    "the run's batch has had another growth: keep that, "
                    "or give the run's length, its warm-up and its decay in steps"
                )

    def forerunners(self, last_edition: int) -> list[dict[str, str]]:
        """Gives the differences of the last update's edition. After a rewind, another may have read the data further.

        It asks the peer, so call it between steps.
        """
        latest = self._run.trained.last_edition if self._run.trained else None
        return list(map(self._differing_in, [last_edition] if latest is None else [last_edition, latest]))

    def check_mixture(self, forerunners: list[dict[str, str]], place: Place) -> None:
        """Refuses an edition in which a source of a mixture would not go on from the sample that it has come to."""
        if any(self._goes_on(earlier, place) for earlier in forerunners):
            return
        due = place.first - sum(gap.microbatches * (1 + gap.repeats) for gap in place.gaps)
        raise Error(
            "these settings would repeat or skip samples: keep the seed, the sources and the mixture's rows, add any "
            f"source at the end, and add a row for {due * self._job.step_tokens // self._job.settings.microbatches} "
            "tokens or later"
        )

    def _goes_on(self, earlier: dict[str, str], place: Place) -> bool:
        job, rows = self._job, self._job.settings.rows
        if not (described := self._mixture_in(earlier)) and len(job.sources) == 1:
            return True
        theirs, own = (m.after(place.gaps, rows, self.mixture_of) for m in (Mixture.decode(described), job.mixture))
        first = place.first * rows
        counts = itertools.zip_longest(theirs.counts(first), own.counts(first), fillvalue=0)
        in_model = theirs.mixture.counts(first - theirs.skipped)  # a source that was given up whole may be replaced
        return all(given == ours for given, ours in counts) and not any(
            had and earlier.keys() & {"seed", f"data.{index}" if index else "data"}
            for index, had in enumerate(in_model)
        )

    def has_later_data(self) -> bool:
        """Such data begins at any place, so its first pass is a whole one only if all its epochs have one order.

        What came under an older release keeps that one's orders. Its editions name no tokenizer. A mixture keeps its
        orders too, as one with other data is refused. A run that does not go by its place counts every edition, as
        its older trainers do.
        """
        return TOKENIZER in self._differing_in(NO_EDITION) and any(
            TOKENIZER not in earlier and earlier.keys() & {"data", "seed"} and not self._mixture_in(earlier)
            for earlier in map(
                self._differing_in, self._earlier_editions() if self._run.by_place else range(self._edition)
            )
        )

    def _mixture_in(self, earlier: dict[str, str]) -> str:
        return earlier.get("mixture", str(self._job.agreed.get("mixture", "")))
