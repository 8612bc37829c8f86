"""A trainer outlasts a sleep, a paused peer, an outage and a NaN, and is told of a stop."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import torch
from torch import nn

import swarmweave
from swarmweave import client
from swarmweave.torch import DiLoCo, Optimizer


def wrap(peer, **options):
    model = nn.Linear(4, 4)
    return model, Optimizer(peer, model, torch.optim.SGD(model.parameters(), lr=0.01), **options)


def take_step(model, optimizer, scale=1.0):
    optimizer.zero_grad()
    (scale * model(torch.randn(2, 4)).square().mean()).backward()
    return optimizer.step(loss=1)


def train(model, optimizer, until):
    while optimizer.steps < until:
        take_step(model, optimizer)


def once(monkeypatch, peer, op, instead):
    """Has `instead` answer the peer's next request of that kind. It is given a function that makes the request."""
    due, call = [instead], peer.client.call

    def changed(name, *arguments, **request):
        def ask():
            return call(name, *arguments, **request)

        return due.pop()(ask) if name == op and due else ask()

    monkeypatch.setattr(peer.client, "call", changed)
    return due


def outage(_):
    raise swarmweave.Unavailable("no coordinator answers")


def too_late(ask):
    """By the time the trainer wakes, the peer has deleted the file that it named."""
    reply = ask()
    named, key = (reply["state"], "path") if "state" in reply else (reply, "result")
    named[key] += "-deleted"
    return reply


@pytest.mark.parametrize("overlap_until", [0, 4])
def test_a_trainer_that_sleeps_until_its_result_is_gone_catches_up(swarm_of, monkeypatch, overlap_until):
    _, ada = swarm_of(None, "ada")
    model, optimizer = wrap(ada, overlap_until=overlap_until)
    due = once(monkeypatch, ada, "average", too_late)
    train(model, optimizer, 4)
    ada.finish_save()
    assert not due
    due = once(monkeypatch, ada, "catch_up", too_late)
    assert wrap(ada)[1].part.digest() == optimizer.part.digest()
    assert not due


def test_an_average_whose_file_is_gone_is_asked_for_again(swarm_of, monkeypatch):
    _, ada = swarm_of(4, "ada")
    once(monkeypatch, ada, "average", too_late)
    assert ada.average(np.full(4, 3.0)).tensors.tolist() == [3] * 4


@pytest.mark.parametrize(("op", "reloading"), [("recipe", False), ("save", False), ("recipe", True)])
def test_an_outage_costs_only_time_in_any_call(swarm_of, monkeypatch, op, reloading):
    _, ada = swarm_of(None, "ada")
    trainer = wrap(ada) if reloading else None
    due = once(monkeypatch, ada, op, outage)
    model, optimizer = trainer or wrap(ada)
    model.load_state_dict(nn.Linear(4, 4).state_dict())
    train(model, optimizer, 2)
    assert not due


def test_an_answer_reaches_a_peer_that_is_paused_while_it_is_sent(tmp_path, monkeypatch):
    monkeypatch.setattr(client, "FROZEN_AFTER_S", 0.5)
    monkeypatch.setattr(client, "PROBE_EVERY_S", 1000)
    size = 4 << 20  # more than a socket's buffer

    def peer(listener):
        with listener.accept()[0] as connection, connection.makefile("rwb") as line:
            connection.settimeout(20)
            line.readline()
            connection.sendall(b'{"event": "forward", "task": {"bytes": 0}}\n')
            time.sleep(2)
            got = line.read(json.loads(line.readline())["bytes"])
            connection.sendall(b'{"got": %d}\n' % len(got))

    with contextlib.chdir(tmp_path), socket.create_server("s", family=socket.AF_UNIX) as listener:
        threading.Thread(target=peer, args=[listener], daemon=True).start()
        line = client.Line(client.Client(Path("s"), 60), "pipeline")
        assert line.client.converse(line, {}, lambda _: line.send({"bytes": size}, bytes(size))) == {"got": size}


def test_a_volunteer_who_returns_to_a_stopped_and_empty_run_is_told_so(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    train(*(trainer := wrap(ada)), 2)
    swarm.control("stop")
    with pytest.raises(swarmweave.Stopped) as current:
        train(*trainer, 100)
    ada.close()
    with pytest.raises(swarmweave.Stopped, match="does not have that step's model") as late:
        wrap(swarm.add_peer("ben", timeout_s=45))
    assert (current.value.behind, late.value.behind) == (False, True)


def with_local_steps(peer):
    model = nn.Linear(4, 4)
    inner, outer = torch.optim.Adam(model.parameters(), lr=0.01), torch.optim.SGD(model.parameters(), lr=0.7)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(inner, 0.01, total_steps=12)
    return model, DiLoCo(peer, model, inner, outer, scheduler, local_steps=3)


@pytest.mark.parametrize("scale", [torch.nan, 1e30])  # the second overflows only in Adam's moments
def test_one_bad_gradient_spoils_no_later_local_step(swarm_of, scale):
    swarm, ada = swarm_of(None, "ada", deadline="3s")
    torch.manual_seed(0)
    model, optimizer = with_local_steps(ada)
    for update in range(9):
        take_step(model, optimizer, scale if update == 1 else 1)
    before = model.weight.detach().clone()
    train(model, optimizer, 4)
    assert not any(receipt.aborted for receipt in swarm.receipts())
    assert (model.weight != before).all()


def test_local_steps_that_are_taken_again_have_the_same_rates(swarm_of, monkeypatch):
    _, ada = swarm_of(None, "ada")
    model, optimizer = with_local_steps(ada)
    train(model, optimizer, 1)
    due, rates = once(monkeypatch, ada, "average", outage), {}
    while optimizer.steps < 4:
        group = optimizer.param_groups[0]
        assert rates.setdefault(optimizer.updates, (group["lr"], group["betas"])) == (group["lr"], group["betas"])
        assert optimizer.scheduler.last_epoch == optimizer.updates
        take_step(model, optimizer)
    assert not due


@pytest.mark.parametrize(
    ("target", "restarts", "again", "counted"),
    [(None, True, 100, False), ("1s", False, 100, False), ("1s", False, 1, True)],
)
def test_counted_says_whether_these_values_are_in_the_average(swarm_of, monkeypatch, target, restarts, again, counted):
    _, ada, ben = swarm_of(128, "ada", "ben", target=target)
    first, read_reply = swarmweave.Peer.attach(ada.dir) if restarts else ada, client.Line.read_reply
    accepted = threading.Event()

    def interrupted(line):
        if line.op == "average" and accepted.is_set():
            raise KeyboardInterrupt
        return watched(line)

    def watched(line):
        if (reply := read_reply(line)).get("event") == "accepted":
            accepted.set()
        return reply

    monkeypatch.setattr(client.Line, "read_reply", interrupted)
    with pytest.raises(KeyboardInterrupt):
        first.average(np.full(128, 1.0))
    monkeypatch.setattr(client.Line, "read_reply", watched)
    accepted.clear()
    pending = ada.average_async(np.full(128, float(again)))
    assert accepted.wait(60)
    ben.average(np.zeros(128))
    assert pending.result().tensors.mean() == pytest.approx(0.5, abs=0.4)
    assert pending.result().counted == counted


def test_a_script_finds_its_peer_in_a_deep_folder_and_after_a_change_of_folder(swarm_of, tmp_path):
    swarm, *_ = swarm_of(4)
    (deep := tmp_path / ("d" * 120)).mkdir()
    with contextlib.chdir(deep), swarmweave.Peer.start(swarm.invite, port=0, ask_router=False) as peer:
        os.chdir(tmp_path)
        assert peer.average(np.ones(4)).counted
        assert swarmweave.Peer.attach(deep / "swarmweave-peer").status().joined  # as under `swarmweave volunteer`


FORKS = """
import os, sys, swarmweave
peer = swarmweave.Peer.start(sys.argv[1], sys.argv[2], port=0, ask_router=False)
if not os.fork():
    sys.exit()  # one child ends, and does not take the peer with it
os.wait()
if os.fork():
    print(peer.placed().joined, flush=True)
sys.stdin.read()
"""


def test_a_peer_leaves_with_its_trainer_whatever_that_has_forked(swarm_of):
    swarm, *_ = swarm_of(4)
    command = [sys.executable, "-c", FORKS, swarm.invite, swarm.dir / "ada"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as trainer:
        assert trainer.stdout.readline() == b"True\n"
        trainer.kill()
        deadline = time.monotonic() + 60
        with pytest.raises(swarmweave.PeerGone):
            while time.monotonic() < deadline:
                swarmweave.Peer.attach(swarm.dir / "ada")
                time.sleep(0.1)
