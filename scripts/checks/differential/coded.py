"""What a reference does in a run with `--noise` or `--target`.

The dither cannot be drawn again here, and the audit recomputes it. So a result's gradient is held to the noise of its
receipt's rates, and the reference goes on with it. The extra values get no allowance at all.
"""

import itertools

import torch
from torch import Tensor

from .reference import Gradient, Json, Life, require

MARGIN = 8  # over the usual noise, as a few hundred values are of many sizes


def as_delivered(receipt: Json, lives: list[Life], exact: Gradient, shares: list[tuple[Gradient, float]]) -> Gradient:
    """Takes one process's gradient, and each member's with its weight."""
    where = f"stage {receipt['stage']} in step {receipt['step']}"
    notes = [note for life in lives for note in life.find("result", stage=receipt["stage"], step=receipt["step"])]
    require(notes and all(note == notes[0] for note in notes), f"the trainers of {where} have not one result")
    got = [None if part is None else torch.tensor(part) for part in notes[0]["gradient"]]
    require([part is None for part in got] == [part is None for part in exact], f"{where} has other unused weights")

    total, members = sum(weight for _, weight in shares), [member for member in receipt["listed"] if member["weight"]]
    size = sum(weight / total * _squares(gradient) for gradient, weight in shares)
    noise = _noise(min(member["bits"] for member in members)) + _noise(receipt["result_bits"] - 1)
    error = _squares([a - b for a, b in zip(got, exact, strict=True) if a is not None and b is not None])
    require(error <= MARGIN * noise * size + 1e-9, f"{where} has an error of {error:.1e}, in squares of {size:.1e}")
    if not any(member["contributions"] for member in members):
        _check_extra(where, members, lives, torch.tensor(notes[0]["extra"]))
    return got


def _check_extra(where: str, members: list[Json], lives: list[Life], got: Tensor) -> None:
    """They must be the very mean of a hand-in of each member."""
    offered = [
        {tuple(n["extra"]) for life in lives if life.name == m["name"] for n in life.find("offer", weight=m["weight"])}
        for m in members
    ]
    weights = [member["weight"] for member in members]

    def mean(chosen: tuple[tuple[float, ...], ...]) -> Tensor:
        terms = (weight * torch.tensor(own, dtype=torch.float64) for weight, own in zip(weights, chosen, strict=True))
        return (sum(terms, torch.zeros(())) / sum(weights)).float()

    require(any(mean(chosen).equal(got) for chosen in itertools.product(*offered)), f"{where} has other extra values")


def _noise(bits: float) -> float:
    """Is at least what docs/coding.md says of a rate."""
    return float(4 * 4.0**-bits)


def _squares(gradient: Gradient) -> float:
    return sum(float(part.square().sum()) for part in gradient if part is not None)
