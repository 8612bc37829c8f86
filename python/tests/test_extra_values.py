"""Marks of use, a global batch's figures and running statistics come back right at one bit a value."""

import copy

import pytest
import torch
from test_seal import saved_by, spread_out
from torch import nn

from swarmweave.messages import Run
from swarmweave.torch import Optimizer, Part, usage


def new_model():
    layers = nn.ModuleList(nn.Linear(32, 32) for _ in range(40))
    frozen = nn.BatchNorm1d(32).requires_grad_(False).eval()
    return nn.ModuleDict({"frozen": frozen, "trained": nn.BatchNorm1d(32, momentum=1), "layers": layers})


@pytest.mark.parametrize("is_spread", [False, True], ids=["a new run", "one that 0.3.0 began"])
def test_a_run_at_one_bit_keeps_its_extra_values(swarm_of, together, monkeypatch, is_spread):
    swarm, *peers = swarm_of(None, "ada", "ben", target="1ms")
    if is_spread:
        monkeypatch.setattr(usage, "fit_to_run", lambda part, *_: spread_out(part, spare_blocks=0))
    first = new_model()

    def wrap(peer):
        model = copy.deepcopy(first)
        trained = [weight for weight in model.parameters() if weight.requires_grad]
        return Optimizer(peer, model, torch.optim.SGD(trained, 0.01, weight_decay=1), global_batch=2048)

    def train(optimizer):
        model, figures = optimizer.part.module, []
        while optimizer.steps < 8:
            optimizer.zero_grad()
            inputs = model["trained"](2 + model["frozen"](torch.randn(512, 32)))
            (loss := sum(layer(inputs).square().mean() for layer in model["layers"][::2])).backward()
            if optimizer.step(weight=512, loss=loss):
                figures.append(optimizer.part.figures)
        return figures

    optimizers = together(wrap, peers)
    assert all(speed > 0 and 0 <= span_s < 600 for figures in together(train, optimizers) for speed, span_s in figures)
    assert min(member.bits for receipt in swarm.receipts() for member in receipt.members if member.weight) == 1
    saved = saved_by(optimizers[0])
    for name, was in first.state_dict().items():
        is_unused = name.startswith("frozen") or (name.startswith("layers") and int(name.split(".")[1]) % 2)
        assert saved[name].equal(was) == bool(is_unused), name
    torch.testing.assert_close(saved["trained.running_mean"], torch.full([32], 2.0), rtol=0, atol=0.4)
    torch.testing.assert_close(saved["trained.running_var"], torch.ones(32), rtol=0, atol=0.4)


@pytest.mark.parametrize(("weights", "extra_values"), [(127, 127), (128, 129), (129, 129)])
def test_a_new_run_has_a_value_for_each_mark_but_never_whole_blocks(weights, extra_values):
    model = nn.ParameterList(torch.ones(1) for _ in range(weights))
    part = Part(model, torch.optim.SGD(model.parameters()))
    assert usage.extra_values(part) == usage.to_average(part)[""].numel() == extra_values


@pytest.mark.parametrize(("protocol", "extra_values"), [(0, 128 * 68), (10, 128 * 68), (11, 13)])
def test_a_first_recipe_is_packed_only_if_the_run_codes_none_of_it(protocol, extra_values):
    part = Part(model := nn.BatchNorm1d(4), torch.optim.SGD(model.parameters()))
    usage.fit_to_run(part, Run(stages=1, values=0, extra_values=[0], protocol=protocol), 0, spare_figures=2)
    assert usage.extra_values(part) == extra_values
