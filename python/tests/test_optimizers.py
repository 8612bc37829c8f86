"""Every class of torch.optim trains, or is declined at the wrapping. examples/optimizers.py is the full form."""

import io
import math
from pathlib import Path

import pytest
import safetensors.torch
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


def test_the_rate_that_a_hook_sets_stays_beside_the_organisers_factor():
    assert after_a_hook_that_sets("lr", lambda _: 0.125, 0.5) == 0.125


def test_the_organisers_factor_counts_once_if_a_step_calls_its_parents():
    class Child(torch.optim.Rprop):
        def step(self):
            super().step()

    for kind in (torch.optim.Rprop, Child):  # torch gives a class's step its hooks when the first of it is made
        assert share_of_a_quartered_update(kind) == pytest.approx(0.25, rel=0.01)


def path_under(factors, make, prepare=lambda optimizer: None, dtype=torch.float64):
    """Gives the weight's change in each update, under a gradient of 1, and the rate that is left."""
    model = torch.nn.Linear(1, 1, bias=False, dtype=dtype)
    torch.nn.init.ones_(model.weight)
    prepare(optimizer := make(model.parameters()))
    part, changes = Part(model, optimizer), []
    for factor in factors:
        before, model.weight.grad = model.weight.item(), torch.ones_like(model.weight)
        part.update(factor)
        changes.append(before - model.weight.item())
    return changes, optimizer.param_groups[0]["lr"]


class Passing(torch.optim.SGD):
    def step(self):
        super().step()


RATES = {
    "set": lambda _: 0.125,
    "multiplied": lambda rate: rate * 0.5,
    "bounded": lambda rate: max(rate - 0.25, 0.3),
    "converted": lambda rate: math.sqrt(float(rate)),
}


@pytest.mark.parametrize("kind", [torch.optim.SGD, Passing])
@pytest.mark.parametrize("when", ["pre", "post"])
@pytest.mark.parametrize("name", RATES)
def test_a_hook_leads_the_rate_as_it_would_without_a_factor(name, when, kind):
    def path(factors):
        def prepare(sgd):
            group = sgd.param_groups[0]
            getattr(sgd, f"register_step_{when}_hook")(lambda *_: group.update(lr=RATES[name](group["lr"])))

        return path_under(factors, lambda weights: kind(weights, lr=0.75), prepare)

    (whole, rate), (scaled, left) = path([1, 1, 1]), path([0.25, 0.5, 1])
    assert scaled == pytest.approx([whole[0] / 4, whole[1] / 2, whole[2]])
    assert (left, type(left)) == (rate, float)


@pytest.mark.parametrize("way", ["product", "alpha"])
def test_a_hook_that_decays_weights_by_the_rate_has_the_factor(way):
    @torch.no_grad()
    def decay(sgd, *_):
        (weight,), rate = sgd.param_groups[0]["params"], sgd.param_groups[0]["lr"]
        weight.mul_(1 - rate * 0.5) if way == "product" else weight.add_(weight, alpha=-rate / 2)

    changes, _ = path_under([0.25], lambda w: torch.optim.SGD(w, lr=0.5), lambda sgd: sgd.register_step_pre_hook(decay))
    assert changes == [0.125 * 0.5 + 0.125]


class Masterful(torch.optim.Optimizer):
    """Steps a copy in float64, by a rate of its own."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            weight.copy_(self.state[weight].setdefault("master", weight.double()).sub_(weight.grad / 8))


@pytest.mark.parametrize("rate", [None, 0.1])
def test_master_weights_do_not_bring_back_what_the_factor_has_taken(rate):
    changes, _ = path_under([0.25, 0.5, 1], lambda weights: Masterful(weights, rate), dtype=torch.float32)
    assert changes == [1 / 32, 1 / 16, 1 / 8]


def test_the_factor_reaches_an_optimizer_that_sets_its_own_rate():
    class Warming(torch.optim.SGD):
        def step(self):
            group = self.param_groups[0]
            group["steps"] = group.get("steps", 0) + 1
            group["lr"] = group["steps"] / 8
            super().step()

    assert path_under([0.25, 1], Warming) == ([1 / 32, 1 / 4], 1 / 4)


class Tallying(torch.optim.Optimizer):
    """Counts its steps in its state, as MADGRAD does, and beside it, as StableSPAM does."""

    def __init__(self, parameters, places):
        super().__init__(parameters, {"lr": 0.1})
        self.places, self.total = places, 0

    @torch.no_grad()
    def step(self):
        if "within" in self.places:
            self.state.setdefault("k", torch.zeros(1)).add_(1)
        self.total += "beside" in self.places
        for weight in self.param_groups[0]["params"]:
            weight.sub_(weight.grad / (self.state.get("k", 0) + self.total))

    def state_dict(self):
        return super().state_dict() | ({"total": self.total} if "beside" in self.places else {})

    def load_state_dict(self, saved):
        super().load_state_dict(saved)
        self.total = saved.get("total", 0)


@pytest.mark.parametrize("places", ["within", "beside", "within and beside"])
def test_what_an_optimizer_keeps_for_no_weight_is_saved_and_begins_anew_with_first_weights(tmp_path, places):
    first, late = (Part(model := torch.nn.Linear(2, 2), Tallying(model.parameters(), places)) for _ in range(2))
    assert recipe.describe(first, 0) == recipe.describe(late, 0)
    beginning, fresh = first.beginning(), saved(first)
    safetensors.torch.save_model(first.module, tmp_path / "first")
    train(first, 3)
    (tmp_path / "state").write_bytes(saved(first))
    late.load(str(tmp_path / "state"))
    for part in first, late:
        train(part, 3)
    assert saved(late) == saved(first)
    beginning.restore(first.optimizer, None)
    first.make_first(str(tmp_path / "first"))
    assert saved(first) == fresh


@pytest.mark.filterwarnings("ignore:optimizer contains a parameter group with duplicate")
def test_a_weight_that_is_listed_twice_and_a_state_of_another_form_are_declined():
    model = torch.nn.Linear(2, 2)
    with pytest.raises(swarmweave.Error, match="lists a weight twice"):
        recipe.describe(Part(model, torch.optim.SGD([model.weight, *model.parameters()])), 0)
    (sgd := torch.optim.SGD(model.parameters())).state_dict = lambda: {"base_optimizer": {}}
    with pytest.raises(swarmweave.Error, match="lacks torch's"):
        recipe.describe(Part(model, sgd), 0)
