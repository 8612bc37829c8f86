import io

import pytest
import torch

import swarmweave
from swarmweave.torch import Optimizer, Part


def new_part(seed=0, dtype=torch.float32):
    model = torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.Linear(8, 1)).to(dtype)
    generator = torch.Generator().manual_seed(seed)
    for parameter in model.parameters():
        torch.nn.init.normal_(parameter, generator=generator)
    optimizer = torch.optim.AdamW(model.named_parameters(), lr=0.05)
    return Part(model, optimizer, torch.optim.lr_scheduler.MultiStepLR(optimizer, [2, 5, 9], 0.7))


def wrap(peer, **how):
    part = new_part(**how)
    return Optimizer(peer, part.module, part.optimizer, part.scheduler)


def step(optimizer, weight=1, scale=1.0):
    optimizer.zero_grad()
    model = optimizer.part.module
    (scale * model(torch.randn(3, 4, dtype=model[0].weight.dtype)).square().mean()).backward()
    return optimizer.step(weight=weight)


def saved(optimizer):
    file = io.BytesIO()
    optimizer.part.save(file)
    return file.getvalue()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_late_joiner_gets_the_weights_the_optimizer_and_the_schedule(swarm_of, together, dtype):
    swarm, ada = swarm_of(None, "ada")
    first = wrap(ada, dtype=dtype)
    while first.steps < 6:
        step(first)
    late = wrap(swarm.add_peer("ben"), seed=1, dtype=dtype)
    assert late.steps == 6
    assert saved(late) == saved(first)

    def train(optimizer):
        while optimizer.steps < 20:
            step(optimizer)

    together(train, [first, late])
    assert saved(late) == saved(first)
    assert late.param_groups[0]["lr"] == pytest.approx(0.05 * 0.7**3)
    assert "ben" in {member.name for receipt in swarm.receipts() for member in receipt.members}


def test_only_a_commit_changes_the_model(swarm_of, together, caplog):
    _, *peers = swarm_of(None, "ada", "ben")
    both = ada, ben = [wrap(peer, seed=seed) for seed, peer in enumerate(peers)]
    start = saved(ada)
    assert together(step, both, [0, 0]) == [None, None]
    assert (ada.steps, ada.next_step, saved(ada), saved(ben)) == (0, 2, start, start)

    poisoned, receipt = together(step, both, [1, 1], [torch.nan, 1])
    assert poisoned is None
    assert [member.name for member in receipt.members] == ["ben"]
    assert saved(ada) == saved(ben) != start
    assert "NaN" in caplog.text


def test_what_would_let_replicas_drift_apart_is_refused(swarm_of):
    _, ada, eve = swarm_of(None, "ada", "eve")
    optimizer = wrap(ada)
    other = torch.nn.Sequential(torch.nn.Linear(8, 4))
    with pytest.raises(swarmweave.WrongRecipe, match=r'"0.weight" \[4 8\] in place of "0.weight" \[8 4\]'):
        Optimizer(eve, other, torch.optim.SGD(other.parameters()))
    assert step(optimizer)
    optimizer.param_groups[0]["lr"] /= 2
    with pytest.raises(swarmweave.Error, match="pass a scheduler"):
        step(optimizer)


def test_peers_that_draw_the_same_samples_are_warned(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben")
    with pytest.warns(UserWarning, match="its own samples"):
        together(Optimizer.step, [wrap(peer) for peer in peers])
