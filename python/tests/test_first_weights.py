"""The organiser's first weights are taken whole, or refused."""

import pytest
import safetensors.torch
import torch
from torch import nn

import swarmweave
from swarmweave.torch import Optimizer


class Tied(nn.Module):
    """A head that is tied to the embedding, and a causal mask, as in many a small GPT."""

    def __init__(self):
        super().__init__()
        self.tokens, self.block, self.head = nn.Embedding(16, 4), nn.Linear(4, 4), nn.Linear(4, 16, bias=False)
        self.head.weight = self.tokens.weight
        self.places = nn.Parameter(torch.randn(8, 4), requires_grad=False)
        self.register_buffer("mask", torch.ones(64, 64).tril())


def test_first_weights_may_have_a_tied_weight_under_any_of_its_names(swarm_of, tmp_path):
    safetensors.torch.save_model(trained := Tied(), tmp_path / "model.safetensors")  # it keeps head.weight
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    Optimizer(ada, model := Tied(), torch.optim.SGD(model.parameters()))
    torch.testing.assert_close(model.state_dict(), trained.state_dict())


def test_first_weights_must_be_whole_in_spite_of_a_buffer_and_a_frozen_table(swarm_of, tmp_path):
    weights = {name: tensor.clone() for name, tensor in Tied().state_dict().items() if name != "block.bias"}
    safetensors.torch.save_file(weights, tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    with pytest.raises(swarmweave.WrongRecipe, match=r'the file has no "block\.bias"'):
        Optimizer(ada, model := Tied(), torch.optim.SGD(model.parameters()))
