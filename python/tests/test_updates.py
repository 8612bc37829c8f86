"""An update is the same on every honest machine. What cannot be is declined before it is the run's recipe."""

import contextlib

import numpy as np
import pytest
import torch
from torch import nn
from torch.overrides import TorchFunctionMode

import swarmweave
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, activation_bytes
from swarmweave.torch.arithmetic import whole_products
from swarmweave.torch.seal import Seal, fingerprint


def in_eight_lanes(tensor):
    """As a CPU with torch 2.11 sums a norm."""
    squares = tensor.detach().numpy().reshape(-1, 8) ** 2
    return torch.tensor(np.sqrt(np.cumsum(squares, axis=0, dtype=np.float32)[-1].sum()))


class Norms(TorchFunctionMode):
    """Computes float32 norms in the given way, whichever torch is installed."""

    def __init__(self, norm):
        self.norm = norm

    def __torch_function__(self, func, types, args=(), kwargs=None):
        if func in (torch._foreach_norm, torch.linalg.vector_norm) and not (kwargs or {}).get("dtype"):
            tensors = args[0] if func is torch._foreach_norm else [args[0]]
            if all(t.dtype == torch.float32 and t.numel() % 8 == 0 for t in tensors):
                return [self.norm(t) for t in tensors] if func is torch._foreach_norm else self.norm(args[0])
        return func(*args, **(kwargs or {}))


@pytest.mark.parametrize("in_a_hook", [False, True])
def test_replicas_clip_alike_however_their_devices_sum_a_norm(in_a_hook):
    def sketch(norm):
        torch.manual_seed(0)
        part = Part(model := nn.Linear(1024, 4096, bias=False), torch.optim.SGD(model.parameters(), momentum=0.9))
        model.weight.grad = torch.randn_like(model.weight) / 100
        if in_a_hook:
            part.optimizer.register_step_pre_hook(lambda *_: nn.utils.clip_grad_norm_(model.parameters(), 1) and None)
        else:
            part.max_grad_norm = 1.0
        with Norms(norm):
            part.update()
        return Seal(part).sketch

    for one, other in zip(sketch(in_eight_lanes), sketch(lambda tensor: tensor.double().norm().float()), strict=True):
        apart = np.linalg.norm(np.subtract(one["values"], other["values"])) / np.linalg.norm(other["values"])
        assert apart <= one["tolerance"] / 8, one["name"]


def test_the_callers_autocast_does_not_reach_into_an_update():
    def digest(mixed):
        torch.manual_seed(0)
        part = Part(model := nn.Linear(8, 8), torch.optim.Adafactor(model.parameters()))
        model(torch.randn(3, 8)).square().sum().backward()
        with torch.autocast("cpu", torch.bfloat16, enabled=mixed):
            part.update()
        return part.digest()

    assert digest(True) == digest(False)


def test_a_hook_can_go_back_through_a_long_norm():
    def weight(step):
        torch.manual_seed(0)
        part = Part(model := nn.Linear(256, 256), torch.optim.SGD(model.parameters(), lr=1))

        @torch.enable_grad()
        def penalise(*_):
            sum(parameter.norm() for parameter in model.parameters()).backward()

        part.optimizer.register_step_pre_hook(penalise)
        step(part)
        return model.weight

    torch.testing.assert_close(weight(Part.update), weight(lambda part: part.optimizer.step()))


class Products(TorchFunctionMode):
    """Notes how coarsely a GPU and a CPU would have been allowed to compute each product of matrices."""

    def __init__(self):
        self.allowed = set()

    def __torch_function__(self, func, types, args=(), kwargs=None):
        if func.__name__ in ("matmul", "mv"):
            self.allowed |= {(func.__name__, precision) for precision in precisions()}
        return func(*args, **(kwargs or {}))


def precisions():
    return [backend.matmul.fp32_precision for backend in (torch.backends.cuda, torch.backends.mkldnn)]


@pytest.mark.parametrize("switch", ["older", "newer"])
def test_a_scripts_coarse_products_reach_neither_an_update_nor_a_sketch(switch):
    part = Part(model := nn.Linear(64, 64), torch.optim.Adafactor(model.parameters()))
    model(torch.randn(3, 64)).square().sum().backward()
    try:
        if switch == "older":
            torch.set_float32_matmul_precision("medium")
        else:
            torch.backends.cuda.matmul.fp32_precision, torch.backends.mkldnn.matmul.fp32_precision = "tf32", "bf16"
        with Products() as products:
            part.update()
            assert Seal(part).sketch
        assert products.allowed == {("matmul", "ieee"), ("mv", "ieee")}
        assert precisions() == ["tf32", "bf16"]
        assert switch == "newer" or torch.get_float32_matmul_precision() == "medium"
    finally:
        torch.set_float32_matmul_precision("highest")


@pytest.mark.parametrize(("before", "after"), [("tf32", "ieee"), ("ieee", "tf32")])
def test_a_scripts_general_switch_still_reaches_its_products_after_an_update(before, after):
    try:
        torch.backends.cuda.matmul.fp32_precision = torch.backends.mkldnn.matmul.fp32_precision = "none"
        torch.backends.fp32_precision = before
        with whole_products():
            assert precisions() == ["ieee", "ieee"]
        assert precisions() == [before, before]
        torch.backends.fp32_precision = after
        assert precisions() == [after, after]
    finally:
        torch.backends.fp32_precision = "none"
        torch.set_float32_matmul_precision("highest")


def test_updates_that_overlap_in_one_process_have_whole_products_until_the_last_ends():
    torch.set_float32_matmul_precision("medium")
    try:
        with contextlib.ExitStack() as later:  # as in another trainer's thread
            with whole_products():
                later.enter_context(whole_products())
            assert precisions() == ["ieee", "ieee"]
        assert precisions() == ["tf32", "bf16"]
    finally:
        torch.set_float32_matmul_precision("highest")


def test_a_skipped_update_is_refused_though_it_is_smaller_than_rounding(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "eve")

    def wrap(peer):
        model, updates = nn.Linear(4, 4).bfloat16(), iter(range(1, 9999))
        inner = torch.optim.SGD(model.parameters(), lr=0.003, fused=peer is peers[0])
        warm_up = torch.optim.lr_scheduler.LambdaLR(inner, lambda step: min(step, 1))  # the first changes nothing

        def mishap(*_):
            if peer is peers[2] and next(updates) in (3, 4):  # both makings of the third
                inner.zero_grad()

        inner.register_step_pre_hook(mishap)
        return Optimizer(peer, model, inner, warm_up)

    def train(optimizer):
        while optimizer.steps < 6:
            optimizer.zero_grad()
            optimizer.part.module(torch.randn(3, 4).bfloat16()).square().mean().backward()
            optimizer.step(loss=1)

    together(train, together(wrap, peers))
    assert [(r.step, d.name) for r in swarm.receipts() for d in r.dropped if d.reason == "diverged"] == [(4, "eve")]


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32, torch.float64])
def test_the_seal_sees_values_that_change_places_or_signs(dtype):
    values = torch.randn(64, 64, generator=torch.Generator().manual_seed(0)).to(dtype)
    swapped = values.clone()
    swapped[0, [0, 8]] = values[0, [8, 0]]
    changed = [values, swapped, values[[1, 0, *range(2, 64)]], -values]
    assert len({fingerprint([tensor]) for tensor in changed}) == len(changed)


class Remembers(torch.optim.SGD):
    """It keeps something more in its state, from its first step on."""

    def __init__(self, parameters, make):
        super().__init__(parameters)
        self.make = make

    def step(self):
        super().step()
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter].setdefault("kept", self.make())


def test_what_would_train_wrongly_or_fail_later_is_declined_before_it_is_the_recipe(swarm_of):
    _, ada = swarm_of(None, "ada")
    for reason, model in {
        "complex": nn.Linear(4, 4, dtype=torch.cfloat),
        "sparse": nn.Embedding(4, 4, sparse=True),
    }.items():
        with pytest.raises(swarmweave.Error, match=reason):
            Optimizer(ada, model, torch.optim.SGD(model.parameters()))
    model = nn.Linear(4, 4)
    with pytest.raises(swarmweave.Error, match="only the inner optimizer has bias"):
        DiLoCo(ada, model, torch.optim.SGD(model.parameters()), torch.optim.SGD([model.weight]), local_steps=2)
    assert ada.check_recipe().missing == [0]


def test_an_optimizer_whose_step_makes_a_state_that_cannot_be_saved_is_declined(swarm_of):
    _, ada = swarm_of(None, "ada")
    model = nn.Linear(4, 4)
    weight = model.weight.detach().clone()
    with pytest.raises(swarmweave.Error, match=r"cannot save .*kept"):
        Optimizer(ada, model, Remembers(model.parameters(), object))
    assert ada.check_recipe().missing == [0]
    optimizer = Optimizer(ada, model, Remembers(model.parameters(), str))
    assert model.weight.equal(weight)
    assert not optimizer.state


def test_an_inner_optimizer_may_keep_anything_since_it_is_never_saved(swarm_of):
    _, ada = swarm_of(None, "ada")
    model = nn.Linear(4, 4)
    inner, outer = Remembers(model.parameters(), object), torch.optim.SGD(model.parameters())
    optimizer = DiLoCo(ada, model, inner, outer, local_steps=2)
    while optimizer.steps < 2:
        model(torch.randn(3, 4)).sum().backward()
        optimizer.step()


def tied_model():
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    model[1].weight = model[0].weight
    return model


@pytest.mark.parametrize("built_once", [None, tied_model()])
def test_a_cut_by_hand_that_unties_a_weight_is_refused_without_the_whole_model_too(swarm_of, built_once):
    swarm, *_ = swarm_of(None, stages=2, microbatches=2, activation_bytes=activation_bytes(torch.empty(2, 4)))

    def build(stage):
        module = (built_once or tied_model())[stage]
        return Part(module, torch.optim.SGD(module.parameters()))

    with pytest.raises(swarmweave.Error, match="are one weight"):
        Stage(ada := swarm.add_peer("ada", timeout_s=30), build, None, None)
    assert ada.check_recipe().missing == [0, 1]


def cut_by_deleting(stage):
    """As the guide to torch's own pipelines does."""
    model = tied_model()
    model[1 - stage] = nn.Identity()
    return model


def cut_without_the_head(stage):
    return tied_model()[0] if stage == 0 else nn.Linear(4, 4)


def cut_with_a_layer_in_two_places(stage):
    return nn.Sequential(twice := nn.Linear(4, 4), nn.Linear(4, 4), nn.Linear(4, 4), twice)[2 * stage : 2 * stage + 2]


@pytest.mark.parametrize(
    ("cut", "refused"), [(cut_by_deleting, True), (cut_with_a_layer_in_two_places, True), (cut_without_the_head, False)]
)
def test_a_cut_is_refused_just_if_two_stages_would_train_one_weight(swarm_of, cut, refused):
    swarm, *_ = swarm_of(None, stages=2, microbatches=2, activation_bytes=activation_bytes(torch.empty(2, 4)))

    def build(stage):
        return Part(module := cut(stage), torch.optim.SGD(module.parameters()))

    with pytest.raises(swarmweave.Error, match="are one weight") if refused else contextlib.nullcontext():
        Stage(swarm.add_peer("ada", timeout_s=120), build, None, None)


def test_two_stages_may_not_take_the_same_layer_of_a_model(swarm_of):
    swarm, *_ = swarm_of(None, stages=2, microbatches=2, activation_bytes=activation_bytes(torch.empty(2, 4)))

    def build(stage):
        model = nn.Sequential(*(nn.Linear(4, 4) for _ in range(3)))
        module = nn.Sequential(model[0], model[1 + stage])
        return Part(module, torch.optim.SGD(module.parameters()), model=model)

    with pytest.raises(swarmweave.Error, match=r"of stage 0 and that of stage 1 are one weight"):
        Stage(swarm.add_peer("ada", timeout_s=120), build, None, None)


class PartlyCoarse(torch.optim.Optimizer):
    """Computes a matrix's update in bfloat16, as Muon does, and any other in float32."""

    @torch.no_grad()
    def step(self):
        for parameter in filter(lambda p: p.grad is not None, self.param_groups[0]["params"]):
            self.state[parameter]["last"] = parameter.grad.clone()
            parameter.sub_(parameter.grad.bfloat16() if parameter.dim() == 2 else parameter.grad)


@pytest.mark.parametrize("first", [[], ["bias"]])
def test_a_first_update_that_leaves_weights_out_does_not_set_the_tolerance_for_them(first):
    part = Part(model := nn.Linear(2, 2), PartlyCoarse(model.parameters(), {}))
    for names in first, ["weight", "bias"], ["bias"]:
        for name, parameter in model.named_parameters():
            parameter.grad = torch.ones_like(parameter) if name in names else None
        part.update()
    assert part.arithmetic == "bfloat16"


@pytest.mark.parametrize("kind", ["pre", "post"])
def test_a_hook_that_the_replayed_steps_lacked_is_declined(swarm_of, kind):
    _, ada = swarm_of(None, "ada")
    optimizer = Optimizer(ada, model := nn.Linear(2, 2), sgd := torch.optim.SGD(model.parameters()))
    with pytest.raises(swarmweave.Error, match="before you wrap"):
        getattr(optimizer, f"register_step_{kind}_hook")(lambda *_: None)
    getattr(sgd, f"register_step_{kind}_hook")(lambda *_: None)
    model(torch.ones(2)).sum().backward()
    with pytest.raises(swarmweave.Error, match="before you wrap"):
        optimizer.step()


@pytest.mark.parametrize("beta2", [0.95, 0.999, 0.9995, 0.9999, 0.99999])
def test_replicas_agree_though_a_gpus_fused_kernel_has_its_betas_in_float32(beta2):
    class Fused(torch.optim.AdamW):
        def step(self):
            group = self.param_groups[0]
            betas, group["betas"] = group["betas"], tuple(float(np.float32(beta)) for beta in group["betas"])
            super().step()
            group["betas"] = betas

    def sketch(kind):
        torch.manual_seed(0)
        part = Part(model := nn.Linear(64, 64, bias=False), kind(model.parameters(), betas=(0.9, beta2)))
        model.weight.grad = torch.randn_like(model.weight)
        part.update()
        assert part.optimizer.param_groups[0]["betas"] == (0.9, beta2)
        return Seal(part).sketch

    for one, other in zip(sketch(Fused), sketch(torch.optim.AdamW), strict=True):
        apart = np.linalg.norm(np.subtract(one["values"], other["values"])) / np.linalg.norm(other["values"])
        assert apart <= one["tolerance"] / 2, one["name"]
