"""A trainer that bends its gradients is told from the others of its stage, and one that rounds otherwise is not."""

import base64
import contextlib
import itertools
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

from swarmweave import Error, Stale, Unavailable
from swarmweave.client import Client
from swarmweave.torch import Part, Stage, activation_bytes, examination, question
from swarmweave.torch.passes import Job, Passes, Sample, Work
from swarmweave.torch.slopes import FalseGradient


def shrink(x):
    return 0.5 * x + 0.5 * x.detach()


def sample_of(module, length=8):
    inputs = {"": torch.randn(4, length, WIDTH).requires_grad_()}
    return Sample(module, lambda given: {"": module(given[""])}, inputs)


def language_model(kind, rows, **more):
    sizes = {"vocab_size": 64, "hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 2} | more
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


LINEAR_HEADS = {f"linear_{name}": 2 for name in ("num_key_heads", "num_value_heads")}
CHAOTIC = {"gemma": {}, "qwen3_5_text": LINEAR_HEADS | {"linear_key_head_dim": 16, "linear_value_head_dim": 16}}


@pytest.mark.parametrize("kind", CHAOTIC)
def test_a_family_that_is_chaotic_at_the_usual_weights_shows_a_halved_gradient(kind):
    torch.manual_seed(0)
    sample = language_model(kind, 1, hidden_size=64, head_dim=16, num_hidden_layers=24, **CHAOTIC[kind])
    first = question.answer(asked := question.pose(sample), sample)
    assert question.blind_share(first) < 1 / 2 and are_alike(first, in_16_bits(asked, sample))
    sample.module.lm_head.register_forward_hook(lambda _, __, logits: shrink(logits))
    assert not are_alike(first, question.answer(asked, sample))


def known_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


DERIVED = pytest.param("derived", marks=known_bug("derived-padding-outvotes-an-honest-kernel"))


@pytest.mark.parametrize("form", ["attention_mask", "mask", "additive", "square", DERIVED])
def test_kernels_that_differ_only_at_padded_places_answer_alike(form):
    seen = torch.arange(32) >= torch.tensor([0, 4, 9, 14])[:, None]
    square = seen[:, None, None] & torch.ones(32, 32, dtype=torch.bool).tril()
    additive = torch.where(square, 0, torch.finfo(torch.float32).min)
    name = {"mask": "mask", "derived": "tokens"}.get(form, "attention_mask")
    inputs = {"ids": torch.randint(64, (4, 32)), name: {"additive": additive, "square": square}.get(form, seen.long())}

    def with_kernel(kernel):
        (model := language_model("llama", 4).module).set_attn_implementation(kernel)

        def run(x):
            mask = torch.where(x[name], 0, additive.min()) if (form, kernel) == ("square", "eager") else x[name]
            return {"": model(x["ids"], attention_mask=mask).logits}

        return Sample(model, run, inputs)

    one, other = with_kernel("sdpa"), with_kernel("eager")
    assert are_alike(question.answer(asked := question.pose(one), one), question.answer(asked, other))


def attending(name, seen, is_causal, kernel):
    """A place that attends to nothing gets zeros."""
    torch.manual_seed(0)
    module = nn.Linear(WIDTH, 3 * WIDTH)

    def run(x):
        allowed = x[name].bool()[:, None].expand(-1, 32, -1) | (kernel == "ignores padding")
        mixed = nn.functional.scaled_dot_product_attention(
            *module(x["hidden"]).chunk(3, -1), allowed.tril() if is_causal else allowed
        )
        return {"": mixed * x[name][..., None] if kernel == "skips padding" else mixed}

    return Sample(module, run, {"hidden": torch.randn(4, 32, WIDTH).requires_grad_(), name: seen.long()})


RIGHT_PADDED = torch.arange(32) < torch.tensor([32, 12, 8, 5])[:, None]


@pytest.mark.parametrize("name", ["attention_mask", "mask"])
@pytest.mark.parametrize("is_causal", [False, True])
def test_a_kernel_that_ignores_padding_answers_otherwise(name, is_causal):
    seen = RIGHT_PADDED.flip(1) if is_causal else RIGHT_PADDED
    one, other = (attending(name, seen, is_causal, kernel) for kernel in ("plain", "ignores padding"))
    assert not are_alike(question.answer(asked := question.pose(one), one), question.answer(asked, other))


@pytest.mark.parametrize("kernel", ["skips padding", "ignores padding"])
@pytest.mark.parametrize("name", ["attention_mask", pytest.param("mask", marks=DERIVED.marks)])
def test_causal_kernels_that_differ_only_after_the_last_token_answer_alike(name, kernel):
    one, other = (attending(name, RIGHT_PADDED, True, own) for own in ("plain", kernel))
    assert are_alike(question.answer(asked := question.pose(one), one), question.answer(asked, other))


@pytest.mark.parametrize("places", [[8, 12, 0, 16], [1, 0, 0, 1], [0, 32, 0, 32]])
def test_a_masks_empty_row_hides_no_branch(places):
    module = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(2))
    inputs = {"patches": torch.randn(4, 32, WIDTH), "image_mask": torch.arange(32) < torch.tensor(places)[:, None]}

    def run(x):
        return {"": torch.where(x["image_mask"][..., None], *(branch(x["patches"]) for branch in module))}

    first = question.answer(asked := question.pose(sample := Sample(module, run, inputs)), sample)
    module[0].register_forward_hook(lambda _, __, x: shrink(x))
    assert not are_alike(first, question.answer(asked, sample))


def resnet():
    torch.manual_seed(0)
    model = transformers.ResNetModel(transformers.ResNetConfig(embedding_size=16, hidden_sizes=[16, 32, 64, 128]))
    return Sample(model, lambda x: {"": model(x[""]).pooler_output.float()}, {"": torch.randn(4, 3, 32, 32)})


@known_bug("the-probe-cannot-judge-some-models")
def test_a_deep_stack_of_batch_norms_shows_a_halved_gradient():
    first = question.answer(asked := question.pose(sample := resnet()), sample)
    sample.module.pooler.register_forward_hook(lambda _, __, x: shrink(x))
    assert not are_alike(first, question.answer(asked, sample))


def test_the_margins_allow_for_rounding_in_frozen_layers():
    (model := (sample := resnet()).module).requires_grad_(False).encoder.stages[3].layers[2].requires_grad_()
    before = {name: x.clone() for name, x in model.state_dict().items()}
    assert are_alike(question.answer(asked := question.pose(sample), sample), in_16_bits(asked, sample))
    torch.testing.assert_close(model.state_dict(), before, rtol=0, atol=0)


class Merging(nn.Linear):
    """Adds its adapter to its frozen weight while it is evaluated, as loralib's layers do."""

    def __init__(self):
        super().__init__(WIDTH, WIDTH)
        self.weight.requires_grad_(False)
        self.adapter = nn.Parameter(torch.zeros(WIDTH, WIDTH))

    def train(self, mode=True):
        self.weight.data += (self.training - mode) * self.adapter.data
        return super().train(mode)

    def forward(self, x):
        return super().forward(x) + nn.functional.dropout(x, 0.1, self.training) @ self.adapter


def test_a_probe_merges_no_made_up_adapter_into_a_frozen_weight():
    before = (sample := sample_of(Merging())).module.weight.clone()
    question.answer(question.pose(sample), sample)
    assert sample.module.weight.equal(before) and sample.module.training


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


@pytest.fixture
def told(monkeypatch):
    """Gives an examination that hears those findings, the last for ever, and the steps of the answers that it sends."""
    monkeypatch.setattr(examination, "in_background", lambda _: None)
    monkeypatch.setattr(examination, "WAIT_S", 0)

    def begin(*kinds, again=False, is_stopped=False):
        findings, sent = itertools.chain(kinds, itertools.repeat(kinds[-1], 200)), []

        class Distant(Client):
            def call(self, op, **request):
                if op == "status":
                    return {"status": {"paused": False}}
                if not (kind := next(findings)):
                    raise Unavailable("no coordinator answers")
                sent.append(request["step"] if request["probe"].get("answer") else None)
                return {"finding": {"kind": kind, "rival": "ada", "again": again}}

        client, status = Distant(Path("nowhere"), timeout_s=math.inf), SimpleNamespace(stopped=is_stopped)
        return examination.Examination(SimpleNamespace(edition=0, client=client, status=lambda: status)), sent

    return begin


def test_a_trainer_does_not_work_before_a_leader_has_heard_its_answer(told):
    examined, sample = told("unanswered", None, None, "outvoted")[0], sample_of(nn.Linear(WIDTH, 1))
    for _ in range(2):
        with pytest.raises(Stale):
            examined.attend(1, sample)
    with pytest.raises(FalseGradient):
        examined.attend(2, sample)


def test_a_trainer_that_waits_follows_the_run_and_answers_in_later_steps(told):
    examined, sent = told("unanswered", "undecided")
    for step in 1, 5, 9:
        with pytest.raises(Stale):
            examined.attend(step, sample_of(nn.Linear(WIDTH, 1)))
    assert set(sent) == {None, 1, 5, 9}


def test_a_trainer_waits_no_longer_once_the_run_has_stopped(told):
    examined, sent = told("unanswered", "undecided", is_stopped=True)
    with pytest.raises(Stale):
        examined.attend(1, sample_of(nn.Linear(WIDTH, 1)))
    assert sent == [None, 1, 1]


def test_a_trainer_that_is_asked_again_answers_once_in_each_step(told):
    examined, sent = told("unanswered", "agreed", again=True)
    for step in 1, 1, 2, 2, 3:
        examined.attend(step, sample_of(nn.Linear(WIDTH, 1)))
    assert [step for step in sent if step] == [1, 2, 3]


def test_a_trainer_works_under_a_coordinator_that_has_no_jury(told):
    examined, sent = told("unjudged")
    for step in range(1, 9):
        examined.attend(step, sample_of(nn.Linear(WIDTH, 1)))
    assert sent == [None]


@pytest.mark.parametrize("is_chaotic", [False, True])
def test_a_trainer_says_if_its_margins_are_too_wide_for_a_check(is_chaotic, told, caplog):
    sample = sample_of(Around(after=lambda x: (x * (1e6 if is_chaotic else 1)).sin()))
    told("unanswered", "agreed")[0].attend(1, sample)
    assert ("only in part" in caplog.text) == is_chaotic


@pytest.mark.parametrize("turn", [0, 3], ids=["as it joins", "later"])
def test_a_stage_goes_on_without_a_trainer_that_bends(turn, swarm_of, together, monkeypatch):
    monkeypatch.setattr("swarmweave.torch.examination.ANSWER_EVERY", 4)
    monkeypatch.setattr("swarmweave.torch.examination.ASK_EVERY_S", 0.1)
    monkeypatch.setattr("swarmweave.torch.examination.WAIT_S", 0.1)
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
