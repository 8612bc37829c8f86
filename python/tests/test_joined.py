"""Muon for the matrices and AdamW for the rest train as they do in one plain process."""

import copy
import io

import lightning
import pytest
import torch
import transformers
from safetensors.torch import load_file
from test_restarts import QUIET
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, ExponentialLR

import swarmweave
from swarmweave.lightning import Callback
from swarmweave.torch import DiLoCo, Joined, Optimizer, Part, Stage, lookahead, recipe
from swarmweave.transformers import Trainer

INPUTS = torch.randn(8, 6, generator=torch.Generator().manual_seed(0))
FIRST = nn.Sequential(nn.Linear(6, 12), nn.LayerNorm(12), nn.Linear(12, 6))
FIRST.load_state_dict({n: torch.arange(w.numel()).square().sin().view_as(w) / 3 for n, w in FIRST.state_dict().items()})


def optimizers_of(model, rest=torch.optim.AdamW, rate=0.01):
    matrices, others = ([w for w in model.parameters() if (w.dim() == 2) == wanted] for wanted in (True, False))
    return [torch.optim.Muon(matrices, lr=0.02), rest(others, lr=rate)]


def build(**settings):
    muon, adamw = optimizers = optimizers_of(model := copy.deepcopy(FIRST), **settings)
    return model, optimizers, [ExponentialLR(muon, 0.9), CosineAnnealingLR(adamw, 20)]


def backward(model):
    model.zero_grad()
    (loss := nn.functional.mse_loss(model(INPUTS), INPUTS.sin())).backward()
    return loss


def alone(steps, factors=()):
    model, optimizers, schedulers = build()
    for step in range(steps):
        backward(model)
        for optimizer, scheduler in zip(optimizers, schedulers, strict=True):
            rate = (group := optimizer.param_groups[0])["lr"]
            group["lr"] = rate * dict(factors).get(step, 1)
            optimizer.step()
            group["lr"] = rate
            scheduler.step()
    return model


def assert_same(model, other):
    torch.testing.assert_close([*model.parameters()], [*other.parameters()], atol=0, rtol=0)


def train(optimizer, model, steps):
    while optimizer.steps < steps:
        optimizer.step(loss=backward(model))
    return model


def saved(part):
    part.save(file := io.BytesIO())
    return file.getvalue()


def test_a_restart_and_a_factor_give_one_processs_weights(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    for steps in (5, 9):
        model, optimizers, schedulers = build()
        train(optimizer := Optimizer(ada, model, optimizers, schedulers), model, steps)
    assert_same(model, alone(9))
    swarm.control("set", learning_rate_factor=0.5)
    train(optimizer, model, 12)
    factors = {receipt.step - 1: receipt.learning_rate_factor for receipt in swarm.receipts()}
    assert factors[11] == 0.5
    assert_same(model, alone(12, factors))
    assert Optimizer(ada, model, optimizers, schedulers).steps == 12  # its rates have moved on, and still fit


def test_a_late_joiner_goes_on_to_the_same_bytes(tmp_path):
    def update(part, steps):
        for _ in range(steps):
            backward(part.module)
            part.update()

    first, late = Part(*build()), Part(*build())
    update(first, 4)
    (tmp_path / "state").write_bytes(saved(first))
    late.load(str(tmp_path / "state"))
    for part in (first, late):
        update(part, 4)
    assert saved(late) == saved(first)
    assert_same(late.module, alone(8))


def test_an_export_begins_another_run_with_both_states(swarm_of, tmp_path):
    swarm, ada = swarm_of(None, "ada")
    swarm.add_archive()
    model, optimizers, schedulers = build()
    train(Optimizer(ada, model, optimizers, schedulers), model, 4)
    ada.close()
    assert load_file(swarm.export(tmp_path / "out", 4) / "model.safetensors")["0.weight"].equal(model[0].weight)
    later, (muon, adamw), _ = build()
    Optimizer(swarm_of(None, "ben", weights=tmp_path / "out")[1], later, [muon, adamw])
    assert muon.state[later[0].weight]["momentum_buffer"].equal(optimizers[0].state[model[0].weight]["momentum_buffer"])
    assert adamw.state[later[0].bias]["exp_avg"].equal(optimizers[1].state[model[0].bias]["exp_avg"])


@pytest.mark.parametrize(
    ("other", "named"), [({"rate": 0.5}, r"optimizer\.1\.\w*lr"), ({"rest": torch.optim.Adam}, r"Muon\+Adam\b")]
)
def test_each_members_settings_are_in_the_recipe(swarm_of, other, named):
    _, ada = swarm_of(None, "ada")
    Optimizer(ada, *build())
    with pytest.raises(swarmweave.WrongRecipe, match=named):
        Optimizer(ada, *build(**other))


def guess_with_overlap(part):
    backward(part.module)
    lookahead.Lookahead(part)
    return [weight.detach() for weight in part.parameters().values()]


def guess_in_a_pipeline(part):
    backward(part.module)
    copies = {weight: nn.Parameter(weight.detach().clone()) for weight in part.parameters().values()}
    lookahead.move_on(part, copies, lookahead.Share({weight: weight.grad for weight in copies}, 1))
    return [weight.detach() for weight in copies.values()]


def turn_a_gradient(optimizer, *_):
    optimizer.param_groups[0]["params"][0].grad.neg_()


@pytest.mark.parametrize("has_hook", [False, True])
@pytest.mark.parametrize(("guess", "reach"), [(guess_with_overlap, 1), (guess_in_a_pipeline, 2)])
def test_the_look_ahead_takes_each_members_step_and_leaves_their_states(guess, reach, has_hook):
    part, before, after = Part(*build()), Part(*build()), Part(*build())
    if has_hook:
        for each in (part, before, after):
            each.optimizer.members[1].register_step_pre_hook(turn_a_gradient)
    for each, steps in [(part, 3), (before, 3), (after, 4)]:
        for _ in range(steps):
            backward(each.module)
            each.update()
    pairs = zip(before.parameters().values(), after.parameters().values(), strict=True)
    torch.testing.assert_close(guess(part), [(old + reach * (new - old)).detach() for old, new in pairs])
    part.module.load_state_dict(before.module.state_dict())
    assert saved(part) == saved(before)


@pytest.mark.parametrize("overlap", [False, True])
def test_a_stage_takes_them(swarm_of, overlap):
    _, ada = swarm_of(None, "ada", microbatches=1, activation_bytes=1000)
    stage = Stage(ada, lambda _: Part(*build()), lambda *_: (INPUTS, INPUTS.sin()), nn.MSELoss(), overlap=overlap)
    model, optimizers, schedulers = build()
    while stage.steps < 6:
        assert stage.step().receipt
        for weight, averaged in zip(model.parameters(), stage.part.module.parameters(), strict=True):
            weight.grad = averaged.grad.clone()
        for stepper in optimizers + schedulers:
            stepper.step()
    assert_same(stage.part.module, model)


def test_so_do_local_steps(swarm_of):
    model, optimizers, schedulers = build()
    outer = torch.optim.SGD(model.parameters(), lr=1)
    train(DiLoCo(swarm_of(None, "ada")[1], model, optimizers, outer, schedulers, local_steps=3), model, 1)
    torch.testing.assert_close([*model.parameters()], [*alone(3).parameters()])


class Model(nn.Module):
    def __init__(self, layers):
        super().__init__()
        self.layers = layers

    def forward(self, x):
        return {"loss": nn.functional.mse_loss(self.layers(x), x.sin())}


class Rows(torch.utils.data.IterableDataset):
    def __iter__(self):
        return ({"x": row} for row in INPUTS)


def test_and_trainer(swarm_of, tmp_path):
    _, ada = swarm_of(None, "ada")
    for steps, resume in [(3, None), (5, True)]:
        model, *steppers = build()
        args = transformers.TrainingArguments(tmp_path, max_steps=steps, save_steps=2, max_grad_norm=0, use_cpu=True)
        Trainer(Model(model), args, train_dataset=Rows(), optimizers=steppers, peer=ada).train(resume)
    assert_same(model, alone(5))


def test_and_lightning_with_one_schedule_for_both(swarm_of, tmp_path):
    class Module(Model, lightning.LightningModule):
        def training_step(self, batch):
            return self(**batch)["loss"]

        def configure_optimizers(self):
            both = Joined(*optimizers_of(self))
            return [both], [{"scheduler": ExponentialLR(both, 0.9), "interval": "step"}]

    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for steps, resume in [(3, None), (5, file)]:
        trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **QUIET)
        trainer.fit(Module(copy.deepcopy(FIRST)), torch.utils.data.DataLoader(Rows(), 8), ckpt_path=resume)
        trainer.save_checkpoint(file)
    optimizers = optimizers_of(model := copy.deepcopy(FIRST))
    steppers = optimizers + [ExponentialLR(optimizer, 0.9) for optimizer in optimizers]
    for _ in range(5):
        backward(model)
        for stepper in steppers:
            stepper.step()
    assert_same(trainer.model.layers, model)


WRAPPINGS = {
    "Optimizer": Optimizer,
    "DiLoCo": lambda peer, model, inner: DiLoCo(peer, model, inner, torch.optim.SGD(model.parameters()), local_steps=2),
    "Stage": lambda peer, *part: Stage(peer, lambda _: Part(*part), None, None),
}


@pytest.mark.parametrize("way", WRAPPINGS)
def test_muon_alone_is_declined_before_it_is_the_runs_recipe(swarm_of, way):
    _, ada = swarm_of(None, "ada", **({"microbatches": 1, "activation_bytes": 1000} if way == "Stage" else {}))
    model, optimizers, _ = build()
    with pytest.raises(swarmweave.Error, match=r"4 weights such as 0\.bias get gradients.*\[muon, adamw\]"):
        WRAPPINGS[way](ada, model, optimizers[0])
    assert WRAPPINGS[way](ada, model, optimizers).steps == 0


def test_two_optimizers_of_one_weight_are_declined():
    model, optimizers, _ = build()
    with pytest.raises(swarmweave.Error, match="weights of its own"):
        recipe.describe(Part(model, [optimizers[0], torch.optim.AdamW(model.parameters())]), 0)


@pytest.mark.parametrize(
    ("schedule", "settings"), [("polynomial", {"lr_end": 2e-3}), ("cosine_with_min_lr", {"min_lr": 2e-3})]
)
def test_a_schedule_with_a_least_rate_measures_that_against_the_first_optimizers(schedule, settings):
    joined = Joined(*optimizers_of(copy.deepcopy(FIRST)))
    scheduler = transformers.get_scheduler(schedule, joined, 0, 4, scheduler_specific_kwargs=settings)
    for _ in range(4):
        joined.step()
        scheduler.step()
    assert [group["lr"] for group in joined.param_groups] == pytest.approx([2e-3, 1e-3])


def test_one_cycle_takes_optimizers_that_all_have_a_momentum_of_one_kind():
    matrix, *others = (model := copy.deepcopy(FIRST)).parameters()
    torch.optim.lr_scheduler.OneCycleLR(Joined(torch.optim.Adam([matrix]), torch.optim.AdamW(others)), 0.1, 10)
    with pytest.raises(ValueError, match="cycle_momentum"):
        torch.optim.lr_scheduler.OneCycleLR(Joined(*optimizers_of(model)), 0.1, 10)
