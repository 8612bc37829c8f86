"""Data-parallel training."""

import warnings
from collections.abc import Callable, Mapping
from typing import Any, NoReturn

import torch

from ..errors import Error
from ..messages import Receipt
from ..peer import Peer
from . import recipe
from .batch import Gatherer, Pace
from .part import Part
from .replica import Replica


class Optimizer(torch.optim.Optimizer):
    """Wraps a torch optimizer, so that it steps with the swarm's average gradient, and only on a commit.

    Making one brings the model, the optimizer and the scheduler to the swarm's current step, and so does every `step`.
    The model's own weights count only if they are the run's first. `weight` is for a `step` that is given none.
    `max_grad_norm` clips the average. `settings` are anything else that all the run's trainers must agree on.

    With `global_batch`, `step` gathers gradients until the swarm's weights add up to about that. With `overlap_until`,
    it does not wait for the average of any step before that one, so each gradient is one step old.
    """

    # A GradScaler then unscales the gradients before they are handed in, even for a fused optimizer.
    _step_supports_amp_scaling = False
    # For the next `step`, if that is given none.
    loss: torch.Tensor | float | None = None

    def __init__(
        self,
        peer: Peer,
        model: torch.nn.Module,
        optimizer: torch.optim.Optimizer,
        scheduler: torch.optim.lr_scheduler.LRScheduler | None = None,
        *,
        weight: float = 1.0,
        max_grad_norm: float | None = None,
        global_batch: float | None = None,
        overlap_until: int = 0,
        settings: Mapping[str, object] | None = None,
    ) -> None:
        # The base class is not initialised: its groups, state and hooks are the wrapped optimizer's.
        if hasattr(optimizer, "gradient_state"):
            raise Error("wrap the optimizer first, and give the wrapper to accelerator.prepare")
        if peer.check_recipe().stages > 1:
            raise Error("this run is a pipeline: use swarmweave.torch.Stage")
        self.part, self.weight = Part(model, optimizer, scheduler), weight
        self.part.max_grad_norm = max_grad_norm
        self.part.settings = {**(settings or {}), "global_batch": global_batch}
        self.part.figures = [0.0] * Pace.FIGURES if global_batch else []
        self.scheduler = scheduler and Schedule(self, scheduler)
        # Check before catching up, so that no step comes to wait for a peer with the wrong recipe.
        peer.check_recipe(recipe.describe(self.part, 0))
        self._replica = Replica(peer, lambda _: self.part)
        self._replica.catch_up()
        self.zero_grad()
        self._gatherer = Gatherer(self._replica, global_batch, overlap_until) if global_batch or overlap_until else None

    @property
    def steps(self) -> int:
        """The swarm's steps so far, which the model contains. It can rise by more than one in a `step`."""
        return self._replica.current().step

    @property
    def next_step(self) -> int:
        """The step that the next gradient is for. With overlap, the one before it may not be in the model yet."""
        return self._replica.next_step

    def step(  # type: ignore[override]
        self,
        closure: Callable[[], Any] | None = None,
        *,
        weight: float | None = None,
        loss: torch.Tensor | float | None = None,
    ) -> Receipt | None:
        """Hands in the gradients, and updates the model with the average. `weight` is usually the batch's size.

        Returns the step's receipt, or None if the step did not commit with this peer in it: the peer was late or its
        gradient had a NaN, or the step aborted. That is logged, and the model is current all the same.
        It is None too while gradients are only gathered, or with overlap while no average has come.
        A closure is called once, to compute the gradients. `loss` is only shown to the organiser.
        """
        if closure is not None:
            if not callable(closure):
                raise TypeError("give the weight by its name: step(weight=...)")
            with torch.enable_grad():
                closure()
        loss, self.loss = self.loss if loss is None else loss, None
        mean_loss = None if loss is None else torch.as_tensor(loss).detach().float().mean().item()
        weight = self.weight if weight is None else weight
        if self._gatherer:
            receipt = self._gatherer.step(weight, mean_loss)
        else:
            receipt = self._replica.step(weight, mean_loss)
            self._replica.catch_up()
        hand_ins = [member.hand_in for member in receipt.listed if member.weight > 0] if receipt else []
        if len(set(hand_ins)) < len(hand_ins):
            warnings.warn("peers compute the same gradients: give each its own samples (torch.seed())", stacklevel=2)
        return receipt

    def zero_grad(self, set_to_none: bool = True) -> None:
        self.part.optimizer.zero_grad(set_to_none)

    def state_dict(self) -> dict[str, Any]:
        return self.part.optimizer.state_dict()

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Keeps the run's state, which no checkpoint can be ahead of. A model that was loaded gets it back too."""
        self._replica.finish()
        self._replica.verify()
        self._replica.catch_up()
        self.zero_grad()  # or the next gradient would be added to the last average that was replayed

    def register_step_pre_hook(self, hook: Any) -> NoReturn:
        raise Error("register the hook before you wrap the optimizer, or the steps that it has replayed would lack it")

    def __getattr__(self, name: str) -> Any:
        if name == "part":  # there is none yet
            raise AttributeError(name)
        return getattr(self.part.optimizer, name)


class Schedule(torch.optim.lr_scheduler.LRScheduler):
    """Stands in for the scheduler where a framework wants to step it and load it. The wrapper does both."""

    def __init__(self, optimizer: Optimizer, scheduler: torch.optim.lr_scheduler.LRScheduler) -> None:
        self.optimizer, self._scheduler = optimizer, scheduler

    def step(self, epoch: int | None = None) -> None:
        pass

    def state_dict(self) -> dict[str, Any]:
        return self._scheduler.state_dict()

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        pass

    def __getattr__(self, name: str) -> Any:
        if name == "_scheduler":  # there is none yet
            raise AttributeError(name)
        return getattr(self._scheduler, name)
