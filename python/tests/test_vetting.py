"""An optimizer that would split the replicas is declined by what it does, wherever it keeps its state."""

import io
import itertools
import threading

import pytest
import torch
import transformers
from torch import nn
from torch.optim.lr_scheduler import LambdaLR, LRScheduler, OneCycleLR

import swarmweave
from swarmweave.torch import Part, recipe


def new_model(dtype=torch.float32):
    return nn.Sequential(nn.Linear(16, 48), nn.Linear(48, 16), nn.Linear(16, 16)).to(dtype)


def by_rule(rule):
    """Makes an optimizer that takes `rule(optimizer, weight, state)` times its rate from each weight."""

    class Own(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self):
            for group in self.param_groups:
                for weight in group["params"]:
                    weight -= group["lr"] * rule(self, weight, self.state[weight]).to(weight)

    return lambda model: [Own(model.parameters(), {"lr": 1e-3})]


def momentum(place, key, weight):
    place[key] = 0.9 * place.get(key, 0) + weight.grad
    return place[key]


class Outer(torch.optim.Optimizer):
    def __init__(self, inner, shares):
        super().__init__(inner.param_groups, {})
        self.inner, self.shares = inner, shares
        self.state = inner.state if "at first" in shares else self.state

    def step(self):
        for name in {"state", "param_groups"} & {*self.shares}:
            setattr(self.inner, name, getattr(self, name))
        self.inner.step()


def outer(*shares, kind=torch.optim.AdamW):
    return lambda model: [Outer(kind(model.parameters()), shares)]


def in_a_closure(model):
    moments = {}
    return by_rule(lambda _, weight, __: momentum(moments, weight, weight))(model)


def with_an_optimizer_in_a_closure(model):
    class Own(torch.optim.SGD):
        def step(self):
            inner.step()

    inner = torch.optim.AdamW(model.parameters())
    return [Own(model.parameters())]


def with_a_step_that_is_replaced(model):
    optimizer, inner = torch.optim.SGD(model.parameters()), torch.optim.AdamW(model.parameters())
    optimizer.step = inner.step
    return [optimizer]


def late_count(optimizer, weight, _):
    optimizer.count = getattr(optimizer, "count", 0) + 1
    return weight.grad / (1 + (optimizer.count > 600))


def uncopyable(make):
    def with_lock(model):
        (steppers := make(model))[-1].lock = threading.Lock()
        return steppers

    return with_lock


def warming_up(make):
    return lambda model: [optimizer := make(model)[0], LambdaLR(optimizer, lambda step: max(0, step - 100) / 100)]


class Forgetful(LRScheduler):
    count = 0

    def get_lr(self):
        self.count += 1
        return [rate / (1 + (self.count > 200)) for rate in self.base_lrs]

    def state_dict(self):
        return {"last_epoch": self.last_epoch}


def scheduled(schedule):
    return lambda model: [optimizer := torch.optim.AdamW(model.parameters()), schedule(optimizer)]


class Hasty(Forgetful):
    def get_lr(self):
        self.count += 10
        return super().get_lr()


def late_lambda(optimizer):
    calls = itertools.count()
    return LambdaLR(optimizer, lambda _: 1 / (1 + (next(calls) > 700)))


def counting_lambda(optimizer):
    calls = itertools.count(1)
    return LambdaLR(optimizer, lambda _: 1 / next(calls))


in_an_attribute = by_rule(lambda optimizer, w, _: momentum(vars(optimizer).setdefault("moments", {}), w, w))
in_the_state = by_rule(lambda _, weight, state: momentum(state, "moment", weight))
HIDING = {
    "an attribute": in_an_attribute,
    "a closure": in_a_closure,
    "an inner optimizer": outer("param_groups"),
    "one whose state a load unties": outer("at first", "param_groups"),
    "one whose groups a load unties": outer("state"),
    "one in a closure": with_an_optimizer_in_a_closure,
    "a replaced step": with_a_step_that_is_replaced,
    "a count that matters late": by_rule(late_count),
    "a class that cannot be copied": uncopyable(in_an_attribute),
    "a warm-up": warming_up(in_an_attribute),
    "one of several": lambda model: [[torch.optim.AdamW(model[0].parameters()), *in_an_attribute(model[1:])]],
    "a scheduler": scheduled(Forgetful),
    "a scheduler's closure": scheduled(counting_lambda),
    "one that matters late": scheduled(late_lambda),
    "a scheduler that cannot be copied": uncopyable(scheduled(Hasty)),
}


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("place", HIDING)
def test_a_state_that_no_load_brings_back_is_declined(place, dtype):
    model = new_model(dtype)
    with pytest.raises(swarmweave.Error, match="came out otherwise after a save and a load"):
        recipe.describe(Part(model, *HIDING[place](model)), 0)


def rotated(_, weight, state):
    gradient = weight.grad.view(len(weight), -1).float()
    state["spread"] = 0.95 * state.get("spread", 0) + gradient @ gradient.T
    basis = torch.linalg.eigh(state["spread"])[1]
    return (basis @ (basis.T @ gradient).sign()).view_as(weight)


def chaotic(_, weight, state):
    state["orbit"] = (3 * state.get("orbit", 0) + weight.grad).sin()
    return state["orbit"]


def by_a_difference_of_norms(optimizer, weight, state):
    """The rate is an estimate of the curvature, which only gradients of unlike sizes bring into play."""
    (group,) = optimizer.param_groups
    if weight is group["params"][0]:
        now = torch.stack([torch.stack([each.norm(), each.grad.norm()]) for each in group["params"]]).norm(dim=0)
        moved, changed = (now - state.get("norms", now)).tolist()
        limit = moved / changed + 1e-5 if moved > 0 and changed > 0 else 1
        state["norms"], group["lr"] = now, min(group["lr"] * 1.01, limit)
    return weight.grad


AMPLIFYING = {
    "a rate from a difference of norms": by_rule(by_a_difference_of_norms),
    "eigenvectors": by_rule(rotated),
    "chaos": by_rule(chaotic),
    "unseeded noise": by_rule(lambda _, weight, __: weight.grad + torch.randn_like(weight)),
    "eigenvectors, and no copy": uncopyable(by_rule(rotated)),
}


@pytest.mark.parametrize("cause", AMPLIFYING)
def test_so_is_an_update_that_amplifies_rounding(cause):
    model = new_model()
    with pytest.raises(swarmweave.Error, match="amplifies rounding"):
        recipe.describe(Part(model, *AMPLIFYING[cause](model)), 0)


def tallying(optimizer, weight, _):
    optimizer.tally = getattr(optimizer, "tally", 0) + 1
    return weight.grad


def around_muon(model):
    matrices, rest = ([w for w in model.parameters() if w.dim() == dimensions] for dimensions in (2, 1))
    return [[Outer(torch.optim.Muon(matrices), ("state", "param_groups")), torch.optim.AdamW(rest)]]


SOUND = {
    "momentum": in_the_state,
    "signs": by_rule(lambda _, weight, state: momentum(state, "moment", weight).sign()),
    "a count that nothing reads": by_rule(tallying),
    "an inner optimizer that shares all": outer("state", "param_groups"),
    "one that computes in bfloat16": around_muon,
    "no copy": warming_up(uncopyable(in_the_state)),
    "no rate": lambda model: [transformers.Adafactor(model.parameters())],
    "a short schedule": scheduled(lambda optimizer: OneCycleLR(optimizer, 0.1, total_steps=10)),
}


def saved(part):
    part.save(file := io.BytesIO())
    return file.getvalue()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("kind", SOUND)
def test_a_sound_one_is_accepted_and_left_as_it_was(kind, dtype):
    model = new_model(dtype)
    before, draws = saved(part := Part(model, *SOUND[kind](model))), torch.get_rng_state()
    recipe.describe(part, 0)
    assert saved(part) == before
    assert torch.get_rng_state().equal(draws)
    assert all(weight.grad is None for weight in model.parameters())


def test_a_factor_is_refused_if_no_copy_can_show_that_it_counts():
    model = new_model()
    part = Part(model, *uncopyable(in_the_state)(model))
    part.gradients()
    part.update()
    with pytest.raises(swarmweave.Error, match="nothing shows that the factor would reach"):
        part.update(0.5)


def test_but_it_reaches_one_that_needs_all_its_tensors_and_reads_no_rate():
    class Whole(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self):
            one, other = self.param_groups[0]["params"]
            for weight in (one, other):
                weight -= weight.grad

    model = nn.ParameterList([torch.zeros(2), torch.zeros(2)])
    for weight in model:
        weight.grad = torch.ones(2)
    Part(model, Whole(model.parameters(), {"lr": 0.1})).update(0.25)
    assert torch.cat([*model]).tolist() == [-0.25] * 4
