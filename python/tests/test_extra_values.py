"""Marks of use, a global batch's figures and running statistics come back right at one bit a value."""

import pytest
import torch
from torch import nn

from swarmweave.messages import Run
from swarmweave.torch import Part, usage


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
