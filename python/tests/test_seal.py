"""All that a state holds is checked: frozen weights, buffers, a model's configuration, and what no sketch can see."""

import dataclasses
import io
import itertools

import pytest
import safetensors.torch
import torch
from torch import nn

import swarmweave
from swarmweave.torch import Optimizer, Part, Stage, buffers, norms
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
        optimizer.step()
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
    mishap, updates = once(3, zero_a_row), itertools.count(1)
    if within_the_update:
        inners[0].register_step_post_hook(lambda *_: mishap(next(updates), models[0]))
    optimizers = together(Optimizer, peers, models, inners)
    idle = once(0, None)
    states = together(train, optimizers, [steps] * 3, [idle if within_the_update else mishap, idle, idle])
    assert_same(*states)
    assert states[0]["weight"][7, :2].abs().max() > 0
    assert not any(receipt.dropped for receipt in swarm.receipts())


def new_normed():
    return nn.Sequential(nn.Linear(256, 8), nn.BatchNorm1d(8), nn.Linear(8, 1))


def test_running_statistics_are_exported_and_are_no_divergence(swarm_of, together, tmp_path):
    swarm, *peers = swarm_of(None, "ada", "ben")
    swarm.add_archive()
    states = together(train, together(wrap, peers, [new_normed(), new_normed()]), [16] * 2)
    assert not any(receipt.dropped for receipt in swarm.receipts())
    export, late = exported(swarm, tmp_path, 16), train(wrap(swarm.add_peer("cai"), new_normed()), 16)
    for taken in (export, late):
        assert_same(taken, next(state for state in states if state["1.running_var"].equal(taken["1.running_var"])))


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
        optimizer.step(weight=weight)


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


@pytest.mark.parametrize("lie", [-1e9, 3.9])
def test_a_liar_moves_no_statistics_that_a_peer_computes_with(swarm_of, together, lie):
    _, *peers = swarm_of(None, "ada", "ben", "eve")
    models = [wide_normed().eval() for _ in peers]  # so they are frozen
    worker, idler, liar = optimizers = together(wrap, peers, models)
    liar.part.estimates[0].to_average = lambda: torch.full([5 * 128], lie).index_fill(0, torch.tensor(127), 1)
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
    liar.part.estimates[0].to_average = lambda: torch.full([5 * 128], 0.5).index_fill(0, torch.tensor(127), 1)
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


class Centred(nn.Linear):
    def __init__(self, counter=torch.float32):
        super().__init__(256, 1)
        self.register_buffer("centre", torch.zeros(256))
        self.register_buffer("batches", torch.tensor(0, dtype=counter))
        self.register_buffer("constants", torch.linspace(0, 1, 7, dtype=torch.float64))

    def forward(self, x):
        self.batches = self.batches + 1
        return super().forward(x - self.centre.lerp_(x.detach().mean(0), 0.1))


STALE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-idle-peers-own-buffers-are-taken.md")


@pytest.mark.parametrize(
    ("settings", "counter"),
    [
        pytest.param({}, torch.float32, id="plain"),
        pytest.param({"target": "2s"}, torch.float32, id="target", marks=STALE),
        pytest.param({}, torch.int64, id="integer", marks=STALE),
    ],
)
def test_an_idle_peer_saves_the_workers_statistics_of_a_home_made_layer(swarm_of, together, settings, counter):
    _, *peers = swarm_of(None, "ada", "ben", **settings)
    worker, idler = together(wrap, peers, [Centred(counter), Centred(counter)])
    together(lambda do: do(), [lambda: train(worker, 2), lambda: work(idler, 2, weight=0)])
    torch.testing.assert_close(saved_by(idler), saved_by(worker), rtol=1e-6, atol=0)
    assert saved_by(idler)["centre"].any()
    assert saved_by(idler)["constants"].equal(Centred().constants)


def test_so_does_one_that_has_only_just_begun_to_compute_again(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben")
    worker, idler = optimizers = together(wrap, peers, [Centred(), Centred()])
    together(lambda do: do(), [lambda: train(worker, 20), lambda: work(idler, 20, weight=0)])
    together(train, optimizers, [21, 21])
    assert saved_by(idler)["centre"].mean() > 1 > idler.part.module.centre.mean()


NOT_SHOWN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-a-follower-evaluates-with-stale-statistics.md"
)


@NOT_SHOWN
def test_a_follower_has_those_of_a_home_made_layer_to_evaluate_with(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben")
    worker, idler = together(wrap, peers, [Centred(), Centred()])
    together(lambda do: do(), [lambda: train(worker, 12), lambda: work(idler, 12, weight=0)])
    assert idler.part.module.centre.any()


@NOT_SHOWN
def test_and_an_idle_stage_those_of_a_norm_layer(swarm_of, together):
    _, ada, ben = swarm_of(None, "ada", "ben", microbatches=2, activation_bytes=1000)
    call = ben.client.call
    ben.client.call = lambda op, *args, **request: call(op, *args, **request, idle=op in ("pipeline", "average"))

    def follow(peer):
        part = Part(model := wide_normed(), torch.optim.SGD(model.parameters()))
        stage = Stage(peer, lambda _: part, lambda *_: (torch.randn(4, 256),) * 2, lambda output, _: output.mean())
        while stage.steps < 12:
            stage.step()
        return model[0]

    assert all(norm.running_mean.any() for norm in together(follow, [ada, ben]))


def test_a_liar_moves_no_such_statistics_of_a_worker_or_of_a_running_model(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben", "eve")
    worker, idler, liar = optimizers = together(wrap, peers, [Centred() for _ in peers])
    liar.part.copies.to_average = lambda: torch.ones(3 * 128)
    together(
        lambda optimizer: work(optimizer, 12, weight=0) if optimizer is idler else train(optimizer, 12), optimizers
    )
    together(train, optimizers, [13] * 3)
    assert saved_by(worker)["centre"].equal(worker.part.module.centre)
    assert all(state["constants"].equal(Centred().constants) for state in (saved_by(worker), saved_by(idler)))
    assert idler.part.module.batches < 8


@pytest.mark.parametrize("settings", [{}, {"target": "2s"}, {"microbatches": 2, "activation_bytes": 1000}])
def test_a_run_that_was_begun_without_room_for_statistics_goes_on(swarm_of, monkeypatch, settings):
    _, ada = swarm_of(None, "ada", **settings)

    def train_anew(steps):
        model = nn.Sequential(nn.BatchNorm1d(256), Centred())
        if "microbatches" not in settings:
            return train(wrap(ada, model), steps)
        part = Part(model, torch.optim.SGD(model.parameters()))
        stage = Stage(ada, lambda _: part, lambda *_: (torch.randn(4, 256),) * 2, lambda output, _: output.mean())
        while stage.steps < steps:
            stage.step()
        return model.state_dict()

    with monkeypatch.context() as patch:
        patch.setattr(norms, "of", lambda _: [])
        patch.setattr(buffers, "_can_travel", lambda *_: False)
        train_anew(2)
    assert train_anew(4)["1.centre"].any()


@pytest.mark.parametrize("kind", [torch.int64, torch.float32], ids=["integer", "float"])
def test_an_idle_peer_saves_no_pointer_that_the_layer_never_has(swarm_of, together, kind):
    _, *peers = swarm_of(None, "ada", "ben", "cy")
    *workers, idler = together(wrap, peers, [Centred(kind) for _ in peers])
    for worker, pointer in zip(workers, [8, 16], strict=True):
        worker.part.module.register_forward_hook(
            lambda layer, *_, at=pointer: setattr(layer, "batches", torch.tensor(at, dtype=kind))
        )
    together(lambda each: work(each, 2, weight=0) if each is idler else train(each, 2), [*workers, idler])
    assert saved_by(idler)["batches"] % 8 == 0


@pytest.mark.parametrize("weights", [(3, 7, 0.1), (8, 8, 16)], ids=str)
def test_an_idle_peer_saves_no_mixture_if_several_workers_send_their_buffers(swarm_of, together, weights):
    """Older releases always do, and so does a worker that was alone in the step before."""
    _, *peers = swarm_of(None, "ada", "ben", "cy", "dan")
    *workers, idler = optimizers = together(wrap, peers, [Centred() for _ in peers])
    for index, worker in enumerate(workers):
        worker.part.module.batches += 1001 * index**2
    for step in range(1, 5):
        for worker in workers:
            worker.part.copies._is_alone = True
        together(lambda each, weight, to=step: work(each, to, weight=weight), optimizers, [*weights, 0])
    saved = saved_by(idler)
    assert all(saved[name].equal(buffer) for name, buffer in idler.part.module.named_buffers())


@STALE
def test_an_idle_peer_saves_the_buffers_of_one_of_several_workers(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben", "cy")
    *workers, idler = together(wrap, peers, [Centred() for _ in peers])
    together(lambda each: work(each, 3, weight=int(each is not idler)), [*workers, idler])
    assert any(saved_by(idler)["centre"].equal(worker.part.module.centre) for worker in workers)


@pytest.mark.parametrize("kind", [torch.float32, torch.float64], ids=str)
def test_an_idle_peer_saves_all_of_a_restarted_workers_buffers_exactly_or_none(swarm_of, together, kind):
    def calibrated():
        (model := Centred()).register_buffer("shift", torch.zeros(1, dtype=kind))
        return model

    _, *peers = swarm_of(None, "ada", "ben")
    worker, idler = together(wrap, peers, [calibrated(), calibrated()])
    worker.part.module.shift += 0.1
    together(lambda each: work(each, 16, weight=int(each is worker)), [worker, idler])
    worker.part.copies.begin()  # as a load of its own state does
    together(lambda each: work(each, 19, weight=int(each is worker)), [worker, idler])
    saved, source = saved_by(idler), worker if kind is torch.float32 else idler
    assert all(saved[name].equal(buffer) for name, buffer in source.part.module.named_buffers())


@pytest.mark.parametrize(("name", "first"), [("count", 0), ("count", 2.0**22 + 1), ("total_weight", 0.0)])
def test_nor_some_of_a_workers_buffers_without_one_that_cannot_travel(swarm_of, together, name, first):
    def counted():
        (model := nn.Sequential(Centred())).register_buffer(name, torch.tensor(first))
        model.register_forward_hook(lambda *_: setattr(model, name, getattr(model, name) + 1))
        return model

    _, *peers = swarm_of(None, "ada", "ben")
    worker, idler = together(wrap, peers, [counted(), counted()])
    together(lambda do: do(), [lambda: train(worker, 2), lambda: work(idler, 2, weight=0)])
    assert saved_by(idler)[name] - first == saved_by(idler)["0.batches"]


def test_nor_a_copy_of_one_that_a_hook_of_its_own_update_moves(swarm_of, together):
    def annealed(peer):
        (model := Centred()).register_buffer("temperature", torch.tensor(8.0))
        optimizer = torch.optim.SGD(model.parameters(), lr=0)
        optimizer.register_step_post_hook(lambda *_: setattr(model, "temperature", model.temperature / 2))
        return Optimizer(peer, model, optimizer)

    worker, idler = together(annealed, swarm_of(None, "ada", "ben")[1:])
    together(lambda do: do(), [lambda: train(worker, 3), lambda: work(idler, 3, weight=0)])
    assert saved_by(idler)["temperature"] == 1


def test_an_idle_peer_saves_no_fresh_statistics_beside_a_stale_count(swarm_of, together):
    _, *peers = swarm_of(None, "ada", "ben")
    worker, idler = together(wrap, peers, [Centred(torch.int64) for _ in peers])
    together(lambda do: do(), [lambda: train(worker, 2), lambda: work(idler, 2, weight=0)])
    assert bool(saved_by(idler)["centre"].any()) == bool(saved_by(idler)["batches"])


@pytest.mark.parametrize("is_old", [True, False], ids=["old with a target", "new without"])
def test_padding_and_room_for_statistics_are_told_apart(swarm_of, monkeypatch, is_old):
    _, ada = swarm_of(None, "ada", target="2s" if is_old else None)

    def model():  # with as much padding as statistics
        return nn.Sequential(nn.Linear(256, 64), nn.BatchNorm1d(64), nn.Linear(64, 64))

    with monkeypatch.context() as patch:
        if is_old:
            patch.setattr(norms, "of", lambda _: [])
        train(wrap(ada, model()), 2)
    train(optimizer := wrap(ada, model()), 4)
    assert bool(optimizer.part.estimates) != is_old


def test_large_tables_and_rows_of_indices_do_not_travel():
    for table in torch.zeros(10**5), torch.arange(9):
        (model := nn.Linear(4, 4)).register_buffer("table", table)
        assert not Part(model, torch.optim.SGD(model.parameters())).copies.blocks


def test_trainers_that_have_only_loaded_their_statistics_do_not_vouch_for_each_others(swarm_of):
    _, ada = swarm_of(None, "ada")
    train(wrap(ada, new_normed()), 2)
    files = io.BytesIO(), io.BytesIO()
    for file in files:
        wrap(ada, new_normed()).part.save(file)
    assert files[0].getvalue() != files[1].getvalue()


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
