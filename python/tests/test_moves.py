"""A saved state says how far its last update moved each tensor, and which tensors no update moves."""

import json

import pytest
import torch
from safetensors import safe_open
from torch import nn

from swarmweave.torch import Part, checkpoint


def saved(part, path):
    with path.open("wb") as file:
        file.writelines(part.to_save().pieces())
    with safe_open(path, framework="pt") as file:
        names = file.keys()
        return {name: file.get_tensor(name).clone() for name in names}, json.loads(
            file.metadata()[checkpoint.AGREEMENT]
        )


def test_a_state_has_what_a_comparison_needs(tmp_path):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(256, 256).requires_grad_(False), nn.BatchNorm1d(256), nn.Linear(256, 512))
    part = Part(model, torch.optim.AdamW(model.parameters()))
    states = []
    for name in "before", "after":
        model(torch.randn(8, 256)).square().mean().backward()
        part.update(to_save=True)
        states.append(saved(part, tmp_path / name))
    (before, _), (after, notes) = states
    assert "coarse" not in notes
    assert notes["frozen"].keys() == {"0.weight", "0.bias"}
    assert notes["statistics"].keys() == {"1.running_mean", "1.running_var", "1.num_batches_tracked"}
    rest = after.keys() - notes["frozen"].keys() - notes["statistics"].keys()
    true = {name: (after[name] - before[name]).square().mean().sqrt().item() for name in rest}
    assert notes["moves"] == pytest.approx(true, rel=0.25, abs=0)

    part.load(str(tmp_path / "before"))
    assert saved(part, tmp_path / "loaded")[1]["moves"] == {}  # its author could have claimed any


def test_the_weights_of_an_update_in_16_bits_are_marked(tmp_path):
    model = nn.Linear(8, 8, bias=False)
    part = Part(model, torch.optim.Muon(model.parameters()))
    model(torch.eye(8)).square().mean().backward()
    part.update()
    assert saved(part, tmp_path / "state")[1]["coarse"] == {"weight": True}
