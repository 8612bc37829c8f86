"""A global batch, overlap and local steps, with the batches, hooks and orders that a plain loop takes in its stride."""

import copy
import threading
import time

import pytest
import torch
from test_slow_lines import adam, assert_same, loss_of, new_model

import swarmweave
from swarmweave.local_swarm import OVERVIEW
from swarmweave.peer import in_background
from swarmweave.torch import DiLoCo, Optimizer


def step(model, optimizer, sample, scale=1):
    optimizer.zero_grad()
    (scale * loss_of(model, sample)).backward()
    return optimizer.step()


def sgd(model, rate, **options):
    return torch.optim.SGD(model.parameters(), rate, **options)


def test_a_nan_spoils_only_its_own_batch_of_a_global_one(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = Optimizer(ada, model := new_model(), sgd(model, 0.1), global_batch=3)
    *_, receipt = (step(model, optimizer, sample, scale) for sample, scale in enumerate([1, torch.nan, 1]))
    plain = sgd(alone := new_model(), 0.1)
    ((loss_of(alone, 0) + loss_of(alone, 2)) / 2).backward()
    plain.step()
    assert receipt.weight == 2
    assert_same([model], alone)


def test_a_guess_has_the_hooks_of_the_update_and_leaves_no_other_trace(swarm_of, caplog):
    def clipping(model):
        optimizer = sgd(model, 1, momentum=0.9)
        optimizer.register_step_pre_hook(lambda *_: torch.nn.utils.clip_grad_value_(model.parameters(), 0.01))
        return optimizer

    _, ada = swarm_of(None, "ada")
    optimizer = Optimizer(ada, model := new_model(), clipping(model), overlap_until=5)
    plain = clipping(alone := new_model())
    for sample in range(5):  # a lone peer's guess is the update
        step(model, optimizer, sample)
        step(alone, plain, sample)
        assert_same([model], alone)
    assert "changed outside" not in caplog.text


def test_local_steps_leave_an_unused_parameter_alone(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = DiLoCo(ada, model := new_model(), adam(model), sgd(model, 0.7, momentum=0.9), local_steps=1)
    model.spare.sum().backward()
    optimizer.step()
    trained = model.spare.tolist()
    step(model, optimizer, 0)
    assert optimizer.steps == 2
    assert model.spare.tolist() == trained != [1, 1]


def test_the_organisers_factor_is_on_the_rate_of_the_local_steps(swarm_of):
    """It is lowered, kept through a restart, and raised again."""
    swarm, ada = swarm_of(None, "ada")
    outer = sgd(alone := new_model(), 0.7, momentum=0.5)
    for factor, is_new in [(1, True), (0.25, False), (0.25, True), (1, False)]:
        if is_new:
            optimizer = DiLoCo(ada, model := new_model(), sgd(model, 0.3), sgd(model, 0.7, momentum=0.5), local_steps=3)
        else:
            assert swarm.control("set", learning_rate_factor=factor) == f"That holds from step {optimizer.next_step}."
            ada._await(lambda status, factor=factor: status.learning_rate_factor == factor, "the factor")
        local = copy.deepcopy(alone)
        for sample in range(3):
            step(model, optimizer, sample)
            step(local, sgd(local, 0.3 * factor), sample)
        for weight, moved in zip(alone.parameters(), local.parameters(), strict=True):
            weight.grad = (weight - moved).detach()
        outer.step()
        assert_same([model], alone)


@pytest.mark.parametrize("overlap_until", [0, 2])
def test_no_local_step_of_a_pause_counts_under_a_factor_that_is_set_in_it(swarm_of, overlap_until):
    def train():
        while optimizer.steps < 2:
            optimizer.zero_grad()
            model.weight.sum().backward()
            optimizer.step()

    swarm, ada = swarm_of(None, "ada")
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
    optimizer = DiLoCo(ada, model, sgd(model, 1), sgd(model, 1), local_steps=3, overlap_until=overlap_until)
    swarm.control("pause")
    training = in_background(train)
    ada._await(lambda status: status.handed_in, "the hand-in")
    assert swarm.control("set", learning_rate_factor=0.5) == "That holds from step 1."
    swarm.control("resume")
    training.result()
    assert [(receipt.aborted, receipt.learning_rate_factor) for receipt in swarm.receipts()] == [("", 0.5)] * 2
    assert model.weight.item() == -2 * 3 * 0.5


def test_an_older_releases_receipt_has_its_factor_on_the_outer_step(swarm_of):
    def as_older(op, **request):
        request.pop("learning_rate_factor", None)
        (reply := call(op, **request)).get("receipt", {}).pop("factor_announced", None)
        reply.get("status", {}).pop("learning_rate_factor", None)
        return reply

    swarm, ada = swarm_of(None, "ada")
    call, ada.client.call = ada.client.call, as_older
    optimizer = DiLoCo(ada, model := new_model(), sgd(model, 0.3), sgd(model, 1), local_steps=3)
    swarm.control("set", learning_rate_factor=0.25)
    while [step(model, optimizer, sample) for sample in range(3)][-1].learning_rate_factor == 1:
        pass
    start, unscaled = copy.deepcopy(model), copy.deepcopy(model)
    for sample in range(3):
        step(model, optimizer, sample)
        step(unscaled, sgd(unscaled, 0.3), sample)
    torch.testing.assert_close(model[0].weight, start[0].weight.lerp(unscaled[0].weight, 0.25))


@pytest.mark.parametrize("overlap_until", [0, 9])
def test_the_runs_weights_can_be_read_amid_local_steps(swarm_of, overlap_until, caplog):
    _, ada = swarm_of(None, "ada")
    model = new_model()
    optimizer = DiLoCo(ada, model, adam(model), sgd(model, 1), local_steps=3, overlap_until=overlap_until)
    for sample in range(4 if overlap_until else 1):
        step(model, optimizer, sample)
    own = copy.deepcopy(model)
    with optimizer.run_weights():
        assert_same([model], new_model())
    assert_same([model], own)
    step(model, optimizer, 5)
    assert "changed outside" not in caplog.text


def test_a_rewind_renews_the_inner_optimizer_with_overlap(swarm_of, caplog):
    swarm, ada = swarm_of(None, "ada")
    inner = adam(model := new_model())
    optimizer = DiLoCo(ada, model, inner, sgd(model, 1), local_steps=1, overlap_until=99)
    for sample in range(3):
        step(model, optimizer, sample, scale=1e6)
    optimizer._outer._replica.under_way.result()
    swarm._find(lambda run: run["stages"][0]["step"] == 4, "the status to show those steps", OVERVIEW)
    swarm.control("rewind", to=0, yes="true")
    while optimizer.next_step < 8:
        step(model, optimizer, 0)
    assert max(state["exp_avg_sq"].max() for state in inner.state.values()) < 1


@pytest.mark.parametrize("overlap_until", [0, 10**6])
def test_a_peer_that_is_late_twice_begins_its_next_batch_with_the_others(swarm_of, monkeypatch, overlap_until):
    _, ada, ben = swarm_of(None, "ada", "ben", deadline="1s")
    quick = Optimizer(ada, hers := new_model(), adam(hers))
    late = Optimizer(ben, his := new_model(), adam(his), overlap_until=overlap_until)
    waits = []
    monkeypatch.setattr(late, "_fall_in", lambda until, wait=late._fall_in: waits.append(wait(until)))
    for sample in range(2):
        while ben.status().step <= late.next_step:
            step(hers, quick, sample)
            time.sleep(0.1)
        assert step(his, late, 9) is None
        assert (late.steps_under_way, len(waits)) == (0, sample)


def test_a_table_that_every_forward_pass_changes_is_declined(swarm_of):
    _, ada = swarm_of(None, "ada")
    (model := new_model()).register_buffer("table", torch.zeros(64, 1024))
    optimizer = Optimizer(ada, model, adam(model))
    with pytest.raises(swarmweave.Error, match="keeps changing outside"):
        for sample in range(60):
            model.table[37] += 1
            step(model, optimizer, sample)


def test_a_loop_that_skips_overflows_gets_away_from_a_false_guess(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = Optimizer(ada, model := new_model(), sgd(model, 0.1), overlap_until=9)
    call, has_overflowed = ada.client.call, threading.Event()

    def refusing(op, **request):
        if op != "average":
            return call(op, **request)
        ada.client.call = call
        assert has_overflowed.wait(60)
        raise swarmweave.errors.Dropped("its gradient is wild")

    ada.client.call = refusing
    step(model, optimizer, 0, scale=1e30)
    assert not loss_of(model, 1).isfinite()
    has_overflowed.set()
    give_up_at = time.monotonic() + 60
    while not loss_of(model, 1).isfinite():
        assert time.monotonic() < give_up_at
        time.sleep(0.01)
    while not optimizer.steps:
        step(model, optimizer, 1)
    step(alone := new_model(), sgd(alone, 0.1), 1)
    with optimizer.run_weights():
        assert_same([model], alone)


@pytest.mark.parametrize("shape", [(2,), (2, 2)])
def test_a_buffer_that_grows_is_declined_by_name(swarm_of, shape):
    _, ada = swarm_of(None, "ada")
    (model := new_model()).register_buffer("cache", torch.zeros(shape))
    step(model, optimizer := Optimizer(ada, model, sgd(model, 0.1)), 0)
    model.cache = torch.ones(4, *shape[1:])
    with pytest.raises(swarmweave.Error, match=r'"cache" has changed its shape.*persistent=False'):
        step(model, optimizer, 1)
