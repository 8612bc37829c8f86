"""All that a state holds is checked: frozen weights, buffers, a model's configuration, and what no sketch can see."""

import dataclasses
import io

import pytest
import safetensors.torch
import torch
from by_hand import do
from torch import nn

import swarmweave
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, norms, usage
from swarmweave.torch.passes import Job, Passes, Work
from swarmweave.torch.seal import STRIPES, Seal, fingerprint


@dataclasses.dataclass
class Config:
    rope_theta: float = 1e4
    use_cache: bool = True


class Lora(nn.Module):
    def __init__(self, config=None):
        super().__init__()
        self.config = config or Config()
        self.base = nn.Linear(256, 256).requires_grad_(False)
        self.down, self.up = nn.Linear(256, 2), nn.Linear(2, 256)
        self.register_buffer("table", torch.randn(2, 256))

    def forward(self, x):
        return self.base(x) + self.up(self.down(x)) + self.table[0]


def wrap(peer, model, **settings):
    return Optimizer(peer, model, torch.optim.AdamW(model.parameters()), **settings)


def train(optimizer, steps, before_step=lambda step, model: None):
    model = optimizer.part.module
    while optimizer.steps < steps:
        with torch.no_grad():
            before_step(optimizer.steps + 1, model)
        optimizer.zero_grad()
        model(3 + 2 * torch.randn(32, 256).to(next(model.parameters()))).square().mean().backward()
        optimizer.step(loss=1)
    return {name: tensor.clone() for name, tensor in model.state_dict().items()}


def once(when, mishap):
    due = [mishap]
    return lambda step, model: due.pop()(model) if step == when and due else None


def assert_same(*states):
    for state in states[1:]:
        torch.testing.assert_close(state, states[0], rtol=0, atol=0)


def exported(swarm, folder, step):
    return safetensors.torch.load_file(swarm.export(folder, step=step) / "model.safetensors")


MISHAPS = {
    "a resume": lambda model: model.load_state_dict(model.state_dict() | Lora().base.state_dict(prefix="base.")),
    "a row of the base": lambda model: model.base.weight.data[77].zero_(),
    "a table": lambda model: model.table.neg_(),
}


@pytest.mark.parametrize("mishap", MISHAPS)
def test_another_base_reaches_no_joiner_and_no_export(swarm_of, tmp_path, caplog, mishap):
    swarm, eve = swarm_of(None, "eve")  # alone, so that nobody can outvote her
    swarm.add_archive()
    optimizer = wrap(eve, Lora())
    first = train(optimizer, 2)
    last = train(optimizer, 16, once(3, MISHAPS[mishap]))
    assert "a frozen weight or a buffer was changed" in caplog.text
    assert_same(*({name: state[name] for name in ("base.weight", "table")} for state in (first, last)))
    assert_same(last, exported(swarm, tmp_path, 16), train(wrap(swarm.add_peer("ben"), Lora()), 16))


def test_a_gradient_on_another_base_never_counts(swarm_of):
    _, eve = swarm_of(None, "eve")
    optimizer = wrap(eve, model := Lora())
    train(optimizer, 2)
    MISHAPS["a resume"](model)
    assert optimizer.step() is None
    assert optimizer.steps == 2


def test_tensors_that_are_put_in_place_of_the_optimizers_are_refused(swarm_of):
    _, eve = swarm_of(None, "eve")
    optimizer = wrap(eve, model := Lora())
    model.load_state_dict(Lora().state_dict(), assign=True)
    with pytest.raises(swarmweave.WrongRecipe):
        optimizer.step()


def test_a_loop_that_keeps_changing_the_weights_is_told_so(swarm_of):
    _, eve = swarm_of(None, "eve")
    with pytest.raises(swarmweave.Error, match="keeps changing outside the optimizer's step"):
        train(wrap(eve, Lora()), 2, lambda _, model: model.up.weight.clamp_(-0.1, 0.1))


def test_another_configuration_is_another_recipe(swarm_of):
    _, ada, eve = swarm_of(None, "ada", "eve")
    wrap(ada, Lora())
    with pytest.raises(swarmweave.WrongRecipe, match=r"config\.rope_theta is 500000 in place of 10000"):
        wrap(eve, Lora(Config(rope_theta=5e5)))
    wrap(eve, Lora(Config(use_cache=False)))


def zero_a_row(model):
    model.weight.data[7, :2] = 0  # as small a share as one row of a large vocabulary


@pytest.mark.parametrize(("within_the_update", "steps"), [(False, 4), (True, 80)])
def test_a_row_that_no_sketch_can_see_is_replaced(swarm_of, together, within_the_update, steps):
    swarm, *peers = swarm_of(None, "eve", "ada", "ben")
    models = [nn.Linear(256, 256, bias=False).bfloat16() for _ in peers]
    inners = [torch.optim.SGD(model.parameters(), lr=1e-4) for model in models]
    mishap, updates = once(3, zero_a_row), iter(range(1, 9999))
    if within_the_update:
        inners[0].register_step_post_hook(lambda *_: next(updates) in (3, 4) and zero_a_row(models[0]))  # both makings
    optimizers = together(Optimizer, peers, models, inners)
    idle = once(0, None)
    states = together(train, optimizers, [steps] * 3, [idle if within_the_update else mishap, idle, idle])
    assert_same(*states)
    assert states[0]["weight"][7, :2].abs().max() > 0
    assert not any(receipt.dropped for receipt in swarm.receipts())


STATISTICS = "1.running_mean", "1.running_var"


def new_normed():
    return nn.Sequential(nn.Linear(256, 8), nn.BatchNorm1d(8), nn.Linear(8, 1))


def test_running_statistics_are_exported_and_are_no_divergence(swarm_of, together, tmp_path):
    swarm, *peers = swarm_of(None, "ada", "ben")
    swarm.add_archive()
    states = together(train, together(wrap, peers, [new_normed(), new_normed()]), [16] * 2)
    assert not any(receipt.dropped for receipt in swarm.receipts())
    export, late = exported(swarm, tmp_path, 16), train(wrap(swarm.add_peer("cai"), new_normed()), 16)
    for taken in (export, late):
        means, variances = (torch.stack([state[name] for state in states]) for name in STATISTICS)
        mean = [means.mean(0), variances.mean(0)]
        torch.testing.assert_close([taken[name] for name in STATISTICS], mean)
        assert_same(taken | {name: states[0][name] for name in STATISTICS}, states[0])


def test_an_export_has_the_statistics_of_a_peer_that_has_computed(swarm_of, together, tmp_path):
    swarm, *peers = swarm_of(None, "ada", "ben", "cai")
    swarm.add_archive()

    def work_or_idle(peer, optimizer):
        while peer is not peers[0] and optimizer.steps < 16:
            optimizer.step(weight=0)
        train(optimizer, 16)

    together(work_or_idle, peers, together(wrap, peers, [new_normed() for _ in peers]))
    assert exported(swarm, tmp_path, 16)["1.num_batches_tracked"] > 0


def test_an_export_has_trained_statistics_though_no_worker_has_saved_its_step(swarm_of, together, tmp_path):
    swarm, worker, *idlers = swarm_of(None, "ada", "ben", "cai")
    swarm.add_archive()
    optimizers = together(wrap, [worker, *idlers], [new_normed() for _ in range(3)])
    call = worker.client.call
    worker.client.call = lambda op, *args, **request: {} if op == "save" else call(op, *args, **request)

    def work_or_idle(optimizer):
        while optimizer is not optimizers[0] and optimizer.steps < 16:
            optimizer.step(weight=0)
        train(optimizer, 16)

    together(work_or_idle, optimizers)
    assert exported(swarm, tmp_path, 16)["1.running_mean"].any()


def wide_normed():
    """Its channels differ in size by a factor of a million, and one lies a hundred deviations from 0."""
    return nn.Sequential(nn.BatchNorm1d(256), nn.Linear(256, 1))


SIZES, CENTRES = torch.logspace(-2, 4, 256), torch.linspace(-2, 2, 256).index_fill(0, torch.tensor(7), 100)


def saved_by(optimizer):
    optimizer.part.save(file := io.BytesIO())
    return safetensors.torch.load(file.getvalue())


def work(optimizer, steps, *, weight=1):
    model = optimizer.part.module
    while optimizer.steps < steps:
        optimizer.zero_grad()
        if weight:
            model((torch.randn(512, 256) + CENTRES) * SIZES).square().mean().backward()
        optimizer.step(weight=weight, loss=1)


def assert_near(state, norm):
    assert ((state["0.running_mean"] - norm.running_mean).abs() / norm.running_var.sqrt()).max() < 0.5
    assert (state["0.running_var"] / norm.running_var).log().abs().max() < 0.2


def test_an_idle_peer_saves_the_workers_statistics_and_goes_on_from_them(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben")
    worker, idler = optimizers = together(wrap, peers, [wide_normed(), wide_normed()])
    together(lambda optimizer: work(optimizer, 30, weight=int(optimizer is worker)), optimizers)
    assert_near(saved_by(idler), worker.part.module[0])
    together(work, optimizers, [31, 31])
    assert_near(idler.part.module.state_dict(), worker.part.module[0])


def test_and_has_them_in_its_own_model_to_evaluate_with(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben")
    worker, idler = optimizers = together(wrap, peers, [wide_normed(), wide_normed().eval()])
    together(lambda optimizer: work(optimizer, 30, weight=int(optimizer is worker)), optimizers)
    assert_near(idler.part.module.state_dict(), worker.part.module[0])
    assert idler.part.module[0].num_batches_tracked == 30


def all_moved_by(change):
    """What a layer of 256 channels sends."""
    return torch.tensor([1.0] + [change] * 512)


@pytest.mark.parametrize("lie", [-1e9, 3.9])
def test_a_liar_moves_no_statistics_that_a_peer_computes_with(swarm_of, together, lie):
    _, *peers = swarm_of(None, "ada", "ben", "eve")
    models = [wide_normed().eval() for _ in peers]  # so they are frozen
    worker, idler, liar = optimizers = together(wrap, peers, models)
    liar.part.estimates[0].to_average = lambda: all_moved_by(lie)
    together(lambda optimizer: work(optimizer, 10, weight=int(optimizer is not idler)), optimizers)
    saved = saved_by(idler)["0.running_var"]
    assert saved.eq(1).all() if lie < 0 else saved.isfinite().all() and saved.min() > 0
    together(work, optimizers, [11] * 3)
    assert all(model[0].running_var.eq(1).all() for model in models)
    assert worker.part.estimates[0].to_average().eq(0).all()


@pytest.mark.parametrize("settings", [{}, {"overlap_until": 99}], ids=["plain", "overlap"])
def test_nor_does_a_gradient_count_that_a_follower_took_with_them(swarm_of, together, settings):
    swarm, *peers = swarm_of(None, "ada", "eve")
    models = [wide_normed().eval() for _ in peers]
    idler, liar = optimizers = together(lambda peer, model: wrap(peer, model, **settings), peers, models)
    liar.part.estimates[0].to_average = lambda: all_moved_by(0.5)
    together(lambda optimizer: work(optimizer, 12, weight=int(optimizer is liar)), optimizers)
    # The weight of a batch tells which statistics it was computed with.
    models[0].register_forward_hook(lambda *_: setattr(idler, "weight", 2 if models[0][0].running_mean.any() else 3))

    def resume(optimizer):
        while optimizer.steps < 17:
            optimizer.zero_grad()
            optimizer.part.module(torch.randn(8, 256)).square().mean().backward()
            optimizer.step()

    together(resume, optimizers)
    weights = {member.weight for receipt in swarm.receipts() for member in receipt.members if member.name == "ada"}
    assert weights == {0, 3}


def test_a_statistic_that_has_overflowed_is_neither_saved_nor_kept(swarm_of):
    _, ada = swarm_of(None, "ada")
    work(optimizer := wrap(ada, model := wide_normed()), 10)
    model[0].running_var[3] = torch.inf
    assert saved_by(optimizer)["0.running_var"].isfinite().all()
    work(optimizer, 11)
    assert model[0].running_var.isfinite().all()


def test_so_has_a_joiner_that_has_replayed_steps(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    call = ada.client.call
    worker = wrap(ada, wide_normed())
    ada.client.call = lambda op, *args, **request: {} if op == "save" else call(op, *args, **request)
    work(worker, 7)
    assert_near(wrap(swarm.add_peer("ben"), wide_normed()).part.module.state_dict(), worker.part.module[0])


def idle_beside_a_worker(swarm_of, together, lie=None):
    """Trains a stage on ada alone. Returns both modules, and the means that ben's had whenever it could compute."""
    _, ada, ben = swarm_of(None, "ada", "ben", microbatches=2, activation_bytes=1000)
    converse, models, at_work = ben.client.converse, {peer: wide_normed().train(lie is None) for peer in (ada, ben)}, []

    def idle(line, request, on_event):
        at_work.extend([models[ben][0].running_mean.clone()] if line.op == "pipeline" else [])
        return converse(line, request | {"idle": line.op in ("pipeline", "average")}, on_event)

    def batch(*_):
        return ((torch.randn(512, 256) + CENTRES) * SIZES,) * 2

    def follow(peer):
        part = Part(models[peer], torch.optim.SGD(models[peer].parameters()))
        if lie and peer is ada:
            part.estimates[0].to_average = lambda: all_moved_by(lie)
        stage = Stage(peer, lambda _: part, batch, lambda output, _: output.tanh().mean())
        while stage.steps < 12:
            stage.step()
        return models[peer]

    ben.client.converse = idle
    return *together(follow, [ada, ben]), at_work


def test_and_an_idle_stage(swarm_of, together):
    worker, idler, _ = idle_beside_a_worker(swarm_of, together)
    assert_near(idler.state_dict(), worker[0])


def test_but_no_gradient_of_a_stage_rests_on_a_liars(swarm_of, together):
    _, idler, at_work = idle_beside_a_worker(swarm_of, together, lie=0.5)
    assert idler[0].running_mean.any()
    assert len(at_work) >= 12
    assert not any(mean.any() for mean in at_work)


def test_a_held_out_microbatch_is_evaluated_with_them():
    model, seen = nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 1)).eval(), []
    model.register_forward_pre_hook(lambda *_: seen.append(model[0].running_mean.any().item()))
    (estimate := norms.Estimate(model[0])).begin()
    estimate.follow(torch.ones(estimate.blocks).double())
    job = Job(lambda *_: (torch.ones(2, 4),) * 2, lambda output, _: output.sum(), lambda _, index: index == 1, None, 8)
    passes = Passes(job, model, Work(0, 1), estimates=[estimate])
    for index in range(3):
        for event in "forward", "backward":
            do(passes, event, {"microbatch": index, "stage": 0, "stages": 1}, b"")
    assert seen == [False, True, False]


class Centred(nn.Linear):
    def __init__(self, *, persistent=True):
        super().__init__(256, 1)
        self.register_buffer("centre", torch.zeros(256), persistent=persistent)
        self.register_buffer("constants", torch.linspace(0, 1, 7, dtype=torch.float64))

    def forward(self, x):
        return super().forward(x - (self.centre.lerp_(x.detach().mean(0), 0.1) if self.training else self.centre))


def counting():
    (model := nn.Linear(256, 1)).register_buffer("calls", torch.tensor(0))
    model.register_forward_hook(lambda *_: setattr(model, "calls", model.calls + 1))
    return model


def train_as(kind, peer, model, steps):
    inner = torch.optim.SGD(model.parameters())
    if kind == "stage":
        part = Part(model, inner)
        wrapper = Stage(peer, lambda _: part, lambda *_: (torch.randn(4, 256),) * 2, lambda output, _: output.mean())
    elif kind == "diloco":
        wrapper = DiLoCo(peer, model, inner, torch.optim.SGD(model.parameters()), local_steps=2)
    else:
        wrapper = Optimizer(peer, model, inner, overlap_until=steps if kind == "overlap" else 0)
    while wrapper.steps < steps:
        if kind != "stage":
            model(torch.randn(4, 256)).mean().backward()
        wrapper.step()
    return wrapper


def run_for(kind):
    return {"microbatches": 2, "activation_bytes": 1000} if kind == "stage" else {}


@pytest.mark.parametrize(
    ("kind", "make", "name"),
    [
        ("plain", counting, "calls"),
        ("plain", lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(256, 64)), "parametrizations.weight.0._u"),
        *((kind, Centred, "centre") for kind in ("overlap", "diloco", "stage")),
    ],
)
def test_a_buffer_that_a_forward_pass_moves_is_declined_before_a_gradient_counts(swarm_of, kind, make, name):
    swarm, ada = swarm_of(None, "ada", **run_for(kind))
    with pytest.raises(swarmweave.Error, match=f'the buffer "{name}" changes .* persistent=False'):
        train_as(kind, ada, make(), 3)
    assert all(receipt.aborted for receipt in swarm.receipts())


@pytest.mark.parametrize("make", [lambda: Centred(persistent=False), lambda: Centred().eval()], ids=["own", "frozen"])
def test_but_not_after_a_remedy(swarm_of, make):
    assert train_as("plain", swarm_of(None, "ada")[1], make(), 2).steps == 2


def test_one_that_a_hook_of_the_optimizer_moves_is_the_same_everywhere_and_an_old_one_is_replaced(swarm_of, together):
    def annealed(peer):
        (model := nn.Linear(256, 1)).register_buffer("temperature", torch.tensor(16.0))
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        optimizer.register_step_post_hook(lambda *_: setattr(model, "temperature", model.temperature / 2))
        return Optimizer(peer, model, optimizer)

    worker, idler = together(annealed, swarm_of(None, "ada", "ben")[1:])
    first = train(worker, 0)
    resume = once(3, lambda model: model.load_state_dict(first))
    together(lambda do: do(), [lambda: train(worker, 4, resume), lambda: work(idler, 4, weight=0)])
    assert saved_by(idler)["temperature"] == saved_by(worker)["temperature"] == 1


def spread_out(part, spare_blocks):
    """As every release up to 0.3.0 laid the extra values out."""
    part.is_spread, part.spare_blocks = True, spare_blocks
    for estimate in part.estimates:
        estimate.block = 128


@pytest.mark.parametrize("had_room", [False, True], ids=["none for statistics", "some for other buffers too"])
@pytest.mark.parametrize(("kind", "target"), [("plain", None), ("plain", "2s"), ("stage", None)])
def test_a_run_that_was_begun_with_other_room_goes_on(swarm_of, monkeypatch, kind, target, had_room):
    _, ada = swarm_of(None, "ada", target=target, **run_for(kind))

    def model():
        return nn.Sequential(nn.BatchNorm1d(256), Centred().eval())

    with monkeypatch.context() as patch:
        patch.setattr(usage, "fit_to_run", lambda part, *_: spread_out(part, spare_blocks=3 * had_room))
        if not had_room:
            patch.setattr(norms, "of", lambda _: [])
        train_as(kind, ada, model(), 2)
    assert bool(train_as(kind, ada, model(), 4).part.estimates) == had_room


def test_a_statistic_that_is_nan_is_never_saved():
    part = Part(model := new_normed(), torch.optim.SGD(model.parameters()))
    seal = Seal(part)
    model(torch.full((2, 256), torch.nan))
    assert "NaN" in seal.check_save()


def test_but_one_that_the_script_has_made_so_is_a_mark():
    (model := new_normed()).register_buffer("unset", torch.tensor(torch.nan))
    seal = Seal(Part(model, torch.optim.SGD(model.parameters())))
    assert not seal.check_save()
    model(torch.full((2, 256), torch.nan))
    assert "NaN" in seal.check_save()


def test_a_sparse_buffer_is_declined(swarm_of):
    (model := nn.Linear(256, 1)).register_buffer("edges", torch.eye(4).to_sparse())
    with pytest.raises(swarmweave.Error, match="edges is sparse"):
        wrap(swarm_of(None, "ada")[1], model)


@pytest.mark.filterwarnings("ignore")
def test_observers_of_quantisation_are_declined_until_a_batch_has_given_them_their_shapes(swarm_of):
    from torch.ao import quantization

    def observed():
        (model := nn.Sequential(nn.Linear(256, 4))).qconfig = quantization.get_default_qat_qconfig("fbgemm")
        return quantization.prepare_qat(model)

    swarm, ada = swarm_of(None, "ada")
    with pytest.raises(swarmweave.Error, match="run one batch through the model"):
        wrap(ada, observed())
    first, late = observed(), observed()
    for model in first, late:
        model(torch.randn(2, 256))
        model.apply(quantization.disable_observer)
    train(wrap(ada, first), 3)
    wrap(swarm.add_peer("ben", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120), late)
    assert late[0].weight.equal(first[0].weight)


def test_any_frozen_value_is_read_within_16_checks():
    part = Part(model := Lora(), torch.optim.SGD(model.parameters()))
    seal = Seal(part)
    model.base.weight.data[200, 3] *= 1 + 2**-20
    assert sum(seal.check_step() is not None for _ in STRIPES) == 1


def test_a_fingerprint_does_not_depend_on_where_a_tensor_lies():
    values = torch.randn(100_001).bfloat16()
    assert fingerprint([values[1:], values[0]]) == fingerprint([values[1:].clone(), values[0].clone()])


def test_the_tolerance_follows_the_arithmetic_and_is_saved(tmp_path):
    def tolerances(part):
        return {kind["name"]: kind["tolerance"] for kind in Seal(part).sketch}

    def new_part(kind):
        return Part(model := nn.Linear(8, 8, bias=False), kind(model.parameters()))

    adam, muon, late = (new_part(kind) for kind in (torch.optim.Adam, torch.optim.Muon, torch.optim.Muon))
    for part in (adam, muon):
        part.gradients()
        part.update()
    with (tmp_path / "state").open("wb") as file:
        muon.save(file)
    late.load(str(tmp_path / "state"))
    assert max(tolerances(adam).values()) == 3e-5
    assert tolerances(late) == tolerances(muon) == {"weights": 0.1, "momentum_buffer": 0.1, "lr": 3e-5, "frozen": 0}
