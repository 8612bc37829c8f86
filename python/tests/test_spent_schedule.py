import copy

import pytest
import safetensors.torch
import torch

import swarmweave
from swarmweave.torch import Optimizer


def with_schedule(model, rate):
    inner = torch.optim.SGD(model.parameters(), copy.copy(rate), momentum=0.5)
    return inner, torch.optim.lr_scheduler.OneCycleLR(inner, 0.1, total_steps=4)


def step(model, optimizer):
    optimizer.zero_grad()
    model(torch.ones(3, 4)).square().mean().backward()
    optimizer.step()


@pytest.mark.parametrize("rate", [0.1, torch.tensor(0.1)], ids=["number", "tensor"])
def test_a_step_past_the_schedules_end_does_not_commit(tmp_path, rate):
    plain = copy.deepcopy(model := torch.nn.Linear(4, 2))
    inner, schedule = with_schedule(plain, rate)
    with swarmweave.LocalSwarm() as swarm:
        swarm.add_archive()
        optimizer = Optimizer(swarm.add_peer("ada", timeout_s=120), model, *with_schedule(model, rate))
        for _ in range(4):
            step(model, optimizer)
            step(plain, inner)
            schedule.step()
        with pytest.raises(swarmweave.Error, match="OneCycleLR cannot follow update 5"):
            step(model, optimizer)
        committed = [receipt.step for receipt in swarm.receipts() if not receipt.aborted]
        assert len(committed) == 4
        exported = safetensors.torch.load_file(swarm.export(tmp_path, max(committed)) / "model.safetensors")
    torch.testing.assert_close(exported, dict(plain.state_dict()))
