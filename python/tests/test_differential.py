"""A few fixed draws of scripts/checks/differential, and errors planted in the product, which it must find."""

from dataclasses import replace

import pytest
import torch

from differential.draws import Draw
from swarmweave.torch import Optimizer

ODD = ("nan", "unlabelled", "rare", "single")
DRAWS = [
    Draw(1, "Optimizer", autocast="float16", scaler=True, hook="before", overlap=True, global_batch=120, odd=ODD),
    Draw(2, "DiLoCo", accumulation=2, clip=0.3, hook="after", overlap=True, local_steps=3, odd=ODD, fault="restart"),
    Draw(3, "Stage", peers=3, stages=2, clip=0.3, autocast="bfloat16", codec="int8", most_graphs=1, odd=ODD),
    Draw(4, "Trainer", accumulation=2, clip=0.3, autocast="bfloat16", stream=True, odd=ODD[1:], fault="restart"),
    Draw(5, "Lightning", optimizer="SGD", accumulation=3, global_batch=40, odd=ODD, fault="join"),
]


def play(draw, prepare=None):
    from differential import swarm  # it imports the frameworks

    return swarm.play(draw, prepare=prepare)


@pytest.mark.parametrize("draw", DRAWS, ids=lambda draw: draw.way)
def test_a_swarm_computes_what_one_process_does(draw):
    assert play(draw) == "passed"


def test_faults_in_two_neighbouring_stages_at_once_leave_the_weights_of_one_process():
    from differential import repairs

    struck = [("nan", "backward"), ("freeze", "forward"), ("kill", "contribution")]
    strikes = [repairs.Strike(fault, phase, (0, 1)) for fault, phase in struck]
    receipts = repairs.play(replace(repairs.DRAW, peers=4, stages=2, noise=True), strikes)
    assert {repair.fault for receipt in receipts for repair in receipt.repairs} >= {"refusal", "failure", "absence"}


def test_a_residual_has_only_what_receipts_count_through_repairs():
    from differential import repairs

    strikes = [repairs.Strike("freeze", "contribution", (0,)), repairs.Strike("kill", "upload", (1,))]
    receipts = repairs.play(replace(repairs.DRAW, peers=4, stages=2, short=True, overlap=True), strikes)
    assert any(len(member.contributions) > 1 for receipt in receipts for member in receipt.members)


@pytest.mark.parametrize(("fault", "hook"), [("rewind", "before"), ("join", "after"), ("death", None)])
def test_a_pipeline_with_three_open_steps_computes_what_one_process_does(fault, hook):
    deep = Draw(9, "Stage", peers=3, stages=2, clip=0.3, overlap=True, open_steps=3, odd=ODD[1:], fault_step=5)
    assert play(replace(deep, fault=fault, hook=hook)) == "passed"


def test_options_that_exclude_each_other_are_declined_by_name():
    assert play(replace(DRAWS[4], local_steps=2)) == "declined"


def clip_a_hundredth_too_little():
    from swarmweave.torch import Part

    norm = Part.norm
    Part.norm = lambda part: 0.99 * norm(part)


def begin_each_stream_anew():
    from swarmweave.torch.bookmark import Bookmark, Place

    Bookmark._after = lambda *_: Place()


def code_too_coarsely():
    from swarmweave.torch.activations import PRECISIONS

    PRECISIONS["int8"] = PRECISIONS["compact"]


@pytest.mark.parametrize(
    ("plant", "draw", "complaint"),
    [
        (clip_a_hundredth_too_little, Draw(6, "Optimizer", peers=1, optimizer="SGD", clip=0.3), "the weights of"),
        (begin_each_stream_anew, Draw(7, "Trainer", peers=1, steps=40, stream=True, fault="restart"), "on twice"),
        (code_too_coarsely, Draw(8, "Stage", stages=2, codec="int8"), "the gradient of stage 0"),
    ],
    ids=["weights", "samples", "codec"],
)
def test_a_planted_error_is_caught(plant, draw, complaint):
    with pytest.raises(AssertionError, match=complaint):
        play(draw, plant)


class Aborts(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Aborts, reason="journal/bugs/most-trainers-nans-abort-a-step.md")
def test_most_trainers_nans_cost_the_others_no_step(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "cai", deadline="15s")

    def wrap(peer):
        torch.nn.init.zeros_((model := torch.nn.Linear(4, 1, bias=False)).weight)
        return Optimizer(peer, model, torch.optim.SGD(model.parameters(), lr=1))

    def step(optimizer, gradient):
        (weight := optimizer.part.module.weight).grad = torch.full((1, 4), gradient)
        optimizer.step(loss=1)
        return weight.unique().tolist()

    optimizers = together(wrap, peers)
    assert together(step, optimizers, [1.5, 3.0, 4.5]) == [[-3]] * 3
    ends, why = together(step, optimizers, [2.0, torch.nan, torch.nan]), swarm.receipts()[1].aborted
    assert ends == [[-3 if why else -5]] * 3
    if "only 1 of 3" in why:
        raise Aborts(why)
    assert not why
