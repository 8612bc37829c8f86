"""A hook may change an update only by what a state saves, wherever else it might keep its moments and counts."""

import functools
import itertools
import types

import numpy as np
import pytest
import torch
from torch import nn

import swarmweave
from swarmweave.torch import Optimizer, Part, twice
from swarmweave.torch.seal import Seal

STEPS = 12
SHARED = {}


def in_place(weight):
    moment = torch.zeros_like(weight)
    return lambda *_: weight.sub_(moment.data.mul_(0.9).add_(weight, alpha=0.01))


def rebound(weight):
    moment = 0

    def hook(*_):
        nonlocal moment
        moment = 0.9 * moment + 0.01 * weight
        weight.sub_(moment)

    return hook


def in_a_table(table, weight, *_):
    weight.sub_(table.setdefault("moment", torch.zeros_like(weight)).lerp_(weight, 0.01))


def in_a_global(weight):
    SHARED.clear()
    return lambda *_: in_a_table(SHARED, weight)


def on_the_optimizer(weight):
    def hook(optimizer, *_):
        optimizer.moment = 0.9 * getattr(optimizer, "moment", 0) + 0.01 * weight
        weight.sub_(optimizer.moment)

    return hook


class SlowWeights:
    def __init__(self, weight):
        self.weight, self.slow = weight, weight.clone()

    def __call__(self, optimizer, *_):
        if optimizer.state_dict()["state"][0]["step"] % 5 == 0:
            self.pull()

    def pull(self):
        self.weight.copy_(self.slow.lerp_(self.weight, 0.5))


def late_count(weight):
    own = types.SimpleNamespace(count=0)

    def hook(*_):
        own.count += 1
        weight.mul_(0.9 if own.count > 8 else 1)

    return hook


def period(weight):
    counts = itertools.count(1)
    return lambda *_: weight.mul_(0.9 if next(counts) % 4 == 0 else 1)


def through_a_number(weight):
    size = np.ones(1)

    def hook(*_):
        size[0] = 0.5 * size[0] + 0.01 * weight.abs().max().item()
        weight.clamp_(-size[0], size[0])

    return hook


def by_its_log(weight):
    log = []
    return lambda *_: log.append(1) or weight.mul_(1 - 0.01 * len(log))


CARRYING = {
    "in place": in_place,
    "rebound": rebound,
    "a partial": lambda weight: functools.partial(in_a_table, {}, weight),
    "decorated": lambda weight: torch.no_grad()(rebound(weight)),
    "a global": in_a_global,
    "on the optimizer": on_the_optimizer,
    "slow weights": SlowWeights,
    "a late count": late_count,
    "a period": period,
    "an array": through_a_number,
    "a log": by_its_log,
}


def in_the_state(weight):
    def hook(optimizer, *_):
        (group,) = optimizer.param_groups
        group["count"] = group.get("count", 0) + 1
        if group["count"] % 3:
            in_a_table(optimizer.state[group["params"][0]], weight)

    return hook


def with_scratch(weight):
    scratch = torch.ones_like(weight)
    return lambda *_: weight.sub_(scratch.copy_(weight).mul_(0.01))


def with_a_cache(weight):
    cache = {}
    return lambda *_: weight.mul_(cache.setdefault("mask", torch.ones_like(weight).tril()))


def with_a_log(weight):
    log, average = [], weight.clone()
    return lambda *_: log.append(average.lerp_(weight.clamp_(-0.1, 0.1), 0.5).sum().item())


def build(make):
    torch.manual_seed(0)
    optimizer = torch.optim.AdamW((model := nn.Linear(4, 4, bias=False)).parameters())
    optimizer.register_step_post_hook(make(model.weight.detach()))
    return model, optimizer


def train(model, step, steps=range(STEPS)):
    for number in steps:
        model.weight.grad = torch.randn(4, 4, generator=torch.Generator().manual_seed(number))
        step()
    return model.weight


def update_twice(part):
    part.update(by=(update := twice.Twice(part, Seal(part).buckets)))
    assert update.agrees_with(Seal(part).buckets)


@pytest.mark.parametrize("place", CARRYING)
def test_a_hook_that_carries_what_no_state_saves_is_refused(place):
    part = Part(*build(CARRYING[place]))
    with pytest.raises(swarmweave.Error, match="no state saves"):
        train(part.module, lambda: update_twice(part))


@pytest.mark.parametrize("make", [in_the_state, with_scratch, with_a_cache, with_a_log])
def test_any_other_gives_the_weights_of_one_process(make):
    part, (model, optimizer) = Part(*build(make)), build(make)
    assert train(part.module, lambda: update_twice(part)).equal(train(model, optimizer.step))


def test_a_hook_that_draws_from_a_generator_is_refused(swarm_of):
    def decaying(weight):
        shares = (1 - 1 / number for number in itertools.count(2))
        return lambda *_: weight.mul_(next(shares))

    model, optimizer = build(decaying)
    with pytest.raises(swarmweave.Error, match="no state saves"):
        train(model, Optimizer(swarm_of(None, "ada")[1], model, optimizer).step)


def test_the_mended_script_goes_on_with_every_step(swarm_of):
    def mended(weight):
        return lambda optimizer, *_: in_a_table(next(iter(optimizer.state.values())), weight)

    _, ada = swarm_of(None, "ada")
    model, optimizer = build(in_a_global)
    with pytest.raises(swarmweave.Error, match="no state saves"):
        train(model, Optimizer(ada, model, optimizer).step)
    model, optimizer = build(mended)
    wrapped = Optimizer(ada, model, optimizer)
    assert wrapped.steps == 2
    train(model, wrapped.step)
    restarted, optimizer = build(mended)
    assert Optimizer(ada, restarted, optimizer).steps == 2 + STEPS
    assert restarted.weight.equal(model.weight)
