"""What a replica has yet to send of its gradients, with short vectors. No state holds it, and a joiner has none."""

import math
import secrets
from collections.abc import Callable
from dataclasses import dataclass, field, replace

import torch

from ..errors import Aborted, Dropped
from ..messages import Json
from . import arithmetic
from .part import Part
from .short import shortened

# A side that is longer than this and than the other is whitened by its diagonal: its covariance would be huge.
LONGEST = 1024
# A direction is amplified as if it had at least this share of the mean variance.
DAMPING = 0.03
# The covariances remember about so many hand-ins, and are inverted as often. A residual so many steps old is void.
SPAN = 40
# A covariance takes in one gradient of so many.
STRIDE = 4


@dataclass(frozen=True)
class Whitener:
    """Turns down the loud directions of a matrix's columns, which would otherwise fill the bases for good.

    It is private, so it may differ from one processor to another.
    """

    moment: torch.Tensor | float = 0.0
    gains: torch.Tensor | None = None

    def after(self, matrix: torch.Tensor, count: int) -> "Whitener":
        if _is_long(matrix):
            moment = (1 - 1 / SPAN) * self.moment + _unit(matrix.square().sum(1, keepdim=True))
            return Whitener(moment, (_over(moment, moment.mean()) + DAMPING).rsqrt())
        if count % STRIDE:
            return self
        moment = (1 - STRIDE / SPAN) * self.moment + _unit(matrix @ matrix.T)
        if count % SPAN and count not in (2 * STRIDE, 5 * STRIDE):
            return replace(self, moment=moment)
        return Whitener(moment, _inverse_root(_over(moment, moment.diagonal().mean())))

    def __call__(self, matrix: torch.Tensor) -> torch.Tensor:
        assert self.gains is not None
        return self.gains * matrix if _is_long(matrix) else self.gains @ matrix


@dataclass(frozen=True)
class Residual:
    """One matrix's. It is in the unit of a mean gradient, so a light hand-in is no larger than a heavy one."""

    unsent: torch.Tensor
    left: Whitener = Whitener()
    right: Whitener = Whitener()
    count: int = 0

    def plus(self, gradient: torch.Tensor) -> "Residual":
        """Whitens the gradient, and keeps its norm, by which the guard judges."""
        unit = _unit(gradient)
        left, right = self.left.after(unit, self.count), self.right.after(unit.T, self.count)
        white = _unit(right(left(unit).T).T) * gradient.norm()
        return Residual(white.add_(self.unsent), left, right, self.count + 1)


@dataclass(frozen=True)
class Offer:
    """A hand-in's `short` values by name, and the `rests` that they leave if it counts."""

    updates: int
    short: dict[str, torch.Tensor] = field(default_factory=dict)
    rests: dict[torch.Tensor, Residual] = field(default_factory=dict)


class Residuals:
    """A replica's. Only a hand-in that has counted changes them."""

    def __init__(self) -> None:
        self._kept: dict[torch.Tensor, Residual] = {}
        self._purpose: object = None
        self._updates = 0  # that the part had at the last hand-in that counted

    @torch.no_grad()
    def offer(self, part: Part, weight: float, purpose: object) -> Offer:
        """Shortens the part's gradients. Another `purpose` than the last says that all earlier ones are void.

        It leaves what is sent in each gradient's place: a look-ahead by the gradient itself is worse than none.
        """
        if purpose != self._purpose or not 0 < part.updates - self._updates <= SPAN:
            self._kept, self._purpose = {}, purpose
        owners, offer = shortened(part.optimizer), Offer(part.updates)
        if not owners:
            return offer
        with arithmetic.updating(list(owners)):
            for name, matrix in ((name, matrix) for name, matrix in part.parameters().items() if matrix in owners):
                owner, group = owners[matrix]
                bases = owner.bases(matrix, group)
                if not weight or matrix.grad is None:
                    offer.short[name] = matrix.new_zeros(bases.values)
                elif not (norm := (gradient := matrix.grad.float()).norm()).isfinite():
                    offer.short[name] = norm.expand(bases.values)  # which the peer refuses
                else:
                    rest = offer.rests[matrix] = self._of(matrix).plus(gradient)
                    offer.short[name] = bases.shorten(rest.unsent)
                    rest.unsent.sub_(sent := bases.expand(offer.short[name]))
                    matrix.grad = sent.to(matrix.dtype)
        return offer

    def hand_in(self, offer: Offer, average: Callable[..., Json]) -> Json:
        """Makes the request. If nothing tells that it has counted, or has not, the residuals go: none counts twice."""
        if not offer.rests:
            return average()
        name, before, self._kept = secrets.token_hex(8), self._kept, {}
        try:
            reply = average(names=[name])
        except (Aborted, Dropped):
            self._kept = before
            raise
        if name in reply.get("counted", ()):
            self._kept, self._updates = before | offer.rests, offer.updates
        return reply

    def _of(self, matrix: torch.Tensor) -> Residual:
        """A model may be moved to another device."""
        kept = self._kept.get(matrix)
        return kept if kept and kept.unsent.device == matrix.device else Residual(matrix.new_zeros(()))


def _is_long(matrix: torch.Tensor) -> bool:
    return len(matrix) > max(LONGEST, matrix.shape[1])


def _over(tensor: torch.Tensor, size: torch.Tensor) -> torch.Tensor:
    return tensor / size.clamp(min=torch.finfo(tensor.dtype).tiny)


def _unit(tensor: torch.Tensor) -> torch.Tensor:
    return _over(tensor, tensor.norm())


def _inverse_root(covariance: torch.Tensor) -> torch.Tensor:
    """Of the damped matrix, up to a factor, by Newton and Schulz. `eigh` fails on many rows of zeros."""
    inverse = identity = torch.eye(len(covariance), dtype=covariance.dtype, device=covariance.device)
    root = _unit(covariance + DAMPING * identity)
    for _ in range(3 + math.ceil(math.log(len(root) / DAMPING, 2.25))):  # a turn raises small values by that factor
        turn = torch.addmm(identity, inverse, root, beta=1.5, alpha=-0.5)
        root, inverse = root @ turn, turn @ inverse
    return inverse
