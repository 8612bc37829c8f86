"""Local steps with an outer optimizer."""

import warnings
from typing import Any

import torch

from ..messages import Receipt
from ..peer import Peer
from . import recipe
from .optimizer import Optimizer
from .part import Part
from .wrapper import Wrapper


class DiLoCo(Wrapper):
    """Takes `local_steps` with `inner`, and then lets `outer` step with the swarm's average of what they changed.

    The model and `outer` are the run's state. `inner` is each peer's own, and `scheduler` is that of `inner`.
    `max_grad_norm` clips each local step's gradient, and the organiser is shown the last one's loss.
    With `overlap_until`, the next local steps run while a change is averaged, as with `Optimizer`.
    """

    _taken: int  # local steps since the last outer one
    _gathered: float  # their weight
    _start: list[torch.Tensor]  # the weights that they began from

    def __init__(
        self,
        peer: Peer,
        model: torch.nn.Module,
        inner: torch.optim.Optimizer,
        outer: torch.optim.Optimizer,
        scheduler: torch.optim.lr_scheduler.LRScheduler | None = None,
        *,
        local_steps: int,
        weight: float = 1.0,
        max_grad_norm: float | None = None,
        overlap_until: int = 0,
    ) -> None:
        super().__init__(inner, scheduler, weight)
        self._peer, self._local, self._local_steps = peer, Part(model, inner, scheduler), local_steps
        self._local.max_grad_norm = max_grad_norm
        described = recipe.describe(self._local, 0)["settings"]
        settings = {f"inner.{name}": text for name, text in described.items() if not name.startswith("config")}
        settings["local_steps"] = local_steps
        self._outer = Optimizer(peer, model, outer, overlap_until=overlap_until, settings=settings)
        self._weights = list(self._outer.part.parameters().values())
        # With overlap a peer goes on from its own change, which learns better than an outer step on that.
        self._outer.part.guesser = torch.optim.SGD(self._weights, lr=1)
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

    @property
    def updates(self) -> int:
        return (self.next_step - 1) * self._local_steps + self._taken

    def _step(self, weight: float, loss: float | None) -> Receipt | None:
        self._local.update()
        self._taken, self._scheduled, self._gathered = self._taken + 1, self._scheduled + 1, self._gathered + weight
        # A peer that the swarm has left behind starts anew with the others, or it would be late in every step.
        if self._taken < self._local_steps and self._peer.status().step <= self.next_step:
            return None
        self._go_back()
        receipt = self._outer.step(weight=self._gathered, loss=loss)
        self._set_out()
        return receipt

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Keeps the run's state, as `Optimizer` does, and starts the local steps anew from that."""
        self._go_back()
        self._outer.load_state_dict(state_dict)
        self._set_out()

    def _go_back(self) -> None:
        """Undoes the local steps, bit for bit, and leaves what they changed as the gradient."""
        for parameter, start in zip(self._weights, self._start, strict=True):
            parameter.grad = start - parameter.detach()
            parameter.detach().copy_(start)

    def _set_out(self) -> None:
        """Prepares the next local steps."""
        self._taken, self._gathered = 0, 0.0
        self._start = [parameter.detach().clone() for parameter in self._weights]
        self._outer.zero_grad()
        while self._local.scheduler and self._scheduled < self.updates:
            with warnings.catch_warnings(action="ignore"):  # torch takes a joiner's haste for a mistake
                self._local.scheduler.step()
            self._scheduled += 1
