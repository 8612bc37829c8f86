"""A run whose recipe changes makes the model that one process makes from the same receipts."""

import copy
import functools
import io
import threading

import patience
import pytest
import test_overlap
import torch
from test_controls import backward, train
from test_overlap import MODEL, RUN, assert_same, batch, stage_of
from torch.optim.lr_scheduler import ExponentialLR, LambdaLR, OneCycleLR

import swarmweave
from swarmweave import daemon
from swarmweave.torch import Optimizer, Part
from swarmweave.torch.method import Method

# Each is a weight decay, a rate, and a scheduler.
FIRST = 0.01, 0.05, lambda optimizer: ExponentialLR(optimizer, 0.9)
SECOND = 0.3, 0.02, lambda optimizer: LambdaLR(optimizer, lambda step: 1 / (1 + step))
PLAIN = 0.0, 0.03, lambda _: None
CYCLE = 0.1, 0.04, lambda optimizer: OneCycleLR(optimizer, 0.1, total_steps=50)
LINEAR = torch.nn.Linear(4, 2)

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


def new_part(recipe, module=None, kind=torch.optim.AdamW, **model):
    decay, rate, schedule = recipe
    module = copy.deepcopy(LINEAR) if module is None else module
    optimizer = kind([p for p in module.parameters() if p.requires_grad], rate, weight_decay=decay, eps=1e-4)
    return Part(module, optimizer, schedule(optimizer), **model)


def wrap(peer, recipe, **how):
    part = new_part(recipe, **how)
    return Optimizer(peer, part.module, part.optimizer, part.scheduler)


def saved(optimizer):
    optimizer.part.save(file := io.BytesIO())
    return file.getvalue(), optimizer._replica._seal.sketch


def changed(part, recipe, updates):
    new = new_part(recipe, part.module)
    for _ in range(updates if new.scheduler else 0):
        new.scheduler.step()
    new.optimizer.state = part.optimizer.state
    return new


def one_process(recipes):
    part = new_part(recipes[0])
    for updates, recipe in enumerate(recipes):
        backward(part := changed(part, recipe, updates))
        part.optimizer.step()
    return part.digest()


def test_a_recipe_changes_though_the_leader_dies_and_is_taken_back(swarm_of):
    swarm, ada = swarm_of(None, "ada", coordinators=3)
    train(optimizer := wrap(ada, FIRST), 3)
    for recipe, until in (SECOND, 5), (CYCLE, 7), (PLAIN, 8):
        assert swarm.control("set", recipe_from="ada") == f"That holds from step {optimizer.steps + 1}."
        if recipe is SECOND:
            swarm.leader().kill()
        with pytest.raises(swarmweave.WrongRecipe, match="start the run's new script"):
            train(optimizer, until)
        old, optimizer = optimizer, wrap(ada, recipe)
        assert saved(optimizer) == saved(old)  # so that no checkpoint or archive finds the two unlike
        train(optimizer, until)
    assert optimizer.part.digest() == one_process([FIRST] * 3 + [SECOND] * 2 + [CYCLE] * 2 + [PLAIN])
    assert [receipt.edition for receipt in swarm.receipts()] == [0, 0, 0, 1, 1, 2, 2, 3]

    swarm.control("set", edition=1)
    with pytest.raises(
        swarmweave.WrongRecipe, match=r"edition 1 in stage 0: .*optimizer.0.lr is 0.03 in place of 0.02"
    ):
        train(optimizer, 9)
    train(optimizer := wrap(ada, SECOND), 9)
    assert optimizer.part.digest() == one_process([FIRST] * 3 + [SECOND] * 2 + [CYCLE] * 2 + [PLAIN, SECOND])


def test_a_broken_edition_loses_nothing_and_a_rewind_goes_on_with_the_present_one(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben")

    def run(recipe, until):
        optimizers = together(lambda peer: wrap(peer, recipe), peers)
        together(lambda optimizer: train(optimizer, until), optimizers)
        return optimizers

    def give_way(optimizer):
        with pytest.raises(swarmweave.WrongRecipe):
            train(optimizer, 99)

    optimizers = run(FIRST, 2)
    swarm.control("set", recipe_from="ada")
    together(give_way, optimizers)
    with pytest.raises(swarmweave.WrongRecipe, match="optimizer is Adam in place of AdamW"):
        wrap(peers[0], FIRST, kind=torch.optim.Adam)
    with pytest.raises(swarmweave.WrongRecipe, match=r'"weight" \[3 4\] in place of'):
        wrap(peers[0], FIRST, module=torch.nn.Linear(4, 3))

    swarm.control("set", edition=0)
    optimizers = run(FIRST, 3)
    swarm.control("set", recipe_from="ben")
    together(give_way, optimizers)
    optimizers = run(SECOND, 5)
    swarm.control("rewind", to=3, yes=True)
    together(lambda optimizer: train(optimizer, 7), optimizers)
    joiner = wrap(swarm.add_peer("cai"), SECOND)
    assert {each.part.digest() for each in [*optimizers, joiner]} == {one_process([FIRST] * 3 + [SECOND] * 4)}


def test_a_stages_only_peer_begins_an_edition_though_another_answered_the_last_probe_first(swarm_of):
    swarm, ada = swarm_of(None, "ada", **RUN | {"stages": 1})

    def stage_with(peer, recipe):
        return stage_of(peer, lambda _: new_part(recipe, copy.deepcopy(MODEL)), overlap=False)

    first = stage_with(ada, FIRST)
    while first.steps < 2:
        first.step()
    second = stage_with(ben := swarm.add_peer("ben", timeout_s=120), FIRST)
    ada.close()
    swarm.control("set", recipe_from="ben")
    with pytest.raises(swarmweave.WrongRecipe):
        list(iter(second.step, None))
    third = stage_with(ben, SECOND)
    while not ((work := third.step()).receipt and work.microbatches):
        pass
    assert work.receipt.edition == 1


def test_a_pipeline_with_overlap_changes_its_recipe_and_its_microbatches(swarm_of, together, works):
    swarm, *_ = swarm_of(None, **RUN, placement="random", sharing="equal")
    peers, once = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben", "cai")], threading.Lock()
    places = set()

    def builder(recipe):
        return lambda stage: new_part(recipe, (model := copy.deepcopy(MODEL))[stage], model=model)

    def work(peer):
        peer.wait_for(peers=1)
        stage = stage_of(peer, builder(FIRST))
        while stage.steps < 3:
            works.append(stage.step())
        if once.acquire(blocking=False):
            swarm.control("set", recipe_from="ada", microbatches=4)
        with pytest.raises(swarmweave.WrongRecipe):
            works.extend(iter(stage.step, None))
        stage = stage_of(
            peer, builder(SECOND), lambda *at: places.add((at[0], stage.microbatches_before(at[0]))) or batch(*at)
        )
        while stage.next_step <= 12:
            works.append(stage.step())
        return {name: weight.detach() for name, weight in stage.part.weights().items()}

    found = together(work, peers)
    receipts = [receipt for receipt in swarm.receipts() if receipt.stage == 0 and receipt.step <= 12]
    assert {(r.edition, r.weight) for r in receipts if not r.aborted} == {(0, 6), (1, 4)}
    assert not next(r for r in receipts if r.edition).aborted
    sums = {(r.step, sum(earlier.microbatches for earlier in receipts[: r.step - 1])) for r in receipts}
    assert {(r.step, r.microbatches_before) for r in receipts} == sums > {p for p in places if p[0] <= 12} > set()

    def settings(receipt):
        updates = sum(not earlier.aborted for earlier in receipts[: receipt.step - 1])
        first, second = {"lr": 0.05 * 0.9**updates}, {"lr": 0.02 / (1 + updates), "weight_decay": 0.3}
        return second if receipt.edition else first

    assert_same(found, test_overlap.one_process(swarm.receipts(), works, 12, (6, 4), settings))


def await_edition(peers, number):
    patience.until(
        lambda: all(peer.client.call("status")["status"].get("edition", {}).get("number") == number for peer in peers),
        0.1,
    )


def test_a_trainer_that_outlives_its_peer_is_not_taken_for_one_of_the_first_edition(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben")
    together(lambda peer: train(wrap(peer, FIRST), 2), peers)
    swarm.control("set", recipe_from="ada")
    await_edition(peers, 1)
    optimizers = together(lambda peer: wrap(swarmweave.Peer.attach(peer.dir), SECOND), peers)
    together(lambda optimizer: train(optimizer, 4), optimizers)
    swarm.control("set", edition=0)
    await_edition(peers, 0)
    for peer in peers:
        peer.daemon.kill()
    await_edition([swarm.add_peer(name) for name in ("ada", "ben")], 0)

    def give_way(optimizer):
        with pytest.raises(swarmweave.WrongRecipe):
            train(optimizer, 6)

    together(give_way, optimizers)
    assert [receipt.edition for receipt in swarm.receipts() if not receipt.aborted] == [0, 0, 1, 1]


def restore(swarm, backup, request):
    folder, address = swarm._folder(0), swarm._get(0, swarmweave.local_swarm.OVERVIEW)["coordinators"][0]["address"]
    swarm.leader().kill()
    folder.rename(swarm.dir / "lost")
    daemon.run("restore", "--yes", backup, dir=folder, address=address)
    swarm.coordinators[0] = daemon.Daemon("coordinator", swarm.dir / "restored.log", {}, dir=folder)
    request.addfinalizer(swarm.coordinators[0].kill)


def test_a_recipe_that_a_restore_has_lost_trains_nothing(swarm_of, request):
    swarm, ada = swarm_of(None, "ada")
    train(first := wrap(ada, FIRST), 2)
    swarm.control("set", recipe_from="ada")  # which makes a checkpoint
    with pytest.raises(swarmweave.WrongRecipe):
        train(first, 3)
    second = wrap(ada, SECOND)
    swarm.control("backup", backup := str(swarm.dir / "backup"), best_effort=True)
    swarm.control("set", recipe_from="ada")
    with pytest.raises(swarmweave.WrongRecipe):
        train(second, 3)
    lost = wrap(ada, CYCLE)

    restore(swarm, backup, request)
    swarm.control("set", recipe_from="ada")
    patience.until(lambda: "an edition begins" in swarm.coordinators[0].log.read_text(), 0.1)
    with pytest.raises(swarmweave.WrongRecipe):
        train(lost, 4)
    patience.until(lambda: ada.check_recipe().edition == 2, 0.1)
    train(optimizer := wrap(ada, PLAIN), 4)
    assert optimizer.part.digest() == one_process([FIRST] * 2 + [PLAIN] * 2)


def test_a_trainer_gives_its_recipe_again_if_a_restore_has_lost_its_editions_settings(swarm_of, request):
    swarm, ada = swarm_of(None, "ada")
    train(first := wrap(ada, FIRST), 2)
    swarm.control("set", recipe_from="ada")
    with pytest.raises(swarmweave.WrongRecipe):
        train(first, 3)
    swarm.control("backup", backup := str(swarm.dir / "backup"), best_effort=True)
    unheard = wrap(ada, SECOND)
    restore(swarm, backup, request)
    with pytest.raises(swarmweave.WrongRecipe, match="start the run's new script"):
        train(unheard, 3)
    train(optimizer := wrap(ada, PLAIN), 3)
    assert optimizer.part.digest() == one_process([FIRST] * 2 + [PLAIN])


def test_a_script_joins_a_lone_member_just_after_a_change(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    train(first := wrap(ada, FIRST), 2)
    swarm.control("set", recipe_from="ada")
    with pytest.raises(swarmweave.WrongRecipe):
        train(first, 3)
    train(wrap(ada, SECOND), 3)
    assert [c["settled"] for c in swarm._get(0, "/checkpoints") if c["step"] == 2] == [True]
    assert wrap(swarm.add_peer("ben"), SECOND).part.digest() == one_process([FIRST] * 2 + [SECOND])


def test_a_refused_trainer_stays_refused_while_an_edition_comes(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    train(wrap(ada, FIRST), 2)  # whose checkpoint the edition awaits
    with pytest.raises(swarmweave.WrongRecipe):
        wrap(ada, SECOND)
    swarm.control("set", recipe_from="ada")
    swarm.control("set", learning_rate_factor=0.5)  # by whose plan the peer has heard of the edition
    with pytest.raises(swarmweave.WrongRecipe):
        ada.client.call("catch_up")


def test_settings_that_the_saved_state_does_not_fit_commit_nothing(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    train(optimizer := wrap(ada, PLAIN), 2)
    swarm.control("set", recipe_from="ada")
    with pytest.raises(swarmweave.WrongRecipe):
        train(optimizer, 3)
    with pytest.raises(swarmweave.Error, match=r'needs "max_exp_avg_sq".*set --edition 0'):
        train(wrap(ada, PLAIN, kind=functools.partial(torch.optim.AdamW, amsgrad=True)), 3)
    assert len(swarm.receipts()) == 2


def test_a_schedule_that_differs_only_between_the_recipes_samples_holds_from_the_first_step(swarm_of):
    def falling_at(first):
        return 0.01, 0.05, lambda optimizer: LambdaLR(optimizer, lambda step: 1 if step < first else 0.1)

    late, early = falling_at(4), falling_at(3)
    swarm, ada = swarm_of(None, "ada")
    train(optimizer := wrap(ada, late), 3)
    swarm.control("set", recipe_from="ada")
    with pytest.raises(swarmweave.WrongRecipe):
        train(optimizer, 4)
    old, optimizer = optimizer, wrap(ada, early)
    assert saved(optimizer) == saved(old)
    train(optimizer, 5)
    assert optimizer.part.digest() == one_process([late] * 3 + [early] * 2)


def test_no_edition_changes_a_fixed_setting(swarm_of):
    swarm, ada = swarm_of(None, "ada")

    def with_rows(rows):
        part = new_part(PLAIN)
        return Optimizer(ada, part.module, part.optimizer, settings={"fixed.rows": rows})

    train(optimizer := with_rows(2), 1)
    swarm.control("set", recipe_from="ada")
    with pytest.raises(swarmweave.WrongRecipe):
        train(optimizer, 2)
    with pytest.raises(swarmweave.WrongRecipe, match="rows is 1 in place of 2"):
        with_rows(1)


def test_with_overlap_an_edition_that_never_ran_is_taken_back(swarm_of, together):
    swarm, *_ = swarm_of(None, **RUN | {"deadline": "5s"}, placement="random", sharing="equal")
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")]

    def start(peer):
        peer.wait_for(peers=1)
        return stage_of(peer, lambda stage: new_part(FIRST, (model := copy.deepcopy(MODEL))[stage], model=model))

    def commit_two(stage):
        until = stage.steps + 2
        while stage.steps < until:
            stage.step()

    def give_way(stage):
        with pytest.raises(swarmweave.WrongRecipe):
            list(iter(stage.step, None))

    together(commit_two, stages := together(start, peers))
    swarm.control("set", recipe_from="ada")
    together(give_way, stages)
    swarm.control("set", edition=0)
    await_edition(peers, 0)
    together(commit_two, together(start, peers))
    assert {receipt.edition for receipt in swarm.receipts() if not receipt.aborted} == {0}


def count_steps(peer, until, global_batch=None, overlap=False, local_steps=None):
    """Returns the wrapper, and how many steps are in the model."""
    model = torch.nn.ParameterList([torch.zeros(1)])
    sgd = functools.partial(torch.optim.SGD, lr=1)
    method = Method(global_batch, overlap, local_steps, sgd)
    optimizer = method.wrap(peer, model, sgd(model.parameters()), None, max_grad_norm=None, max_steps=until)
    while optimizer.updates < until:
        model[0].grad = -torch.ones(1)
        optimizer.step()
    return optimizer, model[0].item()


def test_an_edition_may_bring_a_global_batch_or_drop_it(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    for until, size in (2, None), (4, 3), (6, None):
        optimizer, steps = count_steps(ada, until, global_batch=size)
        assert steps == until
        end_edition(swarm, optimizer)


def end_edition(swarm, optimizer):
    swarm.control("set", recipe_from="ada")
    with pytest.raises(swarmweave.WrongRecipe, match="start the run's new script"):
        [optimizer.step() for _ in range(99)]


@pytest.mark.parametrize("overlap", [False, True])
def test_other_local_steps_count_only_from_their_edition_on(swarm_of, overlap):
    swarm, ada = swarm_of(None, "ada")
    for until, local_steps in (8, 2), (20, 4), (23, 1):
        optimizer, steps = count_steps(ada, until, overlap=overlap, local_steps=local_steps)
        assert (steps, optimizer.steps_under_way) == (until, 0)
        end_edition(swarm, optimizer)
