"""Short vectors: of each matrix, only its products with two shared bases are averaged.

This is what all replicas share. What each keeps to itself is in residuals.py: journal/702-short-vectors.md.
"""

import functools
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import torch
from torch.optim.optimizer import ParamsT

from ..errors import Error
from . import arithmetic
from .joined import owned_groups
from .sketch import pattern

# So much of a fixed pattern fills the directions that a result lacks. Otherwise rounding would choose them.
FILLING = 0.05


class Bases(NamedTuple):
    """Orthonormal columns for each side of a matrix."""

    left: torch.Tensor
    right: torch.Tensor

    @property
    def values(self) -> int:
        return self.left.numel() + self.right.numel()

    def shorten(self, matrix: torch.Tensor) -> torch.Tensor:
        """Gives its rows in the right basis, and below them what those leave of its columns in the left one."""
        tall = matrix @ self.right
        return torch.cat([tall, matrix.T @ self.left - self.right @ (tall.T @ self.left)])

    def expand(self, short: torch.Tensor) -> torch.Tensor:
        tall, wide = self.sides(short)
        return torch.cat([tall, self.left], 1) @ torch.cat([self.right, wide], 1).T

    def sides(self, short: torch.Tensor) -> tuple[torch.Tensor, ...]:
        return short.view(-1, self.left.shape[1]).tensor_split([len(self.left)])


class ShortVectors(torch.optim.Optimizer):
    """An optimizer for matrices, of which a peer sends `shorter` times fewer values. Give the rest to another.

    It moves a matrix by an orthogonal update, whose root mean square is about `lr`. It has no momentum, as what a peer
    has not sent yet acts as one. So it learns well only inside `Optimizer` or `Stage`, which keep that.
    """

    def __init__(self, params: ParamsT, lr: float = 1e-3, weight_decay: float = 0.1, shorter: float = 8) -> None:
        super().__init__(params, {"lr": lr, "weight_decay": weight_decay, "shorter": shorter})

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        super().add_param_group(param_group)
        if not 2 <= param_group["shorter"] < torch.inf:
            raise Error(f"shorter is {param_group['shorter']}: give 2 or more, or use Muon for whole vectors")
        if shapes := [
            list(weight.shape) for weight in param_group["params"] if weight.dim() != 2 or not weight.numel()
        ]:
            raise Error(f"ShortVectors takes only matrices, and has a weight of {shapes[0]}: give that one to AdamW")

    def bases(self, weight: torch.Tensor, group: dict[str, Any]) -> Bases:
        """They follow from the last result alone, so their rounding does not build up."""
        rank = rank_of(weight, group)
        if (state := self.state.get(weight)) and state["left"].shape[1] == rank:  # first weights may bring others
            return Bases(state["left"], state["right"])
        return Bases(*(_orthonormal(weight.new_zeros(size, rank, dtype=torch.float32))[0] for size in weight.shape))

    @torch.no_grad()
    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        """Each side of the result, made orthonormal, is the next basis of that side: half a power iteration."""
        loss = torch.enable_grad()(closure)() if closure else None
        for group in self.param_groups:
            for weight in (weight for weight in group["params"] if weight.grad is not None):
                bases = self.bases(weight, group)
                sides = map(_orthonormal, bases.sides(bases.shorten(weight.grad.float())))
                (left, tall), (right, wide) = sides
                size = (weight.numel() / (2 * left.shape[1])) ** 0.5
                update = bases.expand(torch.cat([tall, wide]) * (size * group["lr"]))
                weight.mul_(1 - group["lr"] * group["weight_decay"]).sub_(update)
                self.state[weight].update(left=left, right=right)
        return loss


def rank_of(weight: torch.Tensor, group: dict[str, Any]) -> int:
    return max(1, round(float(weight.numel() / sum(weight.shape) / group["shorter"])))


def _shortened(optimizer: torch.optim.Optimizer) -> dict[torch.Tensor, tuple[ShortVectors, dict[str, Any]]]:
    """Gives the owner and the group of each matrix that travels short."""
    groups = [(owner, group) for owner, group in owned_groups(optimizer) if isinstance(owner, ShortVectors)]
    return {weight: (owner, group) for owner, group in groups for weight in group["params"] if weight.requires_grad}


def sent_values(optimizer: torch.optim.Optimizer) -> dict[torch.Tensor, int]:
    return {weight: sum(weight.shape) * rank_of(weight, group) for weight, (_, group) in _shortened(optimizer).items()}


def bases_of(
    optimizer: torch.optim.Optimizer, parameters: Mapping[str, torch.Tensor]
) -> Iterator[tuple[str, torch.Tensor, Bases]]:
    """Lists those of the parameters that travel short, each with its name and its bases."""
    owners = _shortened(optimizer)
    for name, matrix in parameters.items():
        if matrix in owners:
            owner, group = owners[matrix]
            with arithmetic.updating([matrix]):
                bases = owner.bases(matrix, group)
            yield name, matrix, bases


@functools.lru_cache(16)
def _filling(count: int, device: torch.device) -> torch.Tensor:
    return torch.from_numpy(pattern("filling", count)).to(device)


def _orthonormal(side: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """Gives the nearest orthonormal columns once they are filled, and the same without the filling."""
    own = (side.cpu() if side.is_mps else side).double()  # which has no float64
    own = own / own.square().mean().sqrt().clamp(min=1e-300)
    filled = own + FILLING * _filling(own.numel(), own.device).view_as(own).double()
    values, vectors = torch.linalg.eigh(filled.T @ filled)
    root = vectors * values.rsqrt() @ vectors.T
    return (filled @ root).to(side), (own @ root).to(side)
