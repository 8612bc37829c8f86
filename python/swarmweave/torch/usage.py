"""Tells a parameter that no peer used from one whose gradient is zero.

An optimizer passes over a parameter that has no gradient, but decays and moves one whose gradient is zero. So the
vector ends with a mark for each parameter. Its average is not zero if any member used the parameter.
After the marks come the part's figures, if it has any, and then what its norm layers send.
"""

import torch

from .. import vectors
from ..peer import Peer
from .norms import BLOCK
from .part import Part

# Marks and figures travel so small that they do not count in a norm. Each has a block of the coding to itself.
UNIT = 2.0**-60
# The mean of so many copies of a figure is right to about 0.2%.
COPIES = 32


def extra_values(part: Part) -> int:
    return BLOCK * sum(_counts(part))


def to_average(part: Part) -> vectors.Named:
    """The part's gradients, and then the marks."""
    marks = [float(p.grad is not None) for p in part.parameters().values()]
    own = _blocks(_counts(part)[0])
    own[:, -1] = torch.tensor(marks + part.figures * COPIES, dtype=torch.float32)
    extra = torch.cat([own.flatten(), *(estimate.to_average() for estimate in part.estimates)]) * UNIT
    return {name: _gradient(p) for name, p in part.parameters().items()} | {"": extra}


def read_average(peer: Peer, path: str, part: Part, result_sum: str | None = None) -> None:
    """Gives the part the gradients that one process would have had on all the members' samples."""
    extra, parameters = _blocks(sum(_counts(part))), part.parameters().values()
    peer.unpack(path, part.gradients() | {"": extra}, result_sum)
    own, *of_norms = (extra.double() / UNIT).split(_counts(part))
    for estimate, average in zip(part.estimates, of_norms, strict=True):
        estimate.follow(average.flatten())
    marks, figures = own[:, -1].tensor_split([len(parameters)])
    part.figures = figures.view(COPIES, len(part.figures)).mean(0).tolist()
    for parameter, mark in zip(parameters, marks.tolist(), strict=True):
        if mark == 0:
            parameter.grad = None


def _counts(part: Part) -> list[int]:
    """The blocks of the marks and figures, and those of each norm layer."""
    return [len(part.parameters()) + COPIES * len(part.figures), *(estimate.blocks for estimate in part.estimates)]


def _blocks(count: int) -> torch.Tensor:
    return torch.zeros(count, BLOCK, dtype=torch.float32)


def _gradient(parameter: torch.Tensor) -> torch.Tensor:
    return torch.zeros(()).expand(parameter.shape) if parameter.grad is None else parameter.grad
