"""One broken trainer costs the others nothing, and it carries on with their model."""

import pytest
import torch

from swarmweave.torch import Optimizer

pytestmark = pytest.mark.filterwarnings("ignore:peers compute the same")  # so that one process can check them


def new_model():
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    return model, torch.optim.SGD(model.parameters(), lr=0.1)


def backward(model, step, scale=1.0):
    model.zero_grad()
    (scale * model(torch.full((4,), 1 / step)).square().sum()).backward()


@pytest.mark.parametrize("names", [("ada", "ben"), ("ada", "ben", "cyd")])
def test_absurd_gradients_and_weights_leave_the_model_right(swarm_of, together, caplog, names):
    _, *peers = swarm_of(None, *names)
    mistakes = {1: (1e30, 1), 2: (-1.0, 1e15), 4: (65536.0, 1)}  # by step: the loss's scale, and the weight

    def train(peer, made):
        model, inner = made
        optimizer = Optimizer(peer, model, inner)
        while (step := optimizer.next_step) <= 5:
            scale, weight = mistakes.get(step, (1.0, 1)) if peer is peers[0] else (1.0, 1)
            backward(model, step, scale)
            optimizer.step(weight=weight, loss=1)
        return model

    models = together(train, peers, [new_model() for _ in peers])
    alone, optimizer = new_model()
    for step in range(1, 6):
        backward(alone, step)
        optimizer.step()
    for model in models:
        torch.testing.assert_close(model.state_dict(), alone.state_dict())
    assert caplog.text.count("absurd") == len(mistakes)
