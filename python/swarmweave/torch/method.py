"""Chooses the wrapper for a framework, which makes the optimizer itself."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import torch

from ..errors import Error
from ..peer import Peer
from .diloco import DiLoCo
from .optimizer import Optimizer
from .wrapper import Wrapper

Outer = Callable[[list[torch.Tensor]], torch.optim.Optimizer]


def nesterov(parameters: list[torch.Tensor]) -> torch.optim.Optimizer:
    """The outer optimizer of DiLoCo's paper."""
    return torch.optim.SGD(parameters, lr=0.7, momentum=0.9, nesterov=True)


@dataclass(frozen=True)
class Method:
    """How the swarm trains. docs/slow-lines.md explains each field."""

    global_batch: float | None
    overlap: bool
    local_steps: int | None
    outer: Outer

    def wrap(
        self,
        peer: Peer,
        model: torch.nn.Module,
        optimizer: torch.optim.Optimizer,
        scheduler: torch.optim.lr_scheduler.LRScheduler | None,
        *,
        max_grad_norm: float | None,
        max_steps: int,
        settings: Mapping[str, object] | None = None,
    ) -> Wrapper:
        if self.global_batch and self.local_steps:
            raise Error("choose global_batch or local_steps: a local step has only its own peer's batch")
        if (self.overlap or self.local_steps) and max_steps <= 0:
            raise Error("set max_steps: with overlap or local steps, only the last step leaves all with one model")
        last_step, rest = divmod(max_steps, self.local_steps or 1)
        if rest:
            raise Error("make max_steps a multiple of local_steps, or each peer would end with a model of its own")
        overlap_until = last_step if self.overlap else 0
        if not self.local_steps:
            return Optimizer(
                peer,
                model,
                optimizer,
                scheduler,
                global_batch=self.global_batch,
                max_grad_norm=max_grad_norm,
                overlap_until=overlap_until,
                settings=settings,
            )
        wrapper = DiLoCo(
            peer,
            model,
            optimizer,
            self.outer([parameter for group in optimizer.param_groups for parameter in group["params"]]),
            scheduler,
            local_steps=self.local_steps,
            max_grad_norm=max_grad_norm,
            overlap_until=overlap_until,
            settings=settings,
        )
        wrapper.end_at(max_steps)
        return wrapper
