"""Tells a parameter that no peer used from one whose gradient is zero.

An optimizer passes over a parameter that has no gradient, but decays and moves one whose gradient is zero. So the
vector ends with a mark for each parameter. Its average is not zero if any member used the parameter.
After the marks come the part's figures, if it has any.
"""

import torch

from .. import vectors
from ..peer import Peer
from .part import Part

# Marks and figures travel so small that they do not count in a norm.
UNIT = 2.0**-60
# Each has a block of the coding to itself. A block of zeros is coded exactly, and a lone value to about 1%.
BLOCK = 128
# The mean of so many copies of a figure is right to about 0.2%.
COPIES = 32


def extra_values(part: Part) -> int:
    return BLOCK * (len(part.parameters()) + COPIES * len(part.figures))


def to_average(part: Part) -> vectors.Named:
    """The part's gradients, and then the marks."""
    marks = [float(p.grad is not None) for p in part.parameters().values()]
    extra = _blocks(part)
    extra[:, -1] = torch.tensor(marks + part.figures * COPIES, dtype=torch.float32) * UNIT
    return {name: _gradient(p) for name, p in part.parameters().items()} | {"": extra}


def read_average(peer: Peer, path: str, part: Part, result_sum: str | None = None) -> None:
    """Gives the part the gradients that one process would have had on all the members' samples."""
    extra, parameters = _blocks(part), part.parameters().values()
    peer.unpack(path, part.gradients() | {"": extra}, result_sum)
    marks, figures = (extra[:, -1].double() / UNIT).tensor_split([len(parameters)])
    part.figures = figures.view(COPIES, len(part.figures)).mean(0).tolist()
    for parameter, mark in zip(parameters, marks.tolist(), strict=True):
        if mark == 0:
            parameter.grad = None


def _blocks(part: Part) -> torch.Tensor:
    return torch.zeros(extra_values(part), dtype=torch.float32).view(-1, BLOCK)


def _gradient(parameter: torch.Tensor) -> torch.Tensor:
    return torch.zeros(()).expand(parameter.shape) if parameter.grad is None else parameter.grad
