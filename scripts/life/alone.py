"""Makes the run's model again in one process, with the whole model and no peer."""

from collections.abc import Callable, Mapping, Sequence
from itertools import groupby
from operator import itemgetter

import torch
from transformers import AutoModelForCausalLM

from swarmweave.messages import Json
from swarmweave.train.job import Job

Weights = Mapping[str, torch.Tensor]


def replay(receipts: Sequence[Json], jobs: Mapping[int, Job], worked: Callable[[Json], list[int]]) -> Weights:
    """`jobs` are by edition. A receipt only counts the microbatches that it has lost: `worked` then names the rest."""
    first = jobs[min(jobs)]
    model = first.fetch(AutoModelForCausalLM, dtype=torch.float32).train()
    stages = [list(first.build(stage, torch.device("cpu")).parameters()) for stage in range(first.settings.stages)]
    edition = updates = 0
    for _, group in groupby(sorted(receipts, key=itemgetter("step", "stage")), itemgetter("step")):
        if (receipt := (of_step := list(group))[0]).get("aborted"):
            continue
        job = jobs[receipt["edition"]]
        if not edition:
            optimizer, _ = job.optimize(model)
        elif receipt["edition"] != edition:
            moments, optimizer = optimizer.state, job.optimize(model)[0]
            optimizer.state = moments
        counted = [worked(r) if r.get("lost_microbatches") else range(r["microbatches"]) for r in of_step]
        _give_gradients(model, job, stages, [tuple(receipt["microbatches_before"] + m for m in ms) for ms in counted])
        torch.nn.utils.clip_grad_norm_(model.parameters(), job.settings.max_grad_norm)
        for weights in optimizer.param_groups:
            weights["lr"] = job.settings.learning_rate * job.settings.rate_share(updates)
        optimizer.step()
        edition, updates = receipt["edition"], updates + 1
    return dict(model.named_parameters())


def _give_gradients(model: torch.nn.Module, job: Job, stages: list[list[str]], counted: list[tuple[int, ...]]) -> None:
    """Gives each stage's weights the mean gradient of the microbatches that it has counted."""
    model.zero_grad()
    for numbers in set(counted):
        names = [name for stage, own in zip(stages, counted, strict=True) if own == numbers for name in stage]
        for tokens in map(job.microbatch, numbers):
            mean = job.loss(model(input_ids=tokens, use_cache=False).logits, tokens)[0] / len(numbers)
            mean.backward(inputs=[model.get_parameter(name) for name in names])


@torch.no_grad()
def distance(one: Weights, other: Weights) -> float:
    return float(sum((one[name] - other[name]).double().square().sum() for name in one) ** 0.5)
