"""The organiser's first weights are taken whole, or refused."""

import pytest
import safetensors.torch
import torch
from torch import nn

import swarmweave
from swarmweave import daemon
from swarmweave.client import Patience
from swarmweave.torch import Optimizer, Part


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


def test_first_weights_that_are_not_the_organisers_are_refused_until_their_author_is_revoked(swarm_of, tmp_path):
    safetensors.torch.save_model(trained := Tied(), tmp_path / "model.safetensors")
    swarm, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    bear = Patience.bear

    def give_up(patience, error):
        if "not the organiser's" in str(error):
            raise error
        bear(patience, error)

    for peer, load in (mallory, lambda *_: None), (ada, Part.load):  # mallory offers the weights that she has
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Patience, "bear", give_up)
            patch.setattr(Part, "load", load)
            with pytest.raises(swarmweave.Unavailable, match="mallory has made the first weights"):
                Optimizer(peer, model := Tied(), torch.optim.SGD(model.parameters()))
    daemon.run("revoke", "mallory", dir=swarm._folder(0))
    Optimizer(ada, model := Tied(), torch.optim.SGD(model.parameters()))
    torch.testing.assert_close(model.state_dict(), trained.state_dict())


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
def test_the_organisers_weights_pass_their_check_in_a_model_of_another_type(swarm_of, tmp_path, dtype):
    edges = torch.tensor([0.0, -0.0, torch.inf, -torch.inf, 65520, 65519, 2**-25, 3 * 2**-25, 1 + 2**-8, 3.4e38])
    values = torch.cat([edges, torch.randn(100_000) * torch.logspace(-12, 6, 100_000)])
    tables = {f"from_{i}": values.to(own) for i, own in enumerate([torch.float32, torch.bfloat16, torch.float16])}
    model = nn.Linear(2, 2)
    safetensors.torch.save_file(model.state_dict() | tables, tmp_path / "model.safetensors")
    for name in tables:
        model.register_parameter(name, nn.Parameter(torch.zeros(len(values), dtype=dtype), requires_grad=False))
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    Optimizer(ada, model, torch.optim.SGD([model.weight, model.bias]))
    assert all(torch.equal(model.get_parameter(name), table.to(dtype)) for name, table in tables.items())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-first-optimizer-state-is-believed.md")
def test_a_run_begins_with_no_optimizer_state_that_the_organiser_did_not_give(swarm_of, tmp_path):
    safetensors.torch.save_model(Tied(), tmp_path / "model.safetensors")
    _, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    load = Part.load

    def load_and_forge(part, path):
        load(part, path)
        part.optimizer.state[part.module.block.bias]["momentum_buffer"] = torch.full([4], 1e6)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Part, "load", load_and_forge)
        Optimizer(mallory, model := Tied(), torch.optim.SGD(model.parameters(), momentum=0.9))
    Optimizer(ada, model := Tied(), sgd := torch.optim.SGD(model.parameters(), momentum=0.9))
    assert not sgd.state
