"""A mishap inside one update reaches no gradient, though no other replica could show it."""

import copy
import itertools

import pytest
import torch
from torch import nn

from swarmweave import Peer
from swarmweave.torch import DiLoCo, Optimizer, Part, twice
from swarmweave.torch.seal import Seal

STEPS = 4


class Coupled(torch.optim.Optimizer):
    """Each tensor's step depends on all the others, and on a count that is in no tensor."""

    def __init__(self, weights):
        super().__init__(weights, {"lr": 0.1, "count": 0})

    @torch.no_grad()
    def step(self):
        (group,) = self.param_groups
        group["count"] += 1
        size = sum(weight.grad.norm() for weight in group["params"]) * group["count"]
        for weight in group["params"]:
            weight.sub_(weight.grad / size, alpha=group["lr"])


def hooked(weights):
    (sgd := torch.optim.SGD(weights, lr=0.1)).register_step_post_hook(lambda *_: weights[0].data.mul_(0.9))
    return sgd


KINDS = {
    "adamw": torch.optim.AdamW,
    "fused": lambda weights: torch.optim.AdamW(weights, fused=True),
    "nesterov": lambda weights: torch.optim.SGD(weights, lr=0.1, momentum=0.9, nesterov=True, foreach=True),
    "muon": lambda weights: torch.optim.Muon(weights),
    "coupled": Coupled,
    "hooked": hooked,
}


def build(kind):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 8, bias=False), nn.Linear(8, 8, bias=False))
    optimizer = KINDS[kind](list(model.parameters()))
    return model, optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)


def train(model, step):
    """Returns the weights on which each gradient was computed."""
    seen = []
    for _ in range(STEPS):
        seen.append(copy.deepcopy(model.state_dict()))
        model.zero_grad()
        model(torch.ones(2, 4)).square().sum().backward()
        step()
    return seen


def flip(tensor):
    tensor.data.view(torch.int32)[0, 0] ^= 1 << 6


def plant(monkeypatch, owner, method, call, mishap):
    """Has the mishap follow that call of the method, and no other."""
    real, calls = getattr(owner, method), itertools.count(1)

    def faulty(*args, **kwargs):
        real(*args, **kwargs)
        if next(calls) == call:
            mishap()

    monkeypatch.setattr(owner, method, faulty)


@pytest.fixture
def check(swarm_of, monkeypatch, caplog):
    monkeypatch.setattr(twice, "BUCKET_VALUES", 32)

    def run(kind, owner, method, call, mishap):
        alone = Part(*build(kind))
        alone.max_grad_norm = 0.5
        want = train(alone.module, alone.update)
        wrapped = Optimizer(swarm_of(None, "ada")[1], *build(kind), max_grad_norm=0.5)
        plant(monkeypatch, owner, method, call, lambda: (mishap(wrapped.part), planted.append(call)))
        torch.testing.assert_close(train(wrapped.part.module, wrapped.step), want, rtol=0, atol=0)
        assert planted == [call]
        return caplog.text.count("differently the second time")

    planted = []
    return run


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("call", [5, 6])
def test_a_flipped_bit_in_either_making_of_an_update_reaches_no_gradient(check, kind, call):
    reloads = check(kind, Part, "step_optimizer", call, lambda part: flip(part.module[0].weight))
    assert reloads == ((kind, call) != ("coupled", 5))  # there a third making bears the second out


@pytest.mark.parametrize(("call", "layer"), [(5, 1), (8, 0)], ids=["before its turn", "after it"])
def test_nor_does_one_in_the_moments_of_another_bucket(check, call, layer):
    def mishap(part):
        flip(part.optimizer.state[part.module[layer].weight]["exp_avg"])

    assert check("adamw", Part, "step_optimizer", call, mishap) == 1


def test_nor_one_in_the_average_as_it_was_copied(check):
    check("nesterov", Peer, "unpack", 2, lambda part: part.module[0].weight.grad[0].mul_(1.01))


def test_nor_one_in_the_schedule(check):
    assert check("adamw", Part, "step_scheduler", 2, lambda part: part.optimizer.param_groups[0].update(lr=1e-4)) == 1


def test_nor_one_in_an_outer_step(swarm_of, monkeypatch, caplog):
    def run(call):
        model, inner, _ = build("adamw")
        outer = KINDS["nesterov"](model.parameters())
        plant(monkeypatch, torch.optim.SGD, "step", call, lambda: flip(model[0].weight))
        return train(model, DiLoCo(swarm_of(None, "ada")[1], model, inner, outer, local_steps=2).step)

    torch.testing.assert_close(run(call=0), run(call=2), rtol=0, atol=0)
    assert "differently the second time" in caplog.text


def test_a_hook_that_only_watches_is_called_once_for_each_update(swarm_of):
    model, optimizer, _ = build("adamw")
    seen = []
    optimizer.register_step_post_hook(lambda *_: seen.append(int(optimizer.state[model[0].weight]["step"])))
    train(model, Optimizer(swarm_of(None, "ada")[1], model, optimizer).step)
    assert seen == [1, 2, 3, 4]


def test_a_moving_average_beside_a_clamp_moves_once_for_each_update():
    def run(wrap):
        model, optimizer, _ = build("hooked")
        averaged = torch.optim.swa_utils.AveragedModel(model, avg_fn=torch.optim.swa_utils.get_ema_avg_fn(0.5))
        optimizer.register_step_post_hook(lambda *_: averaged.update_parameters(model))
        train(model, wrap(model, optimizer).step)
        return averaged.state_dict()

    class Locally:
        def __init__(self, *stepped):
            self.part = Part(*stepped)

        def step(self):
            self.part.update(by=twice.Twice(self.part, Seal(self.part).buckets))

    torch.testing.assert_close(run(Locally), run(lambda _, optimizer: optimizer), rtol=0, atol=0)


@pytest.mark.parametrize(("generator", "reloads"), [(None, 0), (torch.Generator(), 3)], ids=["torch's", "hidden"])
def test_random_rounding_is_repeated_or_else_borne(swarm_of, caplog, generator, reloads):
    model, optimizer, _ = build("adamw")
    optimizer.register_step_post_hook(lambda *_: model[0].weight.data.add_(torch.rand(4, generator=generator) / 1e6))
    train(model, (wrapped := Optimizer(swarm_of(None, "ada")[1], model, optimizer)).step)
    assert (wrapped.steps, caplog.text.count("differently the second time")) == (STEPS, reloads)


def test_buckets_of_unlike_sizes_and_types_share_one_scratch(monkeypatch):
    monkeypatch.setattr(twice, "BUCKET_VALUES", 1_500_000)
    kinds = [(601, 1001, torch.bfloat16), (700, 701, torch.float64), (1200, 1200, torch.float32), (3, 5, torch.float32)]
    model = nn.ParameterList(torch.randn(rows, columns, dtype=dtype) for rows, columns, dtype in kinds)
    part, plain = (Part(each, torch.optim.AdamW(each.parameters())) for each in (model, copy.deepcopy(model)))
    seal = Seal(part)
    for _ in range(2):
        for weight, other in zip(model, plain.module, strict=True):
            weight.grad = torch.randn_like(weight)
            other.grad = weight.grad.clone()
        update = twice.Twice(part, seal.buckets)
        with seal.updating():
            part.update(by=update)
        plain.update()
        assert update.agrees_with(seal.buckets)
    assert all(map(torch.equal, model, plain.module))
