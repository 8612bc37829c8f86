"""Tells a parameter that no peer used from one whose gradient is zero.

An optimizer passes over a parameter that has no gradient, but decays and moves one whose gradient is zero. So the
vector ends with a mark for each parameter. Its average is above zero if any member used the parameter.
After the marks come the part's figures, if it has any.
"""

import torch

from .. import vectors
from .part import Part

# Every codec carries this exactly, and it is too small to count in a norm.
USED = 127 * 2.0**-60
FIGURE_UNIT = 2.0**-60
# The int8 codec scales 126 values together, so this many zeros keep the marks apart from the gradients.
GAP = 125


def extra_values(part: Part) -> int:
    return GAP + len(part.parameters()) + (GAP + 1) * len(part.figures)


def to_average(part: Part) -> vectors.Named:
    """The part's gradients, and then the marks."""
    marks = [0.0] * GAP + [0.0 if p.grad is None else USED for p in part.parameters().values()]
    for figure in part.figures:
        marks += [0.0] * GAP + [figure * FIGURE_UNIT]
    gradients = {name: _gradient(p) for name, p in part.parameters().items()}
    return gradients | {"": torch.tensor(marks, dtype=torch.float32)}


def read_average(path: str, part: Part) -> None:
    """Gives the part the gradients that one process would have had on all the members' samples."""
    marks = torch.empty(extra_values(part), dtype=torch.float32)
    vectors.read(path, part.gradients() | {"": marks})
    end = GAP + len(part.parameters())
    part.figures = [value / FIGURE_UNIT for value in marks[end + GAP :: GAP + 1].tolist()]
    for parameter, mark in zip(part.parameters().values(), marks[GAP:end].tolist(), strict=True):
        if mark == 0:
            parameter.grad = None


def _gradient(parameter: torch.Tensor) -> torch.Tensor:
    return torch.zeros(()).expand(parameter.shape) if parameter.grad is None else parameter.grad
