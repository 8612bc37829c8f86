"""Tells a parameter that no peer used from one whose gradient is zero.

An optimizer passes over a parameter that has no gradient, but decays and moves one whose gradient is zero. So the
vector ends with a mark for each parameter. Its average is not zero if any member used the parameter.
After the marks come the part's figures, if it has any, and then what its norm layers send.
These are the recipe's extra values, which no coding touches.
"""

import contextlib
import math
from collections.abc import Iterator
from dataclasses import dataclass

import torch

from .. import vectors
from ..errors import WrongRecipe
from ..messages import Json, Run
from ..peer import Peer
from . import arithmetic, setups, short
from .part import Part

# Extra values travel at this share of their size, as before protocol 11 they counted in norms.
UNIT = 2.0**-60


@dataclass(frozen=True)
class Layout:
    """Each mark ends a `block` of so many values, and so does each of a figure's `copies`."""

    block: int
    copies: int


PACKED = Layout(block=1, copies=1)
# A run that began before protocol 11 keeps this, which a coding spoils less. Its extra values alone are whole blocks.
SPREAD = Layout(block=128, copies=32)
FIRST_PACKED_PROTOCOL = 11


def extra_values(part: Part) -> int:
    return _layout(part).block * sum(_counts(part))


def fit_to_run(part: Part, run: Run, stage: int, spare_figures: int = 0) -> None:
    """A run that an older release began may have no room for running statistics, or more than they take.

    A first recipe keeps room for so many `spare_figures`.
    """
    given = run.extra_values[stage]
    part.is_spread = given % SPREAD.block == 0 if given else run.protocol < FIRST_PACKED_PROTOCOL
    layout = _layout(part)
    for estimate in part.estimates:
        estimate.block = layout.block
    if not given:  # it has no recipe. One that is `missing` may only lack a new edition's settings.
        part.spare_blocks = layout.copies * spare_figures
        return
    part.take_names(run.names_digests[stage])
    own, *of_norms, _ = _counts(part)
    room = given // layout.block - own
    is_alike = run.names_digests[stage] == setups.names_digest(part.weights())  # or else the run says what differs
    if is_alike and part.figures and 0 <= room + layout.copies * len(part.figures) <= sum(of_norms) and room != 0:
        raise WrongRecipe("this run began with no global_batch, and its vector has no room for one: leave it out")
    if room == 0:
        part.estimates = []
    part.spare_blocks = max(0, room - sum(of_norms))


def to_average(part: Part) -> vectors.Named:
    """The part's gradients, and then the marks."""
    marks = [float(p.grad is not None) for p in part.parameters().values()]
    counts = _counts(part)
    own = _blocks(part, counts[0])
    own[:, -1] = torch.tensor(marks + part.figures * _layout(part).copies, dtype=torch.float32)
    statistics = [*(estimate.to_average() for estimate in part.estimates), _blocks(part, counts[-1]).flatten()]
    extra = torch.cat([own.flatten(), *statistics]) * UNIT
    return {name: _gradient(p) for name, p in part.parameters().items()} | {"": extra}


@contextlib.contextmanager
def reading_average(peer: Peer, reply: Json, part: Part) -> Iterator[None]:
    """Gives the part the gradients that one process would have had on all the members' samples.

    They are checked at the end, so that a fingerprint which is taken within is that of the right ones.
    """
    into = part.gradients() | {"": _blocks(part, sum(_counts(part)))}
    shorts = _room_for_short(part)
    peer.unpack(reply["result"], into | shorts)
    _expand(shorts, into, part)
    _take(into, part)
    yield
    peer.confirm(reply["result"], into | shorts, reply["result_sum"])
    _expand(shorts, into, part)
    has_others = not math.isclose(reply["receipt"]["weight"], part.own_weight, rel_tol=1e-6)
    for estimate, average in zip(part.estimates, _take(into, part), strict=True):
        estimate.follow(average.flatten(), has_others=has_others)


def _room_for_short(part: Part) -> dict[str, torch.Tensor]:
    sent, parameters = short.sent_values(part.optimizer), part.parameters()
    return {name: p.new_empty(sent[p], dtype=torch.float32) for name, p in parameters.items() if p in sent}


def _expand(shorts: dict[str, torch.Tensor], into: dict[str, torch.Tensor], part: Part) -> None:
    for name, matrix, bases in short.bases_of(part.optimizer, part.parameters()) if shorts else ():
        with arithmetic.updating([matrix]):
            into[name].copy_(bases.expand(shorts[name]))


def _take(average: dict[str, torch.Tensor], part: Part) -> list[torch.Tensor]:
    """Returns what the norm layers have sent."""
    parameters = part.parameters()
    own, *of_norms, _ = (average[""].double() / UNIT).split(_counts(part))
    marks, figures = own[:, -1].tensor_split([len(parameters)])
    part.figures = figures.view(_layout(part).copies, len(part.figures)).mean(0).tolist()
    for (name, parameter), mark in zip(parameters.items(), marks.tolist(), strict=True):
        parameter.grad = average[name] if mark else None
    return list(of_norms)


def _counts(part: Part) -> list[int]:
    """The blocks of the marks and figures, those of each norm layer, and the spare ones."""
    own = len(part.parameters()) + _layout(part).copies * len(part.figures)
    counts = [own, *(estimate.blocks for estimate in part.estimates), part.spare_blocks]
    counts[-1] += not part.is_spread and sum(counts) % SPREAD.block == 0  # so that the number tells the layout
    return counts


def _layout(part: Part) -> Layout:
    return SPREAD if part.is_spread else PACKED


def _blocks(part: Part, count: int) -> torch.Tensor:
    return torch.zeros(count, _layout(part).block, dtype=torch.float32)


def _gradient(parameter: torch.Tensor) -> torch.Tensor:
    return torch.zeros(()).expand(parameter.shape) if parameter.grad is None else parameter.grad
