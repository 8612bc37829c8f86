"""A trainer that bends its gradients is told from the others of its stage, and one that rounds otherwise is not."""

import base64
import contextlib
import math
import random
import threading
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import transformers
from by_hand import do
from test_slopes import HONEST, WIDTH, Around, hooked
from torch import nn

from swarmweave import Error, Unavailable
from swarmweave.client import Client
from swarmweave.torch import Part, Stage, activation_bytes, examination, question
from swarmweave.torch.passes import Job, Passes, Sample, Work
from swarmweave.torch.slopes import FalseGradient


def shrink(x):
    return 0.5 * x + 0.5 * x.detach()


def sample_of(module, length=8):
    inputs = {"": torch.randn(4, length, WIDTH).requires_grad_()}
    return Sample(module, lambda given: {"": module(given[""])}, inputs)


def language_model(kind, rows):
    sizes = {"vocab_size": 64, "hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 2}
    config = transformers.AutoConfig.for_model(kind, **sizes, num_attention_heads=2, num_key_value_heads=2)
    model = transformers.AutoModelForCausalLM.from_config(config)
    return Sample(model, lambda x: {"": model(x[""], labels=x[""]).loss}, {"": torch.randint(64, (rows, 32))})


def are_alike(one, other):
    def is_near(a, b, margin_of):
        apart = np.subtract(a["values"], b["values"]).reshape(len(a["margins"]), -1)
        return (np.linalg.norm(apart, axis=1) <= margin_of(a["margins"], b["margins"])).any()

    pairs = list(zip(one, other, strict=False))
    noisy = [a["margins"] + b["margins"] for a, b in pairs if not is_near(a, b, lambda x, y: 2 * np.minimum(x, y))]
    usual = max(min(max(a["margins"]), max(b["margins"])) for a, b in pairs)
    is_rounding = 4 * len(noisy) <= len(pairs) and np.max(noisy, initial=0) <= usual
    return len(one) == len(other) and all(is_near(a, b, np.maximum) for a, b in pairs) and is_rounding


def in_16_bits(asked, sample):
    with torch.autocast("cpu"):
        return question.answer(asked, sample)


@pytest.mark.parametrize("model", HONEST)
def test_other_weights_samples_and_precisions_give_the_same_answer_and_it_leaves_no_mark(model):
    torch.manual_seed(0)
    one, other = sample_of(HONEST[model]()), sample_of(HONEST[model]())
    before, drawn = {name: x.clone() for name, x in one.module.state_dict().items()}, torch.get_rng_state()
    first = question.answer(asked := question.pose(one), one)
    torch.testing.assert_close((one.module.state_dict(), torch.get_rng_state()), (before, drawn), rtol=0, atol=0)
    assert one.module.training and all(weight.grad is None for weight in one.module.parameters())
    assert "generator" in model or are_alike(first, in_16_bits(asked, other))


def test_a_probe_leaves_nothing_in_the_sum_of_a_weight_that_the_module_has_not_registered():
    module, outside = nn.Linear(WIDTH, WIDTH), nn.Parameter(torch.ones(WIDTH))
    outside.grad = torch.ones(WIDTH)
    sample = Sample(module, lambda x: {"": module(x[""]) * outside}, sample_of(module).inputs, [outside])
    with pytest.raises(Error, match="cannot be given others"):
        question.answer(question.pose(sample), sample)
    assert outside.grad.tolist() == [1] * WIDTH


def test_a_gradient_that_is_nothing_but_rounding_may_have_that_in_one_trainer_alone():
    torch.manual_seed(0)
    first = question.answer(asked := question.pose(sample := sample_of(HONEST["clamped"](), 256)), sample)
    assert are_alike(first, in_16_bits(asked, sample))


class Positions(nn.Linear):
    """Fills its table as far as it has needed it, as rotary embeddings do."""

    def __init__(self, is_nested):
        super().__init__(WIDTH, WIDTH)
        self.register_buffer("table", torch.zeros(64, 1), persistent=False)
        self.filled, self.notes = 0, {"filled": 0} if is_nested else None

    def forward(self, x):
        notes = self.notes or vars(self)
        if (length := x.shape[1]) > notes["filled"]:
            self.table[:length, 0], notes["filled"] = torch.arange(length), length
        return super().forward(x * self.table[:length].cos())


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_question_with_a_longer_sequence_leaves_a_modules_cache_whole(is_nested):
    longer, own = sample_of(Positions(is_nested), 32), sample_of(Positions(is_nested))
    own.run(own.inputs)
    question.answer(question.pose(longer), own)
    x, module = longer.inputs[""], own.module
    wanted = nn.functional.linear(x * torch.arange(32.0)[:, None].cos(), module.weight, module.bias)
    torch.testing.assert_close(module(x), wanted)


def test_trainers_with_one_recipe_agree_in_whatever_order_their_modules_hold_the_weights():
    questions, answers = [], []

    def examine(_, __, sample):
        questions.append(question.pose(sample))
        answers.append(question.answer(questions[0], sample))

    for order in ("norm", "layer"), ("layer", "norm"):
        parts = {"norm": nn.LayerNorm(WIDTH), "layer": nn.Linear(WIDTH, WIDTH)}
        module = nn.ModuleDict({name: parts[name] for name in order})
        module.forward = nn.Sequential(*parts.values()).forward
        job = Job(lambda *_: (torch.randn(4, 8, WIDTH), None), None, None, None, 8, examine=examine)
        trained = [weight for part in parts.values() for weight in part.parameters()]
        do(Passes(job, module, Work(0, 1), trained), "forward", {"microbatch": 0, "stage": 0, "stages": 2}, b"")
    assert are_alike(*answers)


class Skipping(nn.Linear):
    """Leaves its layer out of half of its passes, by a generator of its own."""

    def __init__(self, seed):
        super().__init__(WIDTH, WIDTH)
        self.dice = random.Random(seed)

    def forward(self, x):
        return x + super().forward(x) * (not self.training or self.dice.random() < 0.5)


def test_a_module_with_a_generator_of_its_own_is_evaluated():
    asked = question.pose(sample_of(Skipping(0), 256))
    first, *others = (question.answer(asked, sample_of(Skipping(seed), 256)) for seed in range(8))
    assert all(are_alike(first, other) for other in others)


@pytest.mark.parametrize("rows", [1, 32])
@pytest.mark.parametrize("kind", ["llama", "mixtral"])
def test_a_language_model_with_one_bent_tensor_answers_otherwise(kind, rows):
    torch.manual_seed(0)
    one, other = language_model(kind, rows), language_model(kind, rows)
    first = question.answer(asked := question.pose(one), one)
    assert are_alike(first, in_16_bits(asked, other))
    other.module.get_input_embeddings().register_forward_hook(lambda _, __, x: 0.1 * x + 0.9 * x.detach())
    assert not are_alike(first, in_16_bits(asked, other))


def test_a_language_model_whose_gradient_is_an_eighth_short_answers_otherwise():
    torch.manual_seed(0)
    one, other = language_model("llama", 32), language_model("llama", 32)
    first = question.answer(asked := question.pose(one), one)
    other.module.get_input_embeddings().weight.register_hook(lambda gradient: 0.88 * gradient)
    assert not are_alike(first, question.answer(asked, other))


def test_a_later_answer_takes_half_the_passes():
    first = question.answer(asked := question.pose(sample := sample_of(Around())), sample)
    passes = []
    sample.module.register_forward_hook(lambda *_: passes.append(1))
    assert (question.answer(asked, sample, first), len(passes)) == (first, question.TRIES)


def with_a_noisy_tensor():
    (module := Around()).block.linear2.weight.register_hook(lambda g: g + 3 * g.std() * torch.randn_like(g))
    return module


def with_a_halved_tensor():
    (module := Around()).block.linear1.weight.register_hook(lambda gradient: gradient / 2)
    return module


BENT = {
    "a shrunk pass": lambda: Around(after=shrink),
    "shrunk answers": lambda: Around(before=shrink),
    "a halved tensor": with_a_halved_tensor,
    "one noisy tensor": with_a_noisy_tensor,
    "half of its values lost": lambda: Around(after=hooked(lambda g: g * (torch.arange(WIDTH) % 2))),
    "fresh noise in every pass": lambda: Around(after=hooked(lambda g: g + g.std() * torch.randn_like(g))),
    "a random half lost": lambda: Around(after=hooked(lambda g: g * (torch.rand_like(g) < 0.5))),
    "another function": lambda: Around(after=torch.relu),
}


@pytest.mark.parametrize("fault", BENT)
def test_a_gradient_that_still_points_downhill_gives_another_answer(fault):
    torch.manual_seed(0)
    first = question.answer(asked := question.pose(honest := sample_of(Around())), honest)
    assert not are_alike(first, question.answer(asked, sample_of(BENT[fault]())))


def test_a_bent_joiner_waits_though_it_is_the_first_to_reach_a_new_leader(swarm_of):
    class Waits(Exception):
        pass

    def stand_aside():
        raise Waits

    swarm, ada, cai = swarm_of(4, "ada", "cai", coordinators=3)
    asked = question.pose(sound := sample_of(Around()))
    probe = {"question": base64.b64encode(asked).decode(), "answer": question.answer(asked, sound)}
    assert ada.client.insist("compare", step=1, probe=probe)["finding"]["kind"] == "agreed"
    swarm.leader().kill()
    with pytest.raises(Waits):
        examination.Examination(cai, stand_aside=stand_aside).attend(1, sample_of(Around(after=shrink)))


def test_a_trainer_does_not_work_before_a_leader_has_heard_its_answer(monkeypatch):
    findings = iter(["unanswered", None, None, "outvoted", "outvoted"])

    class Distant(Client):
        def call(self, op, **_):
            if op == "status":
                return {"status": {"paused": False}}
            if not (kind := next(findings)):
                raise Unavailable("no coordinator answers")
            return {"finding": {"kind": kind, "rival": "ada"}}

    monkeypatch.setattr(examination, "in_background", lambda _: None)
    peer = SimpleNamespace(edition=0, client=Distant(Path("nowhere"), timeout_s=math.inf))
    with pytest.raises(FalseGradient):
        examination.Examination(peer).attend(1, sample_of(nn.Linear(WIDTH, 1)))


@pytest.mark.parametrize("turn", [0, 3], ids=["as it joins", "later"])
def test_a_stage_goes_on_without_a_trainer_that_bends(turn, swarm_of, together, monkeypatch):
    monkeypatch.setattr("swarmweave.torch.examination.ANSWER_EVERY", 4)
    monkeypatch.setattr("swarmweave.torch.examination.ASK_EVERY_S", 0.1)
    size = activation_bytes(torch.ones(2, 4))
    swarm, *_ = swarm_of(None, stages=1, microbatches=6, activation_bytes=size, sharing="equal")
    stopped, at_work = [], {name: threading.Event() for name in ("ada", "bob")}

    def train(name):
        def bend(_, __, output):
            return shrink(output) if name == "cai" and len(worked) >= turn else output

        def build(_):
            nn.init.zeros_((layer := nn.Linear(4, 1, bias=False)).weight)
            layer.register_forward_hook(bend)
            return Part(layer, torch.optim.SGD(layer.parameters(), lr=0.25))

        assert name in at_work or all(event.wait(120) for event in at_work.values())
        peer, worked = swarm.add_peer(name, timeout_s=120), []
        stage = Stage(peer, build, lambda *_: (torch.ones(2, 4), torch.ones(2, 1)), lambda x, _: x.mean())
        with contextlib.suppress(FalseGradient):
            while not stopped or stage.steps < stopped[0] + 4:
                before, work = stage.part.module.weight.detach().clone(), stage.step()
                worked += [work.step] if work.microbatches else []
                if worked and name in at_work:
                    at_work[name].set()
                assert stage.steps < 2000
            return stage.part.module.weight.detach(), before, stage.steps
        stopped.append(peer.status().step)
        return peer.close()

    (weight, before, steps), other, nothing = together(train, [*at_work, "cai"])
    assert other and nothing is None
    torch.testing.assert_close(weight - before, torch.full((1, 4), -0.25))
    if not turn:
        torch.testing.assert_close(weight, torch.full((1, 4), -0.25 * steps))
