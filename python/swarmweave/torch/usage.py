"""Tells a parameter that no peer used from one whose gradient is zero.

An optimizer passes over a parameter that has no gradient, but decays and moves one whose gradient is zero. So the
vector ends with a mark for each parameter. Its average is not zero if any member used the parameter.
After the marks come the part's figures, if it has any, and then what its norm layers send, and its other statistics.
"""

import torch

from .. import vectors
from ..messages import Json, Receipt, Run
from ..peer import Peer
from .buffers import Copies
from .norms import BLOCK
from .part import Part

# Marks and figures travel so small that they do not count in a norm. Each has a block of the coding to itself.
UNIT = 2.0**-60
# The mean of so many copies of a figure is right to about 0.2%.
COPIES = 32


def extra_values(part: Part) -> int:
    return BLOCK * sum(_counts(part))


def fit_to_run(peer: Peer, part: Part, run: Run, stage: int) -> None:
    """A run that an older release began has no room for running statistics, and goes on without them."""
    values = run.stage_values[stage] if run.stage_values else run.values
    sizes = [p.numel() for p in part.parameters().values()]
    trained = {sum(sizes), sum(size + -size % BLOCK for size in sizes)}  # a run with a target aligns them
    with_room, without = values - extra_values(part), values - BLOCK * _counts(part)[0]
    if {with_room, without} == trained and len(trained) == 2 and not run.missing:
        # The padding is as long as the statistics. Only a peer that is placed knows whether the run has any.
        trained = {max(trained) if peer._alignment > 1 else min(trained)}
    if with_room not in trained and without in trained:
        part.estimates, part.copies = [], Copies(dict, 0)


def to_average(part: Part) -> vectors.Named:
    """The part's gradients, and then the marks."""
    marks = [float(p.grad is not None) for p in part.parameters().values()]
    own = _blocks(_counts(part)[0])
    own[:, -1] = torch.tensor(marks + part.figures * COPIES, dtype=torch.float32)
    statistics = [*(estimate.to_average() for estimate in part.estimates), part.copies.to_average()]
    extra = torch.cat([own.flatten(), *statistics]) * UNIT
    return {name: _gradient(p) for name, p in part.parameters().items()} | {"": extra}


def read_average(peer: Peer, reply: Json, receipt: Receipt, part: Part, own_id: str) -> None:
    """Gives the part the gradients that one process would have had on all the members' samples."""
    extra, parameters = _blocks(sum(_counts(part))), part.parameters().values()
    peer.unpack(reply["result"], part.gradients() | {"": extra}, reply.get("result_sum"))
    own, *of_norms, copies = (extra.double() / UNIT).split(_counts(part))
    for estimate, average in zip(part.estimates, of_norms, strict=True):
        estimate.follow(average.flatten())
    if "result_bits" not in reply["receipt"]:
        part.copies.follow(copies.flatten(), receipt, own_id, is_idle=part.is_idle)
    marks, figures = own[:, -1].tensor_split([len(parameters)])
    part.figures = figures.view(COPIES, len(part.figures)).mean(0).tolist()
    for parameter, mark in zip(parameters, marks.tolist(), strict=True):
        if mark == 0:
            parameter.grad = None


def _counts(part: Part) -> list[int]:
    """The blocks of the marks and figures, those of each norm layer, and those of the other statistics."""
    own = len(part.parameters()) + COPIES * len(part.figures)
    return [own, *(estimate.blocks for estimate in part.estimates), part.copies.blocks]


def _blocks(count: int) -> torch.Tensor:
    return torch.zeros(count, BLOCK, dtype=torch.float32)


def _gradient(parameter: torch.Tensor) -> torch.Tensor:
    return torch.zeros(()).expand(parameter.shape) if parameter.grad is None else parameter.grad
