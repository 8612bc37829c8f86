"""Trains a job with a peer, or follows the run in its archive."""

import contextlib
import functools
import itertools
import logging
import random
from collections.abc import Callable, Iterator
from concurrent.futures import Future

import torch

from ..errors import Error, Stale, WrongRecipe
from ..messages import Gap, Place, Receipt
from ..peer import Peer, in_background
from ..torch import Optimizer, Part, Sampler, Stage, export_with
from ..torch.examination import Examination
from ..torch.passes import Sample
from .job import Job, best_device
from .past import Past
from .shards import Data

log = logging.getLogger("swarmweave.train")
_warn_once = functools.cache(log.warning)

# The first stage of a ring needs a microbatch's tokens again for its loss, after as many others as are under way.
KEPT_MICROBATCHES = 512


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
    past: Past | None = None

    def trained_tokens(updates: int) -> float:
        return past.tokens(updates, peer.status().trained) if past else job.tokens_in(updates)

    def early_batch(updates: int) -> int:
        """Lengths in tokens are turned into steps of the planned sizes."""
        is_planned = settings.counts_tokens or not settings.growth
        return job.tokens_after(updates) if is_planned else job.tokens_at(trained_tokens(updates))

    optimizer = Optimizer(
        peer,
        part.module,
        part.optimizer,
        part.scheduler,
        max_grad_norm=settings.max_grad_norm or None,
        global_batch=job.step_tokens,
        early_batch=early_batch,
        overlap_until=settings.steps * settings.overlap,
        settings=job.agreed,
    )
    optimizer.part.weight_left = job.tokens_left
    (past := Past(job, peer, optimizer.part, 0)).check_step_size()
    batches = _dealt(job, peer, lambda: trained_tokens(optimizer.steps))

    def stand_aside() -> None:
        if optimizer.steps < settings.steps:
            optimizer.step(weight=0)

    def run(inputs: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
        return {"loss": job.whole_loss(part.module, inputs["tokens"])[0]}

    examination = Examination(peer, stand_aside=stand_aside)

    def may_work(tokens: torch.Tensor) -> bool:
        while optimizer.steps < settings.steps:
            with contextlib.suppress(Stale):
                examination.attend(optimizer.next_step, Sample(part.module, run, {"tokens": tokens}))
                break
        return optimizer.steps < settings.steps

    while optimizer.steps < settings.steps:
        tokens = next(batches).to(device)
        optimizer.zero_grad()
        with job.precision(device):
            if not may_work(tokens):
                break
            optimizer.zero_grad()  # it may have followed steps meanwhile
            loss, weight = job.whole_loss(part.module, tokens)
        loss.backward()
        _report(optimizer.step(weight=weight, loss=loss))


def _dealt(job: Job, peer: Peer, trained_tokens: Callable[[], float]) -> Iterator[torch.Tensor]:
    """Fetches each batch while the one before is computed. The run deals each source's samples by themselves."""
    stretch = job.settings.stretch

    def stream(source: Data, first: int) -> Iterator[int]:
        name = f"{source.index.digest():.16} {job.settings.order}"  # the run may change to other data
        starts = range(0, len(source.training), stretch)
        sampler = Sampler(peer, len(starts), seed=job.settings.seed, name=name)
        for dealt in itertools.chain.from_iterable(itertools.repeat(sampler)):
            yield from range(first + starts[dealt], first + min(starts[dealt] + stretch, starts.stop))

    streams, chance = list(map(stream, job.sources, job.firsts)), random.Random()

    def draw() -> tuple[int, ...]:
        place = int(trained_tokens()) // (job.data.index.length - 1) if len(job.mixture.rows) > 1 else 0
        return tuple(map(next, chance.choices(streams, job.mixture.weights_at(place), k=job.settings.rows)))

    batches = iter(draw, None)
    for fetched, _ in itertools.pairwise(in_background(functools.partial(job.samples, rows)) for rows in batches):
        yield fetched.result()


def _in_stages(job: Job, peer: Peer, device: torch.device) -> None:
    settings, place = job.settings, Place(0)  # that of the latest task

    @functools.lru_cache(KEPT_MICROBATCHES)
    def fetch(number: int, gaps: tuple[Gap, ...]) -> Future[torch.Tensor]:
        return in_background(lambda: job.microbatch(number, gaps))

    def batch(step: int, microbatch: int) -> tuple[dict[str, torch.Tensor], torch.Tensor]:
        nonlocal place
        place = stage.place(step)
        if forerunners := list(unchecked):
            past.check_mixture(forerunners, place)
            unchecked.clear()
        tokens = fetch(place.first + microbatch, place.gaps).result()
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
        open_steps=settings.open_steps,
        prefetch=lambda number: fetch(number, place.gaps),
        by_place=True,
        repeatable=True,  # it runs only transformers' own language models, none of which has a generator
    )
    (past := Past(job, peer, stage.part, built[-1])).check_step_size()
    job.reshuffles, job.mixture_of = not past.has_later_data(), past.mixture_of
    # The edition of the last update, if ours is to take over from it. Only a step's tasks tell the place in the data.
    unchecked = past.forerunners(stage.part.edition) if stage.steps and stage.part.edition != peer.edition else []
    planned = {settings.microbatches, *(count for _, count in settings.phases)}
    while stage.steps < settings.steps:
        with job.precision(device):
            work = stage.step()
        log.debug("step %d in stage %d: microbatches %s, ends %s", work.step, work.stage, work.microbatches, work.ends)
        _report(work.receipt, f"; this machine did {len(work.microbatches)} microbatches")
        if work.receipt and (count := work.receipt.microbatches) not in planned:
            job.runs_microbatches = count
            _warn_once(f"the run has {count} microbatches, whatever the settings say: `swarmweave set` changes them")


def _report(receipt: Receipt | None, own_part: str = "") -> None:
    if receipt:
        loss = "" if receipt.loss is None else f", loss {receipt.loss:.4f}"
        log.info("step %d: %.0f tokens%s%s", receipt.step, receipt.weight, loss, own_part)
