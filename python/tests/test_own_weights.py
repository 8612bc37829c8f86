"""A peer computes on guesses and local steps, which the run has not checked."""

import pytest
import torch

from swarmweave.torch import DiLoCo, Optimizer, Part, lookahead


@pytest.mark.parametrize("has_local_steps", [False, True], ids=["overlap", "local steps"])
def test_a_scaler_gets_away_from_weights_on_which_all_batches_overflow(swarm_of, has_local_steps):
    _, ada = swarm_of(None, "ada", max_norm=100)
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.ones_(model.weight)
    inner, outer = (torch.optim.SGD(model.parameters(), lr=rate) for rate in (0.25, 1))
    if has_local_steps:
        optimizer = DiLoCo(ada, model, inner, outer, local_steps=2)
    else:
        optimizer = Optimizer(ada, model, inner, overlap_until=4)
    scaler = torch.amp.GradScaler("cpu", init_scale=4)
    for batch in range(40):
        if optimizer.updates < 4:
            optimizer.zero_grad()
            scaler.scale(1e6 * model.weight if batch == 2 else model.weight.half().square().float()).backward()
            scaler.step(optimizer)
            scaler.update()
    assert (optimizer.updates, model.weight.item()) == (4, 1 / 16)


def test_a_pipelines_guess_has_the_optimizers_hooks_and_leaves_no_trace():
    model = torch.nn.Linear(2, 1, bias=False)
    weight = torch.nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD([weight], lr=1, momentum=0.5)
    optimizer.register_step_pre_hook(lambda *_: torch.nn.utils.clip_grad_value_([weight], 1))
    optimizer.register_step_post_hook(lambda *_: weight.detach().mul_(torch.tensor([1, 0])))
    copies = {weight: torch.nn.Parameter(weight.clone())}
    lookahead.move_on(Part(model, optimizer), copies, lookahead.Share({weight: torch.tensor([[400.0, -400]])}, 4))
    assert copies[weight].tolist() == [[-2, 0]]
    assert (weight.tolist(), weight.grad, dict(optimizer.state)) == ([[0, 0]], None, {})
