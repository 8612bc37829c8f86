"""A run trains one model: each way of differing ends in the right model, or in an error that says what differs."""

import copy
import enum
import logging
import os
import signal
import subprocess
import sys
import time
import types

import patience
import pytest
import safetensors.torch
import torch
from torch import nn
from torch.nn.functional import mse_loss
from torch.optim.lr_scheduler import LambdaLR

import swarmweave
from swarmweave import WrongRecipe
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, activation_bytes, recipe

# A step that waited for a refused trainer would outlast the peers' patience, and fail the test.
LONG = "10m"
PIPELINE = {"stages": 2, "microbatches": 4, "activation_bytes": activation_bytes(torch.empty(2, 4)), "deadline": LONG}


def seeded(module, seed):
    generator = torch.Generator().manual_seed(seed)  # the trainers are threads, and share torch's own
    for parameter in module.parameters():
        nn.init.normal_(parameter, std=0.5, generator=generator)
    return module


def new_model(seed):
    return seeded(nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4)), seed)


def adam(model, lr=0.001):
    return torch.optim.AdamW(model.parameters(), lr=lr, weight_decay=0.5)


def wrap(peer, model, lr=0.001):
    return Optimizer(peer, model, adam(model, lr))


def loss_of(model, step, name):
    inputs = torch.randn(3, 4, generator=torch.Generator().manual_seed(step * 1000 + ord(name[0])))
    return model(inputs).square().mean()


def step(optimizer, name):
    optimizer.zero_grad()
    loss_of(optimizer.part.module, optimizer.steps + 1, name).backward()
    return optimizer.step(loss=1)


def train(together, last_step, **optimizers):
    def run(name):
        while optimizers[name].steps < last_step:
            step(optimizers[name], name)

    together(run, optimizers)


def assert_as_in_one_process(swarm, first, *optimizers):
    """The replicas have what one process gets from the first weights, on the samples that the receipts count."""
    alone = adam(first)
    for receipt in swarm.receipts():
        assert not receipt.aborted
        alone.zero_grad()
        torch.stack([loss_of(first, receipt.step, member.name) for member in receipt.members]).mean().backward()
        alone.step()
    for optimizer in optimizers:
        torch.testing.assert_close(optimizer.part.module.state_dict(), first.state_dict(), rtol=0, atol=1e-6)


def members(swarm):
    return [sorted(member.name for member in receipt.members) for receipt in swarm.receipts()]


def test_another_learning_rate_neither_counts_nor_reaches_a_late_joiner(swarm_of, together):
    swarm, ada, eve = swarm_of(None, "ada", "eve", deadline=LONG)
    first = wrap(ada, new_model(1))
    with pytest.raises(WrongRecipe, match=r"eve has another recipe than ada.*optimizer.0.lr is 0.1 in place of 0.001"):
        wrap(eve, new_model(1), lr=0.1)
    for op in ("catch_up", "average", "save"):  # a trainer that carries on regardless
        with pytest.raises(WrongRecipe):
            eve.client.call(op, step=1, state={"stage": 0, "step": 0})
    train(together, 3, ada=first)
    assert members(swarm) == [["ada"]] * 3

    late, mended = wrap(swarm.add_peer("ben"), new_model(2)), wrap(eve, new_model(3))
    train(together, 8, ada=first, ben=late, eve=mended)
    assert members(swarm)[-1] == ["ada", "ben", "eve"]
    assert_as_in_one_process(swarm, new_model(1), first, late, mended)


def test_a_tensor_frozen_in_mid_run_costs_only_its_own_peer(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "eve", deadline=LONG)
    ada, ben, eve = [wrap(peer, new_model(seed)) for seed, peer in enumerate(peers)]
    train(together, 2, ada=ada, ben=ben, eve=eve)
    eve.part.module[0].bias.requires_grad_(False)
    with pytest.raises(WrongRecipe, match=r'it freezes "0.bias", which the run trains'):
        step(eve, "eve")
    train(together, 5, ada=ada, ben=ben)
    assert members(swarm) == [["ada", "ben", "eve"]] * 2 + [["ada", "ben"]] * 3
    assert_as_in_one_process(swarm, new_model(0), ada, ben)


class Lora(nn.Module):
    """The gradient of `down` is zero in step 1, and it must be updated all the same."""

    def __init__(self, base_seed):
        super().__init__()
        self.base = seeded(nn.Linear(4, 4), base_seed).requires_grad_(False)
        self.down, self.up = nn.Parameter(torch.ones(4, 2)), nn.Parameter(torch.zeros(2, 4))

    def forward(self, x):
        return self.base(x) + x @ self.down @ self.up


def test_adapters_on_other_base_weights_get_the_runs_base(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben")
    ada, ben = [wrap(peer, Lora(seed)) for seed, peer in enumerate(peers)]
    train(together, 3, ada=ada, ben=ben)
    late = wrap(swarm.add_peer("cai"), Lora(2))
    assert members(swarm) == [["ada", "ben"]] * 3
    assert_as_in_one_process(swarm, Lora(0), ada, ben, late)


class Experts(nn.Module):
    """Its input chooses one of two experts, and never the third."""

    def __init__(self):
        super().__init__()
        self.experts = seeded(nn.ModuleList(nn.Linear(4, 4) for _ in range(3)), 0)

    def forward(self, x):
        return self.experts[int(x[0, 0] > 0)](x)


def test_a_parameter_that_no_peer_used_gets_no_update(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben")
    ada, ben = [wrap(peer, Experts()) for peer in peers]
    train(together, 8, ada=ada, ben=ben)
    assert_as_in_one_process(swarm, Experts(), ada, ben)
    updates = [int(ada.state[expert.bias].get("step", 0)) for expert in ada.part.module.experts]
    assert updates[2] == 0 < min(updates[:2]) < 8 < sum(updates)  # steps with one expert, and steps with both


def test_coarse_bits_neither_lose_nor_invent_a_use(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", target="1ms")
    ada, ben = [wrap(peer, Experts()) for peer in peers]
    train(together, 8, ada=ada, ben=ben)
    alone = Experts()
    optimizer = adam(alone)
    for number in range(1, 9):
        optimizer.zero_grad()
        (loss_of(alone, number, "ada") + loss_of(alone, number, "ben")).backward()
        optimizer.step()
    steps = [{i: s["step"] for i, s in o.state_dict()["state"].items()} for o in (ada, ben, optimizer)]
    assert steps[0] == steps[1] == steps[2]
    assert all(member.bits < 8 for receipt in swarm.receipts() for member in receipt.members)


def test_accelerate_accumulates_before_it_steps(swarm_of):
    import accelerate

    accelerate.state.GradientState._reset_state()  # it is the process's, and may hold a loader of an earlier test
    _, ada = swarm_of(None, "ada")

    def run(wrapper):
        accelerator, model = accelerate.Accelerator(gradient_accumulation_steps=4, cpu=True), new_model(0)
        wrapped = wrapper(model)
        model, optimizer = accelerator.prepare(model, wrapped)
        for microbatch in range(8):
            with accelerator.accumulate(model):
                accelerator.backward(loss_of(model, microbatch, "ada"))
                optimizer.step()
                optimizer.zero_grad()
        return model, wrapped, optimizer

    (model, wrapped, _), (alone, _, prepared) = run(lambda model: wrap(ada, model)), run(adam)
    assert wrapped.steps == 2
    torch.testing.assert_close(model.state_dict(), alone.state_dict(), rtol=0, atol=0)
    with pytest.raises(swarmweave.Error, match="wrap the optimizer first"):
        Optimizer(ada, alone, prepared)


OTHER_PROCESSOR = """
import sys, torch, swarmweave.torch
torch.set_num_threads(1)
torch.manual_seed(0)
model = torch.nn.Linear(64, 64)
torch.nn.init.normal_(model.weight)
torch.save(model.state_dict(), sys.argv[2] + "-built")
optimizer = torch.optim.AdamW(model.parameters())
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 10)
peer = swarmweave.Peer.attach(sys.argv[1], timeout_s=120)
peer.wait_for(peers=2)
optimizer = swarmweave.torch.Optimizer(peer, model, optimizer, scheduler)
torch.save(model.state_dict(), sys.argv[2] + "-first")
torch.seed()
while optimizer.steps < 3:
    optimizer.zero_grad()
    model(torch.randn(8, 64)).square().mean().backward()
    optimizer.step()
torch.save(model.state_dict(), sys.argv[2] + "-last")
"""


def test_the_same_seed_on_a_processor_with_other_kernels_is_welcome(swarm_of, tmp_path):
    swarm, *peers = swarm_of(None, "ada", "ben")
    trainers = [
        subprocess.Popen([sys.executable, "-c", OTHER_PROCESSOR, peer.dir, tmp_path / peer.dir.name], env=environment)
        for peer, environment in zip(peers, [os.environ, os.environ | {"ATEN_CPU_CAPABILITY": "default"}], strict=True)
    ]
    assert [trainer.wait() for trainer in trainers] == [0, 0]
    assert members(swarm) == [["ada", "ben"]] * 3

    def both(when):
        return [torch.load(tmp_path / f"{name}-{when}")["weight"] for name in ("ada", "ben")]

    assert torch.equal(*both("first"))
    torch.testing.assert_close(*both("last"), rtol=0, atol=1e-6)
    if torch.equal(*both("built")):
        pytest.skip("this processor has no other kernels, so equal seeds did give equal weights")


def test_first_weights_that_nobody_has_fetched_give_way_when_their_maker_is_gone(swarm_of, together):
    swarm, ada, ben = swarm_of(None, "ada", "ben")
    sleeper = wrap(ada, new_model(1))
    ada.daemon.process.send_signal(signal.SIGSTOP)
    second = wrap(ben, new_model(2))
    train(together, 1, ben=second)
    ada.daemon.process.send_signal(signal.SIGCONT)
    train(together, 6, ada=sleeper, ben=second)  # her first gradient is of weights that are no longer the run's
    assert_as_in_one_process(swarm, new_model(2), sleeper, second)


def test_nothing_is_computed_on_first_weights_that_one_death_would_lose(swarm_of, together):
    swarm, ada, ben = swarm_of(None, "ada", "ben")
    first = wrap(ada, new_model(1))

    def die_in_step_1():
        time.sleep(2)
        assert not ada.status().handed_in
        second = wrap(ben, new_model(2))
        patience.until(lambda: ada.status().handed_in)
        ada.daemon.kill()
        return second

    def hand_in():
        with pytest.raises(swarmweave.PeerGone):
            step(first, "ada")

    second, _ = together(lambda do: do(), [die_in_step_1, hand_in])
    torch.testing.assert_close(second.part.module.state_dict(), new_model(1).state_dict(), rtol=0, atol=0)
    ben.daemon.kill()  # so that only his disk has them
    again = wrap(swarm.add_peer("ben"), new_model(3))
    torch.testing.assert_close(again.part.module.state_dict(), new_model(1).state_dict(), rtol=0, atol=0)


def test_a_run_starts_from_the_organisers_weights_and_optimizer_state(swarm_of, together, tmp_path):
    trained = new_model(7)
    old = Part(trained, adam(trained, lr=0.5))
    loss_of(trained, 0, "old").backward()
    old.optimizer.step()
    with (tmp_path / "state.safetensors").open("wb") as file:
        old.save(file)
    swarm, *peers = swarm_of(None, "ada", "ben", weights=tmp_path, deadline=LONG)
    with pytest.raises(WrongRecipe, match=r'first weights do not fit: the file has no "weight" \[4 4\]'):
        wrap(swarm.add_peer("eve"), nn.Linear(4, 4))
    ada, ben = together(wrap, peers, [new_model(1), new_model(2)])
    train(together, 1, ada=ada, ben=ben)

    old.optimizer.param_groups[0]["lr"] = 0.001  # the settings are the new run's
    old.optimizer.zero_grad()
    ((loss_of(trained, 1, "ada") + loss_of(trained, 1, "ben")) / 2).backward()
    old.optimizer.step()
    assert members(swarm) == [["ada", "ben"]]
    for optimizer in (ada, ben):
        torch.testing.assert_close(optimizer.part.module.state_dict(), trained.state_dict(), rtol=0, atol=1e-6)


def test_adapters_start_from_the_organisers_plain_base_model(swarm_of, tmp_path, caplog):
    import peft
    import transformers

    def llama():
        sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
        return transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=16, **sizes))

    def lora():
        return peft.get_peft_model(llama(), peft.LoraConfig(target_modules=["q_proj"], modules_to_save=["lm_head"]))

    (base := llama()).save_pretrained(tmp_path)
    swarm, ada = swarm_of(None, "ada", weights=tmp_path)
    with pytest.raises(WrongRecipe, match=r'the file has no "base.weight"'):
        wrap(ada, Lora(0))
    first, tokens = wrap(ada, lora()), torch.arange(8)[None]
    assert "lora_A" in caplog.text
    torch.testing.assert_close(first.part.module(tokens).logits, base(tokens).logits)
    first.part.module(tokens, labels=tokens).loss.backward()
    assert first.step()
    assert wrap(swarm.add_peer("ben"), lora()).part.digest() == first.part.digest()


def batch(step, microbatch):
    return torch.full((2, 4), step + microbatch / 4), torch.zeros(2, 4)


def new_pipeline_model(seed):
    """Its first stage has frozen weights, and its second some that are never used."""
    first, second = Lora(seed), seeded(nn.Linear(4, 4), seed)
    second.spare = nn.Parameter(torch.full((3,), float(seed)))
    return nn.Sequential(first, second)


def join_pipeline(peer, seed, lr=0.001):
    def build(stage):
        model = new_pipeline_model(seed)
        return Part(model[stage], adam(model[stage], lr), model=model)

    return Stage(peer, build, batch, mse_loss)


@pytest.mark.parametrize("organiser", [True, False])
def test_a_pipeline_has_one_recipe_too(swarm_of, together, tmp_path, organiser):
    safetensors.torch.save_file(new_pipeline_model(9).state_dict(), file := tmp_path / "model.safetensors")
    swarm, *_ = swarm_of(None, weights=file if organiser else None, placement="random", **PIPELINE)
    peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) for i in range(6)]
    for peer in peers:
        peer.wait_for(peers=3)
    stages = together(join_pipeline, peers, range(6))
    with pytest.raises(WrongRecipe, match=r"eve .* optimizer.0.lr is 0.1 in place of 0.001"):
        join_pipeline(swarm.add_peer("eve"), 0, lr=0.1)

    alone = new_pipeline_model(9)
    for stage in [] if organiser else stages:
        alone.load_state_dict(stage.part.weights(), strict=False)
    reference = adam(alone)

    def run(stage, last_step):
        while stage.steps < last_step:
            stage.step()

    together(run, stages, [2] * 6)
    frozen = stages.pop()
    next(iter(frozen.part.parameters().values())).requires_grad_(False)
    with pytest.raises(WrongRecipe, match="it freezes"):
        frozen.step()
    together(run, stages, [4] * 5)

    assert [sum(member.weight for member in receipt.members) for receipt in swarm.receipts()] == [4] * 8
    for number in range(1, 5):
        reference.zero_grad()
        inputs, labels = (torch.cat(parts) for parts in zip(*(batch(number, m) for m in range(4)), strict=True))
        mse_loss(alone(inputs), labels).backward()
        reference.step()
    for stage in stages:
        for name, weight in stage.part.weights().items():
            torch.testing.assert_close(weight, alone.get_parameter(name), rtol=0, atol=1e-6)


def test_schedules_are_compared_by_their_values_and_kernels_are_not_compared():
    def settings(warm_up, **kernels):
        model = new_model(0)
        optimizer = torch.optim.AdamW(model.parameters(), **kernels)
        part = Part(model, optimizer, LambdaLR(optimizer, lambda step: min(1, step / warm_up)))
        return recipe.describe(part, 0)["settings"]

    assert settings(100) == settings(100, fused=True) != settings(101)


Activation = enum.Enum("Activation", ["RELU", "TANH"])


@pytest.mark.parametrize(
    ("one", "other"),
    [
        tuple(Activation),
        ({"q", "k"}, {"q", "v"}),
        (torch.float32, torch.bfloat16),
        (types.SimpleNamespace(heads=[2]), types.SimpleNamespace(heads=[4])),
    ],
    ids=["enum", "set", "type", "object"],
)
def test_a_configurations_values_are_compared_whatever_their_kind(one, other):
    def described(value, name):
        (model := torch.nn.Linear(2, 2)).config = types.SimpleNamespace(value=value, log=logging.getLogger(name))
        return recipe.describe(Part(model, torch.optim.SGD(model.parameters())), 0)

    assert described(one, "ada") == described(copy.deepcopy(one), "ben") != described(other, "ada")


def configured(peer, activation, way, lr=0.001):
    """Trains two steps with an enum in the model's configuration, and in an inner optimizer's settings."""

    def build(stage=0):
        (model := new_model(stage)).config = types.SimpleNamespace(activation=activation)
        return Part(model, torch.optim.SGD(model.parameters(), lr=lr))

    part = build()
    if way == "pipeline":
        trainer = Stage(peer, build, lambda *_: (torch.randn(2, 4),) * 2, mse_loss)
    elif way == "diloco":
        part.optimizer.param_groups[0]["kind"] = activation
        trainer = DiLoCo(peer, part.module, part.optimizer, adam(part.module), local_steps=2)
    else:
        trainer = Optimizer(peer, part.module, part.optimizer)
    last = trainer.steps + 2
    while trainer.steps < last:
        loss_of(part.module, 0, "ada").backward()
        trainer.step()
    return trainer.steps


@pytest.mark.parametrize("way", ["plain", "diloco", "pipeline"])
def test_a_run_whose_recipe_names_only_an_enums_class_goes_on(swarm_of, monkeypatch, way):
    _, ada = swarm_of(None, "ada", **(PIPELINE | {"stages": 1} if way == "pipeline" else {}))
    with monkeypatch.context() as patch:
        text = recipe._text
        patch.setattr(recipe, "_text", lambda value: "Activation" if isinstance(value, Activation) else text(value))
        configured(ada, Activation.RELU, way)
    with pytest.raises(WrongRecipe, match=r"lr is 0\.5 in place of 0\.001"):
        configured(ada, Activation.RELU, way, lr=0.5)
    assert configured(ada, Activation.RELU, way) == 4


def test_but_one_that_names_its_value_takes_no_other(swarm_of):
    _, ada = swarm_of(None, "ada")
    configured(ada, Activation.RELU, "plain")
    with pytest.raises(WrongRecipe, match=r"is Activation\.TANH in place of Activation\.RELU"):
        configured(ada, Activation.TANH, "plain")


def test_a_pipelines_peer_returns_with_the_first_trainer_that_has_the_right_recipe(swarm_of):
    _, ada = swarm_of(None, "ada", **PIPELINE | {"stages": 1})
    configured(ada, "relu", "pipeline")
    for _ in range(2):
        with pytest.raises(WrongRecipe, match="is tanh in place of relu"):
            configured(ada, "tanh", "pipeline")
    assert configured(ada, "relu", "pipeline") == 4
