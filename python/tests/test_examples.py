"""The examples, through their faults."""

import collections

import torch
from torch.nn.utils import parameters_to_vector

import data_parallel
import language_model as lm
import overhead
import pipeline
from swarmweave.torch import Part
from swarmweave.torch.seal import Seal


def test_eight_unequal_peers_train_one_model_through_two_kills_a_late_join_and_a_lost_coordinator():
    run = data_parallel.run(steps=60, faults=True)
    assert sorted(run.weights) == ["ben", "cai", "dee", "eli", "gus", "hal"]
    assert len({weights.numpy().tobytes() for weights in run.weights.values()}) == 1
    assert [receipt.step for receipt in run.receipts] == list(range(1, 61))
    first, last = run.receipts[0], run.receipts[-1]
    assert {member.name for member in first.members} == set(data_parallel.VOLUNTEERS) - {"dee"}
    assert {member.name for member in last.members} == set(run.weights)
    assert last.epoch > first.epoch

    replayed = data_parallel.replay(run.receipts, seed=0)
    torch.testing.assert_close(parameters_to_vector(replayed.parameters()), run.weights["dee"], rtol=0, atol=1e-3)
    assert lm.held_out_loss(replayed) < 0.55 * lm.held_out_loss(lm.build())


def test_a_pipeline_has_the_uncut_models_gradients_and_outlives_a_replica():
    notes = pipeline.run(steps=20, faults=True)
    assert collections.Counter(note.stage for note in notes[1]) == {0: 2, 1: 2, 2: 2, 3: 2}
    assert len(notes[20]) == 7
    gaps = {step: gap for step in notes if (gap := pipeline.gradient_gap(notes[step])) is not None}
    assert {1, 20} <= gaps.keys()
    assert max(gaps.values()) < 1e-5
    losses = [lm.held_out_loss(pipeline.assemble(notes[step])) for step in (1, 12, 20)]
    assert losses[0] > losses[1] > losses[2]


def test_the_examples_that_time_the_checks_find_them():
    with overhead.timing_checks(watch := overhead.Stopwatch()):
        Seal(Part(model := torch.nn.Linear(2, 2), torch.optim.SGD(model.parameters())))
    assert watch.seconds > 0
