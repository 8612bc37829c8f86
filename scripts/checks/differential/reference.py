"""What the references have in common. None of them imports the product.

They take the receipts' word for who was in a step, and the scripts' notes for what each model was given. A gradient is
computed at the noted weights, once those have been found equal to the reference's own: under autocast, their last bit
would otherwise decide a rounding, and the comparison would have to be a thousand times looser.
"""

import copy
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

import torch
from torch import Tensor, nn

from . import task
from .draws import Draw

TOLERANCE = 1e-5  # of any one weight. An update moves most by over 1e-3.

Json = dict[str, Any]
Gradient = list[Tensor | None]


class Mismatch(AssertionError):
    """The swarm has not done what one process does."""


def require(holds: object, complaint: str) -> None:
    if not holds:
        raise Mismatch(complaint)


@dataclass(eq=False)
class Life:
    """The notes of one process, from its start to its end or its death."""

    name: str
    notes: list[Json]

    def find(self, kind: str, **wanted: float) -> list[Json]:
        return [note for note in self.notes if note["kind"] == kind and all(note[k] == wanted[k] for k in wanted)]


@dataclass
class State:
    model: nn.Module
    optimizer: torch.optim.Optimizer
    updates: int = 0
    factor: float = 1  # the organiser's, of the rate

    def stepped(self, gradient: Gradient, rate: float, clip: float | None = None) -> Self:
        after = copy.deepcopy(self)
        for hooks in ("_optimizer_step_pre_hooks", "_optimizer_step_post_hooks"):  # a copy has none
            setattr(after.optimizer, hooks, getattr(self.optimizer, hooks))
        for weight, part in zip(after.model.parameters(), gradient, strict=True):
            weight.grad = None if part is None else part.clone()
        if clip:
            nn.utils.clip_grad_norm_(after.model.parameters(), clip)
        after.optimizer.param_groups[0]["lr"] = rate * self.factor
        after.optimizer.step()
        after.updates += 1
        return after


def rate(draw: Draw, update: int) -> float:
    return task.first_rate(draw) * task.schedule(update)


def guessed(draw: Draw, state: State, own: Gradient, *, is_first: bool) -> list[State]:
    """The first guess after a load may go without a hook after the step: no update has shown that it acts."""
    starts = [state, copy.deepcopy(state)] if draw.hook == "after" and is_first else [state]
    return [start.stepped(own, rate(draw, state.updates), draw.clip) for start in starts]


def guesses(draw: Draw, state: State, own: Gradient, *, is_first: bool) -> list[Tensor]:
    return [task.flat(moved.model) for moved in guessed(draw, state, own, is_first=is_first)]


def distance(note: Json, weights: Tensor) -> float:
    return float((torch.tensor(note["weights"]) - weights).abs().max().nan_to_num(torch.inf))


def require_weights(note: Json, allowed: Sequence[Tensor], whose: str) -> None:
    least = min(distance(note, weights) for weights in allowed)
    require(least <= TOLERANCE, f"the weights of {whose} are {least:.1e} from one process's")


def at(model: nn.Module, note: Json) -> nn.Module:
    nn.utils.vector_to_parameters(torch.tensor(note["weights"]), (other := copy.deepcopy(model)).parameters())
    return other


def mean(model: nn.Module, shares: Sequence[tuple[Gradient, float]]) -> Gradient:
    """A weight that nobody has used has no gradient, as in one process."""
    total, result = sum(weight for _, weight in shares), Gradient()
    for place, _ in enumerate(model.parameters()):
        parts = [part * (weight / total) for own, weight in shares if weight and (part := own[place]) is not None]
        result.append(torch.stack(parts).sum(0) if parts else None)
    return result


def check_ends(draw: Draw, lives: list[Life], stages: list[State]) -> None:
    require(stages[0].updates == draw.steps, f"{stages[0].updates} steps have committed, not {draw.steps}")
    ends = [(life.name, end) for life in lives for end in life.find("end")]
    require({end["stage"] for _, end in ends} == set(range(draw.stages)), "some stage's scripts have not ended")
    for name, end in ends:
        require_weights(end, [task.flat(stages[end["stage"]].model)], f"{name} at its end")
