"""Replicas that leave their stage's state, by a mishap or by rounding, come back to it."""

import os
import subprocess
import sys
import threading
import time

import pytest
import torch
from torch.nn.utils import parameters_to_vector

from swarmweave import daemon
from swarmweave.torch import Optimizer, Part
from swarmweave.torch.sketch import project


def wrap(peer, after_step=lambda step, inner: None):
    """`after_step` may tamper with the wrapped optimizer after each of its steps."""
    model = torch.nn.Linear(16, 4)
    inner = torch.optim.AdamW(model.parameters(), lr=0.01)
    inner.register_step_post_hook(lambda *_: after_step(int(inner.state[model.bias]["step"]), inner))
    return Optimizer(peer, model, inner)


def once_in_step(when, mishap):
    """The mishap strikes both makings of that update alike, so only other replicas can show it."""
    due = iter([mishap] * 2)
    return lambda step, inner: next(due, lambda _: None)(inner) if step == when else None


@torch.no_grad()
def spoil_a_weight(inner):
    inner.param_groups[0]["params"][0][2, 3] += 0.01


def forget_the_momentum(inner):
    for state in inner.state.values():
        state["exp_avg"].zero_()


def train(optimizer, steps):
    model = optimizer.part.module
    while optimizer.next_step <= steps:
        optimizer.zero_grad()
        inputs = torch.randn(3, 16)
        (model(inputs) - inputs[:, :4]).square().mean().backward()
        optimizer.step(loss=1)
    return parameters_to_vector(model.parameters()).detach()


def refusals(swarm):
    return [(r.step, drop.name) for r in swarm.receipts() for drop in r.dropped if drop.reason == "diverged"]


@pytest.mark.parametrize("mishap", [spoil_a_weight, forget_the_momentum])
def test_a_replica_that_diverges_is_refused_and_reloads(swarm_of, together, mishap):
    swarm, *peers = swarm_of(None, "eve", "ada", "ben")
    optimizers = together(wrap, peers, [once_in_step(3, mishap)] + [lambda *_: None] * 2)
    eve, ada, ben = together(train, optimizers, [8] * 3)
    assert refusals(swarm) == [(4, "eve")]
    assert torch.equal(eve, ada)
    assert torch.equal(ada, ben)


def test_two_replicas_that_differ_both_recompute_their_state(swarm_of, together):
    swarm, *peers = swarm_of(None, "eve", "ada")
    optimizers = together(wrap, peers, [once_in_step(3, spoil_a_weight), lambda *_: None])
    eve, ada = together(train, optimizers, [8] * 2)
    (tied,) = [receipt for receipt in swarm.receipts() if receipt.aborted]
    assert (tied.step, "ada" in tied.aborted, "eve" in tied.aborted) == (4, True, True)
    assert [optimizer.doubts for optimizer in optimizers] == [1, 1]  # each has been given other weights
    assert torch.equal(eve, ada)


def spoil_from_step_3(step, inner):
    if step >= 3:
        spoil_a_weight(inner)


def tie(swarm_of, together, faulty):
    """One of two seats spoils every update from the third on. Returns the swarm and both optimizers, after step 6."""
    swarm, *peers = swarm_of(None, "ada", "ben", deadline="3s")
    optimizers = together(wrap, peers, [spoil_from_step_3 if seat == faulty else lambda *_: None for seat in (0, 1)])
    together(train, optimizers, [6] * 2)
    receipts = swarm.receipts()
    assert [receipt.step for receipt in receipts if receipt.aborted] == [4, 5, 6]
    assert all(receipt.elapsed_s < 1.5 * 3 + 5 for receipt in receipts)
    return swarm, optimizers.pop(faulty), optimizers.pop()


def note_weights(optimizer):
    """Returns a dictionary that will have, by step, the weights on which its gradient was computed."""
    by_step = {}

    def note(model, _):
        by_step[optimizer.next_step] = parameters_to_vector(model.parameters()).detach()

    optimizer.part.module.register_forward_pre_hook(note)
    return by_step


@pytest.mark.parametrize("seat", [0, 1])
def test_a_tie_that_recurs_waits_for_a_third_replica(swarm_of, together, seat):
    swarm, faulty, sound = tie(swarm_of, together, seat)
    agreed = train(sound, 6)
    third = wrap(swarm.add_peer("cy"))
    assert torch.equal(train(third, 6), agreed)
    faulty_weights, true_weights = note_weights(faulty), note_weights(sound)
    _, second, third = together(train, [faulty, sound, third], [11] * 3)
    assert torch.equal(second, third)
    assert not torch.equal(second, agreed)
    for receipt in swarm.receipts()[3:]:
        if ("ada", "ben")[seat] in [member.name for member in receipt.members]:  # it has just loaded the stage's state
            assert torch.equal(faulty_weights[receipt.step], true_weights[receipt.step])


def test_only_the_organiser_ends_a_tie_that_one_side_has_left(swarm_of, together, caplog):
    swarm, _, sound = tie(swarm_of, together, 0)
    folder = swarm.dir / "coordinator-0"
    train(sound, 7)
    assert swarm.receipts()[-1].aborted
    status = daemon.run("status", dir=folder)
    for told in caplog.text, status:
        assert "third replica" in told
        assert "swarmweave revoke" in told
    assert "hardware is at fault" not in status
    daemon.run("revoke", "ada", dir=folder)
    train(sound, 9)
    assert [member.name for member in swarm.receipts()[-1].members] == ["ben"]


def test_rounding_is_bounded_and_never_refused(swarm_of, together, monkeypatch):
    def load_late(part, path, load=Part.load):
        time.sleep(0.7)  # by then the peer has been told that it has newer states, and can spare this one
        load(part, path)

    monkeypatch.setattr(Part, "load", load_late)

    @torch.no_grad()
    def round_up(_, inner):
        for parameter in inner.param_groups[0]["params"]:
            parameter.mul_(1 + 2**-21)

    swarm, *peers = swarm_of(None, "eve", "ada", "ben")
    optimizers = together(wrap, peers, [round_up] + [lambda *_: None] * 2)
    eve, ada, _ = together(train, optimizers, [80] * 3)  # without reloads that makes 3e-5
    assert refusals(swarm) == []
    assert (eve - ada).norm() / ada.norm() < 1.5e-5


def test_a_sketch_measures_distances_however_the_tensors_are_cut():
    generator = torch.Generator().manual_seed(0)
    tensors = [torch.randn(shape, generator=generator) for shape in [(300, 1000), (), (3, 5), (60_000,)] * 2]
    whole = torch.from_numpy(project(tensors))
    for tensor in tensors:
        tensor.view(-1)[-1] += 1
        apart = (torch.from_numpy(project(tensors)) - whole).norm() / whole.norm()
        tensor.view(-1)[-1] -= 1
        assert 1 / 4 < apart * torch.nn.utils.get_total_norm(tensors) < 4


MUON = """
import sys, torch, swarmweave.torch
torch.set_num_threads(1)
model = torch.nn.Sequential(torch.nn.Linear(96, 96, bias=False), torch.nn.Tanh(), torch.nn.Linear(96, 96, bias=False))
peer = swarmweave.Peer.attach(sys.argv[1], timeout_s=120)
optimizer = swarmweave.torch.Optimizer(peer, model, torch.optim.Muon(model.parameters(), lr=0.02))
torch.seed()
while optimizer.next_step <= 30:
    optimizer.zero_grad()
    inputs = torch.randn(8, 96)
    (model(inputs) - inputs).square().mean().backward()
    optimizer.step(loss=1)
"""


def test_an_optimizer_that_computes_in_bfloat16_may_round_as_coarsely(swarm_of):
    swarm, *peers = swarm_of(None, "ada", "ben", "old")
    avx2 = {"ATEN_CPU_CAPABILITY": "avx2", "ONEDNN_MAX_CPU_ISA": "AVX2", "MKL_ENABLE_INSTRUCTIONS": "AVX2"}
    trainers = [
        subprocess.Popen([sys.executable, "-c", MUON, peer.dir], env=os.environ | kernels)
        for peer, kernels in zip(peers, [{}, {}, avx2], strict=True)
    ]
    assert [trainer.wait() for trainer in trainers] == [0] * 3
    assert refusals(swarm) == []


def test_among_machines_that_round_alike_the_smallest_mishap_is_refused_at_once(swarm_of, together):
    @torch.no_grad()
    def nudge(inner):
        inner.param_groups[0]["params"][0][2, 3] += 3e-6

    swarm, *peers = swarm_of(None, "eve", "ada", "ben")
    optimizers = together(wrap, peers, [once_in_step(20, nudge)] + [lambda *_: None] * 2)
    eve, ada, _ = together(train, optimizers, [24] * 3)
    assert refusals(swarm) == [(21, "eve")]
    assert torch.equal(eve, ada)


def test_a_replay_finds_the_first_step_that_a_lone_member_made_on_wrong_weights(swarm_of, together, tmp_path):
    swarm, peer = swarm_of(None, "eve")
    swarm.add_archive()
    train(wrap(peer, once_in_step(3, spoil_a_weight)), 8)
    swarm.control("set", production=True, coordinators=1, code_key=tmp_path / "key")
    peer.close()
    replayers = [swarm.add_peer("ada"), swarm.add_peer("ben")]
    both = threading.Barrier(2, timeout=120)

    def replay(peer):  # in one thread, as a wrapper saves nothing while the one that used it seems to live on
        wrap(peer)
        both.wait()
        peer.close()

    together(replay, replayers)
    deadline = time.monotonic() + 60
    while "computed on wrong weights" not in (status := swarm.control("status")):
        assert time.monotonic() < deadline, status
        time.sleep(0.5)
    assert "found that step 4 was computed on wrong weights" in status
