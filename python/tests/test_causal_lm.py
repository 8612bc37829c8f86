"""Hugging Face models, cut into stages, against the same models in one piece."""

import copy
import gc
import weakref

import pytest
import torch
from by_hand import do
from safetensors.torch import load, save
from transformers import AutoConfig, AutoModelForCausalLM

from swarmweave import Error
from swarmweave.torch import Ends, Part, Stage, Work, activation_bytes, activations, causal_lm, mean_loss, usage
from swarmweave.torch.passes import Job, Passes

VOCABULARY, WIDTH, LONGEST = 96, 32, 12
SMALL = {"vocab_size": VOCABULARY, "hidden_size": WIDTH, "num_hidden_layers": 6, "num_attention_heads": 4}
LLAMA = SMALL | {"intermediate_size": 48, "num_key_value_heads": 2, "pad_token_id": None}


def make(kind="llama", **settings):
    model = AutoModelForCausalLM.from_config(AutoConfig.for_model(kind, **(settings or LLAMA)))
    dice = torch.Generator().manual_seed(0)
    for parameter in model.parameters():
        torch.nn.init.normal_(parameter, 0 if parameter.dim() > 1 else 0.5, 0.1, generator=dice)
    return model


def tied_llama():
    return make(**LLAMA, tie_word_embeddings=True)


def batch(step, microbatch):
    """Microbatches differ in length, and in how much of them is padding. It is on the left, so the mask matters."""
    dice = torch.Generator().manual_seed(1000 * step + microbatch)
    ids = torch.randint(VOCABULARY, (3, LONGEST - microbatch % 3), generator=dice)
    mask = torch.arange(ids.shape[1]) >= torch.randint(7, (3, 1), generator=dice)
    return {"input_ids": ids, "attention_mask": mask.long()}, ids.masked_fill(~mask | ~mask.roll(1, 1), -100)


def whole_loss(model, step, microbatches):
    """The mean over all their tokens, by the model's own loss."""
    batches = [batch(step, microbatch) for microbatch in microbatches]
    tokens = [(labels[:, 1:] != -100).sum() for _, labels in batches]
    losses = [model(**inputs, labels=labels).loss for inputs, labels in batches]
    return sum(loss * count for loss, count in zip(losses, tokens, strict=True)) / sum(tokens)


def gap(got, want):
    return ((got - want).norm() / want.norm()).item()


def run_by_hand(modules, microbatches, codec=None, most_graphs=8):
    """Does what the swarm does in step 1, with all forward passes first. Returns the loss and the mean gradients."""
    job, ring = Job(batch, causal_lm.loss, None, codec, most_graphs), isinstance(modules[0], Ends)
    works = [Work(stage, 1) for stage in range(len(modules))]
    stages = [Passes(job, module, work) for module, work in zip(modules, works, strict=True)]
    forward = [("forward", stage) for stage in range(len(stages))] + [("loss", 0)] * ring
    data = dict.fromkeys(microbatches, b"")
    for event, stage in forward + [("backward", stage) for stage in reversed(range(len(stages)))]:
        for microbatch in microbatches:
            task = {"microbatch": microbatch, "stage": stage, "stages": len(stages), "ring": ring}
            data[microbatch] = do(stages[stage], event, task, data[microbatch])
    gradients = [
        (name, parameter.grad / passes.weight)
        for module, passes in zip(modules, stages, strict=True)
        for name, parameter in module.named_parameters()
    ]
    assert len(dict(gradients)) == len(gradients)
    return mean_loss(works[-1].losses), dict(gradients)


def cut_all(model, stages):
    return [causal_lm.cut(copy.deepcopy(model), stage, stages) for stage in range(stages)]


@pytest.mark.parametrize(
    ("kind", "settings", "stages"),
    [
        ("llama", LLAMA, 4),
        ("llama", LLAMA, 7),  # the head is alone
        ("llama", LLAMA | {"tie_word_embeddings": True}, 2),
        ("llama", LLAMA | {"tie_word_embeddings": True}, 7),  # the first stage has no layer
        ("gpt2", SMALL, 3),  # it adds learned positions
        ("gemma2", LLAMA | {"head_dim": 8, "sliding_window": 4}, 3),  # it scales, caps, and has two kinds of mask
        ("bloom", SMALL, 3),  # its layers return tuples
        ("mixtral", LLAMA | {"num_local_experts": 2}, 3),
    ],
)
def test_the_stages_give_the_whole_models_loss_and_gradients(kind, settings, stages):
    model = make(kind, **settings).eval()
    loss, gradients = run_by_hand(cut_all(model, stages), range(3), most_graphs=1)
    (want := whole_loss(model, 1, range(3))).backward()
    assert loss == pytest.approx(want.item(), rel=1e-6)
    assert gradients.keys() == dict(model.named_parameters()).keys()
    assert max(gap(gradients[name], parameter.grad) for name, parameter in model.named_parameters()) < 1e-5


def test_stages_are_cut_by_cost():
    assert causal_lm.balance((0, 5, 5, 5, 5, 5, 5, 10), 4) == [0, 2, 4, 6, 6]
    assert causal_lm.balance((10, 5, 5, 5, 5, 5, 5, 0), 4) == [0, 0, 2, 4, 6]
    assert causal_lm.balance((0, 9, 1, 1, 1, 6, 0), 2) == [0, 1, 5]
    with pytest.raises(Error, match="too few"):
        causal_lm.cut(make(), 0, 8)


@pytest.mark.parametrize("tied", [False, True])
def test_a_frozen_head_is_no_stage_by_itself(tied):
    model = make(**LLAMA | {"vocab_size": 2000}, tie_word_embeddings=tied).requires_grad_(False)
    model.model.layers.requires_grad_()
    assert all(any(p.requires_grad for p in module.parameters()) for module in cut_all(model, 3))


def test_the_other_stages_weights_are_freed():
    model = make()
    weights = [weakref.ref(parameter) for parameter in model.parameters()]
    module = causal_lm.cut(model, 1, 3)
    gc.collect()
    assert sum(weight() is not None for weight in weights) == len(list(module.parameters())) < len(weights) / 2


def test_a_model_that_needs_more_than_hidden_states_is_refused():
    with pytest.raises(Error, match="cannot be cut"):  # its loss counts every layer's choice of experts
        causal_lm.cut(make("mixtral", **LLAMA, num_local_experts=4, output_router_logits=True), 0, 2)
    model = make()
    model.model.layers[5].mlp = model.model.layers[0].mlp
    with pytest.raises(Error, match="share weights"):
        causal_lm.cut(model, 0, 2)


def test_so_is_one_whose_balancing_term_is_lost_in_the_rounding_but_not_one_that_only_reports_it():
    def mixtral(share):
        return make("mixtral", **LLAMA, num_local_experts=4, output_router_logits=True, router_aux_loss_coef=share)

    for share in 1e-5, 1e-12:
        with pytest.raises(Error, match="its loss needs more"):
            causal_lm.cut(mixtral(share), 0, 2)
    causal_lm.cut(mixtral(0.0), 0, 2)


def test_a_model_that_rescales_its_weights_is_refused_unless_it_is_told_not_to():
    def rwkv(**settings):
        config = AutoConfig.for_model("rwkv", vocab_size=32, hidden_size=16, num_hidden_layers=4, **settings)
        return causal_lm.cut(AutoModelForCausalLM.from_config(config), 0, 2)

    with pytest.raises(Error, match="rescale_every=0"):
        rwkv()
    assert rwkv(rescale_every=0)({"input_ids": torch.ones(2, 4).long()})[causal_lm.HIDDEN].isfinite().all()


def test_a_cut_by_hand_that_would_untie_the_head_is_refused():
    model = tied_llama()
    for module in (model.model.embed_tokens, model.lm_head):
        with pytest.raises(Error, match=r"embed_tokens.weight and lm_head.weight are one weight"):
            Part(module, torch.optim.SGD(module.parameters()), model=model)


@pytest.mark.parametrize(
    ("codec", "smaller", "most_gap"), [("bfloat16", 1.95, 0.01), ("int8", 3.7, 0.04), ("compact", 6.7, 0.4)]
)
def test_coded_activations_are_smaller_and_close(swarm_of, together, codec, smaller, most_gap):
    activation = {"hidden_states": torch.empty(4, 128, 512), "attention_mask": torch.ones(4, 128, dtype=torch.int64)}
    assert activation_bytes(activation) > smaller * activation_bytes(activation, codec)
    modules = cut_all(model := tied_llama(), 4)
    size = activation_bytes(modules[0](batch(0, 0)[0]), codec)
    swarm, *_ = swarm_of(None, stages=4, microbatches=3, activation_bytes=size)
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai", "dee")]

    def train(peer):
        stage = Stage(peer, lambda at: Part(modules[at], optimizer(modules[at])), batch, causal_lm.loss, codec=codec)
        assert len(stage.step().microbatches) == 3
        return {name: parameter.grad.clone() for name, parameter in stage.part.parameters().items()}

    coded = {name: gradient for gradients in together(train, peers) for name, gradient in gradients.items()}
    exact = run_by_hand(cut_all(model, 4), range(3))[1]
    assert 1e-4 < max(gap(coded[name], exact[name]) for name in exact) < most_gap


def test_few_graphs_are_kept_and_the_others_are_computed_again_with_the_same_dropout():
    weight, graphs = torch.nn.Parameter(torch.ones(())), weakref.WeakSet()

    class Drop(torch.nn.Module):
        def parameters(self):
            return iter([weight])

        def forward(self, x):
            graphs.add(y := torch.nn.functional.dropout(x * weight))
            return y

    passes = Passes(Job(lambda *_: (torch.ones(99), None), None, None, None, 2), Drop(), Work(0, 1))
    tasks = [{"microbatch": microbatch, "stage": 0, "stages": 2} for microbatch in range(10)]
    outputs = [load(do(passes, "forward", task, b""))[""] for task in tasks]
    assert len(graphs) == 2
    for task, y in zip(tasks, outputs, strict=True):  # with the same dropout, y is also its own derivative
        do(passes, "backward", task, save({"": y, activations.LOSS: torch.ones(2)}))
    assert weight.grad == sum(y.square().sum() for y in outputs)


STEPS, ABORTED, MICROBATCHES, MAX_NORM = 5, 3, 8, 0.2


def optimizer(module):
    return torch.optim.SGD(module.parameters(), lr=0.5, momentum=0.9)


def held_out(step, microbatch):
    return step == 4 and microbatch % MICROBATCHES < 3


def test_a_tied_llama_in_four_stages_matches_one_process_through_an_abort(swarm_of, together):
    model = tied_llama()
    modules = cut_all(model, 4)
    size = activation_bytes(modules[0](batch(0, 0)[0]))
    settings = {"stages": 4, "microbatches": MICROBATCHES, "activation_bytes": size, "placement": "random"}
    swarm, *_ = swarm_of(None, **settings)
    peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) for i in range(8)]
    notes, lengths = [], set()

    def train(peer):
        def build(index):
            module = causal_lm.cut(copy.deepcopy(model), index, 4)
            for parameter in module.parameters() if index == 2 else []:
                parameter.register_hook(lambda gradient: gradient * (torch.nan if step == ABORTED else 1))
            return Part(module, optimizer(module))

        peer.wait_for(peers=2)
        stage = Stage(peer, build, batch, causal_lm.loss, held_out=held_out, max_grad_norm=MAX_NORM, most_graphs=1)
        while (step := stage.next_step) <= STEPS:
            work = stage.step()
            lengths.add(peer.status().values)
            gradients = {name: p.grad.clone() for name, p in stage.part.parameters().items() if work.receipt}
            notes.append((work, gradients))
        return stage.part

    parts = together(train, peers)

    sgd, gaps = optimizer(model), []
    assert not any(work.receipt for work, _ in notes if work.step == ABORTED)
    assert {work.stage for work, _ in notes if work.step == ABORTED and work.microbatches} == {0, 1, 2, 3}
    for step in sorted(set(range(1, STEPS + 1)) - {ABORTED}):
        works = [work for work, _ in notes if work.step == step and work.receipt]
        if evaluated := [microbatch for microbatch in range(MICROBATCHES) if held_out(step, microbatch)]:
            got = mean_loss([loss for work in works for loss in work.held_out])
            assert got == pytest.approx(whole_loss(model, step, evaluated).item(), rel=1e-6)
        sgd.zero_grad()
        (loss := whole_loss(model, step, sorted(set(range(MICROBATCHES)) - set(evaluated)))).backward()
        norm = torch.nn.utils.clip_grad_norm_(model.parameters(), MAX_NORM).item()
        assert norm > MAX_NORM
        assert mean_loss([loss for work in works for loss in work.losses]) == pytest.approx(loss.item(), rel=1e-6)
        assert [work.receipt.norm for work in works] == pytest.approx([norm] * len(works), rel=1e-5)
        want = {name: parameter.grad for name, parameter in model.named_parameters()}
        got = [pair for work, gradients in notes if work.step == step for pair in gradients.items()]
        assert dict(got).keys() == want.keys()
        gaps += [gap(gradient, want[name]) for name, gradient in got]
        sgd.step()
    gaps += [gap(weight, model.get_parameter(name)) for part in parts for name, weight in part.parameters().items()]
    print(f"gradients and weights are within {max(gaps):.1e} of one process's")
    assert max(gaps) < 1e-5
    needed = {sum(p.numel() for p in part.parameters().values()) + usage.extra_values(part) for part in parts}
    assert lengths == needed and len(needed) > 1  # no stage is padded


def test_a_model_that_skips_layers_at_random_is_refused():
    opt = SMALL | {"ffn_dim": 48, "word_embed_proj_dim": WIDTH}
    causal_lm.cut(make("opt", **opt), 0, 2)
    with pytest.raises(Error, match="layerdrop"):
        causal_lm.cut(make("opt", **opt, layerdrop=0.3), 0, 2)


def vera(**settings):
    import peft

    model = peft.get_peft_model(make(), peft.VeraConfig(r=2, target_modules=["q_proj"], **settings))
    for parameter in (p for p in model.parameters() if p.requires_grad):
        torch.nn.init.normal_(parameter)
    return model.eval()


@pytest.mark.filterwarnings("ignore:Specified to not save")
def test_layers_keep_the_buffers_that_they_share_with_other_stages():
    flowing = inputs = batch(1, 0)[0]
    for module in cut_all(model := vera(save_projection=False), 3):
        flowing = module(flowing)
    torch.testing.assert_close(flowing, model(**inputs).logits)
    with pytest.raises(Error, match=r"share the buffer .*vera_A.*save_projection=False"):
        causal_lm.cut(vera(), 0, 3)
