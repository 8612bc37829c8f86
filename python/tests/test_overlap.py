"""A pipeline with overlap makes the model that one process makes from the same receipts."""

import contextlib
import copy
import functools
import sys
import threading
import time

import pytest
import torch
from by_hand import CPU, do
from safetensors.torch import load, load_file, save
from torch import nn

import swarmweave
from swarmweave.torch import Part, Stage, Work, activation_bytes, causal_lm, lane
from swarmweave.torch.basis import Basis
from swarmweave.torch.desk import Sitting, _Task
from swarmweave.torch.lookahead import Share
from swarmweave.torch.passes import Job, Passes
from swarmweave.torch.residuals import Residuals

MICROBATCHES, MAX_NORM = 6, 0.3
RUN = {"stages": 2, "microbatches": MICROBATCHES, "activation_bytes": activation_bytes(torch.empty(3, 8))}


def make_model():
    with torch.random.fork_rng():
        torch.manual_seed(0)
        model = nn.Sequential(*(nn.Sequential(nn.Linear(8, 8), nn.LayerNorm(8), nn.Linear(8, 8)) for _ in range(2)))
    model[0][2].weight.requires_grad_(False)
    return model


MODEL = make_model()


def batch(step, microbatch):
    inputs = torch.randn(3, 8, generator=torch.Generator().manual_seed(100 * step + microbatch))
    return inputs, inputs.flip(1).sin()


def adamw(module):
    return torch.optim.AdamW([p for p in module.parameters() if p.requires_grad], 0.02, eps=1e-4)


def build(stage):
    model = copy.deepcopy(MODEL)
    return Part(model[stage], adamw(model[stage]), model=model)


def stage_of(peer, build=build, batch=batch, overlap=True):
    return Stage(peer, build, batch, nn.functional.mse_loss, max_grad_norm=MAX_NORM, overlap=overlap)


def set_mean(model, gradients):
    for name, weight in model.named_parameters():
        if weight.requires_grad:
            weight.grad = sum((each[name] / len(gradients) for each in gradients), torch.zeros_like(weight))


def look_ahead(state, stage, steps):
    """Takes an update for each step's own gradients, and the last of them twice."""
    ahead, guesser = copy.deepcopy(state)
    for own_gradients in steps:
        before = copy.deepcopy(ahead)
        if own_gradients or guesser.state:
            set_mean(ahead, own_gradients)
            nn.utils.clip_grad_norm_(ahead[stage].parameters(), MAX_NORM)
            guesser.step()
    for weight, old in zip(ahead.parameters(), before.parameters(), strict=True):
        weight.data = 2 * weight.data - old.data
    return ahead[stage]


def guessed_from(work):
    """Each step since its base, with the microbatches of it that its guess has seen."""
    seen = [work.also_guessed_from, work.guessed_from][2 - (work.step - 1 - work.base) :]
    return list(zip(work.trail.earlier, seen, strict=True))


def gradient_of(route, inputs, labels):
    (model := nn.Sequential(*route)).zero_grad()
    nn.functional.mse_loss(model(inputs), labels).backward()
    return {name: weight.grad for name, weight in model.named_parameters()}


def one_process(receipts, works, last, microbatches=(MICROBATCHES,), settings=lambda _: {}):
    """Each replica computes at its own look-ahead of an earlier state, if its edition has committed since.

    A stage may have counted a microbatch that came through a replica which then lost it, or gave it up.
    """
    optimizer, states = adamw(model := copy.deepcopy(MODEL)), {}  # before each step

    @functools.cache
    def module_of(trail):
        work = trail.work
        before = states[work.base + 1]
        if work.base == work.step - 1:
            return copy.deepcopy(before[0][work.stage])
        seen = [[gradient_at(earlier, microbatch) for microbatch in own] for earlier, own in guessed_from(work)]
        return look_ahead(before, work.stage, seen)

    def gradient_at(trail, microbatch):
        route = sorted([trail, trail.partners(microbatch)[0]], key=lambda each: each.work.stage)
        return gradient_of(map(module_of, route), *batch(trail.work.step, microbatch))

    for step in range(1, last + 1):
        if (own := [receipt for receipt in receipts if receipt.step == step])[0].aborted:
            states = {}
            continue
        if any(receipt.step == step - 1 and receipt.edition != own[0].edition for receipt in receipts):
            states = {}
        routes = [[None, None] for _ in range(microbatches[own[0].edition])]
        assert [receipt.weight for receipt in own] == [len(routes)] * 2, step
        optimizer.param_groups[0].update(settings(own[0]))
        states[step] = copy.deepcopy((model, optimizer))
        for work in (work for work in works if work.step == step and work.receipt):
            for microbatch in work.microbatches:
                assert routes[microbatch][work.stage] is None
                routes[microbatch][work.stage] = work.trail
        gradients = [{} for _ in routes]
        for microbatch, route in enumerate(routes):
            for stage, trail in enumerate(route):
                whole = gradient_at(trail, microbatch)
                gradients[microbatch] |= {name: whole[name] for name in whole if name.startswith(f"{stage}.")}
        set_mean(model, gradients)
        nn.utils.clip_grad_norm_(model.parameters(), MAX_NORM)
        optimizer.step()
    return model.state_dict()


def train_until(stage, last, works):
    before = None
    while stage.next_step <= last:
        works.append(work := stage.step())
        if work.guessed_from or work.also_guessed_from:  # the reference takes its word for these
            assert all(own == earlier.work.microbatches[: len(own)] for earlier, own in guessed_from(work))
            if before and before.receipt and before.step == work.step - 1 and not before.receipt.repairs:
                assert work.guessed_from == before.microbatches[: len(work.guessed_from)]
        before = work
    assert stage.next_step == last + 1
    return {name: weight.detach().clone() for name, weight in stage.part.weights().items()}


def assert_same(found, want):
    assert {name for weights in found for name in weights} == want.keys()
    for weights in found:
        torch.testing.assert_close(weights, {name: want[name] for name in weights}, rtol=0, atol=2e-5)


def test_replicas_and_a_joiner_match_one_process_through_an_abort(swarm_of, together, works):
    swarm, *_ = swarm_of(None, **RUN, placement="random", sharing="equal")
    peers, ends = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai", "dee")], []
    has_begun = threading.Event()

    def slow_batch(step, microbatch):
        time.sleep(0.01)
        inputs, labels = batch(step, microbatch)
        return inputs, labels * (torch.nan if step == 3 else 1)

    def train(peer):
        if is_joiner := peer is None:
            assert has_begun.wait(120)
            peer = swarm.add_peer("eve", timeout_s=120)
        peer.wait_for(peers=2)
        stage = stage_of(peer, batch=slow_batch)
        while not ends:
            works.append(work := stage.step())
            if work.step >= 5:
                has_begun.set()
            if is_joiner and work.microbatches and work.receipt:
                ends.append(work.step + 3)
        return train_until(stage, ends[0], works)

    found = together(train, [*peers, None])
    assert {receipt.step for receipt in swarm.receipts() if receipt.aborted} == {3}
    assert_same(found, one_process(swarm.receipts(), works, ends[0]))


@pytest.mark.parametrize("computes", [False, True], ids=["lone members replay", "the archive computes"])
def test_an_export_is_that_model_too(swarm_of, together, tmp_path, works, open_steps, computes):
    swarm, *_ = swarm_of(None, **RUN)
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")]
    swarm.add_archive(*[sys.executable, __file__] * computes)
    last, ahead = 20, []

    def train(peer):
        def finite_batch(step, microbatch):
            if step > last:
                raise IndexError("the data has no such step")
            ahead.append(step - stage.part.updates)
            return batch(step, microbatch)

        stage = stage_of(peer, batch=finite_batch)
        weights = train_until(stage, last, works)
        peer.close()
        return weights

    found = together(train, peers)
    assert any(work.guessed_from for work in works)
    assert max(work.step - work.base for work in works if work.receipt) == open_steps
    assert any(work.also_guessed_from for work in works) == (open_steps == 3)
    assert 2 in ahead and not any(receipt.aborted for receipt in swarm.receipts())
    swarm.export(tmp_path, last)
    want = one_process(swarm.receipts(), works, last)
    assert_same(found, want)
    assert_same([{k: v for k, v in load_file(tmp_path / "model.safetensors").items() if k in want}], want)


def test_a_lone_members_replay_of_its_bad_step_costs_no_other(swarm_of, together, works, open_steps):
    swarm, *_ = swarm_of(None, **RUN)
    peers, last = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")], 24

    def train(peer):
        def slow_batch(step, microbatch):
            time.sleep(0.02)
            asked.append(step)
            return batch(step, microbatch)

        def spoiling(index):
            part = build(index)
            part.module[0].bias.register_hook(lambda gradient: gradient * (torch.nan if asked[-1] == 3 else 1))
            return part

        asked = []
        return train_until(stage_of(peer, spoiling, slow_batch), last, works)

    found = together(train, peers)
    # The hook spoils the backward passes of whichever step is open beside step 3.
    assert all(abs(receipt.step - 3) < open_steps for receipt in swarm.receipts() if receipt.aborted)
    assert any(repair.fault == "refusal" for receipt in swarm.receipts() for repair in receipt.repairs)
    assert_same(found, one_process(swarm.receipts(), works, last))


@pytest.mark.parametrize("may_prove", [False, True])
def test_a_neighbour_of_the_protocol_before_gets_nothing_but_the_output(may_prove):
    job, task = Job(batch, None, None, None, None), {"microbatch": 0, "stage": 0, "stages": 2}
    passes = Passes(job, build(0).module, Work(0, 1), may_prove=may_prove)
    sent = load(do(passes, "forward", task, b""))
    assert ("/likeness" in sent, task["repeatable"]) == (may_prove, may_prove)


def test_no_guess_follows_a_sum_of_weights_that_have_changed():
    def guess_after(factor):
        def loss(output, labels):
            part.module[0].weight.data.mul_(factor)
            return (output - labels).square().mean()

        part, job = build(0), Job(lambda *_: (torch.ones(3, 8), torch.ones(3, 1)), loss, None, None, None)
        part.overlaps = True
        bases = [Basis(part, Residuals()) for _ in range(2)]
        earlier, later = (
            Sitting(None, basis, Passes(job, part.module, Work(0, 1), basis.trained), lane.to(CPU)) for basis in bases
        )
        for event in "forward", "backward":
            earlier.waiting.append(_Task(event, {"microbatch": 0, "stage": 0, "stages": 1}, {}, 0))
            earlier.compute()
        later.earlier = [earlier]
        later.look_ahead()
        return later.passes.work.guessed_from, torch.equal(later.basis.trained[0], part.module[0].weight)

    assert guess_after(1) == ([0], False)
    assert guess_after(300) == ([], True)


def test_nothing_that_a_changed_copy_has_computed_counts(swarm_of, together, works):
    swarm, *_ = swarm_of(None, **RUN, placement="random", sharing="equal")
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai", "dee")]
    mishap = threading.Lock()

    def train(peer):
        def spoiling_batch(step, microbatch):
            time.sleep(0.01)
            if step == 4 and mishap.acquire(blocking=False):
                stage.part.module[0].weight.data[0, 0] += 1
            return batch(step, microbatch)

        peer.wait_for(peers=2)
        return train_until(stage := stage_of(peer, batch=spoiling_batch), 8, works)

    found = together(train, peers)
    assert mishap.locked() and not any(receipt.aborted for receipt in swarm.receipts())
    assert_same(found, one_process(swarm.receipts(), works, 8))


@pytest.mark.parametrize("victim", [0, 1])
def test_each_stage_counts_a_true_gradient_when_work_that_the_other_has_used_is_lost(swarm_of, together, works, victim):
    swarm, *_ = swarm_of(None, **RUN, placement="random", sharing="equal")
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai", "dee")]
    mishap = threading.Lock()

    def train(peer):
        def lose_work(sitting, contribute):
            work = sitting.passes.work
            if work.stage == victim and work.step >= 4 and work.microbatches and mishap.acquire(blocking=False):
                stage._desk.stand_aside()
                raise swarmweave.Stale("lost")
            contribute(sitting)

        peer.wait_for(peers=2)
        stage = stage_of(peer)
        stage._leave_mean = functools.partial(lose_work, contribute=stage._leave_mean)
        return train_until(stage, 8, works)

    found = together(train, peers)
    assert any(receipt.repairs for receipt in swarm.receipts() if receipt.stage == victim)
    assert_same(found, one_process(swarm.receipts(), works, 8))


def test_a_step_that_is_decided_between_two_calls_costs_no_work_ahead(swarm_of, together):
    swarm, *_ = swarm_of(None, **RUN, placement="random", sharing="equal")
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai", "dee")]
    mishap, others_have_ended_4, after_mishap = threading.Lock(), threading.Event(), []

    def train(peer):
        def spoiling_batch(step, microbatch):
            if step == 4 and mishap.acquire(blocking=False):
                stage.part.module[0].weight.data[0, 0] += 1
                spoilt.append(step)
            return batch(step, microbatch)

        peer.wait_for(peers=2)
        stage, spoilt = stage_of(peer, batch=spoiling_batch), []
        while stage.next_step <= 6:
            work = stage.step()
            if spoilt:
                after_mishap.append(work)
            if work.step == 4 and spoilt:
                assert others_have_ended_4.wait(120)
            elif work.step == 4:
                others_have_ended_4.set()

    together(train, peers)
    assert [work.base for work in after_mishap if work.step == 5] == [3]


def test_microbatches_that_a_death_has_dealt_again_count_once(swarm_of, together):
    swarm, *_ = swarm_of(None, **RUN, placement="random", sharing="equal", deadline="15s")
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai", "dee")]
    mishap, works = threading.Lock(), []

    def train(peer):
        def deadly_batch(step, microbatch):
            time.sleep(0.05)
            asked.append(step)
            if asked.count(4) == 2 and peer.status().stage == 1 and mishap.acquire(blocking=False):
                peer.daemon.kill()
                raise SystemExit
            return batch(step, microbatch)

        peer.wait_for(peers=2)
        stage, asked = stage_of(peer, batch=deadly_batch), []
        with contextlib.suppress(SystemExit):
            while stage.next_step <= 7:
                works.append(stage.step())

    together(train, peers)
    assert mishap.locked()
    for receipt in (receipt for receipt in swarm.receipts() if 4 <= receipt.step <= 7):
        own = [work for work in works if (work.step, work.stage) == (receipt.step, receipt.stage)]
        assert sorted(number for work in own for number in work.microbatches) == list(range(MICROBATCHES))
        assert receipt.weight == MICROBATCHES


def test_neither_a_hooks_buffer_nor_a_reload_costs_the_work_ahead(swarm_of, together, works, open_steps):
    swarm, *_ = swarm_of(None, **RUN)
    peers, seen = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")], set()

    def counting(index):
        part = build(index)
        part.module.register_buffer(name := f"count{index}", torch.zeros(()))
        part.optimizer.register_step_post_hook(lambda *_: part.module.get_buffer(name).add_(1))
        return part

    def train(peer):
        def slow_batch(step, microbatch):
            time.sleep(0.02)
            seen.add((step, next(stage.part.module.buffers()).item()))
            return batch(step, microbatch)

        train_until(stage := stage_of(peer, counting, slow_batch), 3, works)
        (first := stage.part).module[0].weight.data += 1
        weights = train_until(stage, 6, works)
        assert stage.part is not first
        return {name: weight for name, weight in weights.items() if "count" not in name}

    found = together(train, peers)
    assert not any(receipt.aborted for receipt in swarm.receipts())
    assert seen <= {(step, max(0, step - depth)) for step, _ in seen for depth in (2, open_steps)}
    assert_same(found, one_process(swarm.receipts(), works, 6))


def test_a_trainer_without_overlap_is_refused(swarm_of):
    _, ada, ben = swarm_of(None, "ada", "ben", microbatches=2, activation_bytes=1000)
    stage_of(ada)
    with pytest.raises(swarmweave.WrongRecipe, match="overlap"):
        stage_of(ben, overlap=False)


@pytest.mark.parametrize(("overlap", "count"), [(True, 1), (True, 4), (False, 3)])
def test_other_numbers_of_open_steps_are_refused(overlap, count):
    with pytest.raises(swarmweave.Error, match="open_steps is 2, or 3 with overlap"):
        Stage(None, build, batch, None, overlap=overlap, open_steps=count)


def test_weights_that_cannot_be_replaced_by_a_copy_are_refused(swarm_of):
    _, ada = swarm_of(None, "ada", microbatches=2, activation_bytes=1000)
    module = nn.Linear(8, 8)
    with pytest.raises(swarmweave.Error, match="must be a parameter of the stage's module"):
        stage_of(ada, lambda _: Part(module, torch.optim.SGD([*module.parameters(), nn.Parameter(torch.ones(1))])))
    module.register_forward_hook(lambda _, __, output, bias=module.bias: output + bias)
    with pytest.raises(swarmweave.Error, match='take "bias" from its module'):
        stage_of(ada, lambda _: Part(module, adamw(module))).step()


@pytest.mark.parametrize(("kind", "momentum"), [("AdamW", 0.9), ("NAdam", 0.45), ("Muon", 1), ("SGD", 0.9)])
def test_with_no_microbatch_the_look_ahead_follows_from_a_saved_state_and_leaves_it_alone(kind, momentum, tmp_path):
    def part():
        module = nn.Linear(8, 8, bias=False)
        made = Part(
            module, getattr(torch.optim, kind)(module.parameters(), **{"momentum": 0.9} if kind == "SGD" else {})
        )
        made.overlaps = True
        return made

    def coasted(made):
        (basis := Basis(made, Residuals())).look_ahead(Share({}, 0))
        return basis.trained[0]

    first, second = part(), part()
    for _ in range(30):
        before, first.module.weight.grad = first.module.weight.detach().clone(), torch.eye(8)
        first.update(0.5)
    first.learning_rate_factor = 0.5
    with (tmp_path / "before").open("wb") as file, (tmp_path / "after").open("wb") as again:
        first.save(file)
        ahead = coasted(first)
        first.save(again)
    assert (tmp_path / "before").read_bytes() == (tmp_path / "after").read_bytes()
    second.load(tmp_path / "before")
    assert coasted(second).equal(ahead)
    update = first.module.weight - before
    assert (ahead - first.module.weight - 2 * momentum * update).norm() < 0.2 * update.norm()


@pytest.mark.parametrize("kind", ["plain", "computed again", "checkpointed", "autocast", "compiled"])
def test_a_backward_pass_has_the_weights_of_its_forward_pass_though_an_update_comes_between(kind):
    import transformers

    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=16, use_cache=False, **sizes)).train()
    if kind == "checkpointed":
        model.gradient_checkpointing_enable()
    module, ids = causal_lm.cut(model, 0, 2), torch.arange(8).view(2, 4)
    alone = copy.deepcopy(module)
    part = Part(torch.compile(module, backend="aot_eager") if kind == "compiled" else module, adamw(module))
    part.overlaps, task = True, {"microbatch": 0, "stage": 0, "stages": 2}
    job = Job(lambda *_: ({"input_ids": ids}, ids), None, None, None, 0 if kind == "computed again" else 8)
    with torch.autocast("cpu", enabled=kind == "autocast"):
        with (basis := Basis(part, Residuals())).in_place():
            passes = Passes(job, part.module, Work(0, 1), basis.trained)
            gradient = load(do(passes, "forward", task, b""))[causal_lm.HIDDEN].sin()
        for weight in module.parameters():
            weight.grad = torch.ones_like(weight)
        part.update()
        with basis.in_place():
            do(passes, "backward", task, save({causal_lm.HIDDEN: gradient, "/loss": torch.ones(2)}))
        basis.hand_over()
        alone({"input_ids": ids})[causal_lm.HIDDEN].backward(gradient)
    torch.testing.assert_close([w.grad for w in module.parameters()], [w.grad for w in alone.parameters()])


if __name__ == "__main__":  # as the archive's script
    stage_of(swarmweave.Peer.start())
