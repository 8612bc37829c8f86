"""A pipeline's trainer stops rather than hand in or pass back a false gradient, and never on an honest model."""

import contextlib

import pytest
import torch
from by_hand import do
from safetensors.torch import load, save
from torch import nn

from swarmweave.torch import Part, Stage, activation_bytes
from swarmweave.torch.passes import Job, Passes, Work
from swarmweave.torch.slopes import FalseGradient

WIDTH = 32


class Around(nn.Module):
    """A transformer's block, with something before it and something after."""

    def __init__(self, before=None, after=None):
        super().__init__()
        self.block = nn.TransformerEncoderLayer(WIDTH, 4, 64, dropout=0.1, batch_first=True)
        self.before, self.after = before or nn.Identity(), after or nn.Identity()

    def forward(self, x):
        return self.after(self.block(self.before(x)))


class Times(torch.autograd.Function):
    @staticmethod
    def forward(context, x, factor):
        context.factor = factor
        return x.view_as(x)

    @staticmethod
    def backward(context, gradient):
        return gradient * context.factor, None


class Experts(nn.Module):
    def __init__(self):
        super().__init__()
        self.router, self.experts = nn.Linear(WIDTH, 4), nn.Linear(WIDTH, 4 * WIDTH)

    def forward(self, x):
        share, chosen = self.router(x).softmax(-1).max(-1, keepdim=True)
        outputs = self.experts(x).unflatten(-1, (4, WIDTH))
        return share * outputs.take_along_dim(chosen[..., None], dim=-2).squeeze(-2)


def hooked(hook):
    def on_the_way(x):
        x = x.view_as(x)
        if x.requires_grad:
            x.register_hook(hook)
        return x

    return on_the_way


def with_hooks(hook, kind="register_hook"):
    for weight in (module := Around()).parameters():
        getattr(weight, kind)(hook)
    return module


def negate(weight):
    weight.grad.neg_()


def run(module, count=1, *, is_last=False, dtype=torch.float32, checks=True):
    """Gives what the stage has passed back, and what it has added up."""
    generator = torch.Generator().manual_seed(0)
    labels = torch.randn(4, 8, WIDTH, generator=generator).to(dtype)
    job = Job(lambda *_: (None, labels), nn.functional.mse_loss, None, None, None, check_gradients=checks)
    passes, passed = Passes(job, module.to(dtype), Work(1, 1)), []
    for number in range(count):
        task = {"microbatch": number, "stage": 1, "stages": 2 if is_last else 3}
        inputs, gradient = torch.randn(2, 4, 8, WIDTH, generator=generator).to(dtype)
        do(passes, "forward", task, save({"": inputs.clone()}))
        given = b"" if is_last else save({"": gradient.clone(), "/loss": torch.ones(2)})
        passed.append(load(do(passes, "backward", task, given)).get(""))
    assert passes.work.microbatches == list(range(count))
    return passed, list(passes.sums().values())


FAULTS = {
    "negated weights": (lambda: with_hooks(torch.neg), "by -1"),
    "negated sums": (lambda: with_hooks(negate, "register_post_accumulate_grad_hook"), "by -1"),
    "zeroed weights": (lambda: with_hooks(torch.zeros_like), "by 0"),
    "shrunk weights": (lambda: with_hooks(lambda g: g / 4), "by 0.25"),
    "a negated pass": (lambda: Around(after=hooked(torch.neg)), "its weights has the wrong sign"),
    "a pass times -10": (lambda: Around(after=hooked(lambda g: -10 * g)), "its weights has the wrong sign"),
    "a zeroed pass": (lambda: Around(after=hooked(torch.zeros_like)), "its weights is zero"),
    "negated answers": (lambda: Around(before=hooked(torch.neg)), "its inputs has the wrong sign"),
    "zeroed answers": (lambda: Around(before=hooked(torch.zeros_like)), "its inputs is zero"),
}

HONEST = {
    "plain": Around,
    "experts": lambda: Around(Experts(), Experts()),
    "a batch norm": lambda: Around(nn.BatchNorm1d(8), nn.ReLU(inplace=True)),
    "in place": lambda: Around(nn.ReLU(inplace=True)),
    "detached": lambda: Around(before=torch.Tensor.detach),
    "shrunk": lambda: Around(after=lambda x: 0.1 * x + 0.9 * x.detach()),
    "straight through": lambda: Around(after=lambda x: x + (x.sign() - x).detach()),
    "reversed": lambda: Around(lambda x: Times.apply(x, -1.0)),
    "reversed at the end": lambda: Around(after=lambda x: Times.apply(x, -0.3)),
    "a reversal that has yet to begin": lambda: Around(lambda x: Times.apply(x, 0.0)),
    "clamped": lambda: with_hooks(lambda g: g.clamp(-1e-3, 1e-3)),
    "clipped": lambda: with_hooks(lambda g: g * (1e-4 / g.norm()).clamp(max=1)),
    "its own generator": lambda: Around(after=lambda x: x * torch.rand(x.shape, generator=OWN).to(x)),
}
OWN = torch.Generator()


@pytest.mark.parametrize("is_last", [False, True])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_false_gradient_never_leaves(fault, is_last):
    torch.manual_seed(0)
    build, finding = FAULTS[fault]
    with pytest.raises(FalseGradient, match=finding):
        run(build(), is_last=is_last)


def test_a_negated_pass_is_found_in_16_bits():
    for seed in range(10):
        torch.manual_seed(seed)
        with pytest.raises(FalseGradient):
            run(FAULTS["a negated pass"][0](), is_last=seed % 2 == 0, dtype=torch.bfloat16)


@pytest.mark.parametrize("precision", ["float32", "bfloat16", "autocast"])
@pytest.mark.parametrize("model", HONEST)
def test_an_honest_model_has_the_gradients_and_buffers_that_it_has_unchecked(model, precision, caplog):
    outcomes, dtype = [], torch.bfloat16 if precision == "bfloat16" else torch.float32
    for checks in True, False:
        torch.manual_seed(0)
        OWN.manual_seed(0)
        count = 1 if "generator" in model else 2
        with torch.autocast("cpu") if precision == "autocast" else contextlib.nullcontext():
            outcomes.append((run(module := HONEST[model](), count, dtype=dtype, checks=checks), module.state_dict()))
    torch.testing.assert_close(*outcomes, rtol=0, atol=0)
    assert not caplog.records


def test_a_fault_that_begins_later_is_found_for_about_a_hundredth_of_the_work():
    calls = []
    module = Around(after=hooked(lambda g: -g if len(calls) > 300 else g))
    module.register_forward_pre_hook(lambda *_: calls.append(len(calls)))
    torch.manual_seed(0)
    run(module, 290)
    assert len(calls) <= 290 + 6
    calls.clear()
    with pytest.raises(FalseGradient):
        run(module, 290 + 200)


@pytest.mark.parametrize("where", ["backward", "mean"])
def test_a_stage_goes_on_without_a_trainer_that_negates(where, swarm_of, together, monkeypatch):
    swarm, *_ = swarm_of(None, stages=1, microbatches=6, activation_bytes=activation_bytes(torch.ones(2, 4)))
    peers, bad = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "bob")], []

    def leave_mean(passes, honest=Passes.leave_mean):
        weights = list(passes.sums())
        honest(passes)
        for weight in weights if where == "mean" and any(w is own for w in weights for own in bad) else ():
            weight.grad.neg_()

    def train(peer):
        def build(_):
            layer = nn.Linear(4, 1, bias=False)
            nn.init.zeros_(layer.weight)
            if peer is peers[1]:
                bad.append(layer.weight)
            if peer is peers[1] and where == "backward":
                layer.register_forward_hook(lambda _, __, output: hooked(torch.neg)(output))
            return Part(layer, torch.optim.SGD(layer.parameters(), lr=0.25))

        stage = Stage(peer, build, lambda *_: (torch.ones(2, 4), torch.ones(2, 1)), lambda x, _: x.mean())
        peer.wait_for(peers=2)
        try:
            while not stopped or stage.steps < stopped[0] + 2:
                stage.step()
        except FalseGradient:
            stopped.append(stage.steps)
            return peer.close()
        return stage.part.module.weight, stage.steps

    stopped = []
    monkeypatch.setattr(Passes, "leave_mean", leave_mean)
    (weight, steps), nothing = together(train, peers)
    assert nothing is None
    torch.testing.assert_close(weight, torch.full((1, 4), -0.25 * steps), rtol=0.02, atol=0)
