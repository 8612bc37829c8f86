"""Races pipelines with one, two and three open steps, and their guesses at the updates that are under way.

    python scripts/experiments/learning/depths.py TOKENS results.jsonl --all update=muon depth=1 depth=2 depth=3 ...

It is called as races.py is. All replicas of a stage compute at once, with equal shares and random routes.
"""

import collections
import copy
import dataclasses
import functools
import random
import time
from collections.abc import Callable
from pathlib import Path

import methods
import network
import numpy as np
import races
import texts
import torch
from network import Weights
from setting import WEIGHT_DECAY, Setting


@dataclasses.dataclass(frozen=True)
class Depth(Setting):
    stages: int = 4
    replicas: int = 16  # of each stage
    second_beta: float = 0.95
    muon_beta: float = 0.95
    depth: int = 1  # open steps
    deep_steps: float = 1.0  # the share of the steps that have so many. The others have one fewer.
    deep_replicas: float = 1.0  # likewise
    seen: float = 1.0  # the share of its microbatches of the step before that a replica has ended when it guesses
    early_stages: int = 4  # have seen only that share. A later stage gets its backward passes sooner.
    # The guess. These defaults are the product's.
    reach: float = 2.0  # of the last update under way
    older_reach: float = 1.0  # of those before it
    older_own: int = 1  # 0 guesses those by momentum alone
    size: float = 0.0  # of an own gradient, in last averages. 0 clips it by its stage's norm.
    prior: float = 0.0  # the last average's share in the gradient that is guessed
    news: float = 0.0  # takes the own gradient's effect apart from momentum's. At 1 the replicas' mean is unbiased.
    compiled: int = 0


class Pipeline:
    """What differs between the replicas has one more dimension, in front."""

    def __init__(self, setting: Depth) -> None:
        self.setting, self.weights = setting, network.first_weights(setting)
        with_muon = dataclasses.replace(setting, beta=setting.muon_beta) if setting.update == "muon" else setting
        self.methods = {n: methods.Dense(with_muon if n in network.LAYERS else setting, n) for n in self.weights}
        stages = torch.eye(setting.stages)
        self.owners = {"embedding": stages[:1], "head": stages[-1:]}  # a row for each matrix
        for name in network.LAYERS:
            self.owners[name] = stages.repeat_interleave(len(self.weights[name]) // setting.stages, 0)
        self.under_way: collections.deque[tuple[Weights, float]] = (
            collections.deque()
        )  # own gradients, and the rate's share
        self.seen: Weights = {}
        self.average: Weights = {}  # the last that was applied, clipped
        self.clip = torch.ones(())
        self.draws = random.Random(setting.seed)

    def step(self, windows: torch.Tensor, share: float) -> None:
        setting = self.setting
        self.settle(setting.depth - 1 - (self.draws.random() >= setting.deep_steps))
        guess = self.guess()
        if (deep := round(setting.deep_replicas * setting.replicas)) < setting.replicas:
            self.settle(setting.depth - 2)
            guess = {name: torch.cat([guess[name][:deep], near[deep:]]) for name, near in self.guess().items()}
        own = windows.unflatten(0, (setting.replicas, -1))
        count = round(setting.seen * own.shape[1])
        first, rest = (gradients(guess, piece, setting) for piece in own.tensor_split([count], 1))
        whole = (
            {name: first[name].lerp(rest[name], 1 - setting.seen) for name in first}
            if first and rest
            else first or rest
        )
        self.under_way.append((whole, share))
        self.seen = dict(whole)
        for name, owner in self.owners.items() if rest else ():
            is_early = owner[:, : setting.early_stages].any(1)[:, None, None]
            self.seen[name] = torch.where(is_early, first.get(name, 0), whole[name])

    def settle(self, left: int) -> None:
        while len(self.under_way) > left:
            own, share = self.under_way.popleft()
            average = {name: gradient.mean(0) for name, gradient in own.items()}
            self.clip = (1 / self.norms(average).norm()).clamp(max=1)
            self.average = {name: gradient * self.clip for name, gradient in average.items()}
            for name, method in self.methods.items():
                self.weights[name] = self.weights[name] + self.move(name, method, self.average[name], share)

    def move(self, name: str, method: methods.Dense, gradient: torch.Tensor, share: float) -> torch.Tensor:
        direction, method.state = method.update([gradient])
        return direction.add_(self.weights[name], alpha=WEIGHT_DECAY).mul_(-share * self.setting.rate_of(name))

    def norms(self, gradients: Weights) -> torch.Tensor:
        """One for each stage."""
        squares = [own.norm(dim=methods.MATRIX).square() @ self.owners[name] for name, own in gradients.items()]
        return torch.stack(squares).sum(0).sqrt()

    def guess(self) -> Weights:
        setting, guess = self.setting, dict(self.weights)
        twins, blind = ({name: copy.copy(method) for name, method in self.methods.items()} for _ in range(2))
        for ahead, (own, share) in enumerate(self.under_way, 1):
            is_last = ahead == len(self.under_way)
            own = self.seen if is_last else own if setting.older_own else {}
            reach = setting.reach if is_last else setting.older_reach
            scales = self.scales(own) if own else torch.ones(setting.stages)
            for name, weight in self.weights.items():
                scale = (scales @ self.owners[name].T)[..., None, None]
                gradient = own[name] * scale if own else torch.zeros_like(weight)
                if setting.prior and self.average:
                    gradient += setting.prior * self.average[name]
                move = self.move(name, twins[name], gradient, share)
                if setting.news and self.average:
                    known = self.move(name, blind[name], setting.prior * self.average[name], share)
                    move = (move - known) * (setting.news * self.clip / scale / reach) + known
                guess[name] = guess[name].add(move, alpha=reach)
        return {name: weight.expand(setting.replicas, *weight.shape[-3:]) for name, weight in guess.items()}

    def scales(self, own: Weights) -> torch.Tensor:
        if self.setting.size and self.average:
            return torch.minimum(self.setting.size * self.norms(self.average) / self.norms(own), self.clip)
        return (1 / self.norms(own)).clamp(max=1)


def gradients(weights: Weights, windows: torch.Tensor, setting: Depth) -> Weights:
    """Each replica's mean over the sequences that came its way."""
    if not windows.numel():
        return {}
    leaves = {name: weight.detach().transpose(0, 1).requires_grad_() for name, weight in weights.items()}
    compute, given = _compiled_pass() if setting.compiled else _pass, None
    for own in network.cut(leaves, setting.stages):
        if given is not None:
            route = torch.randperm(windows[..., 0].numel())
            windows, given = (each.flatten(0, 1)[route].view_as(each) for each in (windows, given))
        given = compute(own, windows, given)
    assert given is not None
    return {
        name: gradient.transpose(0, 1)
        for name, gradient in zip(leaves, torch.autograd.grad(given, list(leaves.values())), strict=True)
    }


def _pass(own: Weights, windows: torch.Tensor, given: torch.Tensor | None) -> torch.Tensor:
    forward = torch.vmap(network.forward, (1, 0, None if given is None else 0))
    output: torch.Tensor = forward(own, windows[..., :-1], given)
    if "head" in own:
        return network.loss_of(output.flatten(0, 1), windows[..., 1:]) * len(windows)
    return output


@functools.cache
def _compiled_pass() -> Callable[[Weights, torch.Tensor, torch.Tensor | None], torch.Tensor]:
    torch._dynamo.config.recompile_limit = 64
    return torch.compile(_pass, dynamic=False)


def race(tokens: Path, setting: Depth) -> dict[str, object]:
    races.prepare(setting)
    began, draws = time.monotonic(), np.random.default_rng(setting.seed)
    text, pipeline = texts.load(tokens, setting), Pipeline(setting)
    for step in range(setting.steps):
        pipeline.step(texts.windows_of(text["training"], setting.batch, setting.context, draws), setting.share(step))
    pipeline.settle(0)
    losses = texts.held_out_losses(pipeline.weights, text, setting)
    return losses | setting.changes() | {"seconds": round(time.monotonic() - began)}


if __name__ == "__main__":
    races.main(Depth, race, __doc__)
