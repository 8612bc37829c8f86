"""Data-parallel training."""

import warnings
from typing import Any

import torch

from ..errors import Error
from ..messages import Receipt
from ..peer import Peer
from .part import Part
from .replica import Replica


class Optimizer:
    """Wraps a torch optimizer, so that it steps with the swarm's average gradient, and only on a commit.

    Making one brings the model, the optimizer and the scheduler to the swarm's current step, and so does every `step`.
    All peers that are there for step 1 must build the same weights: call `torch.manual_seed` first.
    """

    def __init__(
        self,
        peer: Peer,
        model: torch.nn.Module,
        optimizer: torch.optim.Optimizer,
        scheduler: torch.optim.lr_scheduler.LRScheduler | None = None,
    ) -> None:
        self.part = Part(model, optimizer, scheduler)
        # Check before catching up, so that no step comes to wait for a peer with the wrong model.
        peer.check_model(self.part.parameters(), 0, self.part.digest() if peer.placed().step == 1 else "")
        self._replica = Replica(peer, self._own_part)
        self._replica.catch_up()
        self.zero_grad()

    @property
    def steps(self) -> int:
        """The swarm's steps so far, which the model contains. It can rise by more than one in a `step`."""
        return self._replica.current().step

    @property
    def param_groups(self) -> list[dict[str, Any]]:
        return self.part.optimizer.param_groups

    def zero_grad(self, set_to_none: bool = True) -> None:
        self.part.optimizer.zero_grad(set_to_none)

    def step(self, weight: float = 1.0) -> Receipt | None:
        """Hands in the gradients, and updates the model with the average. `weight` is usually the batch's size.

        Returns the step's receipt, or None if the step did not commit with this peer in it: the peer was late or its
        gradient had a NaN, or the step aborted. That is logged, and the model is current all the same.
        """
        receipt = self._replica.step(weight)
        hand_ins = [member.hand_in for member in receipt.members if member.weight > 0] if receipt else []
        if len(set(hand_ins)) < len(hand_ins):
            warnings.warn("peers compute the same gradients: give each its own samples (torch.seed())", stacklevel=2)
        return receipt

    def _own_part(self, stage: int) -> Part:
        if stage != 0:
            raise Error(f"this peer is in stage {stage} of a pipeline: use swarmweave.torch.Stage")
        return self.part
