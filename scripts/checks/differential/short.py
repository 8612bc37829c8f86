"""Short vectors in a pipeline, as journal/702-short-vectors.md describes them, in float64 and with no product's code.

Each contribution that counts must be what its trainer's gradient and residual give. That residual follows from the
receipts alone, so it has nothing of a contribution that was repaired.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from . import task
from .draws import Draw
from .reference import Json, Life, require

TOLERANCE = 1e-3  # of a contribution, over its norm. A gradient that counted twice would be off by about a half.
SIDE = task.WIDTH, task.RANK
NOTHING = torch.zeros(task.WIDTH, task.WIDTH).double()


def _nearest_columns(side: Tensor) -> tuple[Tensor, Tensor]:
    """Gives orthonormal ones for the side with its filling, and the same map of the side alone."""
    uniform = np.frombuffer(hashlib.shake_128(b"filling").digest(2 * side.numel()), "<i2") / 2**15
    own = side / side.square().mean().sqrt() if side.any() else side
    left, values, right = torch.linalg.svd(
        own + torch.tensor(uniform + np.copysign(0.5, uniform)).view(SIDE) / 20, False
    )
    return left @ right, own @ right.T / values @ right


class PlainOptimizer(torch.optim.AdamW):
    """Has a rule of its own for a layer's matrix, which is its first weight."""

    def __init__(self, draw: Draw, layer: nn.Module) -> None:
        super().__init__(layer.parameters(), task.first_rate(draw), weight_decay=0.05, eps=1e-2)

    @property
    def bases(self) -> tuple[Tensor, Tensor]:
        first = _nearest_columns(torch.zeros(SIDE).double())[0]
        found: tuple[Tensor, Tensor] = self.state.get(self.param_groups[0]["params"][0], {}).get(
            "bases", (first, first)
        )
        return found

    def unsent(self, matrix: Tensor) -> Tensor:
        left, right = (torch.eye(task.WIDTH).double() - basis @ basis.T for basis in self.bases)
        return left @ matrix @ right

    def expand(self, tall: Tensor, wide: Tensor) -> Tensor:
        left, right = self.bases
        return tall @ right.T + left @ wide.T

    @torch.no_grad()
    def step(self, closure: Any = None) -> Any:
        matrix, rate = self.param_groups[0]["params"][0], self.param_groups[0]["lr"]
        if matrix.grad is not None:
            (left, right), gradient, matrix.grad = self.bases, matrix.grad.double(), None
            sides = gradient @ right, (gradient - gradient @ right @ right.T).T @ left
            (new_left, tall), (new_right, wide) = map(_nearest_columns, sides)
            update = self.expand(tall, wide) * task.WIDTH / (2 * task.RANK) ** 0.5
            matrix.copy_(matrix * (1 - 0.05 * rate) - rate * update)
            self.state[matrix].update(bases=(new_left, new_right), step=torch.zeros(()))  # a copy of AdamW wants a step
        super().step()


@dataclass(frozen=True)
class Private:
    """What a trainer keeps of a matrix."""

    unsent: Tensor = NOTHING
    covariances: Sequence[Tensor] = (NOTHING, NOTHING)
    gains: Sequence[Tensor] = ()
    count: int = 0

    def plus(self, gradient: Tensor) -> "Private":
        gradient, covariances, gains = gradient.double(), self.covariances, self.gains
        if self.count % 4 == 0:
            new = gradient @ gradient.T, gradient.T @ gradient
            covariances = [0.9 * old + one / one.norm() for old, one in zip(covariances, new, strict=True)]
        if self.count % 40 == 0 or self.count in (8, 20):
            spectra = map(torch.linalg.eigh, covariances)
            gains = [vectors * (values / values.mean() + 0.03).rsqrt() @ vectors.T for values, vectors in spectra]
        white = gains[0] @ gradient @ gains[1]
        return Private(self.unsent + white * gradient.norm() / white.norm(), covariances, gains, self.count + 1)


class Trainers:
    """Follows each trainer's residual from step to step."""

    def __init__(self, receipts: list[Json]) -> None:
        self._kept: dict[tuple[Life, int], tuple[int, Private]] = {}  # by stage, with the step that has left it
        faults = ((r["step"], one["name"]) for r in receipts for one in (*r["dropped"], *r["repairs"]))
        self._troubled = {(step + later, name) for step, name in faults for later in (0, 1)}

    def _possible(self, life: Life, stage: int, step: int) -> list[Private]:
        """A trainer may forget, but only after a fault of its own or a step without it."""
        last, kept = self._kept.get((life, stage), (0, Private()))
        return [kept, Private()] if last < step - 1 or (step, life.name) in self._troubled else [kept]

    def foreseen(self, life: Life, stage: int, step: int, optimizer: Any, gradient: Tensor) -> list[Tensor]:
        """What it might send of that gradient. Call it before `sent`."""
        totals = (private.plus(gradient).unsent for private in self._possible(life, stage, step))
        return [(total - optimizer.unsent(total)).float() for total in totals]

    def sent(self, life: Life, stage: int, optimizer: Any, counted: list[tuple[Json, Tensor, int]]) -> list[Tensor]:
        """Checks a trainer's counted contributions to a step: each one's note, mean gradient and weight."""
        step, tokens = counted[0][0]["step"], sum(weight for *_, weight in counted)
        sent = [optimizer.expand(*torch.tensor(note["short"]).double().view(2, *SIDE)) for note, *_ in counted]

        def outcome(private: Private) -> tuple[float, Private]:
            totals = [private.plus(gradient) for _, gradient, _ in counted]
            rests = [optimizer.unsent(total.unsent) for total in totals]
            errors = [(t.unsent - r - s).norm() / s.norm() for t, r, s in zip(totals, rests, sent, strict=True)]
            mean = torch.stack([rest * weight / tokens for rest, (*_, weight) in zip(rests, counted, strict=True)])
            return float(max(errors)), replace(totals[0], unsent=mean.sum(0))

        error, kept = min(map(outcome, self._possible(life, stage, step)), key=lambda pair: pair[0])
        require(error <= TOLERANCE, f"a short vector of {life.name} in step {step} is {error:.1e} from one process's")
        self._kept[life, stage] = step, kept
        return [matrix.float() for matrix in sent]
