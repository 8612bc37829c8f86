"""What a replica has yet to send of its gradients, with short vectors. No state holds it, and a joiner has none."""

import functools
import math
from collections.abc import Container, Hashable
from dataclasses import dataclass, field, replace

import torch

from . import arithmetic
from .part import Part
from .short import bases_of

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
        return Whitener(moment, inverse_root(_over(moment, moment.diagonal().mean())))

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
    """What one contribution leaves of each matrix that it has used, if it counts."""

    weight: float
    rests: dict[str, Residual] = field(default_factory=dict)


class Residuals:
    """A replica's. Only a receipt changes them, and only by the contributions that it counts.

    Each contribution to a step carries the same residual, so it does not matter which of the others count. What they
    leave is averaged by their weights, as what they send is.
    """

    def __init__(self) -> None:
        self._kept: dict[str, Residual] = {}
        self._offers: dict[Hashable, Offer] = {}  # until their step's receipt comes
        self._purpose: object = None
        self._step = self._updates = 0  # of the offers, and those that the part has before it
        self._counted_at = 0  # the updates that it had at the last offer that counted

    @property
    def has_offers(self) -> bool:
        return bool(self._offers)

    def begin(self, step: int, updates: int, purpose: object) -> None:
        """Comes before a step's offers. Another `purpose` than the last says that all earlier gradients are void.

        So they are if nothing has told what became of an offer: none may count twice.
        """
        if self._offers or purpose != self._purpose or not 0 < updates - self._counted_at <= SPAN:
            self._kept = {}
        self._offers, self._purpose, self._step, self._updates = {}, purpose, step, updates

    @torch.no_grad()
    def offer(self, key: Hashable, part: Part, weight: float) -> dict[str, torch.Tensor]:
        """Shortens the part's gradients, for the contribution that a receipt will know by that key.

        It leaves what is sent in each gradient's place: a look-ahead by the gradient itself is worse than none.
        """
        offer, shorts = Offer(weight), {}
        for name, matrix, bases in bases_of(part.optimizer, part.parameters()):
            if not weight or matrix.grad is None:
                shorts[name] = matrix.new_zeros(bases.values)
            elif not (norm := (gradient := matrix.grad.float()).norm()).isfinite():
                shorts[name] = norm.expand(bases.values)  # which the peer refuses
            else:
                with arithmetic.updating([matrix]):
                    rest = offer.rests[name] = self._of(name, matrix).plus(gradient)
                    shorts[name] = bases.shorten(rest.unsent)
                    rest.unsent.sub_(sent := bases.expand(shorts[name]))
                matrix.grad = sent.to(matrix.dtype)
        if shorts and weight:
            self._offers[key] = offer
        return shorts

    @torch.no_grad()
    def foresee(self, part: Part, sums: dict[torch.Tensor, torch.Tensor], weight: float) -> None:
        """Replaces each short matrix's sum of gradients by what an offer of it would send, times the weight."""
        for name, matrix, bases in bases_of(part.optimizer, part.parameters()):
            if weight and matrix in sums:
                with arithmetic.updating([matrix]):
                    unsent = self._of(name, matrix).plus(sums[matrix].float() / weight).unsent
                    sums[matrix] = bases.expand(bases.shorten(unsent)).mul_(weight)

    def settle(self, step: int, counted: Container[Hashable], weight: float) -> None:
        """Takes a receipt's word: the keys that it counts, and the weight that it has of this peer."""
        if step != self._step or not self._offers:
            return
        offers, self._offers = [offer for key, offer in self._offers.items() if key in counted], {}
        if offers:
            self._kept |= {name: self._mean(name, offers) for name in {name for o in offers for name in o.rests}}
            self._counted_at = self._updates
        elif weight:  # it may be an offer whose key a restarted peer has lost
            self._kept = {}

    def _mean(self, name: str, offers: list[Offer]) -> Residual:
        """A contribution that has not used the matrix has left its residual as it was."""
        first = next(offer.rests[name] for offer in offers if name in offer.rests)
        if len(offers) == 1:
            return first
        before, total = self._of(name, first.unsent), sum(offer.weight for offer in offers)
        shares = (offer.rests.get(name, before).unsent * (offer.weight / total) for offer in offers)
        return replace(first, unsent=functools.reduce(torch.add, shares))

    def _of(self, name: str, matrix: torch.Tensor) -> Residual:
        """A model may be moved to another device."""
        kept = self._kept.get(name)
        return kept if kept and kept.unsent.device == matrix.device else Residual(matrix.new_zeros(()))


def _is_long(matrix: torch.Tensor) -> bool:
    return len(matrix) > max(LONGEST, matrix.shape[1])


def _over(tensor: torch.Tensor, size: torch.Tensor) -> torch.Tensor:
    return tensor / size.clamp(min=torch.finfo(tensor.dtype).tiny)


def _unit(tensor: torch.Tensor) -> torch.Tensor:
    return _over(tensor, tensor.norm())


def inverse_root(covariance: torch.Tensor) -> torch.Tensor:
    """Of the damped matrix, up to a factor, by Newton and Schulz. `eigh` fails on many rows of zeros."""
    inverse = identity = torch.eye(len(covariance), dtype=covariance.dtype, device=covariance.device)
    root = _unit(covariance + DAMPING * identity)
    for _ in range(3 + math.ceil(math.log(len(root) / DAMPING, 2.25))):  # a turn raises small values by that factor
        turn = torch.addmm(identity, inverse, root, beta=1.5, alpha=-0.5)
        root, inverse = root @ turn, turn @ inverse
    return inverse
