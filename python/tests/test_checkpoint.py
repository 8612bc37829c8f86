import io

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn
from torch.optim import lr_scheduler

import swarmweave
from swarmweave.torch import Part

SCHEDULERS = {
    "np.cos": lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: np.cos(step / 10)),
    "np.float32": lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: np.float32(0.9) ** step),
    "milestones": lambda optimizer: lr_scheduler.MultiStepLR(optimizer, [2, 5]),
    "one cycle": lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=10),
    "warm-up": lambda optimizer: lr_scheduler.SequentialLR(
        optimizer, [lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingLR(optimizer, 9)], [4]
    ),
}


def new_part(scheduler="milestones"):
    model = nn.Sequential(nn.Linear(4, 8), nn.Linear(8, 1).bfloat16())
    model[0].bias.requires_grad_(False)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.05)
    return Part(model, optimizer, SCHEDULERS[scheduler](optimizer))


def train(part, steps):
    for _ in range(steps):
        for name, gradient in part.gradients().items():
            gradient.copy_(part.parameters()[name].detach().sin())
        part.optimizer.step()
        part.scheduler.step()


def saved(part):
    file = io.BytesIO()
    part.save(file)
    return file.getvalue()


@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_a_part_that_loads_a_state_goes_on_to_the_same_bytes(tmp_path, scheduler):
    first, late = new_part(scheduler), new_part(scheduler)
    train(first, 3)
    (tmp_path / "state").write_bytes(saved(first))
    late.load(str(tmp_path / "state"))
    assert saved(late) == saved(first)
    train(first, 4)
    train(late, 4)
    assert saved(late) == saved(first)


def test_a_stage_saves_its_tensors_under_their_names_in_the_whole_model():
    model = nn.ModuleDict({"embed": nn.Linear(2, 2), "head": nn.Linear(2, 2, bias=False)})
    stage = nn.Sequential(nn.ReLU(), model["head"])
    part = Part(stage, torch.optim.SGD(stage.parameters(), momentum=0.9), model=model)
    part.gradients()
    part.optimizer.step()
    tensors = safetensors.torch.load(saved(part))
    assert tensors.keys() == {"head.weight", "optimizer/head.weight/momentum_buffer"}
    assert tensors["head.weight"].equal(model["head"].weight)


def test_any_file_of_weights_loads_and_leaves_a_new_optimizer(tmp_path):
    source, part, path = new_part(), new_part(), str(tmp_path / "model.safetensors")
    weights = source.module.state_dict()
    safetensors.torch.save_file(weights | {"of.another.stage": torch.ones(1)}, path)
    part.load(path)
    assert saved(part) == saved(source)

    safetensors.torch.save_file(weights | {"0.bias": torch.ones(1)}, path)
    with pytest.raises(swarmweave.Error, match=r'"0.bias" is \[1\]'):
        part.load(path)
    torch.save(weights, path)
    with pytest.raises(swarmweave.Error, match="no safetensors file"):
        part.load(path)
