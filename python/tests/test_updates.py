"""An update is the same on every honest machine. What cannot be is declined before it is the run's recipe."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.overrides import TorchFunctionMode

import swarmweave
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, activation_bytes
from swarmweave.torch.seal import Seal, fingerprint


def in_eight_lanes(tensor):
    """As a CPU with torch 2.11 sums a norm."""
    squares = tensor.detach().numpy().reshape(-1, 8) ** 2
    return torch.tensor(np.sqrt(np.cumsum(squares, axis=0, dtype=np.float32)[-1].sum()))


class Norms(TorchFunctionMode):
    """Computes float32 norms in the given way, whichever torch is installed."""

    def __init__(self, norm):
        self.norm = norm

    def __torch_function__(self, func, types, args=(), kwargs=None):
        if func in (torch._foreach_norm, torch.linalg.vector_norm) and not (kwargs or {}).get("dtype"):
            tensors = args[0] if func is torch._foreach_norm else [args[0]]
            if all(t.dtype == torch.float32 and t.numel() % 8 == 0 for t in tensors):
                return [self.norm(t) for t in tensors] if func is torch._foreach_norm else self.norm(args[0])
        return func(*args, **(kwargs or {}))


@pytest.mark.parametrize("in_a_hook", [False, True])
def test_replicas_clip_alike_however_their_devices_sum_a_norm(in_a_hook):
    def sketch(norm):
        torch.manual_seed(0)
        part = Part(model := nn.Linear(1024, 4096, bias=False), torch.optim.SGD(model.parameters(), momentum=0.9))
        model.weight.grad = torch.randn_like(model.weight) / 100
        if in_a_hook:
            part.optimizer.register_step_pre_hook(lambda *_: nn.utils.clip_grad_norm_(model.parameters(), 1) and None)
        else:
            part.max_grad_norm = 1.0
        with Norms(norm):
            part.update()
        return Seal(part).sketch

    for one, other in zip(sketch(in_eight_lanes), sketch(lambda tensor: tensor.double().norm().float()), strict=True):
        apart = np.linalg.norm(np.subtract(one["values"], other["values"])) / np.linalg.norm(other["values"])
        assert apart <= one["tolerance"] / 8, one["name"]


def test_the_callers_autocast_does_not_reach_into_an_update():
    def digest(mixed):
        torch.manual_seed(0)
        part = Part(model := nn.Linear(8, 8), torch.optim.Adafactor(model.parameters()))
        model(torch.randn(3, 8)).square().sum().backward()
        with torch.autocast("cpu", torch.bfloat16, enabled=mixed):
            part.update()
        return part.digest()

    assert digest(True) == digest(False)


def test_a_skipped_update_is_refused_though_it_is_smaller_than_rounding(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "eve")

    def wrap(peer):
        model, updates = nn.Linear(4, 4).bfloat16(), []
        inner = torch.optim.SGD(model.parameters(), lr=0.003, fused=peer is peers[0])
        warm_up = torch.optim.lr_scheduler.LambdaLR(inner, lambda step: min(step, 1))  # the first changes nothing

        def mishap(*_):
            updates.append(True)
            if peer is peers[2] and len(updates) == 3:
                inner.zero_grad()

        inner.register_step_pre_hook(mishap)
        return Optimizer(peer, model, inner, warm_up)

    def train(optimizer):
        while optimizer.steps < 6:
            optimizer.zero_grad()
            optimizer.part.module(torch.randn(3, 4).bfloat16()).square().mean().backward()
            optimizer.step()

    together(train, together(wrap, peers))
    assert [(r.step, d.name) for r in swarm.receipts() for d in r.dropped if d.reason == "diverged"] == [(4, "eve")]


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32, torch.float64])
def test_the_seal_sees_values_that_change_places_or_signs(dtype):
    values = torch.randn(64, 64, generator=torch.Generator().manual_seed(0)).to(dtype)
    swapped = values.clone()
    swapped[0, [0, 8]] = values[0, [8, 0]]
    changed = [values, swapped, values[[1, 0, *range(2, 64)]], -values]
    assert len({fingerprint([tensor]) for tensor in changed}) == len(changed)


class Remembers(torch.optim.SGD):
    """It keeps something more in its state, from its first step on."""

    def __init__(self, parameters, make):
        super().__init__(parameters)
        self.make = make

    def step(self):
        super().step()
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter].setdefault("kept", self.make())


def test_what_would_train_wrongly_or_fail_later_is_declined_before_it_is_the_recipe(swarm_of):
    _, ada = swarm_of(None, "ada")
    for reason, model in {
        "complex": nn.Linear(4, 4, dtype=torch.cfloat),
        "sparse": nn.Embedding(4, 4, sparse=True),
    }.items():
        with pytest.raises(swarmweave.Error, match=reason):
            Optimizer(ada, model, torch.optim.SGD(model.parameters()))
    model = nn.Linear(4, 4)
    with pytest.raises(swarmweave.Error, match="only the inner optimizer has bias"):
        DiLoCo(ada, model, torch.optim.SGD(model.parameters()), torch.optim.SGD([model.weight]), local_steps=2)
    assert ada.check_recipe().missing == [0]


def test_an_optimizer_whose_step_makes_a_state_that_cannot_be_saved_is_declined(swarm_of):
    _, ada = swarm_of(None, "ada")
    model = nn.Linear(4, 4)
    weight = model.weight.detach().clone()
    with pytest.raises(swarmweave.Error, match=r"cannot save .*kept"):
        Optimizer(ada, model, Remembers(model.parameters(), object))
    assert ada.check_recipe().missing == [0]
    optimizer = Optimizer(ada, model, Remembers(model.parameters(), str))
    assert model.weight.equal(weight)
    assert not optimizer.state


def tied_model():
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    model[1].weight = model[0].weight
    return model


@pytest.mark.parametrize("built_once", [None, tied_model()])
def test_a_cut_by_hand_that_unties_a_weight_is_refused_without_the_whole_model_too(swarm_of, built_once):
    swarm, *_ = swarm_of(None, stages=2, microbatches=2, activation_bytes=activation_bytes(torch.empty(2, 4)))

    def build(stage):
        module = (built_once or tied_model())[stage]
        return Part(module, torch.optim.SGD(module.parameters()))

    with pytest.raises(swarmweave.Error, match="are one weight"):
        Stage(ada := swarm.add_peer("ada", timeout_s=30), build, None, None)
    assert ada.check_recipe().missing == [0, 1]
