"""What a pipeline's neighbour sends costs one microbatch at most, and a few times its size in memory."""

import contextlib
import copy
import threading
import time

import pytest
import torch
from by_hand import do, unpack
from safetensors.torch import save
from torch import nn

import swarmweave
from swarmweave.client import Client
from swarmweave.torch import Part, Stage
from swarmweave.torch.passes import Job, Passes, Work
from swarmweave.torch.seal import Seal

BOMBS = {
    "broadcast": {"": torch.ones(4000, 1).char(), "/scales": torch.ones(1, 1000), "/like": torch.empty(0, 1)},
    "empty": {"": torch.empty(0, 10**10)},
    "short code": {"": torch.full([4000], 8).byte(), "/like": torch.empty(0, 64, 64)},
    "no values": {"/like": torch.empty(0, 4)},
}


@pytest.mark.parametrize("name", BOMBS)
def test_shapes_that_the_bytes_do_not_bear_out_are_refused(name):
    with pytest.raises(swarmweave.Error):
        unpack(save(BOMBS[name]))


@pytest.mark.parametrize(
    "gradient",
    [
        b"no file",
        save({"": torch.ones(2, 4)}),
        save({"": torch.ones(2, 5), "/loss": torch.ones(2)}),
        save({"": torch.ones(2, 4).long(), "/loss": torch.ones(2)}),
        save({"": torch.ones(2, 4), "/loss": torch.tensor([1, torch.nan])}),
    ],
    ids=["no file", "no loss", "shape", "type", "weight"],
)
def test_a_gradient_that_does_not_fit_adds_nothing(gradient):
    passes = Passes(Job(None, None, None, None, 8), module := nn.Linear(4, 4), Work(1, 1))
    task = {"microbatch": 0, "stage": 1, "stages": 3}
    do(passes, "forward", task, save({"": torch.ones(2, 4)}))
    do(passes, "backward", task, gradient)
    assert (passes.weight, module.weight.grad) == (0, None)


class Garbles(nn.Linear):
    """Its microbatch 1 is too narrow for the next stage, and its 2 so long that the next stage's answer is."""

    def forward(self, x):
        output = super().forward(x)
        return {1: output[:, :3], 2: output.repeat(20, 1)}.get(x[0, 0].item(), output)


def pipeline(swarm_of, together, batch, steps, loss=nn.functional.mse_loss):
    swarm, *_ = swarm_of(None, stages=3, microbatches=4, activation_bytes=1000)
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai")]

    def build(stage):
        module = [Garbles(4, 4), nn.Linear(4, 16), nn.Linear(16, 4)][stage]
        return Part(module, torch.optim.SGD(module.parameters()))

    def train(stage):
        try:
            while stage.next_step <= steps:
                stage.step()
        except swarmweave.Error as error:
            for each in peers:
                each.client.closed = True
            return str(error)

    return swarm, together(train, together(lambda peer: Stage(peer, build, batch, loss), peers))


def test_an_activation_that_does_not_fit_loses_its_microbatch_in_every_stage(swarm_of, together):
    swarm, errors = pipeline(
        swarm_of, together, lambda _, index: (torch.full((2, 4), 1.0 * index), torch.ones(2, 4)), 2
    )
    assert errors == [None] * 3
    assert [receipt.weight for receipt in swarm.receipts()] == [2] * 6


def test_a_module_that_takes_no_activation_at_all_is_an_error(swarm_of, together):
    _, errors = pipeline(swarm_of, together, lambda *_: (torch.ones(2, 4), torch.ones(2, 4)), 100)
    assert sum("no microbatch has passed this stage" in error for error in errors) == 1


def test_a_trainer_that_has_no_memory_left_after_its_first_step_is_told_so(swarm_of, together):
    def loss(output, labels):  # as when the optimizer's state has taken what there was
        torch.empty(0 if labels[0, 0] == 1 else 1 << 60, dtype=torch.uint8)
        return nn.functional.mse_loss(output, labels)

    _, errors = pipeline(swarm_of, together, lambda step, _: (torch.zeros(2, 4), torch.ones(2, 4) * step), 8, loss)
    assert sum("for want of memory" in str(error) for error in errors) == 1


def test_a_stage_shows_its_sketch_before_its_microbatches(swarm_of, together, monkeypatch):
    shown, converse = [], Client.converse

    def spy(client, line, request, on_event):
        if line.op == "pipeline":
            shown.append(request.get("sketch"))
        return converse(client, line, request, on_event)

    monkeypatch.setattr(Client, "converse", spy)
    pipeline(swarm_of, together, lambda *_: (torch.zeros(2, 4), torch.ones(2, 4)), 1)
    assert shown
    assert all(shown)


def slightly(module):
    module[1].weight.data[0, 0] += 1e-6


def so_that_a_backward_pass_fails(module):
    with torch.no_grad():
        module[1].weight.add_(1)


def wildly(module):
    module[1].weight.data[0, 0] = 30


@pytest.mark.parametrize(
    ("spoilt", "spoil", "dies"), [(1, slightly, False), (0, so_that_a_backward_pass_fails, False), (1, wildly, True)]
)
def test_nothing_counts_of_a_replica_whose_weights_change_amid_its_microbatches(
    swarm_of, together, monkeypatch, spoilt, spoil, dies
):
    """Not even if it dies before it has checked its state."""
    swarm, *_ = swarm_of(None, stages=2, microbatches=16, activation_bytes=1000, placement="random", sharing="equal")
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai", "dee")]
    model = nn.Sequential(*(nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4)) for _ in range(2)))
    mishap, victims, check, ones = threading.Lock(), [], Seal.check_output, torch.ones(2, 4)

    def die_or_check(seal):
        if dies and victims and victims[0][1] is threading.current_thread():
            victims[0][0].daemon.kill()
            raise SystemExit
        return check(seal)

    def train(peer):
        def build(number):
            def strike(module, *_):
                time.sleep(0.03)  # so that both replicas get some
                if number == spoilt and len(works) == 2 and mishap.acquire(blocking=False):
                    spoil(module)
                    victims.append((peer, threading.current_thread(), works))

            module = copy.deepcopy(model[number])
            (module.register_forward_pre_hook if spoilt else module.register_forward_hook)(strike)
            return Part(module, torch.optim.SGD(module.parameters(), lr=0.1))

        peer.wait_for(peers=2)
        works, stage = [], Stage(peer, build, lambda *_: (ones, ones), nn.functional.mse_loss)
        with contextlib.suppress(SystemExit):
            while stage.next_step <= 4:
                works.append(stage.step())
            return works[-1].stage, stage.part.module.state_dict()

    monkeypatch.setattr(Seal, "check_output", die_or_check)
    ends = [end for end in together(train, peers) if end]
    ((victim, _, works),) = victims
    assert dies or works[2].receipt is None
    assert [(r.aborted, r.weight) for r in swarm.receipts()] == [("", 16)] * 8
    assert not any(m.weight for r in swarm.receipts() if r.step == 3 for m in r.members if m.name == victim.dir.name)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for _ in range(4):
        optimizer.zero_grad()
        nn.functional.mse_loss(model(ones), ones).backward()
        optimizer.step()
    assert len(ends) == 4 - dies
    for number, weights in ends:
        torch.testing.assert_close(weights, model[number].state_dict(), rtol=0, atol=5e-7)


@pytest.mark.parametrize("name", ["weight", "bias"], ids=["trained", "frozen"])
def test_nothing_that_changed_weights_have_computed_reaches_another_stage(swarm_of, together, name):
    swarm, *_ = swarm_of(None, stages=2, microbatches=4, activation_bytes=1000)
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")]
    mishap, steps, received = threading.Lock(), {}, []

    def train(peer):
        def build(stage):
            def spoil_or_watch(module, inputs):
                if stage == 1:
                    received.append(inputs[0].abs().max().item())
                elif steps[peer] == 2 and mishap.acquire(blocking=False):
                    module.get_parameter(name).data[0] = 1000

            module = nn.Linear(4, 4)
            module.bias.requires_grad_(False)
            module.register_forward_pre_hook(spoil_or_watch)
            return Part(module, torch.optim.SGD(module.parameters()))

        stage = Stage(peer, build, lambda *_: (torch.ones(2, 4), torch.ones(2, 4)), nn.functional.mse_loss)
        while stage.next_step <= 5:
            steps[peer] = stage.next_step - 1
            stage.step()

    together(train, peers)
    assert mishap.locked() and max(received) < 10


def test_a_stage_whose_weights_change_in_every_pass_ends_with_the_reason(swarm_of, together):
    def loss(output, labels):
        output.grad_fn.next_functions[0][0].variable.data += 1  # the bias
        return nn.functional.mse_loss(output, labels)

    _, errors = pipeline(swarm_of, together, lambda *_: (torch.zeros(2, 4), torch.ones(2, 4)), 20, loss)
    assert sum("keeps changing" in str(error) for error in errors) == 1


def test_a_script_gets_an_older_coordinators_numbers_as_they_are():
    """After a change of leader those lie beyond the step's, and older volunteers choose their samples by them."""
    asked, judged = [], []

    def batch(_, microbatch):
        asked.append(microbatch)
        return (torch.ones(2, 4),) * 2

    job = Job(batch, nn.functional.mse_loss, lambda _, microbatch: judged.append(microbatch), None, 8)
    passes = Passes(job, nn.Linear(4, 4), work := Work(0, 1))
    for event in ("forward", "backward"):
        do(passes, event, {"microbatch": 1001, "microbatches": 12, "stage": 0, "stages": 1}, b"")
    assert {*asked} == {*judged} == {*work.microbatches} == {1001}
