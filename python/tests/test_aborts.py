"""A step that aborts has a number, but brings no training loop nearer to its end."""

import itertools
import math

import pytest
import torch

from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, activation_bytes, checkpoint


def outcomes(swarm, stage=0):
    return "".join("a" if receipt.aborted else "c" for receipt in swarm.receipts() if receipt.stage == stage)


def wrap(peer, local_steps=None, **options):
    model = torch.nn.Linear(2, 1)
    inner = torch.optim.SGD(model.parameters(), lr=0.1)
    if not local_steps:
        return model, Optimizer(peer, model, inner, **options)
    outer = torch.optim.SGD(model.parameters(), lr=1)
    return model, DiLoCo(peer, model, inner, outer, local_steps=local_steps, **options)


@pytest.mark.parametrize("local_steps", [None, 2])
@pytest.mark.parametrize("overlap_until", [0, 3])
def test_a_loop_ends_with_all_its_updates_and_a_joiner_has_the_same_count(swarm_of, local_steps, overlap_until):
    swarm, ada = swarm_of(None, "ada")
    model, optimizer = wrap(ada, local_steps, overlap_until=overlap_until)
    while optimizer.steps < 3:
        optimizer.zero_grad()
        model(torch.ones(2)).sum().backward()
        optimizer.step(weight=optimizer.next_step not in (1, 2, 4))
    assert outcomes(swarm) == "aacacc"
    _, late = wrap(swarm.add_peer("ben"), local_steps)
    for wrapper in (optimizer, late):
        assert (wrapper.steps, wrapper.updates, wrapper.next_step) == (3, 3 * (local_steps or 1), 7)


def test_so_does_a_pipelines(swarm_of, together):
    def build(_):
        module = torch.nn.Linear(2, 2)
        return Part(module, torch.optim.SGD(module.parameters()))

    def train(peer):
        same = torch.ones(1, 2), torch.ones(1, 2)
        stage = Stage(peer, build, lambda *_: same, torch.nn.functional.mse_loss, held_out=lambda step, _: step < 3)
        while stage.steps < 2:
            stage.step()
        return stage.next_step

    swarm, *_ = swarm_of(None, stages=2, microbatches=2, activation_bytes=activation_bytes(torch.ones(1, 2)))
    assert together(train, [swarm.add_peer("ada"), swarm.add_peer("ben")]) == [5, 5]
    assert outcomes(swarm, 0) == outcomes(swarm, 1) == "aacc"


def test_so_does_hugging_faces(swarm_of, tmp_path):
    import transformers

    import frameworks
    from swarmweave.transformers import Trainer

    swarm, ada = swarm_of(None, "ada")
    model, factors = frameworks.new_model(0), itertools.chain([math.nan] * 2, itertools.repeat(1))
    model.lm_head.weight.register_hook(lambda gradient: gradient * next(factors))
    args = transformers.TrainingArguments(tmp_path, max_steps=2, use_cpu=True, save_strategy="no")
    assert Trainer(model, args, train_dataset=frameworks.DATA, peer=ada).train().global_step == 2
    assert outcomes(swarm) == "aacc"


def test_a_state_that_does_not_count_its_updates_goes_on_from_its_step(swarm_of, monkeypatch):
    swarm, ada = swarm_of(None, "ada")
    lay_out = checkpoint.lay_out

    def uncounted(*state):
        state[-2].pop("updates")
        return lay_out(*state)

    monkeypatch.setattr(checkpoint, "lay_out", uncounted)
    model, optimizer = wrap(ada)
    while optimizer.steps < 5:
        model(torch.ones(2)).sum().backward()
        optimizer.step()
    assert wrap(swarm.add_peer("ben"))[1].steps == 5
