"""Makes the run's model again in one process, with the whole model and no peer."""

from collections.abc import Callable, Mapping, Sequence
from itertools import groupby
from operator import itemgetter
from typing import Any

import torch
from transformers import AutoModelForCausalLM

from swarmweave.messages import Json, Place
from swarmweave.train.job import Job

Weights = Mapping[str, torch.Tensor]
Worked = Callable[[Json, str], list[list[int]]]
Shares = dict[int, float]


def replay(receipts: Sequence[Json], jobs: Mapping[int, Job], worked: Worked) -> Weights:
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
        _give_gradients(model, job, stages, of_step, worked)
        torch.nn.utils.clip_grad_norm_(model.parameters(), job.settings.max_grad_norm)
        for weights in optimizer.param_groups:
            weights["lr"] = job.settings.learning_rate * job.settings.rate_share(updates)
        optimizer.step()
        edition, updates = receipt["edition"], updates + 1
    return dict(model.named_parameters())


def _shares(receipt: Json, tokens: int, worked: Worked) -> list[Shares]:
    """Gives each microbatch's share of a stage's average, and likewise for a ring's ends."""
    assert not any("claimed_weight" in member for member in receipt["members"]), receipt
    lost = receipt.get("lost_microbatches", 0)
    assert lost == receipt["microbatches"] - receipt["weight"] // tokens, receipt
    if not lost:
        return [dict.fromkeys(range(receipt["microbatches"]), 1 / receipt["microbatches"])] * 2
    both: list[Shares] = [{}, {}]
    for member in filter(itemgetter("weight"), receipt["members"]):
        share = tokens / receipt["weight"]
        for shares, numbers in zip(both, worked(receipt, member["name"]), strict=True):
            shares |= dict.fromkeys(numbers, share)
    assert len(both[0]) == receipt["microbatches"] - lost >= lost, (receipt, both)
    return both


def _give_gradients(model: Any, job: Job, stages: list[list[str]], receipts: list[Json], worked: Worked) -> None:
    """Takes a Llama with a tied head, whose end is therefore in the first stage."""
    counted = [_shares(receipt, job.step_tokens // job.settings.microbatches, worked) for receipt in receipts]
    assert all(body == counted[0][0] for body, _ in counted), (receipts, counted)
    weights = [model.get_parameter(name) for names in stages for name in names]
    in_body = [shares for names, (shares, _) in zip(stages, counted, strict=True) for _ in names]
    in_end = [counted[0][1]] * len(weights)
    sums = [torch.zeros_like(weight) for weight in weights]
    cut: list[torch.Tensor] = []

    def detach(_: torch.nn.Module, __: Any, hidden: torch.Tensor) -> torch.Tensor:
        cut[:] = hidden, hidden.detach().requires_grad_()
        return cut[1]

    with model.model.layers[-1].register_forward_hook(detach):
        for number in range(receipts[0]["microbatches"]):
            tokens = job.microbatch((place := Place.of(receipts[0])).first + number, place.gaps)
            loss = job.loss(model(input_ids=tokens, use_cache=False).logits, tokens)[0]
            back, *of_end = torch.autograd.grad(loss, [cut[1], *weights], allow_unused=True)
            of_body = torch.autograd.grad(cut[0], weights, back, allow_unused=True)
            for total, gradient, shares in zip(sums * 2, [*of_end, *of_body], in_end + in_body, strict=True):
                if gradient is not None:
                    total.add_(gradient, alpha=shares.get(number, 0))
    for weight, total in zip(weights, sums, strict=True):
        weight.grad = total


@torch.no_grad()
def distance(one: Weights, other: Weights) -> float:
    return float(sum((one[name] - other[name]).double().square().sum() for name in one) ** 0.5)
