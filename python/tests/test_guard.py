"""A volunteer that turns bad does not spoil the model. scripts/checks/bad_volunteers.py has the long forms."""

import contextlib

import pytest
import safetensors.torch
import torch
from by_hand import do
from torch import nn

import bad_volunteers
import swarmweave
from swarmweave.torch import DiLoCo, Optimizer, sizes
from swarmweave.torch.passes import Job, Passes, Work


@pytest.mark.parametrize(("attack", "peers", "stages"), [("times -10", 4, 1), ("activations", 6, 2)])
def test_real_training_goes_on_without_a_bad_volunteer(attack, peers, stages):
    outcome = bad_volunteers.run(bad_volunteers.Trial(peers, stages, steps=45, attack=attack, turn=15))
    assert list(outcome.suspended) == outcome.bad
    assert f"{outcome.bad[0]} is suspended" in outcome.status
    assert outcome.loss < 3.4  # from 5.7


def test_the_run_pauses_before_a_slip_from_the_first_step_ruins_the_model():
    outcome = bad_volunteers.run(bad_volunteers.Trial(3, steps=120, attack="times -10", turn=1, noise=0.05))
    (bad,), seen = outcome.bad, outcome.watch
    assert list(seen.named) == [bad] and not seen.unnamed and not outcome.suspended
    assert f"with {bad} counting in full" in seen.advice
    assert all(f"swarmweave {cure}" in seen.advice for cure in ("revoke", "rewind --to", "resume"))
    assert outcome.loss < 3.4  # from 5.7


def wrap(peer):
    model = nn.Linear(64, 64, bias=False)
    nn.init.eye_(model.weight)
    return Optimizer(peer, model, torch.optim.SGD(model.parameters(), lr=0.1))


def gradient(name, step):
    common, own = (torch.Generator().manual_seed(seed) for seed in (step, 1000 * ord(name[0]) + step))
    return torch.randn(64, 64, generator=common) + torch.randn(64, 64, generator=own)


def test_a_suspension_is_explained_outlives_the_leader_and_can_be_lifted(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "cai", "dee", coordinators=3)
    optimizers = dict(zip(["ada", "ben", "cai", "dee"], together(wrap, peers), strict=True))
    bad_steps = range(8, 11)

    def handed_in(name, step):
        return gradient(name, step) * (-10 if name == "dee" and step in bad_steps else 1)

    def train(names, steps):
        def one(name):
            while (optimizer := optimizers[name]).steps < steps:
                optimizer.part.module.weight.grad = handed_in(name, optimizer.next_step)
                optimizer.step(weight=2, loss=3)

        together(one, names)

    train(optimizers, 9)
    with pytest.raises(swarmweave.Suspended, match="since step 10, as its gradients are far larger"):
        train(optimizers, 12)
    swarm.leader().kill()
    train(["ada", "ben", "cai"], 14)
    with pytest.raises(swarmweave.Suspended):
        wrap(peers[3])
    with pytest.raises(swarmweave.Error, match="no suspended peer"):
        swarm.control("reinstate", "ada")
    assert "dee is let back in" in swarm.control("reinstate", "dee")
    peers[3].wait_for(peers=4)
    optimizers["dee"] = wrap(peers[3])
    train(optimizers, 18)

    receipts, expected = swarm.receipts(), torch.eye(64)
    for receipt in receipts:
        expected -= 0.1 * sum(m.weight / receipt.weight * handed_in(m.name, receipt.step) for m in receipt.members)
    for optimizer in optimizers.values():
        torch.testing.assert_close(optimizer.part.module.weight.detach(), expected)
    dees = {r.step: m for r in receipts for m in r.members if m.name == "dee"}
    assert dees[8].size > 5 and dees[8].agreement < 0  # its record is too short to tell that from a spike
    assert [r.step for r in receipts for drop in r.dropped if "is wild" in drop.detail] == [9, 10]
    assert all((m.weight, m.claimed_weight) == (2, None) for r in receipts for m in r.members)
    assert (dees.keys() & range(11, 15), dees[18].weight) == (set(), 2)


@pytest.mark.parametrize("losses", [(3, 7), (0, 0)], ids=["told", "untold"])
def test_a_peer_that_turns_to_other_data_counts_in_every_step(swarm_of, together, losses):
    names = ["ada", "ben", "cai", "dee"]
    swarm, *peers = swarm_of(None, *names)

    def train(optimizer, name):
        while optimizer.steps < 24:
            has_turned = name == "dee" and optimizer.next_step >= 12
            optimizer.part.module.weight.grad = gradient(name, optimizer.next_step) * (-10 if has_turned else 1)
            optimizer.step(weight=2, loss=losses[has_turned])

    together(train, together(wrap, peers), names)
    assert [len(receipt.members) for receipt in swarm.receipts()] == [4] * 24
    assert "dee is a suspect since step 12" in swarm.control("status")


def test_a_flipped_sign_and_zeros_in_a_stage_of_three_are_named(swarm_of, together):
    names = ["ada", "ben", "cai"]
    swarm, *peers = swarm_of(None, *names, noise=0.05)

    def train(optimizer, name, factor):
        while optimizer.steps < 40:
            optimizer.part.module.weight.grad = gradient(name, optimizer.next_step) * factor
            optimizer.step(weight=2, loss=3)

    together(train, together(wrap, peers), names, [1, -1, 0])
    status, listed = swarm.control("status"), swarm.control("peers")
    for words in "its gradients keep pointing against", "its gradients are all zeros":
        assert words in status and words in listed
    assert "ben is a suspect" in status and "cai is a suspect since step 1," in status


def local_steps(peer):
    model = nn.Linear(64, 64, bias=False)
    inner, outer = (torch.optim.SGD(model.parameters(), lr=0.1) for _ in range(2))
    return DiLoCo(peer, model, inner, outer, local_steps=1)


@pytest.mark.parametrize("make", [wrap, local_steps])
def test_a_step_without_a_loss_is_refused_and_either_cure_works(swarm_of, together, make):
    swarm, *peers = swarm_of(None, "ada", "ben", "cai")
    optimizers = together(make, peers)

    def step(optimizer, *closure, **told):
        optimizer.param_groups[0]["params"][0].grad = torch.randn(64, 64)
        return optimizer.step(*closure, **told)

    before = optimizers[0].param_groups[0]["params"][0].clone()
    with pytest.raises(swarmweave.Error, match=r"step\(loss=loss\).*set --guard off"):
        step(optimizers[0])
    assert not peers[0].status().begun and torch.equal(optimizers[0].param_groups[0]["params"][0], before)
    assert together(lambda optimizer: step(optimizer, loss=2).loss, optimizers) == [2] * 3
    assert together(lambda optimizer: step(optimizer, lambda: torch.tensor(3.0)).loss, optimizers) == [3] * 3
    swarm.control("set", guard="off")
    assert together(lambda optimizer: step(optimizer).count, optimizers) == [3] * 3


def test_only_a_small_trial_may_go_without_losses(swarm_of):
    assert wrap(swarm_of(None, "ada")[1]).step()
    _, alone = swarm_of(None, "ada", production=True)
    with pytest.raises(swarmweave.Error, match="guard needs"):
        wrap(alone).step()


def test_a_peer_whose_gradients_are_absurd_is_suspended(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben", "cai")

    def train(optimizer, name, factor):
        while optimizer.steps < 15:
            optimizer.part.module.weight.grad = gradient(name, optimizer.next_step) * factor
            optimizer.step(weight=2, loss=1)

    with pytest.raises(swarmweave.Suspended, match="its gradients are far larger"):
        together(train, together(wrap, peers), ["ada", "ben", "cai"], [1, 1, 65536])


def plain_members(swarm_of, together):
    swarm, *peers = swarm_of(1024, "ada", "ben", "cai")

    def average(peer, factor):
        for step in range(12):
            peer.average([torch.ones(1024) * (factor if step > 6 else 1)])

    together(average, peers, [1, 1, -50])
    return [member for receipt in swarm.receipts() for member in receipt.members]


def test_plain_averages_are_not_judged(swarm_of, together):
    assert {(m.weight, m.size) for m in plain_members(swarm_of, together)} == {(1, None)}


class AllCount(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=AllCount, reason="journal/bugs/a-liar-can-bias-or-stop-a-stage.md")
def test_a_wild_vector_is_kept_out_of_a_plain_average(swarm_of, together):
    names = [member.name for member in plain_members(swarm_of, together)]
    assert names.count("ada") == names.count("ben") == 12
    if names.count("cai") == 12:
        raise AllCount


@pytest.mark.xfail(strict=True, raises=AllCount, reason="journal/bugs/a-wrong-gradient-on-right-weights-counts.md")
def test_a_wrong_gradient_of_dealt_samples_stops_counting(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "cai")

    def train(optimizer, peer, is_faulty):
        with contextlib.suppress(swarmweave.Suspended) if is_faulty else contextlib.nullcontext():
            while optimizer.steps < 30:
                (sample,) = peer.deal(1)  # so any other machine could repeat the work
                sign = -1 if is_faulty and optimizer.next_step > 5 else 1
                optimizer.part.module.weight.grad = sign * gradient(chr(1 + sample), optimizer.next_step)
                optimizer.step(weight=2, loss=3)

    together(train, together(wrap, peers), peers, [False, False, True])
    counted = [member.name for receipt in swarm.receipts()[20:] for member in receipt.members if member.weight]
    assert "ada" in counted and "ben" in counted
    if "cai" in counted:
        raise AllCount


@pytest.mark.parametrize(("value", "is_taken"), [(-4.0, True), (6.0, False), (torch.nan, False)])
def test_a_wild_activation_is_refused_and_its_size_told(value, is_taken):
    module = nn.Linear(4, 4)
    module.register_forward_pre_hook(lambda _, given: given[0]["hidden"])
    task = {"microbatch": 0, "stage": 1, "stages": 3, "most_size": 5}
    given = {"hidden": torch.full((2, 4), value), "mask": torch.tensor([0, -1e30])}
    answer = do(
        Passes(Job(None, None, None, None, 8), module, Work(1, 1)), "forward", task, safetensors.torch.save(given)
    )
    assert bool(answer) == (not task.get("bad_input")) == is_taken
    assert (task["input_size"] <= 5) == is_taken and task["input_size"] >= 4


@pytest.mark.parametrize("name", ["position_bias", "b"])
@pytest.mark.parametrize("hiding", [-1e4, -1e9, torch.finfo(torch.float32).min, -torch.inf])
def test_a_bias_under_a_mask_hides_no_wild_activation(name, hiding):
    bias = torch.rand(8, 16, 16) * 5 + torch.full((16, 16), hiding).triu(1)
    assert [sizes.of({"x": torch.full((16, 4), value), name: bias}) for value in (2.0, -200.0)] == [2, 200]


@pytest.mark.parametrize("others", [{"mask": -1e9}, {"m": -1e9}, {"position_bias": 30.0}, {"cos": 1.0, "m": -1e9}])
def test_nor_do_wild_activations_pass_for_a_mask(others):
    given = {name: torch.tensor([0, value]) for name, value in others.items()}
    assert sizes.of(given | {"hidden_states": torch.tensor([0, -1e6])}) >= 1e5
