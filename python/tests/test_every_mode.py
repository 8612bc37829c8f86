"""In every mode, a reload, a restart, a sleep and a move leave the model that one process makes from the receipts."""

import collections
import copy
import itertools
import threading
import time
from pathlib import Path

import patience
import pytest
import torch
from torch import nn

from swarmweave.client import Client
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, activation_bytes
from swarmweave.torch.method import nesterov

LOCAL_STEPS, FOR_EVER = 3, 10**9


def new_model(seed=0):
    model, generator = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4)), torch.Generator().manual_seed(seed)
    for parameter in model.parameters():
        nn.init.normal_(parameter, std=0.5, generator=generator)
    return model


def batch(name, number):
    return torch.randn(2, 3, 4, generator=torch.Generator().manual_seed(1000 * number + ord(name[0]))).unbind()


def backward(model, name, number):
    inputs, labels = batch(name, number)
    model.zero_grad()
    nn.functional.mse_loss(model(inputs), labels).backward()
    return [parameter.grad.clone() for parameter in model.parameters()]


def adam(model):
    return torch.optim.AdamW(model.parameters(), lr=0.01, eps=1e-2)


def local_rate(update):
    return 0.1 / (1 + update)


def stepped(state, gradients):
    model, optimizer = copy.deepcopy(state)
    for parameter, gradient in zip(model.parameters(), gradients, strict=True):
        parameter.grad = gradient.clone()
    optimizer.step()
    return model, optimizer


class Faults:
    """Strikes one trainer with each fault in turn, once it has counted again after the last.

    A restart is of the script alone. A reboot kills its peer too, and starts another on the same folder.
    """

    def __init__(self, swarm, peer):
        self.swarm, self.peer, self.counted, self.over = swarm, peer, 0, threading.Event()
        self.due = ["reload", "restart", "sleep", "reboot"]

    def strike(self, module, receipt):
        """Returns whether the script is to start again."""
        self.counted += bool(receipt and receipt.weight and not receipt.aborted)
        if self.counted < 2:
            return False
        self.counted, fault = 0, self.due.pop(0) if self.due else self.over.set()
        self.peer.finish_save()
        if fault == "reload":
            module.load_state_dict({name: tensor + 1 for name, tensor in module.state_dict().items()})
        elif fault == "sleep":
            until = self.peer.status().step + 4
            patience.until(lambda: self.peer.status().step >= until)
        elif fault == "reboot":
            self.peer.daemon.kill()
            self.peer = self.swarm.add_peer(self.peer.dir.name, up_limit_mbit=20, down_limit_mbit=20, timeout_s=120)
        return fault in ("restart", "reboot")


def wrap(mode, peer):
    model = new_model()
    if mode == "local steps":
        inner = torch.optim.SGD(model.parameters(), lr=1)
        scheduler = torch.optim.lr_scheduler.LambdaLR(inner, local_rate)
        return model, DiLoCo(peer, model, inner, nesterov(list(model.parameters())), scheduler, local_steps=LOCAL_STEPS)
    options = {"plain": {}, "global batch": {"global_batch": 12}, "overlap": {"overlap_until": FOR_EVER}}[mode]
    return model, Optimizer(peer, model, adam(model), **options)


@pytest.mark.parametrize("mode", ["plain", "global batch", "overlap", "local steps"])
def test_a_reload_a_restart_and_a_sleep_cost_no_right_answer(swarm_of, together, mode):
    swarm, *peers = swarm_of(None, "eve", "ada", "ben", deadline="2s")
    # A weight names its batch, and so the batch before it, if that made the guess on which it was computed.
    weights, guessed_from = (1 + index / 2**14 for index in itertools.count()), {}
    faults, drawing = Faults(swarm, peers[0]), threading.Lock()

    def train(peer):
        (model, optimizer), weight = wrap(mode, peer), None
        while not faults.over.is_set():
            with drawing:
                weight, last = next(weights), weight
            guessed_from[weight] = last if optimizer.steps_under_way else None
            backward(model, peer.dir.name, optimizer.updates if mode == "local steps" else optimizer.next_step)
            time.sleep(0.01)
            receipt = optimizer.step(weight=weight, loss=1)
            if peer is faults.peer and faults.strike(model, receipt):
                model, optimizer = wrap(mode, peer := faults.peer)
        optimizer.load_state_dict({})  # which ends a round that is under way, and takes back any local steps
        return optimizer.steps, model

    ends = together(train, peers)
    first = new_model()
    states = [(first, nesterov(list(first.parameters())) if mode == "local steps" else adam(first))]
    gradients, committed = {}, states[:]  # an aborted step has a number, but is none of an optimizer's `steps`

    def gradient(name, step, weight):
        model = copy.deepcopy(states[step - 1][0])
        if mode == "local steps":
            for update in range((len(committed) - 1) * LOCAL_STEPS, len(committed) * LOCAL_STEPS):
                backward(model, name, update)
                torch.optim.SGD(model.parameters(), lr=local_rate(update)).step()
            return [a.data - b.data for a, b in zip(states[step - 1][0].parameters(), model.parameters(), strict=True)]
        if mode == "overlap" and (last := guessed_from[weight]):
            model = stepped(states[step - 2], gradients.get(last) or gradient(name, step - 1, last))[0]
        gradients[weight] = backward(model, name, step)
        return gradients[weight]

    receipts = swarm.receipts()
    for receipt in receipts:
        if receipt.aborted:
            states.append(states[-1])
            continue
        shares = [[m.weight * g for g in gradient(m.name, receipt.step, m.weight)] for m in receipt.members if m.weight]
        states.append(stepped(states[-1], [sum(parts) / receipt.weight for parts in zip(*shares, strict=True)]))
        committed.append(states[-1])
    for steps, model in ends:
        torch.testing.assert_close(model.state_dict(), committed[steps][0].state_dict(), rtol=0, atol=1e-4)
    assert not any(drop.reason == "diverged" for receipt in receipts for drop in receipt.dropped)


@pytest.mark.parametrize("mode", ["plain", "global batch", "overlap", "local steps"])
def test_zeros_in_place_of_an_average_move_no_weight_of_a_member_or_a_joiner(swarm_of, monkeypatch, tmp_path, mode):
    swarm, ada = swarm_of(None, "ada")
    call = Client.call

    def with_zeros(*args, **request):
        reply = call(*args, **request)
        if reply.get("result") and reply["receipt"]["step"] != 2:
            (zeros := tmp_path / str(time.monotonic_ns())).write_bytes(bytes(Path(reply["result"]).stat().st_size))
            reply |= {"result": str(zeros), "result_sum": "0" * 16, "zeros": True}
        return reply

    monkeypatch.setattr(Client, "call", with_zeros)
    model, optimizer = wrap(mode, ada)
    while optimizer.steps < 3:
        backward(model, "ada", optimizer.next_step)
        optimizer.step(weight=12)
    optimizer.load_state_dict({})
    joiner, joined = wrap(mode, swarm.add_peer("ben", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120))
    assert joined.steps == optimizer.steps
    torch.testing.assert_close(joiner.state_dict(), model.state_dict(), rtol=0, atol=0)
    steps = {int(state["step"]) for state in optimizer.state.values()}
    assert not model[0].weight.equal(new_model()[0].weight) and steps <= {1}


def test_in_a_pipeline_nor_does_a_move(swarm_of, together):
    size = activation_bytes(torch.empty(3, 4))
    swarm, *_ = swarm_of(None, stages=2, microbatches=4, activation_bytes=size, deadline="2s")
    peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) for i in range(5)]
    stages_of, leavers, last_step = collections.defaultdict(list), [], [FOR_EVER]
    faults = Faults(swarm, None)

    def build(stage):
        model = new_model()
        return Part(model[stage], adam(model[stage]), model=model)

    def join(peer):  # A step's microbatches are all alike, so it does not matter which of them a stage has counted.
        return Stage(peer, build, lambda step, _: batch("all", step), nn.functional.mse_loss)

    def train(peer):
        stage = join(peer)
        while stage.steps < last_step[0] and peer not in leavers:
            work = stage.step()
            stages_of[peer] += [work.stage] if work.receipt else []
            if peer is faults.peer and not faults.over.is_set() and faults.strike(stage.part.module, work.receipt):
                peers[peers.index(peer)] = peer = faults.peer
                stage = join(peer)
        end = stage.steps, stage.part.weights()
        if peer in leavers:
            peer.close()
        return end

    def direct():
        patience.until(lambda: all(len(stages_of[peer]) >= 2 for peer in peers))
        faults.peer = max(peers, key=lambda peer: peer.status().stage_peers)
        faults.over.wait()
        for peer in peers:
            del stages_of[peer][:-1]
        leavers.append(min(peers, key=lambda peer: peer.status().stage_peers))
        patience.until(lambda: any(len(set(stages_of[peer])) > 1 for peer in peers))
        last_step[0] = max(peer.status().step for peer in peers if peer not in leavers) + 5

    threading.Thread(target=direct, daemon=True).start()
    ends = together(train, list(peers))
    states = [(first := new_model(), adam(first))]
    for receipt in swarm.receipts():
        if receipt.stage == 0 and not receipt.aborted:  # `steps` counts only those
            whole = backward(copy.deepcopy(states[-1][0]), "all", receipt.step)
            states.append(stepped(states[-1], whole))
    for steps, weights in ends:
        for name, weight in weights.items():
            torch.testing.assert_close(weight, states[steps][0].get_parameter(name), rtol=0, atol=1e-4)
