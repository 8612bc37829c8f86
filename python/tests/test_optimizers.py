"""Every class of torch.optim trains, or is declined at the wrapping. examples/optimizers.py is the full form."""

import io
from pathlib import Path

import pytest
import torch
import transformers

import optimizers
import swarmweave
from swarmweave.torch import Optimizer, Part, recipe

DECLINED = {"LBFGS": "needs closure", "ReduceLROnPlateau": "needs metrics", "SparseAdam": "sparse gradients"}


def train(part, steps):
    for _ in range(steps):
        for name, gradient in part.gradients().items():
            gradient.copy_(part.parameters()[name].detach().sin())
        part.optimizer.step()
        if part.scheduler:
            part.scheduler.step()


def saved(part):
    file = io.BytesIO()
    part.save(file)
    return file.getvalue()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("name", sorted(optimizers.CLASSES.keys() - DECLINED))
def test_a_late_joiner_has_the_same_recipe_and_goes_on_to_the_same_bytes(tmp_path, name, dtype):
    first, late = optimizers.build(name, dtype), optimizers.build(name, dtype)
    assert recipe.describe(first, 0) == recipe.describe(late, 0)
    train(first, 12)
    (tmp_path / "state").write_bytes(saved(first))
    late.load(str(tmp_path / "state"))
    train(first, 24)
    train(late, 24)
    assert saved(late) == saved(first)


def test_what_cannot_step_on_an_average_is_declined_before_it_is_the_recipe(swarm_of):
    _, ada = swarm_of(None, "ada")
    parts = {reason: optimizers.build(name, torch.float32) for name, reason in DECLINED.items()}
    parts["cannot save"] = optimizers.build("StepLR", torch.float32)
    parts["cannot save"].scheduler.log = io.StringIO()
    for reason, part in parts.items():
        with pytest.raises(swarmweave.Error, match=reason):
            Optimizer(ada, part.module, part.optimizer, part.scheduler)
    assert ada.check_recipe().missing == [0]


def test_three_peers_of_which_one_has_other_kernels_and_one_is_late():
    with optimizers.processes() as pools:
        sound, outcome = optimizers.run(pools, "OneCycleLR", torch.float32, 50)
    assert sound, outcome


def test_the_guide_names_every_class():
    guide = (Path(__file__).parents[2] / "docs" / "pytorch.md").read_text()
    assert [name for name in optimizers.CLASSES if f"`{name}`" not in guide] == []


@pytest.mark.parametrize("switch", ["capturable", "differentiable", "foreach", "fused"])
def test_a_state_leaves_each_trainer_its_own_switches(tmp_path, switch):
    def new_part(**switches):
        model = torch.nn.Linear(2, 2)
        return Part(model, torch.optim.AdamW(model.parameters(), **switches))

    first, late = new_part(**{switch: True}), new_part()
    (tmp_path / "state").write_bytes(saved(first))
    for part in (first, late):
        part.load(str(tmp_path / "state"))
    assert (first.optimizer.param_groups[0][switch], bool(late.optimizer.param_groups[0][switch])) == (True, False)
    assert saved(late) == saved(first)
    train(late, 1)


@pytest.mark.parametrize("before", [0, 2])
@pytest.mark.parametrize("name", sorted(n for n in optimizers.CLASSES.keys() - DECLINED if hasattr(torch.optim, n)))
def test_the_organisers_factor_scales_its_own_update_and_no_other(name, before):
    def changes(factor):
        model = torch.nn.Linear(4, 4, bias=False, dtype=torch.float64)
        torch.nn.init.constant_(model.weight, 1e-4)  # so that little depends on it
        part, path = Part(model, getattr(torch.optim, name)(model.parameters(), lr=1e-4)), []
        for step in range(before + 2):
            path.append(model.weight.detach().clone())
            model.weight.grad = torch.arange(16, dtype=torch.float64).sin().view(4, 4)
            part.update(factor if step == before else 1)
            if name == "ASGD":
                torch.testing.assert_close(part.optimizer.state[model.weight]["ax"], model.weight, atol=0, rtol=1e-9)
        return path[-1] - path[-2], model.weight.detach() - path[-1]

    (whole, after), scaled = changes(1), changes(0.25)
    torch.testing.assert_close(scaled, (whole / 4, after), atol=0, rtol=0.02)


def share_of_a_quartered_update(make):
    def change(factor):
        model = torch.nn.Linear(4, 4, bias=False)
        torch.nn.init.ones_(model.weight)
        model.weight.grad = torch.ones(4, 4)
        Part(model, make(model.parameters())).update(factor)
        return (model.weight.detach() - 1).norm().item()

    return change(0.25) / change(1)


def test_the_organisers_factor_reaches_an_optimizer_that_has_no_rate():
    assert share_of_a_quartered_update(transformers.Adafactor) == pytest.approx(0.25, rel=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-an-unread-rate-misses-the-factor.md")
def test_the_organisers_factor_reaches_an_optimizer_that_does_not_read_its_rate():
    class Stubborn(torch.optim.Optimizer):
        def __init__(self, parameters):
            super().__init__(parameters, {"lr": 0.1})

        @torch.no_grad()
        def step(self):
            for weight in self.param_groups[0]["params"]:
                weight -= self.state[weight].setdefault("rate", self.defaults["lr"]) * weight.grad

    assert share_of_a_quartered_update(Stubborn) == pytest.approx(0.25, rel=0.01)


def after_a_hook_that_sets(key, change, factor):
    model = torch.nn.Linear(4, 4)
    group = (adam := torch.optim.Adam(model.parameters(), betas=(0.9, 0.9999))).param_groups[0]
    adam.register_step_post_hook(lambda *_: group.update({key: change(group[key])}))
    Part(model, adam).update(factor)
    return group[key]


def test_the_betas_that_a_hook_sets_stay_and_the_others_are_not_left_rounded():
    assert after_a_hook_that_sets("betas", lambda _: (0.5, 0.95), 1) == (0.5, 0.95)
    assert after_a_hook_that_sets("betas", lambda betas: (0.5, betas[1]), 1) == (0.5, 0.9999)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-a-factor-undoes-a-hooks-rate.md")
def test_the_rate_that_a_hook_sets_stays_beside_the_organisers_factor():
    assert after_a_hook_that_sets("lr", lambda _: 0.125, 0.5) == 0.125


def test_the_organisers_factor_counts_once_if_a_step_calls_its_parents():
    class Child(torch.optim.Rprop):
        def step(self):
            super().step()

    for kind in (torch.optim.Rprop, Child):  # torch gives a class's step its hooks when the first of it is made
        assert share_of_a_quartered_update(kind) == pytest.approx(0.25, rel=0.01)
