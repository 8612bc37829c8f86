import json
import os
import socket
import threading
import time

import numpy as np
import pytest
import torch

import swarmweave


def mixed(value):
    dtypes = torch.float32, torch.bfloat16, torch.float16
    return [np.full((2, 3), value, np.float32), np.full(2, value, np.float16)] + [
        torch.full((4,), value, dtype=dtype) for dtype in dtypes
    ]


def assert_mixed(tensors, value):
    assert [(t.dtype, t.tolist()) for t in tensors] == [(t.dtype, t.tolist()) for t in mixed(value)]


def test_many_tensors_are_averaged_by_weight_blocking_or_as_futures(swarm_of):
    _, ada, ben = swarm_of(20, "ada", "ben")
    mine, theirs = mixed(1), mixed(5)
    first = ada.average_async(mine, weight=3)
    for tensor in mine:
        tensor += 8  # the next step's compute, which must not reach the first
    second = ada.average_async(mine, weight=1)
    assert not first.done()

    average = ben.average(theirs, weight=1)
    assert_mixed(average.tensors, 2)
    assert_mixed(first.result().tensors, 2)
    assert first.result().receipt == average.receipt
    assert {member.name: member.weight for member in average.receipt.members} == {"ada": 3, "ben": 1}

    assert ben.average(theirs, weight=1, out=theirs).tensors is theirs
    assert_mixed(theirs, 7)
    assert_mixed(second.result().tensors, 7)
    assert second.result().receipt.step == 2


def test_a_peer_that_misses_a_step_still_gets_every_average_in_order(swarm_of):
    _, ada, ben = swarm_of(3, "ada", "ben")
    with pytest.raises(swarmweave.BadInput, match="value 1 is NaN"):
        ada.average(np.array([0, np.nan, 0]))
    assert ben.average(np.ones(3)).counted
    missed = ada.average(np.zeros(3))
    assert (missed.receipt.step, missed.counted, missed.tensors.tolist()) == (1, False, [1, 1, 1])


def test_an_aborted_step_raises_and_the_next_commits(swarm_of):
    _, ada = swarm_of(3, "ada")
    with pytest.raises(swarmweave.Aborted, match="every weight was 0"):
        ada.average_async(np.ones(3), weight=0).result()
    assert ada.average(np.ones(3)).receipt.step == 2


def test_another_models_shapes_are_refused_by_name_and_the_step_goes_on(swarm_of):
    _, ada, eve = swarm_of(6, "ada", "eve")
    with pytest.raises(swarmweave.WrongRecipe, match="eve has a model of 7 values, but the run averages 6"):
        eve.average(np.ones(7))
    first = ada.average({"head": np.ones((2, 3))}).receipt
    assert [(drop.name, drop.reason) for drop in first.dropped] == [("eve", "wrong_recipe")]
    with pytest.raises(swarmweave.WrongRecipe, match=r'eve has another .* "head" \[3 2\] in place of "head" \[2 3\]'):
        eve.average({"head": np.ones((3, 2))})
    second = ada.average({"head": np.ones((2, 3))}).receipt
    assert [member.name for member in second.members] == ["ada"]
    assert all(drop.reason == "wrong_recipe" for drop in second.dropped)  # by now a plan may have left her out


def test_with_a_target_a_small_tensor_does_not_drown_in_its_neighbours(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben", target="1ms")
    draw = torch.Generator().manual_seed(1)
    sizes = {"before": (100_001, 1e4), "bias": (50, 1e-4), "after": (100_001, 1e4)}
    tensors = {name: scale * torch.randn(size, generator=draw) for name, (size, scale) in sizes.items()}
    first, second = together(lambda peer: peer.average(tensors), peers)
    assert [member.bits for member in first.receipt.members] == [1, 1]
    for name, tensor in tensors.items():
        assert first.tensors[name].equal(second.tensors[name])
        assert 0 < (first.tensors[name] - tensor).square().sum() < 0.5 * tensor.square().sum()


def test_an_average_says_if_it_is_zeros_in_place_of_a_hostile_one(swarm_of, monkeypatch):
    _, ada = swarm_of(3, "ada")
    assert not ada.average(np.zeros(3)).zeros
    call = ada.client.call
    monkeypatch.setattr(ada.client, "call", lambda *args, **request: call(*args, **request) | {"zeros": True})
    assert ada.average(np.zeros(3)).zeros


@pytest.mark.parametrize("op", ["average", "save"])
def test_a_relative_input_is_refused_as_it_would_be_the_peers_file(swarm_of, op):
    _, ada = swarm_of(3, "ada")
    (path := ada.dir / "input").write_bytes(bytes(12))
    state = {"state": {"stage": 0, "step": 0}} if op == "save" else {"step": 1, "weight": 1}
    with pytest.raises(swarmweave.BadInput, match="absolute"):
        ada.client.call(op, input=os.path.relpath(path), **state)


def test_values_for_one_stage_never_count_in_another(swarm_of, together):
    swarm, *_ = swarm_of(3, stages=2, placement="random", deadline="8s")
    peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=20, down_limit_mbit=20, timeout_s=60) for i in range(4)]
    stages = {peer: peer.wait_for(peers=2).stage for peer in peers}
    arrived = threading.Event()

    def train(peer):
        stage = first = stages[peer]
        while not arrived.is_set():
            try:
                average = peer.average(np.full(3, stage, np.float32))
            except swarmweave.Stale:
                stage = peer.placed().stage
                continue
            except swarmweave.Aborted:
                continue
            if average.receipt.stage != first:
                arrived.set()
            if first == 1 or arrived.is_set():
                peer.close()  # the first to leave empty their stage, and the others must not wait for the last
                return stage, average.receipt.stage, average.tensors[0]
            time.sleep(0.2)
        return peer.close()

    outcomes = together(train, peers)
    assert all(len(set(outcome)) == 1 for outcome in outcomes if outcome), outcomes


def test_a_trainer_that_has_asked_for_its_new_stage_is_not_told_that_it_is_stale(swarm_of, together):
    swarm, *_ = swarm_of(3, stages=2, placement="random")
    peers = [swarm.add_peer(name, up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) for name in ("ada", "ben")]

    def average_after_a_move(peer):
        peer._stage, peer._next_step = 1 - peer.wait_for().stage, 7  # as the other stage would have left them
        average = peer.average(np.full(3, peer.placed().stage, np.float32))
        return average.receipt.step, average.tensors[0] - average.receipt.stage

    assert together(average_after_a_move, peers) == [(1, 0), (1, 0)]


def test_a_client_that_has_closed_its_sending_half_is_answered(swarm_of):
    _, ada = swarm_of(1024, "ada")
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(str(ada.dir / "peer.sock"))
        line.sendall(b'{"op":"deal","count":4}\n')
        line.shutdown(socket.SHUT_WR)
        with line.makefile() as replies:
            assert json.loads(replies.readlines()[-1]).get("dealt") == 4
