"""Overlap, a global batch and local steps each give what one process gets from the samples that the receipts count."""

import collections
import contextlib
import copy
import functools
import itertools
import random
import threading
import time
from types import SimpleNamespace

import pytest
import safetensors.torch
import torch
from torch import nn

import swarmweave
from swarmweave.torch import DiLoCo, Optimizer, batch
from swarmweave.torch.batch import Gatherer, Pace

LAST = 14
SAMPLES = torch.randn(10_000, 2, 4, generator=torch.Generator().manual_seed(0))


def new_model(seed=0):
    model, generator = nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 4)), torch.Generator().manual_seed(seed)
    for parameter in model.parameters():
        nn.init.normal_(parameter, std=0.5, generator=generator)
    model.spare = nn.Parameter(torch.ones(2))
    return model


def loss_of(model, sample):
    return (model(SAMPLES[sample]) - SAMPLES[sample].flip(-1)).square().mean()


def adam(model):
    return torch.optim.AdamW(model.parameters(), lr=0.01, eps=1e-3, weight_decay=0.1)


def assert_same(models, reference):
    for model in models:
        torch.testing.assert_close(model.state_dict(), models[0].state_dict(), rtol=0, atol=0)
        torch.testing.assert_close(model.state_dict(), reference.state_dict(), rtol=0, atol=1e-5)


def with_a_late_join(swarm, together, peers, train):
    """Calls `train(peer, seed, pause)` for the peers, and for one that joins once they have paused in step 4."""
    paused, joined = threading.Event(), threading.Event()

    def pause(step, receipt):
        if receipt and "cai" in [member.name for member in receipt.members]:
            joined.set()
        elif step >= 4 and receipt:
            paused.set()
            joined.wait(1.5)

    def late():
        assert paused.wait(120)
        return train(swarm.add_peer("cai", timeout_s=120), 1, pause)

    return together(lambda do: do(), [*(lambda peer=peer: train(peer, 0, pause) for peer in peers), late])


def counted(swarm):
    return collections.Counter(member.name for receipt in swarm.receipts() for member in receipt.members)


@pytest.mark.parametrize(("global_batch", "overlap_until"), [(None, LAST), (24, 0), (24, LAST)])
def test_gathered_gradients_count_once_and_are_at_most_one_step_old(swarm_of, together, global_batch, overlap_until):
    swarm, *peers = swarm_of(None, "ada", "ben", deadline="4s")
    samples, batches, shown = itertools.count(), collections.defaultdict(list), collections.defaultdict(list)
    loaded = set()

    def train(peer, seed, pause):
        model, name = new_model(seed), peer.dir.name
        (inner := adam(model)).register_load_state_dict_post_hook(lambda _: loaded.add(name))
        optimizer = Optimizer(peer, model, inner, global_batch=global_batch, overlap_until=overlap_until)
        while optimizer.steps < LAST:
            if name in loaded:  # one who is late may be given a state in place of a result, and that ends a gathering
                loaded.remove(name)
                batches[name, optimizer.next_step].clear()
            batches[name, optimizer.next_step].append((sample := next(samples), optimizer.steps))
            with optimizer.run_weights():
                shown[optimizer.steps].append(copy.deepcopy(model))
            optimizer.zero_grad()
            loss_of(model, sample).backward()
            time.sleep(0.1 if name == "ben" else 0.01)
            while name == "ben" and optimizer.steps >= 8 and peer.status().step < 12:  # he sleeps through some steps
                time.sleep(0.1)
            receipt = optimizer.step(loss=1)
            pause(optimizer.steps, receipt)
        return model

    models = with_a_late_join(swarm, together, peers, train)
    alone = new_model()
    states, weights, ages = [(alone, adam(alone))], collections.Counter(), set()

    def stepped(step, used):
        """The model and the optimizer of a step, given the names and the batches that went into it."""
        model, optimizer = copy.deepcopy(states[step - 1])
        optimizer.zero_grad()
        for name, (sample, on) in used:
            ages.add(step - 1 - on)
            at = states[on][0] if on == step - 1 else guess(name, step - 1)
            own = torch.autograd.grad(loss_of(at, sample), list(at.parameters())[1:])
            for parameter, gradient in zip(list(model.parameters())[1:], own, strict=True):
                parameter.grad = gradient / len(used) + (0 if parameter.grad is None else parameter.grad)
        optimizer.step()
        return model, optimizer

    @functools.cache
    def guess(name, step):
        return stepped(step, [(name, batch) for batch in batches[name, step]])[0]

    for receipt in swarm.receipts():
        assert all(member.weight == len(batches[member.name, receipt.step]) for member in receipt.members)
        used = [(member.name, batch) for member in receipt.members for batch in batches[member.name, receipt.step]]
        weights.update({member.name: member.weight for member in receipt.members})
        states.append(stepped(receipt.step, used))
        for name in {name for name, _ in batches} - {member.name for member in receipt.members}:
            after = batches[name, receipt.step + 1]  # those on the guess of a gradient that did not count must not
            after[:] = [(sample, on) for sample, on in after if on == receipt.step]
    assert len(states) == LAST + 1
    assert_same(models, states[-1][0])
    for step, copies in shown.items():
        assert_same(copies, states[step][0])
    assert ages == ({0, 1} if overlap_until else {0})
    assert weights["cai"] > 0
    assert counted(swarm)["ben"] < LAST
    assert not global_batch or weights["ada"] > 2 * weights["ben"]


def test_looking_ahead_calls_no_hook_outlives_a_nan_and_hides_no_change(swarm_of, caplog):
    _, ada = swarm_of(None, "ada")
    inner, hooked = adam(model := new_model()), []
    # A checkpoint may have an update computed again, but never while a step is under way.
    inner.register_step_post_hook(lambda *_: hooked.append((optimizer.part.updates, optimizer.steps_under_way)))
    optimizer = Optimizer(ada, model, inner, overlap_until=LAST)
    for scale in (1, 1, torch.nan, 1):
        optimizer.zero_grad()
        (scale * loss_of(model, 0)).backward()
        optimizer.step()
        assert loss_of(model, 0).isfinite()
    assert (optimizer.steps, optimizer.next_step, set(hooked)) == (2, 4, {(0, 0), (1, 0)})
    model.spare.data.clamp_(max=0)
    optimizer.step()
    assert "changed outside" in caplog.text


@pytest.mark.parametrize("target", [None, "1ms"])
def test_the_figures_of_a_global_batch_survive_the_coding(swarm_of, monkeypatch, target):
    _, ada = swarm_of(None, "ada", target=target)
    monkeypatch.setattr(Pace, "figures", lambda *_: [0.003, 4000.0])
    model = new_model()
    optimizer = Optimizer(ada, model, adam(model), global_batch=1)
    loss_of(model, 0).backward()
    assert optimizer.step()
    assert optimizer.part.figures == pytest.approx([0.003, 4000], rel=0.02)
    assert model.spare.grad is None


@pytest.mark.parametrize("seed", range(20))
def test_the_pace_finds_the_global_batch_again_when_half_the_peers_leave(seed):
    draw, target = random.Random(seed), 4000
    peers = [(Pace(target), draw.uniform(0.1, 1), draw.uniform(1, 30)) for _ in range(16)]
    totals = []
    for step in range(12):
        present = peers[: 16 if step < 6 else 8]
        batches = [max(1, ((pace.due_at or 5) - upload_s) // batch_s) for pace, batch_s, upload_s in present]
        figures = [pace.figures(n * batch_s, up) for (pace, batch_s, up), n in zip(present, batches, strict=True)]
        totals.append(total := sum(batches))
        average = [sum(n * own[i] for n, own in zip(batches, figures, strict=True)) / total for i in range(2)]
        for pace, *_ in present:
            pace.follow(average, total, result_at=0)
    assert totals[2:6] + totals[7:] == pytest.approx([target] * 9, rel=0.02)


class Alike:
    """Stands for a replica, its peer and its clock, in a stage of 8 peers that all do the same."""

    under_way, loads, false_guesses, state, values, bits, up_mbit, stage_peers = None, 0, 0, True, 0, 32, 0, 8

    def __init__(self, monkeypatch):
        self.peer, self.part = self, SimpleNamespace(parameters=dict, updates=0, figures=[0, 0], norm=float)
        self.now, self.begun, self.totals, self.lie = 0, False, [], None
        monkeypatch.setattr(batch, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.gatherer = Gatherer(self, 800, 0)

    @property
    def next_step(self):
        return len(self.totals) + 1

    def status(self):
        return SimpleNamespace(**vars(Alike) | vars(self) | {"step": self.next_step})

    def current(self):
        return SimpleNamespace(step=len(self.totals))

    def catch_up(self):
        pass

    def step(self, weight, _):
        self.totals.append(8 * weight)
        self.answered_at, self.part.figures, self.lie = self.now, self.lie or self.part.figures, None
        return SimpleNamespace(weight=8 * weight)

    def compute(self, seconds):
        self.now += seconds
        return self.gatherer.step(1, None)

    def train(self, until):
        while len(self.totals) < until:
            self.compute(0.125)


@pytest.mark.parametrize("after", [0, 3], ids=["the first batch", "an evaluation"])
def test_a_pause_between_batches_leaves_the_global_batch_as_it_is(monkeypatch, after):
    (swarm := Alike(monkeypatch)).train(until=after)
    swarm.compute(600)
    swarm.train(until=8)
    assert swarm.totals == pytest.approx([800] * 8, rel=0.02)


@pytest.mark.parametrize(("pause_s", "is_late"), [(8, False), (600, True)])
def test_a_peer_that_has_paused_alone_hands_in_with_the_others(monkeypatch, pause_s, is_late):
    (swarm := Alike(monkeypatch)).train(until=3)
    due_at, swarm.begun = swarm.now + 12.5, True
    assert bool(swarm.compute(pause_s)) == is_late
    swarm.train(until=4)
    assert is_late or swarm.now == pytest.approx(due_at, abs=0.5)


@pytest.mark.parametrize("updates_s", [[3], [0, 0, 30]], ids=["every update", "a replay"])
def test_the_time_of_an_update_takes_nothing_from_the_global_batch(monkeypatch, updates_s):
    swarm, times_s = Alike(monkeypatch), itertools.cycle(updates_s)
    swarm.catch_up = lambda: setattr(swarm, "now", swarm.now + next(times_s))
    swarm.train(until=9)
    assert swarm.totals == pytest.approx([800] * 9, rel=0.02)


def test_a_lone_trainer_has_the_whole_global_batch_at_any_pace(monkeypatch):
    swarm, times_s = Alike(monkeypatch), itertools.cycle([0.1] * 1000 + [0.3] * 1000)
    swarm.stage_peers = 1
    while len(swarm.totals) < 5:
        swarm.compute(next(times_s))
    assert [total / 8 for total in swarm.totals] == [800] * 5


def test_a_wrong_figure_stretches_only_the_next_step(monkeypatch):
    (swarm := Alike(monkeypatch)).train(until=3)
    swarm.lie = [1, 1e9]
    swarm.train(until=8)
    assert swarm.totals[5:] == pytest.approx([800] * 3, rel=0.05)


def test_the_global_batch_outlives_an_abort(monkeypatch):
    (swarm := Alike(monkeypatch)).train(until=3)
    with monkeypatch.context() as patch:
        patch.setattr(swarm, "step", lambda weight, _: swarm.totals.append(8 * weight))
        swarm.train(until=4)
    swarm.train(until=7)
    assert swarm.totals == pytest.approx([800] * 7, rel=0.02)


@pytest.mark.parametrize("has_replayed", [False, True])
def test_the_global_batch_outlives_a_restart_of_all_trainers(monkeypatch, has_replayed):
    (swarm := Alike(monkeypatch)).train(until=3)
    swarm.part.figures = swarm.part.figures if has_replayed else [0, 0]
    swarm.gatherer = Gatherer(swarm, 800, 0)
    swarm.train(until=6)
    assert swarm.totals == pytest.approx([800] * 6, rel=0.02)


def test_a_long_round_does_not_multiply_the_global_batch(monkeypatch):
    swarm, given = Alike(monkeypatch), []
    monkeypatch.setattr(batch.futures, "wait", lambda *_, **__: None)
    monkeypatch.setattr(Alike, "next_step", property(lambda self: len(self.totals) + 1 + len(given)))

    def begin(weight, _):
        swarm.under_way = SimpleNamespace(done=lambda: False)
        given.append(weight)

    def finish():
        swarm.under_way, swarm.now = None, swarm.now + 200
        return swarm.step(given.pop(), None)

    swarm.begin, swarm.finish, swarm.gatherer = begin, finish, Gatherer(swarm, 800, 100)
    swarm.train(until=6)
    assert swarm.totals == pytest.approx([800] * 6, rel=0.02)


def diloco_optimizers(model):
    inner = adam(model)
    outer = torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.9, nesterov=True)
    return inner, outer, torch.optim.lr_scheduler.LinearLR(inner, 0.1, total_iters=30)


@pytest.mark.filterwarnings("ignore:Detected call of")
@pytest.mark.parametrize("overlap_until", [0, LAST])
def test_local_steps_match_a_plain_diloco_through_a_late_join_and_a_mishap(swarm_of, together, overlap_until):
    swarm, *peers = swarm_of(None, "ada", "ben")
    samples, phases = itertools.count(), collections.defaultdict(list)
    handed_in, loaded_after, given = [], [], {}  # the joiner's steps; the last of them at each load; those by sample

    def watch(peer, outer):
        def call(op, *arguments, call=peer.client.call, **request):
            handed_in.extend([request["step"]] if op == "average" else [])
            return call(op, *arguments, **request)

        peer.client.call = call
        outer.register_load_state_dict_post_hook(lambda _: loaded_after.extend(handed_in[-1:]))

    def train(peer, seed, pause):
        model, name = new_model(seed), peer.dir.name
        inner, outer, scheduler = diloco_optimizers(model)
        if name == "cai":
            watch(peer, outer)
        optimizer, spoilt = DiLoCo(peer, model, inner, outer, scheduler, local_steps=3, overlap_until=overlap_until), 0
        while optimizer.steps < LAST:
            phases[name, optimizer.next_step].append((sample := next(samples), optimizer.steps))
            if name == "cai":
                given[sample], loaded_after[:] = set(loaded_after), []
            if name == "ben" and optimizer.steps >= 10 and not spoilt:
                spoilt = outer.state[model[0].bias]["momentum_buffer"].add_(1).numel()
            optimizer.zero_grad()
            loss_of(model, sample).backward()
            receipt = optimizer.step(loss=1)
            pause(optimizer.steps, receipt)
        return model

    models = with_a_late_join(swarm, together, peers, train)

    # His inner optimizer starts anew just if he was given a state after a step that had left him out.
    counted_in = {receipt.step for receipt in swarm.receipts() if "cai" in [m.name for m in receipt.members]}
    renewed = {sample for sample, steps in given.items() if steps - counted_in}
    shared = new_model()
    outer, states, changes = diloco_optimizers(shared)[1], [new_model()], {}
    workers = {name: (model := new_model(), *diloco_optimizers(model)) for name in ("ada", "ben", "cai")}
    for receipt in swarm.receipts():
        for name, (model, inner, _, scheduler) in workers.items():
            for index, (sample, on) in enumerate(phases[name, receipt.step]):
                if index % 3 == 0:  # after a mishap, the local steps are taken again
                    model.load_state_dict(states[on].state_dict())
                    for parameter, change in zip(model.parameters(), changes.get((name, on + 1), []), strict=False):
                        parameter.data -= change if on + 1 < receipt.step else 0
                    start = copy.deepcopy(model)
                    inner.param_groups[0]["lr"], scheduler.last_epoch = inner.defaults["lr"] * 0.1, 0
                    while scheduler.last_epoch < 3 * (receipt.step - 1):
                        scheduler.step()
                if sample in renewed:
                    inner.state.clear()
                inner.zero_grad()
                loss_of(model, sample).backward()
                inner.step()
                scheduler.step()
                pairs = zip(start.parameters(), model.parameters(), strict=True)
                changes[name, receipt.step] = [before.data - after.data for before, after in pairs]
        total = sum(member.weight for member in receipt.members)
        for index, parameter in enumerate(shared.parameters()):
            parameter.grad = sum(m.weight / total * changes[m.name, receipt.step][index] for m in receipt.members)
        outer.step()
        states.append(copy.deepcopy(shared))
    assert len(states) == LAST + 1
    assert_same(models, shared)
    assert counted(swarm)["cai"] > 0


def test_local_steps_and_their_settings_are_in_the_recipe(swarm_of):
    _, ada, eve = swarm_of(None, "ada", "eve")
    DiLoCo(ada, model := new_model(), *diloco_optimizers(model), local_steps=3)
    _, outer, _ = diloco_optimizers(model := new_model())
    with pytest.raises(swarmweave.WrongRecipe, match="local_steps is 4 in place of 3"):
        DiLoCo(eve, model, *diloco_optimizers(model), local_steps=4)
    with pytest.raises(swarmweave.WrongRecipe, match=r"inner\.optimizer is SGD in place of AdamW"):
        DiLoCo(eve, model, torch.optim.SGD(model.parameters()), outer, local_steps=3)


def test_status_names_a_slow_trainer(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "eve")

    def train(peer):
        optimizer = Optimizer(peer, model := new_model(), adam(model))
        while optimizer.steps < 2:
            loss_of(model, ord(peer.dir.name[0])).backward()
            time.sleep(5 if peer.dir.name == "eve" else 0)
            optimizer.step(loss=1)

    together(train, peers)
    assert "the trainer of eve" in swarmweave.daemon.run("status", dir=swarm.dir / "coordinator-0")


@pytest.mark.parametrize("way", ["global batch", "local steps"])
def test_overlap_learns_with_a_target_through_a_late_join(swarm_of, together, way):
    swarm, *peers = swarm_of(None, "ada", "ben", target="1ms")  # too short for float32
    samples = itertools.count()

    def train(peer, seed, pause):
        model = new_model(seed)
        if way == "local steps":
            outer = torch.optim.SGD(model.parameters(), lr=0.7)
            optimizer = DiLoCo(peer, model, adam(model), outer, local_steps=3, overlap_until=LAST)
        else:
            optimizer = Optimizer(peer, model, adam(model), global_batch=24, overlap_until=LAST)
        while optimizer.steps < LAST:
            optimizer.zero_grad()
            loss_of(model, next(samples)).backward()
            time.sleep(0.01)
            receipt = optimizer.step(loss=1)
            pause(optimizer.steps, receipt)
        return model

    models = with_a_late_join(swarm, together, peers, train)
    assert_same(models, models[0])
    assert loss_of(models[0], slice(-1000, None)) < 0.9 * loss_of(new_model(), slice(-1000, None))
    assert all(member.bits < 32 for receipt in swarm.receipts() for member in receipt.members)
    assert counted(swarm)["cai"] > 0


@pytest.mark.parametrize("overlap_until", [0, LAST])
@pytest.mark.parametrize("bounds", [{}, {"max_norm": 10}], ids=["absurd", "bounded"])
def test_a_refused_change_does_not_come_back_through_the_inner_momentum(swarm_of, together, bounds, overlap_until):
    swarm, *peers = swarm_of(None, "ada", "ben", "cai", **bounds)
    samples = itertools.count()

    def train(peer):
        model, spikes = nn.Linear(4, 4), [1e5] * (peer is peers[0])
        inner = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
        outer = torch.optim.SGD(model.parameters(), lr=0.7)
        optimizer = DiLoCo(peer, model, inner, outer, local_steps=4, overlap_until=overlap_until)
        while optimizer.steps < LAST:
            optimizer.zero_grad()
            (loss_of(model, next(samples)) * (spikes.pop() if spikes and optimizer.next_step == 4 else 1)).backward()
            optimizer.step(loss=1)
        return model.weight.abs().max()

    assert max(together(train, peers)) < 2
    assert 1 <= sum(receipt.count < 3 for receipt in swarm.receipts()) <= 2


def test_a_spike_that_splits_the_first_step_does_not_come_back_through_the_inner_momentum(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben")
    samples = itertools.count()

    def wrap(peer):
        model = nn.Linear(4, 4)
        inner = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
        return model, DiLoCo(peer, model, inner, torch.optim.SGD(model.parameters(), lr=0.7), local_steps=4)

    def train(model, optimizer, spikes):
        while optimizer.steps < LAST:
            optimizer.zero_grad()
            (loss_of(model, next(samples)) * (spikes.pop() if spikes else 1)).backward()
            optimizer.step()
        return model.weight.abs().max()

    assert max(together(train, *zip(*together(wrap, peers), strict=True), [[1e6], []])) < 2


@pytest.mark.parametrize("is_scheduler_new", [True, False])
def test_a_second_run_has_the_inner_settings_that_the_script_has_given_since_the_first(swarm_of, is_scheduler_new):
    def wrap(peer, inner, scheduler):
        return DiLoCo(peer, model, inner, torch.optim.SGD(model.parameters(), lr=0.7), scheduler, local_steps=2)

    def set_up(rate):
        inner = torch.optim.SGD(model.parameters(), lr=rate)
        return inner, torch.optim.lr_scheduler.ExponentialLR(inner, 0.5)

    model = nn.Linear(4, 4)
    inner, scheduler = set_up(0.1)
    _, ada, ben = swarm_of(None, "ada", "ben")
    optimizer = wrap(ada, inner, scheduler)
    loss_of(model, 0).backward()
    optimizer.step()
    wrap(ben, inner, scheduler)  # what training has changed is no other recipe

    inner.param_groups[0].update(lr=1e-4, initial_lr=1e-4)
    _, cai, dan = swarm_of(None, "cai", "dan")
    wrap(cai, inner, torch.optim.lr_scheduler.ExponentialLR(inner, 0.5) if is_scheduler_new else scheduler)
    assert inner.param_groups[0]["lr"] == 1e-4
    if is_scheduler_new:
        wrap(dan, *set_up(1e-4))


@pytest.mark.parametrize("by", ["hand", "scheduler"])
def test_an_inner_rate_that_the_loop_changes_is_refused(swarm_of, by):
    _, ada = swarm_of(None, "ada")
    inner, outer, scheduler = diloco_optimizers(model := new_model())
    optimizer = DiLoCo(ada, model, inner, outer, scheduler, local_steps=3)
    loss_of(model, 0).backward()
    optimizer.step()
    scheduler.step() if by == "scheduler" else optimizer.param_groups[0].update(lr=2.0)
    with pytest.raises(swarmweave.WrongRecipe, match=r"inner\..*set by hand"):
        optimizer.step()


class Mastered(torch.optim.SGD):
    """Steps copies of the weights, which it makes as it is built or in its first step."""

    def __init__(self, parameters, is_eager):
        super().__init__(parameters, lr=0.01)
        for weight in self.param_groups[0]["params"] if is_eager else []:
            self.state[weight]["master"] = weight.detach().clone()

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            weight.copy_(self.state[weight].setdefault("master", weight.clone()).sub_(weight.grad, alpha=0.01))


@pytest.mark.parametrize("is_eager", [False, True])
def test_an_inner_optimizers_master_weights_follow_the_runs(swarm_of, tmp_path, is_eager):
    safetensors.torch.save_model(given := nn.Linear(4, 4), tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    outer = torch.optim.SGD((model := nn.Linear(4, 4)).parameters(), lr=0.5)
    optimizer = DiLoCo(ada, model, Mastered(model.parameters(), is_eager), outer, local_steps=2)
    while optimizer.steps < 3:
        for weight in model.parameters():
            weight.grad = torch.ones_like(weight)
        optimizer.step()
    torch.testing.assert_close(model.weight, given.weight - 0.03)


class Anchored(torch.optim.Optimizer):
    """Keeps its starting point, as MADGRAD and Prodigy do, and a size of step in its group, as Prodigy does."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 1.0, "size": 0.0, "decay": 1.0})

    @torch.no_grad()
    def step(self):
        group = self.param_groups[0]
        group["size"] += 1
        for weight in group["params"]:
            self.state[weight].setdefault("start", weight.clone())
            weight.sub_(weight.grad, alpha=group["lr"] * group["size"])


def anchored(peer, scheduler_of):
    inner, outer = Anchored((model := nn.Linear(4, 4)).parameters()), torch.optim.SGD(model.parameters(), lr=0.5)
    optimizer = DiLoCo(peer, model, inner, outer, scheduler_of(inner), local_steps=2)

    def step():
        for weight in model.parameters():
            weight.grad = torch.ones_like(weight)
        optimizer.step()

    return model, inner, step


def test_but_a_starting_point_does_not_after_a_warm_up_from_0(swarm_of):
    warm_up = functools.partial(torch.optim.lr_scheduler.LambdaLR, lr_lambda=lambda step: min(step, 1))
    model, inner, step = anchored(swarm_of(None, "ada")[1], warm_up)
    start = model.weight.detach().clone()
    for _ in range(2):
        step()
    assert inner.state[model.weight]["start"].equal(start)
    assert not model.weight.equal(start)


def test_local_steps_that_are_taken_again_rewind_only_what_the_scheduler_has_set(swarm_of):
    class Halving(torch.optim.lr_scheduler.ExponentialLR):
        def step(self):
            super().step()
            self.optimizer.param_groups[0]["decay"] /= 2
            if self.optimizer.param_groups[0]["size"] == 3 and not interrupts:
                interrupts.append(self.last_epoch)
                raise KeyboardInterrupt

    interrupts = []
    _, inner, step = anchored(swarm_of(None, "ada")[1], lambda o: Halving(o, 0.5))
    for _ in range(4):
        with contextlib.suppress(KeyboardInterrupt):
            step()
    assert interrupts == [3]
    assert [inner.param_groups[0][key] for key in ("lr", "decay", "size")] == [1 / 4, 1 / 8, 3]
