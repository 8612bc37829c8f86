"""A microbatch that is computed again has the gradient of the pass whose output was sent, or none."""

import itertools
import random

import numpy as np
import pytest
import torch
from by_hand import do
from safetensors.torch import load, save
from torch import nn

from swarmweave.torch import activation_bytes, memory
from swarmweave.torch.likeness import EXACT, FINE, Likeness
from swarmweave.torch.passes import Job, Passes, Work, evaluating


class Scaled(nn.Linear):
    def __init__(self, draw):
        super().__init__(4, 4, bias=False)
        self.draw = draw
        self.register_buffer("calls", torch.zeros(()))

    def forward(self, x):
        self.calls += 1
        return super().forward(x) * (0.1 + self.draw(self))


def passes_of(module, job, count=4):
    """Sends microbatches forward, and then back. The module is linear, so their outputs' sum says what was computed."""
    passes, sent = Passes(job, module, work := Work(1, 1)), []
    job.tried.add(1)  # as after its first microbatch
    tasks = [{"microbatch": number, "stage": 1, "stages": 3} for number in range(count)]
    for task in tasks:
        output = do(passes, "forward", task, save({"": torch.ones(2, 4)}))
        sent.append(load(output)[""].sum())
    for task in tasks:
        do(passes, "backward", task, save({"": torch.ones(2, 4), "/loss": torch.ones(2)}))
    return work.microbatches, sum(sent[number] for number in work.microbatches)


@pytest.mark.parametrize(
    "draw",
    [lambda _: random.random(), lambda _: np.random.rand(), lambda module: module.calls.item()],
    ids=["random", "numpy", "a buffer"],
)
def test_a_microbatch_is_computed_again_as_it_was_at_first(draw):
    counted, sent = passes_of(module := Scaled(draw), Job(None, None, None, None, 1))
    assert (counted, module.calls.item()) == ([0, 1, 2, 3], 4)
    torch.testing.assert_close((module.weight * module.weight.grad).sum(), sent)


def test_a_module_that_cannot_repeat_a_pass_loses_those_microbatches_and_then_keeps_all_its_graphs():
    own, job = iter(range(100)), Job(None, None, None, None, 1)
    for want in [0], [0, 1, 2, 3]:
        counted, sent = passes_of(module := Scaled(lambda _: next(own)), job)
        assert counted == want
        torch.testing.assert_close((module.weight * module.weight.grad).sum(), sent)


def test_an_evaluation_ends_by_each_layers_own_train_and_leaves_frozen_ones_frozen():
    class Merging(torch.nn.Module):
        def train(self, mode=True):
            self.is_merged = not mode
            return super().train(mode)

    model = torch.nn.Sequential(Merging(), Merging().eval(), torch.nn.Sequential(Merging()).eval())
    model[2][0].train()
    with evaluating(model):
        assert model[0].is_merged
    assert [module.training for module in model.modules()] == [True, True, False, False, True]
    assert [layer.is_merged for layer in (model[0], model[1], model[2][0])] == [False, True, False]


@pytest.mark.parametrize(("is_spare", "calls"), [(True, 20), (False, 32)])
def test_nothing_is_computed_twice_while_memory_is_to_spare(monkeypatch, is_spare, calls):
    monkeypatch.setattr(memory, "is_spare", lambda *_: is_spare)
    drawn = []
    counted, _ = passes_of(Scaled(lambda _: drawn.append(0) or 0), Job(None, None, None, None, None), 20)
    assert (len(counted), len(drawn)) == (20, calls)


def test_no_machine_has_a_petabyte_to_spare():
    assert not memory.is_spare(torch.device("cpu"), 10**15)


def test_a_module_may_change_its_input_in_place():
    class Doubling(Scaled):
        def forward(self, x):
            return super().forward(x.mul_(2))

    counted, sent = passes_of(module := Doubling(lambda _: 0), Job(None, None, None, None, 2))
    assert counted == [0, 1, 2, 3]
    torch.testing.assert_close((module.weight * module.weight.grad).sum(), sent)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_repeat_is_answered_as_usual_and_adds_nothing(dtype):
    passes = Passes(Job(None, None, None, None, 8), module := nn.Linear(4, 4, dtype=dtype), work := Work(1, 1))
    answers, ones = [], torch.ones(2, 4, dtype=dtype)
    for microbatch, is_repeat in (0, False), (0, True), (1, False):
        task = {"microbatch": microbatch, "stage": 1, "stages": 3, "repeat": is_repeat}
        do(passes, "forward", task, save({"": ones * (1 + is_repeat)}))
        answers.append(do(passes, "backward", task, save({"": ones, "/loss": torch.ones(2)})))
    passes.leave_mean()
    assert len(set(answers)) == 1 and (work.microbatches, passes.weight) == ([0, 1], 2)
    assert (module.weight.grad == 2).all()


def test_a_last_stage_that_is_given_tasks_ahead_holds_one_graph_and_computes_each_once():
    job = Job(lambda _, number: (None, torch.tensor(number)), lambda output, label: output.sum() * label, None, None, 8)
    passes = Passes(job, module := Scaled(lambda _: 0.9), work := Work(1, 1))
    for event, calls in ("forward", 1), ("backward", 3):
        for number in range(3):
            given = save({"": torch.ones(1, 4)}) if event == "forward" else b""
            do(passes, event, {"microbatch": number, "stage": 1, "stages": 2}, given)
        assert module.calls == calls
    assert len(work.losses) == 3 and (module.weight.grad == 3).all()


@pytest.mark.parametrize(("free_bytes", "again"), [(10_000, 0), (5_000, 2), (0, 3)])
def test_a_gpu_keeps_the_graphs_that_it_has_room_for(monkeypatch, free_bytes, again):
    calls = []
    monkeypatch.setattr(memory, "used_on", lambda _: 1000 * len(calls))
    monkeypatch.setattr(memory, "is_short", lambda _, needed: free_bytes - 1000 * len(calls) < needed)
    passes_of(Scaled(lambda _: calls.append(1) or 1), Job(None, None, None, None, None))
    assert len(calls) == 4 + again


def flags_of(passes, event, data, **fields):
    task = {"microbatch": 0, "stage": 1, "stages": 3} | fields
    do(passes, event, task, save(data))
    return passes.flags(event, task).keys() - {"weightless"}


def with_a_rarely_used_generator():
    (module := Scaled(lambda _: 0)).noise = np.random.default_rng()
    return module


@pytest.mark.parametrize(
    ("build", "is_repeatable"),
    [
        (lambda: nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Dropout(0)), True),
        (lambda: nn.Sequential(nn.Linear(4, 4), nn.Dropout(1e-9)), False),
        (lambda: Scaled(lambda _: 0 * random.random()), False),
        (lambda: Scaled(lambda _: 0 * np.random.rand()), False),
        (lambda: Scaled(lambda _, own=random.Random(0).random: own()), False),  # noqa: B008
        (with_a_rarely_used_generator, False),
    ],
)
@pytest.mark.parametrize("most_graphs", [1, 8])
def test_a_pass_is_repeatable_only_if_it_has_drawn_nothing(build, is_repeatable, most_graphs):
    passes = Passes(Job(None, None, None, None, most_graphs), build(), Work(1, 1))
    for number in range(3):
        flags = flags_of(passes, "forward", {"": torch.eye(4)}, microbatch=number)
        assert flags == ({"repeatable"} if is_repeatable else set())


def test_a_pass_for_a_neighbours_sake_leaves_no_mark():
    module = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    passes = Passes(Job(None, None, None, None, 8), module, work := Work(1, 1))
    before = {name: tensor.clone() for name, tensor in module.state_dict().items()}
    assert flags_of(passes, "forward", {"": torch.eye(4)}, repeat=True) == {"repeatable"}
    assert not flags_of(passes, "backward", {"": torch.eye(4), "/loss": torch.ones(2)}, repeat=True)
    torch.testing.assert_close(module.state_dict(), before, rtol=0, atol=0)
    assert (passes.weight, passes.sums(), work.microbatches) == (0, {}, [])


@pytest.mark.parametrize(("repeat", "flag"), [(False, "refused"), (True, "lost")])
def test_a_nan_stays_with_the_trainer_that_made_it(repeat, flag):
    factors = iter([torch.nan, 0])
    passes = Passes(Job(None, None, None, None, 8, tried={1}), module := Scaled(lambda _: next(factors)), Work(1, 1))
    assert flags_of(passes, "forward", {"": torch.eye(4)}, repeat=repeat) == {"lost"}
    module.register_full_backward_hook(lambda _, given, __: (given[0] * torch.nan,))
    assert flags_of(passes, "forward", {"": torch.eye(4)}, repeat=repeat) == {"repeatable"}
    assert flags_of(passes, "backward", {"": torch.eye(4), "/loss": torch.ones(2)}, repeat=repeat) == {flag}


@pytest.mark.parametrize(
    ("options", "drawn", "is_taken"),
    [
        ({}, 0, True),
        ({}, 1e-7, False),
        ({"repeatable": True}, 1e-7, True),
        ({"repeatable": True}, 0.001, False),
        ({"repeatable": True, "overlap": True}, 0.001, True),
        ({"repeatable": True, "overlap": True}, 0.05, False),
    ],
)
@pytest.mark.parametrize("most_graphs", [0, 8])
def test_a_repair_takes_no_gradient_of_an_output_that_a_hidden_draw_has_changed(options, drawn, is_taken, most_graphs):
    def replica(*draws):
        torch.manual_seed(0)
        hidden, job = iter(draws), Job(None, None, None, "int8", most_graphs, **options)
        passes = Passes(job, Scaled(lambda _: next(hidden, 0)), Work(1, 1))
        flags_of(passes, "forward", {"": torch.eye(4)}, microbatch=1)  # which it computes twice
        return passes, do(passes, "forward", {"microbatch": 0, "stage": 1, "stages": 3}, save({"": torch.eye(4)}))

    def gradient_of(output):
        job = Job(lambda *_: (None, torch.ones(())), lambda y, _: y.square().sum(), None, None, 8)
        last, task = Passes(job, nn.Linear(4, 4), Work(2, 1)), {"microbatch": 0}
        do(last, "forward", task | {"stage": 2, "stages": 3}, output)
        return load(do(last, "backward", task | {"stage": 2, "stages": 3}, b""))

    (_, lost_output), (repairer, own_output) = replica(0, 0, drawn), replica()
    assert flags_of(repairer, "backward", gradient_of(lost_output)) == (set() if is_taken else {"other_output"})
    if not is_taken:
        assert not repairer.sums()
        assert not flags_of(repairer, "backward", gradient_of(own_output))
    assert repairer.work.microbatches == [0]


def test_with_overlap_no_pass_is_repeatable_without_the_scripts_word():
    passes = Passes(Job(None, None, None, None, 8, overlap=True), nn.Linear(4, 4), Work(1, 1))
    assert not flags_of(passes, "forward", {"": torch.eye(4)})


def test_a_microbatch_does_not_count_if_a_hidden_draw_has_moved_a_bit_of_it_when_it_is_computed_again():
    hidden = iter([0, 0, 1e-7])
    counted, _ = passes_of(Scaled(lambda _: next(hidden, 0)), Job(None, None, None, None, 1))
    assert counted == [0, 1, 3]


def test_a_module_that_rounds_otherwise_without_gradients_is_still_computed_again():
    counted, _ = passes_of(Scaled(lambda _: 1e-7 * torch.is_grad_enabled()), Job(None, None, None, None, 1))
    assert counted == [0, 1, 2, 3]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.int64])
@pytest.mark.parametrize("shape", [(3, 5), (128, 512), (67, 1031)])
def test_any_change_to_an_output_changes_its_hash(dtype, shape):
    def hash_of(tensor):
        return Likeness.of({"": tensor}, tensor.device, EXACT)

    torch.manual_seed(0)
    x = (torch.randn(shape) * 1000).to(dtype)
    changed = [-x, x.flip(0), x.flip(1), x.roll(1), x * (torch.arange(shape[1]) != 2)]
    changed += [torch.where(torch.arange(shape[1]) == channel, -x, x) for channel in range(min(shape[1], 32))]
    for place in torch.randint(8 * x.nbytes, (100,)).tolist():
        changed.append(x.clone())
        changed[-1].view(-1).view(torch.uint8)[place // 8] ^= 1 << place % 8
    assert hash_of(x).is_like(hash_of(x.T.contiguous().T).to_send())
    assert not any(hash_of(x).is_like(hash_of(other).to_send()) for other in changed)


@pytest.mark.parametrize("codec", [None, "int8"])
@pytest.mark.parametrize(("less_bytes", "flags"), [(0, {"repeatable"}), (256, set())])
def test_a_pass_is_not_repeatable_in_a_run_that_has_no_room_for_its_proof(codec, less_bytes, flags):
    passes = Passes(Job(None, None, None, codec, 8), nn.Linear(32, 32), Work(1, 1))
    most_bytes = activation_bytes(x := torch.ones(4, 32), codec) - less_bytes
    assert flags_of(passes, "forward", {"": x}, most_bytes=most_bytes) == flags


@pytest.mark.parametrize("begins", [0, 50])
def test_a_hidden_draw_that_could_pass_for_a_guess_is_found_by_a_second_pass(begins):
    calls, job = itertools.count(), Job(None, None, None, None, 1000, overlap=True, repeatable=True)
    module = Scaled(lambda _: (call := next(calls)) % 2 * 1e-5 * (call >= begins))
    passes = Passes(job, module, Work(1, 1))
    claims = [bool(flags_of(passes, "forward", {"": torch.eye(4)}, microbatch=number)) for number in range(210)]
    assert claims == [bool(begins)] * 99 + [False] * 111


@pytest.mark.parametrize("wild", [torch.finfo().min, -torch.inf, torch.nan])
def test_a_wild_value_does_not_spoil_an_outputs_sketch(wild):
    x = torch.randn(64, 64).index_fill(1, torch.tensor([3, 5]), wild)
    likeness = Likeness.of({"": x}, x.device, FINE)
    assert likeness.rows.isfinite().all()
    assert likeness.is_like(likeness.to_send())
