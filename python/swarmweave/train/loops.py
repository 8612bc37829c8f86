"""Trains a job with a peer, or follows the run in its archive."""

import functools
import itertools
import logging
import random
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future

import torch

from ..errors import Error, WrongRecipe
from ..messages import Receipt
from ..peer import Peer, in_background
from ..torch import Optimizer, Part, Sampler, Stage, export_with, recipe
from ..torch.examination import Examination
from ..torch.passes import Sample
from .job import Job, best_device
from .mixture import Mixture
from .shards import Data

log = logging.getLogger("swarmweave.train")
_warn_once = functools.cache(log.warning)

# The first stage of a ring needs a microbatch's tokens again for its loss, after as many others as are under way.
KEPT_MICROBATCHES = 512
NO_EDITION = 2**32  # so it differs in all the settings that the present one has
TOKENIZER = "fixed.data_tokenizer"

# Gives the settings in which an edition's recipe differs from ours, with its values. One that it lacks is empty.
Differences = Callable[[int], dict[str, str]]


def train(job: Job, peer: Peer) -> None:
    if (stages := peer.check_recipe().stages) != job.settings.stages:
        raise Error(f"the settings have stages = {job.settings.stages}, but the run was created with {stages}")
    if is_archive := peer.status().archive:
        export_with(peer, *job.companions())
    device = torch.device("cpu") if is_archive else best_device()
    log.info("training %s on %s", job.settings.model, device)
    loop = _in_stages if stages > 1 else _whole
    try:
        loop(job, peer, device)
    except WrongRecipe as refusal:
        if "optimizer.0.params is" not in str(refusal) or job.settings.optimizer != "adamw" or job.settings.shorter > 1:
            raise
        job.decays_by_shape = True
    if job.decays_by_shape:  # out here, as the refusal would keep the first model in memory
        log.warning("the run has other groups of weights: trying an older release's, in which wide biases decay")
        loop(job, peer, device)
    log.info("the run has had its %d steps", job.settings.steps)


def _whole(job: Job, peer: Peer, device: torch.device) -> None:
    settings, part = job.settings, job.build(0, device)
    optimizer = Optimizer(
        peer,
        part.module,
        part.optimizer,
        part.scheduler,
        max_grad_norm=settings.max_grad_norm or None,
        global_batch=job.step_tokens,
        early_batch=job.tokens_after,
        overlap_until=settings.steps * settings.overlap,
        settings=job.agreed,
    )
    optimizer.part.weight_left = job.tokens_left
    _check_step_size(job, _differences(peer, optimizer.part, 0), peer.edition or 0)
    batches = _dealt(job, peer, lambda: optimizer.steps)

    def stand_aside() -> None:
        if optimizer.steps < settings.steps:
            optimizer.step(weight=0)

    def run(inputs: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
        return {"loss": job.whole_loss(part.module, inputs["tokens"])[0]}

    examination = Examination(peer, stand_aside=stand_aside)
    while optimizer.steps < settings.steps:
        tokens = next(batches).to(device)
        optimizer.zero_grad()
        with job.precision(device):
            examination.attend(optimizer.next_step, Sample(part.module, run, {"tokens": tokens}))
            if optimizer.steps >= settings.steps:
                break
            optimizer.zero_grad()  # it may have followed steps meanwhile
            loss, weight = job.whole_loss(part.module, tokens)
        loss.backward()
        _report(optimizer.step(weight=weight, loss=loss))


def _dealt(job: Job, peer: Peer, steps: Callable[[], int]) -> Iterator[torch.Tensor]:
    """Fetches each batch while the one before is computed. The run deals each source's samples by themselves."""
    stretch = job.settings.stretch

    def weights() -> Sequence[float]:
        return job.mixture.weights_at(job.settings.microbatches_in(steps()) * job.settings.rows)

    def stream(source: Data, first: int) -> Iterator[int]:
        name = f"{source.index.digest():.16} {job.settings.order}"  # the run may change to other data
        starts = range(0, len(source.training), stretch)
        sampler = Sampler(peer, len(starts), seed=job.settings.seed, name=name)
        for dealt in itertools.chain.from_iterable(itertools.repeat(sampler)):
            yield from range(first + starts[dealt], first + min(starts[dealt] + stretch, starts.stop))

    streams, chance = list(map(stream, job.sources, job.firsts)), random.Random()
    numbers = (next(*chance.choices(streams, weights())) for _ in itertools.count())
    batches = zip(*[numbers] * job.settings.rows, strict=True)
    for fetched, _ in itertools.pairwise(in_background(functools.partial(job.samples, rows)) for rows in batches):
        yield fetched.result()


def _in_stages(job: Job, peer: Peer, device: torch.device) -> None:
    settings = job.settings

    @functools.lru_cache(KEPT_MICROBATCHES)
    def fetch(number: int) -> Future[torch.Tensor]:
        return in_background(lambda: job.microbatch(number))

    def batch(step: int, microbatch: int) -> tuple[dict[str, torch.Tensor], torch.Tensor]:
        before = stage.microbatches_before(step)
        for earlier in unchecked:
            _check_mixture(job, earlier, before * settings.rows)
            unchecked.clear()
        tokens = fetch(before + microbatch).result()
        return {"input_ids": tokens}, tokens

    def build(index: int) -> Part:
        built.append(index)
        return job.build(index, device)

    built: list[int] = []
    stage = Stage(
        peer,
        build,
        batch,
        job.loss,
        max_grad_norm=settings.max_grad_norm or None,
        codec=job.codec,
        overlap=settings.overlap,
        prefetch=fetch,
        repeatable=True,  # it runs only transformers' own language models, none of which has a generator
    )
    differing_in = _differences(peer, stage.part, built[-1])
    _check_step_size(job, differing_in, peer.edition or 0)
    job.reshuffles = not _has_later_data(job, differing_in, peer.edition or 0)
    # The edition of the last update, if ours is to take over from it. Only a step's tasks tell the place in the data.
    unchecked = [differing_in(stage.part.edition)] if stage.steps and stage.part.edition != peer.edition else []
    while stage.steps < settings.steps:
        with job.precision(device):
            work = stage.step()
        log.debug("step %d in stage %d: microbatches %s, ends %s", work.step, work.stage, work.microbatches, work.ends)
        _report(work.receipt, f"; this machine did {len(work.microbatches)} microbatches")
        if work.receipt and (count := work.receipt.microbatches) != settings.microbatches_after(work.receipt.step - 1):
            job.runs_microbatches = count
            _warn_once(f"the run has {count} microbatches, whatever the settings say: `swarmweave set` changes them")


def _differences(peer: Peer, part: Part, stage: int) -> Differences:
    described = recipe.describe(part, stage)

    @functools.cache
    def differing_in(edition: int) -> dict[str, str]:
        run = recipe.check(peer, described, since=edition)
        return dict(zip(run.changed, run.earlier, strict=True))

    return differing_in


def _check_step_size(job: Job, differing_in: Differences, editions: int) -> None:
    """Tokens are turned into steps of one size. With another, the steps so far would stand for other tokens."""
    for earlier in map(differing_in, range(editions) if job.settings.counts_tokens else ()):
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


def _check_mixture(job: Job, earlier: dict[str, str], place: int) -> None:
    """Refuses an edition in which a source of a mixture would not go on from the sample that it has come to."""
    if not (described := _mixture_in(job, earlier)) and len(job.sources) == 1:
        return
    counts = itertools.zip_longest(Mixture.decode(described).counts(place), job.mixture.counts(place), fillvalue=0)
    for index, (given, ours) in enumerate(counts):
        if given != ours or (given and earlier.keys() & {"seed", f"data.{index}" if index else "data"}):
            raise Error(
                "these settings would repeat or skip samples: keep the seed, the sources and the mixture's rows, "
                f"add any source at the end, and add a row for {place * (job.data.index.length - 1)} tokens or later"
            )


def _has_later_data(job: Job, differing_in: Differences, editions: int) -> bool:
    """Such data begins at any place, so its first pass is a whole one only if all its epochs have one order.

    What came under an older release keeps that one's orders. Its editions name no tokenizer. A mixture keeps its orders
    too, as one with other data is refused.
    """
    return TOKENIZER in differing_in(NO_EDITION) and any(
        TOKENIZER not in earlier and earlier.keys() & {"data", "seed"} and not _mixture_in(job, earlier)
        for earlier in map(differing_in, range(editions))
    )


def _mixture_in(job: Job, earlier: dict[str, str]) -> str:
    return earlier.get("mixture", str(job.agreed.get("mixture", "")))


def _report(receipt: Receipt | None, own_part: str = "") -> None:
    if receipt:
        loss = "" if receipt.loss is None else f", loss {receipt.loss:.4f}"
        log.info("step %d: %.0f tokens%s%s", receipt.step, receipt.weight, loss, own_part)
