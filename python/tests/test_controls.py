import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import patience
import pytest
import safetensors.torch
import torch

import swarmweave
from swarmweave.torch import Optimizer, Part


def new_part(seed=0):
    torch.manual_seed(seed)
    model = torch.nn.Linear(4, 2)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.05)
    return Part(model, optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9))


def wrap(peer, seed=0):
    part = new_part(seed)
    return Optimizer(peer, part.module, part.optimizer, part.scheduler)


def backward(part):
    part.optimizer.zero_grad()
    part.module(torch.ones(3, 4)).square().mean().backward()


def train(optimizer, steps):
    while optimizer.steps < steps:
        backward(optimizer.part)
        optimizer.step()


def test_a_learning_rate_holds_from_one_step_and_is_replayed(swarm_of, monkeypatch):
    swarm, ada = swarm_of(None, "ada", coordinators=3)
    first = wrap(ada)
    monkeypatch.setattr(first._replica, "_save_if_asked", lambda _: None)  # so a newcomer must replay every step
    train(first, 2)
    assert swarm.control("set", learning_rate_factor=0.25) == "That holds from step 3."
    swarm.leader().kill()
    train(first, 4)
    assert swarm.control("set", learning_rate_factor=1) == "That holds from step 5."
    train(first, 5)
    late = wrap(swarm.add_peer("ben"), seed=1)

    alone = new_part()
    for factor in [1, 1, 0.25, 0.25, 1]:
        backward(alone)
        alone.optimizer.param_groups[0]["lr"] *= factor
        alone.optimizer.step()
        alone.optimizer.param_groups[0]["lr"] /= factor
        alone.scheduler.step()
    assert late.part.digest() == first.part.digest() == alone.digest()


def test_a_pause_outlasts_the_timeout_and_a_stop_ends_the_script(swarm_of, tmp_path):
    swarm, ada = swarm_of(None, "ada")
    swarm.add_archive()
    optimizer = wrap(ada)
    train(optimizer, 2)
    assert swarm.control("pause") == "The run pauses before step 3."
    with ThreadPoolExecutor(1) as pool:
        training = pool.submit(train, optimizer, 10**6)
        patience.until(lambda: ada.status().paused)
        timeout_s, ada.client.timeout_s = ada.client.timeout_s, 4
        time.sleep(9)
        ada.client.timeout_s = timeout_s
        assert (training.done(), optimizer.steps) == (False, 2)

        swarm.control("resume")
        patience.until(lambda: ada.status().step >= 6)
        last = int(swarm.control("stop").removeprefix("The run ends before step ").rstrip(".")) - 1
        with pytest.raises(swarmweave.Stopped):
            training.result()
    assert optimizer.steps == last
    exported = safetensors.torch.load_file(swarm.export(tmp_path, step=last) / "model.safetensors")
    assert all(weight.equal(exported[name]) for name, weight in optimizer.part.weights().items())

    script = f"import swarmweave; swarmweave.Peer.attach('{ada.dir}').client.call('result', step={last + 1}); exit(3)"
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (ended.returncode, "Traceback" in ended.stderr) == (0, False)
    assert f"ended the run after step {last}" in ended.stderr


def test_a_receipt_has_the_mean_loss_of_those_who_gave_one(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "cai")
    swarm.control("set", guard="off")  # or all must give one
    optimizers = [wrap(peer) for peer in peers]

    def step(optimizer, weight, loss):
        optimizer.part.module(torch.randn(3, 4)).square().mean().backward()
        return optimizer.step(weight=weight, loss=loss).loss

    assert together(step, optimizers, [3, 1, 2], [torch.ones(2, requires_grad=True), 5.0, None]) == [2.0] * 3
    assert together(step, optimizers, [3, 1, 2], [torch.nan, 1e300, None]) == [None] * 3


def test_a_pause_does_not_count_toward_the_wait_for_other_peers(swarm_of):
    swarm, ada = swarm_of(3, "ada")
    swarm.control("pause")
    patience.until(lambda: ada.status().paused)
    impatient = swarmweave.Peer.attach(ada.dir, timeout_s=2)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(impatient.wait_for, peers=2)
        time.sleep(4)
        has_waited = not waiting.done()
        swarm.control("resume")
    assert has_waited
    assert isinstance(waiting.exception(), swarmweave.Timeout)
