"""What makes a swarm's optimizer a torch optimizer, so that training loops and frameworks take it for their own."""

import abc
import math
from collections.abc import Callable
from typing import Any, NoReturn

import torch

from ..errors import BadInput, Error
from ..messages import Receipt
from ..peer import Peer
from . import setups
from .checkpoint import parameters_of
from .joined import members
from .replica import LATE_HOOK

NO_LOSS = (
    "the run's guard needs each gradient's loss, to tell a faulty trainer from one with other data: pass it, as in "
    "step(loss=loss), or have the organiser turn the guard off with `swarmweave set --guard off`"
)


class Wrapper(torch.optim.Optimizer, abc.ABC):
    """Shows the wrapped optimizer's groups and state. `scheduler` is what to give a framework in place of one."""

    # For the next `step`, if that is given none.
    loss: torch.Tensor | float | None = None

    def __init__(
        self,
        peer: Peer,
        optimizer: torch.optim.Optimizer,
        scheduler: torch.optim.lr_scheduler.LRScheduler | None,
        weight: float,
    ) -> None:
        # The base class is not initialised: its groups, state and hooks are the wrapped optimizer's.
        if any(hasattr(member, "gradient_state") for member in members(optimizer)):
            raise Error("wrap the optimizer first, and give the wrapper to accelerator.prepare")
        self._peer, self._wrapped, self.weight = peer, optimizer, weight
        self.scheduler = scheduler and Schedule(self, scheduler)

    @property
    @abc.abstractmethod
    def steps(self) -> int:
        """The swarm's committed steps, which the model contains."""

    @property
    @abc.abstractmethod
    def steps_under_way(self) -> int:
        """Is 1 while a step is being averaged, with overlap."""

    @property
    @abc.abstractmethod
    def next_step(self) -> int:
        """The step that the next gradient is for, as receipts number it."""

    @property
    @abc.abstractmethod
    def updates(self) -> int:
        """How far the run has come in the scheduler's steps, which are those that a framework counts."""

    @abc.abstractmethod
    def _step(self, weight: float, loss: float | None) -> Receipt | None: ...

    @property
    @abc.abstractmethod
    def _has_own_weights(self) -> bool:
        """Whether the model has a guess or local steps, which the run has not checked."""

    @abc.abstractmethod
    def _overflow(self) -> Receipt | None:
        """Follows a batch that has overflowed on such weights. They may be the cause, and then every batch will."""

    @property
    def _step_supports_amp_scaling(self) -> bool:
        """If not, a GradScaler unscales the gradients, or skips `step`. If so, it sets `found_inf` and calls that."""
        gradients = (weight.grad for weight in parameters_of(self._wrapped) if weight.grad is not None)
        return self._has_own_weights and not all(gradient.isfinite().all() for gradient in gradients)

    @setups.uncompiled
    def step(  # type: ignore[override]
        self,
        closure: Callable[[], Any] | None = None,
        *,
        weight: float | None = None,
        loss: torch.Tensor | float | None = None,
    ) -> Receipt | None:
        """Takes a batch's gradients. `weight` is usually the batch's size, and `loss` its mean, which the guard needs.

        Returns the receipt of the swarm's step that this has applied. That is None if there was none yet, as with a
        global batch, overlap or local steps. It is None too if the step did not commit with this peer in it: the peer
        was late or its gradient had a NaN, or the step aborted. That is logged, and the model is current all the same.
        A closure is called once, to compute the gradients, and may return the loss.
        """
        computed = None
        if closure is not None:
            if not callable(closure):
                raise TypeError("give the weight by its name: step(weight=...)")
            with torch.enable_grad():
                computed = closure()
            if not isinstance(computed, torch.Tensor | float):  # torch lets it return anything
                computed = None
        loss, self.loss = next((one for one in (loss, self.loss, computed) if one is not None), None), None
        mean_loss = None if loss is None else torch.as_tensor(loss).detach().float().mean().item()
        if not 0 <= (weight := float(self.weight if weight is None else weight)) < math.inf:  # before it is summed
            raise BadInput(f"the weight is {weight}: give a finite one, from 0 up")
        if vars(self).get("found_inf"):
            vars(self)["found_inf"] = False  # a scaler leaves it if this call raises
            return self._overflow()
        if mean_loss is None and weight > 0 and self._peer.status().needs_loss:
            raise Error(NO_LOSS)
        return self._step(weight, mean_loss)

    def zero_grad(self, set_to_none: bool = True) -> None:
        self._wrapped.zero_grad(set_to_none)

    def state_dict(self) -> dict[str, Any]:
        return self._wrapped.state_dict()

    def register_step_pre_hook(self, hook: Any) -> NoReturn:
        raise Error(LATE_HOOK)

    def register_step_post_hook(self, hook: Any) -> NoReturn:
        raise Error(LATE_HOOK)

    def __getattr__(self, name: str) -> Any:
        if name == "_wrapped":  # there is none yet
            raise AttributeError(name)
        return getattr(self._wrapped, name)


class Schedule(torch.optim.lr_scheduler.LRScheduler):
    """Stands in for the scheduler where a framework wants to step it and load it. The wrapper does both."""

    def __init__(self, optimizer: Wrapper, scheduler: torch.optim.lr_scheduler.LRScheduler) -> None:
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
