"""Short vectors: what travels, what a residual takes in, and that replicas stay one."""

import copy
import dataclasses
import io
import re

import patience
import pytest
import torch
from safetensors.torch import load_file
from torch import nn

import swarmweave
from swarmweave.local_swarm import OVERVIEW
from swarmweave.torch import DiLoCo, Optimizer, Part, ShortVectors, Stage, activation_bytes, usage
from swarmweave.torch.replica import Replica
from swarmweave.torch.residuals import DAMPING, SPAN, Residuals, Whitener
from swarmweave.torch.short import bases_of

torch.manual_seed(0)
FIRST = nn.Sequential(nn.Linear(48, 96), nn.Tanh(), nn.Linear(96, 48))
INPUTS = torch.randn(64, 48)


def build(shorter=8):
    model = copy.deepcopy(FIRST)
    matrices, rest = ([w for w in model.parameters() if (w.dim() == 2) == wanted] for wanted in (True, False))
    return model, [ShortVectors(matrices, lr=0.005, shorter=shorter), torch.optim.AdamW(rest, lr=0.01)]


def backward(model, inputs=INPUTS):
    model.zero_grad()
    (loss := nn.functional.mse_loss(model(inputs), inputs.flip(1) / 2)).backward()
    return loss


def wrap(peer, shorter=8, **settings):
    return Optimizer(peer, *build(shorter), **settings)


def train(optimizer, steps, inputs=INPUTS):
    while optimizer.steps < steps:
        optimizer.step(loss=backward(optimizer.part.module, inputs), weight=len(inputs))
    return optimizer.part


def saved(part):
    part.save(file := io.BytesIO())
    return file.getvalue()


def hand_in(residuals, part, purpose=0):
    """Offers the part's gradients, has them counted, and gives it their average."""
    residuals.begin(step := part.updates + 1, part.updates, purpose)
    shorts = residuals.offer("only", part, 1)
    residuals.settle(step, ["only"], 1)
    for name, weight, bases in bases_of(part.optimizer, part.parameters()):
        weight.grad = bases.expand(shorts[name])
    return shorts


def offer_after(*steps, updates=None, purpose=0):
    """What is sent of a gradient after those steps. Each has its offers' rows, and what its receipt counts if known."""
    part, residuals = Part(*build()), Residuals()
    for step, (offers, counted) in enumerate(steps, 1):
        residuals.begin(step, part.updates, 0)
        for rows in offers:
            backward(part.module, INPUTS[:rows])
            residuals.offer(rows, part, rows)
        if counted is not None:
            residuals.settle(step, counted, sum(counted))
        part.updates += 1
    part.updates = part.updates if updates is None else updates
    backward(part.module)
    return hand_in(residuals, part, purpose)["0.weight"]


FIRST_STEP = [8], [8]


def test_only_a_contribution_that_counts_changes_the_residual():
    fresh, after_one = offer_after(), offer_after(FIRST_STEP)
    assert not after_one.allclose(fresh, rtol=0.1)
    assert offer_after(FIRST_STEP, ([16], [])).equal(after_one)
    for counted in 16, 24:
        assert offer_after(FIRST_STEP, ([16, 24], [counted])).equal(offer_after(FIRST_STEP, ([counted], [counted])))
    for unknown in None, [32]:
        assert offer_after(FIRST_STEP, ([16], unknown)).equal(fresh)


@pytest.mark.parametrize("change", [{"purpose": 1}, {"updates": 0}, {"updates": SPAN + 1}])
def test_a_residual_goes_with_its_purpose_a_rollback_or_a_long_rest(change):
    assert offer_after(FIRST_STEP, **change).equal(offer_after())


def test_all_of_a_gradient_is_sent_in_the_end_and_only_once():
    model = nn.Linear(16, 16, bias=False)
    part, residuals = Part(model, ShortVectors(model.parameters(), shorter=4)), Residuals()
    gradient, total = torch.linalg.qr(INPUTS[:16, :16]).Q, torch.zeros(16, 16)  # which is white already
    for step in range(SPAN):
        model.weight.grad = gradient * (step == 0)
        assert hand_in(residuals, part)["weight"].numel() == 64
        total += model.weight.grad
        part.update()
    torch.testing.assert_close(total, gradient, atol=1e-4, rtol=0)


@pytest.mark.parametrize("rows", [1, 5, 20, 256])
def test_whitening_is_right_however_few_rows_are_used(rows):
    for seed in range(12):
        draws = torch.Generator().manual_seed(seed)
        gradient = torch.randn(256, 32, generator=draws) * (torch.randperm(256, generator=draws) < rows)[:, None]
        vectors, values, _ = torch.linalg.svd(gradient.double())
        variances = nn.functional.pad(values**2, (0, 256 - 32))
        expected = vectors * (variances / variances.mean() + DAMPING).rsqrt() @ vectors.T
        gains = Whitener().after(gradient, 0).gains.double()
        assert (gains / gains.norm() - expected / expected.norm()).norm() < 1e-3


def test_16_bit_weights_learn_in_a_global_batch(swarm_of):
    _, ada = swarm_of(None, "ada")
    model, optimizers = build()
    before = backward(model.bfloat16(), INPUTS.bfloat16())
    train(Optimizer(ada, model, optimizers, global_batch=128, max_grad_norm=1), 12, INPUTS.bfloat16())
    assert backward(model, INPUTS.bfloat16()) < 0.8 * before


def test_an_update_is_orthogonal_and_a_gradient_of_zeros_moves_nothing():
    weight = nn.Parameter(torch.zeros(96, 48))
    optimizer = ShortVectors([weight], lr=0.5, weight_decay=0, shorter=8)
    weight.grad = torch.zeros_like(weight)
    optimizer.step()
    assert not weight.any()
    weight.grad = torch.randn_like(weight) * 1e-6
    optimizer.step()
    values = torch.linalg.svdvals(weight.detach())
    assert weight.square().mean().sqrt().item() == pytest.approx(0.5, rel=0.02)
    assert values[0] < 2 * values[7] and values[8] < 1e-4


@pytest.mark.parametrize("settings", [{}, {"overlap_until": 40}], ids=["plain", "overlap"])
def test_coded_replicas_learn_and_a_joiner_has_their_state(swarm_of, together, settings):
    swarm, *peers = swarm_of(None, "ada", "ben", target="2s")
    optimizers = together(lambda peer: wrap(peer, **settings), peers)
    ada, ben = together(train, optimizers, [40, 40], INPUTS.split([24, 40]))
    assert saved(ada) == saved(ben) == saved(wrap(swarm.add_peer("cai")).part)
    assert backward(ada.module) < backward(copy.deepcopy(FIRST)) / 3
    assert peers[0].status().values - usage.extra_values(ada) < sum(w.numel() for w in FIRST.parameters()) / 4
    assert not [drop for receipt in swarm.receipts() for drop in receipt.dropped if drop.reason == "diverged"]


def alone(steps, *, forgets_at=None):
    """One plain process, with no replay and no peer."""
    part, residuals = Part(*build()), Residuals()
    for step in range(steps):
        backward(part.module)
        hand_in(residuals, part, forgets_at is not None and step >= forgets_at)
        part.update()
    return part


def test_a_residual_outlasts_replays_and_a_refusal_takes_nothing_in(swarm_of, monkeypatch):
    def come_back(replica, departure, come_back=Replica._come_back):
        replays.append(come_back(replica, dataclasses.replace(departure, sketch=[])))  # as on another processor

    monkeypatch.setattr(Replica, "_come_back", come_back)
    (_, ada), replays = swarm_of(None, "ada"), []
    optimizer = wrap(ada)
    assert train(optimizer, 36).digest() == alone(36).digest()
    assert replays  # a lone member computes each checkpoint twice
    backward(optimizer.part.module)
    optimizer.part.module[0].weight.grad[3, 4] = torch.nan
    assert optimizer.step(loss=1) is None
    assert train(optimizer, 40).digest() == alone(40, forgets_at=36).digest()


@pytest.mark.parametrize("is_its_own", [True, False])
def test_a_residual_stays_only_if_the_very_contribution_counts(swarm_of, together, monkeypatch, is_its_own):
    def call(replica, op, call=Replica.call, **request):
        if op == "contribute" and not is_its_own:  # the receipt has that serial from before a restart
            request["names"] = ["an earlier one"]
        return call(replica, op, **request)

    def part(stage):
        module = nn.Linear(48, 48, bias=False)
        return Part(module, ShortVectors(module.parameters(), shorter=8))

    def has_a_residual_after_a_step(peer):
        stage = Stage(peer, part, lambda *_: (INPUTS, INPUTS.flip(1)), nn.functional.mse_loss)
        while not ((work := stage.step()).receipt and work.microbatches):
            pass
        return bool(stage._replica.residuals._kept)

    monkeypatch.setattr(Replica, "call", call)
    (swarm,) = swarm_of(None, stages=2, microbatches=2, activation_bytes=activation_bytes(INPUTS))
    peers = [swarm.add_peer(name, up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) for name in ("ada", "ben")]
    assert together(has_a_residual_after_a_step, peers) == [is_its_own] * 2


def test_a_rewind_leaves_nothing_of_the_steps_that_it_gives_up(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    train(optimizer := wrap(ada), 3, INPUTS * 100)
    swarm._find(lambda run: run["stages"][0]["step"] == 4, "the status to show those steps", OVERVIEW)
    swarm.control("rewind", to=0, yes=True)
    while not any(receipt.rolled_back_to == 0 for receipt in swarm.receipts()):
        optimizer.step(loss=backward(optimizer.part.module))
    assert train(optimizer, 8).digest() == alone(8).digest()


def test_a_lone_peer_looks_ahead_to_the_very_weights_that_come(swarm_of):
    _, ada = swarm_of(None, "ada")
    assert train(wrap(ada, overlap_until=8), 8).digest() == alone(8).digest()


def test_a_restart_has_the_bases_and_an_export_begins_another_run(swarm_of, tmp_path):
    swarm, ada = swarm_of(None, "ada")
    swarm.add_archive()
    train(wrap(ada), 5)
    assert train(wrap(ada), 9).digest() == (expected := alone(9, forgets_at=5)).digest()
    ada.close()
    assert load_file(swarm.export(tmp_path, 9) / "model.safetensors")["0.weight"].equal(expected.module[0].weight)
    later = train(wrap(swarm_of(None, "ben", weights=tmp_path)[1], shorter=4), 6)
    assert backward(later.module) < backward(expected.module)


def test_a_matrix_that_nobody_uses_stays_as_it_is(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = wrap(ada)
    model = optimizer.part.module
    model[0](INPUTS).square().mean().backward()
    optimizer.step()
    assert model[2].weight.equal(FIRST[2].weight) and not model[0].weight.equal(FIRST[0].weight)


def test_what_cannot_work_is_refused(swarm_of):
    with pytest.raises(swarmweave.Error, match=r"only matrices, and has a weight of \[96\]"):
        ShortVectors(FIRST.parameters())
    with pytest.raises(swarmweave.Error, match="give 2 or more"):
        ShortVectors([FIRST[0].weight], shorter=1)
    _, ada = swarm_of(None, "ada")
    model, optimizers = build()
    sgd = torch.optim.SGD(model.parameters())
    for inner, outer in (optimizers, sgd), (sgd, optimizers):
        with pytest.raises(swarmweave.Error, match="does not go with local steps"):
            DiLoCo(ada, model, inner, outer, local_steps=2)
    wrap(ada)
    with pytest.raises(swarmweave.WrongRecipe, match=r'sends 1152 values for "0\.weight", in place of 576'):
        wrap(ada, shorter=4)


def test_a_machine_needs_the_memory_for_whole_gradients_and_residuals(swarm_of):
    swarm, ada = swarm_of(None, "ada", microbatches=2)
    layer = nn.Linear(1000, 1000, bias=False)  # 4 MB, of which an eighth is sent
    part = Part(layer, ShortVectors(layer.parameters()))
    Stage(ada, lambda _: part, lambda *_: (torch.ones(1, 1000), torch.zeros(1, 1000)), nn.functional.mse_loss).step()
    small = swarm.add_peer("ben", stage_memory_mb=1)
    why = patience.until(lambda: small.client.call("status")["status"].get("unfit"), 0.1)
    assert 4 + 4 + 2 * 3.5 <= int(re.search(r"needs (\d+) MB", why)[1]) <= 17
