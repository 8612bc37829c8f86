"""Local steps with an outer optimizer."""

import warnings

import torch

from ..messages import Receipt
from ..peer import Peer
from . import recipe
from .optimizer import Optimizer
from .part import Part


class DiLoCo:
    """Takes `local_steps` with `inner`, and then lets `outer` step with the swarm's average of what they changed.

    The model and `outer` are the run's state. `inner` is each peer's own, and `scheduler` is that of `inner`.
    With `overlap_until`, the next local steps run while a change is averaged, as with `Optimizer`.
    """

    _taken: int  # local steps since the last outer one
    _weight: float
    _shared: list[torch.Tensor]  # the run's weights
    _start: list[torch.Tensor]  # those that the local steps began from

    def __init__(
        self,
        peer: Peer,
        model: torch.nn.Module,
        inner: torch.optim.Optimizer,
        outer: torch.optim.Optimizer,
        scheduler: torch.optim.lr_scheduler.LRScheduler | None = None,
        *,
        local_steps: int,
        overlap_until: int = 0,
    ) -> None:
        self._peer, self._local, self._local_steps = peer, Part(model, inner, scheduler), local_steps
        described = recipe.describe(self._local, 0)["settings"]
        settings = {f"inner.{name}": text for name, text in described.items() if not name.startswith("config")}
        settings["local_steps"] = local_steps
        self._outer = Optimizer(peer, model, outer, overlap_until=overlap_until, settings=settings)
        self._weights = list(self._outer.part.parameters().values())
        self._scheduled = 0
        self._set_out()

    @property
    def steps(self) -> int:
        """The swarm's steps so far, which are the outer ones."""
        return self._outer.steps

    @property
    def next_step(self) -> int:
        """The outer step that the present local steps are for."""
        return self._outer.next_step

    def zero_grad(self, set_to_none: bool = True) -> None:
        self._local.optimizer.zero_grad(set_to_none)

    def step(self, *, weight: float = 1.0, loss: torch.Tensor | float | None = None) -> Receipt | None:
        """Takes a local step, and after the last an outer one, whose receipt it returns as `Optimizer.step` does.

        The organiser is shown the last local step's `loss`.
        """
        self._local.update()
        self._taken, self._scheduled, self._weight = self._taken + 1, self._scheduled + 1, self._weight + weight
        # A peer that the swarm has left behind starts anew with the others, or it would be late in every step.
        if self._taken < self._local_steps and self._peer.status().step <= self.next_step:
            return None
        for parameter, start, shared in zip(self._weights, self._start, self._shared, strict=True):
            parameter.grad = start - parameter.detach()
            parameter.detach().copy_(shared)
        receipt = self._outer.step(weight=self._weight, loss=loss)
        self._set_out()
        return receipt

    def _set_out(self) -> None:
        """Prepares the next local steps."""
        self._taken, self._weight = 0, 0.0
        self._start = self._shared = [parameter.detach().clone() for parameter in self._weights]
        if self.next_step > self.steps + 1:
            # The gradients hold the change that is being averaged. To find that way twice would make momentum diverge.
            self._start = [p.detach().sub_(0 if p.grad is None else p.grad).clone() for p in self._weights]
        self._outer.zero_grad()
        while self._local.scheduler and self._scheduled < (self.next_step - 1) * self._local_steps:
            with warnings.catch_warnings(action="ignore"):  # torch takes a joiner's haste for a mistake
                self._local.scheduler.step()
            self._scheduled += 1
