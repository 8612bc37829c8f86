"""Every coordinator's disk goes back, and `recover` loses no step: the model is the one that one process makes."""

import copy
import shutil
import threading

import patience
import pytest
import test_overlap
from test_controls import train
from test_editions import FIRST, SECOND, new_part, one_process, wrap
from test_overlap import MODEL, RUN, assert_same, stage_of

import swarmweave
from swarmweave import daemon

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


def restart(swarm, meanwhile, *words):
    for coordinator in swarm.coordinators:
        coordinator.stop()
    for index, coordinator in enumerate(swarm.coordinators):
        meanwhile(folder := swarm.dir / f"coordinator-{index}")
        swarm.coordinators[index] = daemon.Daemon("coordinator", coordinator.log, {}, command=words, dir=folder)
        swarm._cleanup.callback(swarm.coordinators[index].kill)


def keep_image(folder):
    shutil.copytree(folder, folder.with_suffix(".image"), ignore=shutil.ignore_patterns("*.sock"))


def put_image_back(folder):
    shutil.rmtree(folder)
    folder.with_suffix(".image").rename(folder)


def recover(swarm, **flags):
    patience.until(
        lambda: "`swarmweave recover` takes back what the peers" in swarm.coordinators[0].log.read_text(), 0.1
    )
    swarm._find(lambda status: status.get("out_of_date"), "an old ledger")
    daemon.run("recover", dir=swarm.dir / "coordinator-0", **flags)


def test_trainers_go_on_with_the_edition_and_the_rewind_that_three_disks_have_lost(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", coordinators=3)

    def give_way(optimizer):
        with pytest.raises(swarmweave.WrongRecipe):
            train(optimizer, 99)

    optimizers = together(lambda peer: wrap(peer, FIRST), peers)
    together(lambda optimizer: train(optimizer, 2), optimizers)
    restart(swarm, keep_image)
    together(lambda optimizer: train(optimizer, 3), optimizers)
    swarm.control("set", recipe_from="ben")
    together(give_way, optimizers)
    optimizers = together(lambda peer: wrap(peer, SECOND), peers)
    together(lambda optimizer: train(optimizer, 5), optimizers)
    swarm.control("rewind", to=3, yes=True)
    together(lambda optimizer: train(optimizer, 7), optimizers)
    before = swarm.receipts()

    restart(swarm, put_image_back, "--recover")
    recover(swarm)
    assert swarm.receipts() == before
    together(lambda optimizer: train(optimizer, 9), optimizers)
    joiner = wrap(swarm.add_peer("cai"), SECOND)
    assert {each.part.digest() for each in [*optimizers, joiner]} == {one_process([FIRST] * 3 + [SECOND] * 6)}


def test_a_pipeline_goes_on_from_an_archive_alone_at_its_place_in_the_data(swarm_of, together):
    swarm, *_ = swarm_of(None, **RUN, placement="random", sharing="equal")
    restart(swarm, keep_image)  # before the run has even a recipe
    archive, once, works = swarm.add_archive(), threading.Lock(), []

    def build(stage):
        return new_part(FIRST, (model := copy.deepcopy(MODEL))[stage], model=model)

    def work(peer, until):
        peer.wait_for(peers=1)
        stage = stage_of(peer, build, overlap=False)
        while stage.next_step <= until:
            works.append(stage.step())
            if stage.steps == 2 and once.acquire(blocking=False):
                swarm.control("set", microbatches=4)
        return {name: weight.detach() for name, weight in stage.part.weights().items()}

    peers = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")]
    last = together(work, peers, [6] * 2)
    together(swarmweave.Peer.close, peers)
    before = swarm.receipts()
    archive.stop()

    restart(swarm, put_image_back)
    swarm.add_archive()
    recover(swarm, without_absent=True)
    assert swarm.receipts() == before
    peers = [swarm.add_peer(name, timeout_s=120) for name in ("cai", "dee")]
    found = together(work, peers, [6] * 2)
    assert_same(found, last[0] | last[1])
    together(work, peers, [8] * 2)
    receipts = [receipt for receipt in swarm.receipts() if receipt.stage == 0]
    assert [r.microbatches for r in receipts[:2] + receipts[-2:]] == [test_overlap.MICROBATCHES] * 2 + [4] * 2
    assert [r.microbatches_before for r in receipts] == [sum(r.microbatches for r in receipts[:i]) for i in range(8)]


def test_running_trainers_of_a_pipeline_go_on_though_its_log_has_gone_back(swarm_of, together):
    swarm, *_ = swarm_of(None, **RUN, placement="random", sharing="equal")
    peers, works = [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")], []

    def join(peer):
        peer.wait_for(peers=1)
        return stage_of(peer, overlap=False)

    def train_until(last):
        def work(stage):
            while stage.next_step <= last:
                works.append(stage.step())

        together(work, stages)

    stages = together(join, peers)
    train_until(2)
    restart(swarm, keep_image)
    train_until(6)
    before = swarm.receipts()
    restart(swarm, put_image_back)
    recover(swarm)
    assert swarm.receipts() == before
    train_until(9)
    assert [(r.step, r.aborted) for r in swarm.receipts() if r.stage == 0] == [(step, "") for step in range(1, 10)]
