"""What the PyTorch wrappers find hard to see. Each marked test accepts only the wrong result of its own open bug."""

import copy
import pickle
import shutil

import pytest
import safetensors.torch
import torch
from test_odd_microbatches import Layer, drawn, job_of, pass_through
from torch import nn

import swarmweave
from swarmweave import daemon, errors
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage


class Symptom(Exception):
    """The bug has shown. A failed assertion is something else, and fails the suite."""


def known_bug(name):
    return pytest.mark.xfail(strict=True, raises=Symptom, reason=f"journal/bugs/{name}.md")


def test_the_factor_reaches_an_optimizer_that_stops_reading_its_rate():
    class Settling(torch.optim.Optimizer):
        def __init__(self, parameters):
            super().__init__(parameters, {"lr": 0.5})

        @torch.no_grad()
        def step(self):
            for weight in self.param_groups[0]["params"]:
                state = self.state[weight]
                state["step"] = state.get("step", 0) + 1
                if state["step"] <= 5:
                    state["rate"] = self.param_groups[0]["lr"]
                weight.sub_(weight.grad, alpha=state["rate"])

    model = nn.Linear(4, 4, bias=False)
    nn.init.ones_(model.weight)
    part = Part(model, Settling(model.parameters()))
    for factor in (0.25, 1, 1, 1, 1, 0.25):
        model.weight.grad = torch.ones(4, 4)
        part.update(factor)
    assert model.weight.eq(1 - 4.5 * 0.5).all()


def test_master_weights_outside_the_state_are_declined(swarm_of):
    class Hiding(torch.optim.SGD):
        @torch.no_grad()
        def step(self):
            masters = vars(self).setdefault("masters", {})
            for weight in self.param_groups[0]["params"]:
                weight.copy_(masters.setdefault(weight, weight.clone()).sub_(weight.grad, alpha=0.01))

    _, ada = swarm_of(None, "ada")
    outer = torch.optim.SGD((model := nn.Linear(4, 4)).parameters(), lr=0.5)
    with pytest.raises(swarmweave.Error, match="Hiding overwrites the weights"):
        DiLoCo(ada, model, Hiding(model.parameters(), lr=0.01), outer, local_steps=2)
    assert ada.check_recipe().missing


def stage_beside(peer, body, loss, model=None):
    part = Part(body, torch.optim.SGD(body.parameters()), model=model)
    return Stage(peer, lambda _: part, lambda *_: (torch.ones(2, 4),) * 2, loss)


@pytest.mark.parametrize(
    ("whole", "backend"),
    [
        (nn.Sequential, None),
        (nn.Sequential, "aot_eager"),
        (lambda *layers: copy.deepcopy(nn.Sequential(*layers)), None),
        (lambda *layers: pickle.loads(pickle.dumps(nn.Sequential(*layers))), None),
        (lambda *layers: layers, None),
        (lambda *layers: layers, "aot_eager"),
    ],
    ids=["plain", "compiled", "copied", "unpickled", "never one model", "and compiled"],
)
def test_a_loss_with_a_weight_of_no_stage_is_refused_without_the_whole_model_too(swarm_of, whole, backend):
    def loss(output, labels):
        return (head(output) - labels).square().mean()

    _, ada = swarm_of(None, "ada", microbatches=2, activation_bytes=1000)
    body, head = whole(nn.Linear(4, 4), nn.Linear(4, 4).requires_grad_(False))
    stage = stage_beside(ada, body, torch.compile(loss, backend=backend, fullgraph=True) if backend else loss)
    with pytest.raises(swarmweave.Error, match="the loss uses"):
        stage.step()


@pytest.mark.parametrize("backend", [None, "aot_eager"])
def test_so_is_any_that_the_loss_would_train_though_no_module_has_it_with_the_stage(swarm_of, backend):
    def loss(output, labels):
        return (output @ embedding.weight.T - labels).square().mean()

    _, ada = swarm_of(None, "ada", microbatches=2, activation_bytes=1000)
    embedding, body = nn.Embedding(4, 4), nn.Linear(4, 4)
    stage = stage_beside(ada, body, torch.compile(loss, backend=backend, fullgraph=True) if backend else loss, body)
    with pytest.raises(swarmweave.Error, match=r"the loss trains a weight \[4, 4\]"):
        stage.step()


def test_so_is_a_head_that_only_a_later_microbatch_uses(swarm_of):
    def loss(output, labels):
        return (next(heads)(output) - labels).square().mean()

    _, ada = swarm_of(None, "ada", microbatches=2, activation_bytes=1000)
    body, head = model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4).requires_grad_(False))
    heads = iter([nn.Identity(), head])
    with pytest.raises(swarmweave.Error, match=r"the loss uses 1\.weight"):
        stage_beside(ada, body, loss, model).step()


def test_a_stage_that_is_its_own_model_may_have_a_teacher_in_one_module_with_it(swarm_of):
    def loss(output, labels):
        return (output - teacher(labels).detach()).square().mean()

    _, ada = swarm_of(None, "ada", microbatches=2, activation_bytes=1000)
    student, teacher = nn.ModuleList([nn.Linear(4, 4), nn.Linear(4, 4)])
    stage_beside(ada, student, loss)
    assert stage_beside(ada, student, loss, model=student).step().microbatches


def test_a_teacher_is_no_part_of_the_model(swarm_of):
    (_, ada), shared = swarm_of(None, "ada", microbatches=2, activation_bytes=1000), nn.ReLU()
    student, teacher = (nn.Sequential(nn.Linear(4, 4), shared) for _ in range(2))
    stage = stage_beside(ada, student, lambda x, y: (x - teacher(y).detach()).square().mean(), model=student)
    assert stage.step().microbatches


@pytest.mark.parametrize(
    ("other", "words"),
    [({1: nn.Tanh()}, r"layer\.1 is Tanh\(\) in place of ReLU"), ({0: nn.LayerNorm(4, 0.1)}, r"eps=0\.1")],
)
def test_a_model_with_other_layers_is_refused_but_not_one_with_a_quicker_class(swarm_of, other, words):
    def wrap(peer, layers):
        model = nn.Sequential(*({0: nn.LayerNorm(4), 1: nn.ReLU()} | layers).values())
        return Optimizer(peer, model, torch.optim.SGD(model.parameters()))

    _, ada, ben = swarm_of(None, "ada", "ben")
    wrap(ada, {})
    with pytest.raises(errors.WrongRecipe, match=words):
        wrap(ben, other)
    wrap(ben, {0: type("Fused", (nn.LayerNorm,), {"__module__": __name__})(4), 1: nn.ReLU(inplace=True)})


def encoder(activation):
    return nn.TransformerEncoderLayer(4, 1, 4, activation=activation)


@pytest.mark.parametrize(
    ("make", "first", "same", "other"),
    [
        (encoder, "gelu", nn.GELU(), nn.GELU("tanh")),
        (encoder, nn.functional.relu, lambda x: x.relu(), "gelu"),
        (lambda padding: nn.Conv2d(1, 1, (3, 5), padding=padding), "same", (1, 2), (2, 1)),
        (lambda padding: nn.Conv1d(1, 1, 2, padding=padding), "valid", 0, "same"),
        (nn.MaxPool2d, 2, [2, 2], (2, 1)),
        (encoder, nn.functional.hardswish, nn.Hardswish(), nn.functional.relu6),
        (encoder, nn.ReLU6(), lambda x: x.clamp(0, 6), "relu"),
        (encoder, lambda x: nn.functional.leaky_relu(x, 0.2), nn.LeakyReLU(0.2), nn.functional.leaky_relu),
        (encoder, "gelu", lambda x: x * torch.special.ndtr(x.float()), lambda x: x.relu().square()),
        (encoder, "relu", lambda x: nn.functional.dropout(x.relu()), lambda x: x.tanh()),
        (lambda most: nn.Hardtanh(0, most), 6, 6.0, 4),
        (nn.ELU, 1, 1.0, 0.5),
        (lambda reduction: nn.MSELoss(reduction=reduction), "mean", "mean", "sum"),
    ],
    ids=[
        *("gelu", "lambda", "same", "valid", "square", "hardswish", "relu6", "slope", "by hand", "random"),
        *("bounds", "alpha", "reduction"),
    ],
)
def test_a_layer_is_the_same_however_it_is_spelt(swarm_of, make, first, same, other):
    def wrap(peer, spelling):
        model = nn.Sequential(nn.Linear(4, 4), make(spelling))
        return Optimizer(peer, model, torch.optim.SGD(model.parameters()))

    _, ada, ben = swarm_of(None, "ada", "ben")
    wrap(ada, first)
    wrap(ben, same)
    with pytest.raises(errors.WrongRecipe, match=r"layer\.1"):
        wrap(ben, other)


def script_with_a_lost_step(swarm_of, tmp_path):
    swarm, ada = swarm_of(4, "ada")
    script, folder = swarmweave.Peer.attach(ada.dir), swarm._folder(0)
    script.average(torch.ones(4))
    swarm.control("backup", backup := str(tmp_path / "backup.zip"))
    script.average(torch.ones(4))
    address = swarm._get(0, "/status")["address"]
    ada.daemon.kill()
    swarm.coordinators.pop().kill()
    shutil.rmtree(folder)
    daemon.run("restore", "--yes", backup, dir=folder, address=address)
    swarm._add_coordinator(0)
    assert swarm.add_peer("ada").average(-torch.ones(4)).receipt.step == 2
    return script


def test_a_script_that_only_averages_cannot_go_on_from_steps_that_a_restore_has_lost(swarm_of, tmp_path):
    script = script_with_a_lost_step(swarm_of, tmp_path)
    with pytest.raises(errors.LostHistory):
        script.average(torch.ones(4))
    assert script.average(torch.ones(4), step=2).tensors.equal(-torch.ones(4))  # it has gone back to a checkpoint
    assert script.average(torch.ones(4)).counted


@known_bug("one-gpus-nan-spoils-a-pipelines-machine")
def test_a_nan_in_a_backward_pass_spoils_no_other_microbatch():
    first, last = Layer(), Layer()
    factors = iter([1, torch.nan, 1])
    first.weight.register_hook(lambda gradient: gradient * next(factors))
    early, late = pass_through([first, last], job_of(drawn()))
    assert early.work.microbatches == late.work.microbatches
    if first.weight.grad.isnan().any():
        raise Symptom


def test_an_export_has_the_statistics_of_all_machines(swarm_of, together, tmp_path):
    def train(optimizer, mean):
        optimizer.part.module(torch.tensor([[-1.0], [1.0]]) * (mean - 2) + mean)[0].sum().backward()
        optimizer.step()

    swarm, *peers = swarm_of(None, "ada", "ben")
    swarm.add_archive()
    models = [nn.BatchNorm1d(1, momentum=1.0) for _ in peers]
    optimizers = together(
        lambda peer, model: Optimizer(peer, model, torch.optim.SGD(model.parameters())), peers, models
    )
    together(train, optimizers, [2, 4])
    together(swarmweave.Peer.close, peers)
    export = safetensors.torch.load_file(swarm.export(tmp_path / "export") / "model.safetensors")
    assert (export["running_mean"].item(), export["running_var"].item()) == (3, pytest.approx((0 + 8) / 2))
