"""A stage with a narrow learned boundary, and one that takes local steps. Both wrap any cut of job.py's model."""

from typing import Any

import torch
from torch import nn

HIDDEN = "hidden_states"


class Narrow(nn.Module):
    """Widens what it takes, and narrows what it gives."""

    def __init__(self, layers: nn.Module, wide: int, narrow: int, *, is_first: bool, is_last: bool) -> None:
        super().__init__()
        self.layers = layers
        self.widen = None if is_first else nn.Linear(narrow, wide, bias=False)
        self.narrow = None if is_last else nn.Linear(wide, narrow, bias=False)
        for projection in filter(None, (self.widen, self.narrow)):
            nn.init.eye_(projection.weight)

    def forward(self, given: dict[str, torch.Tensor]) -> Any:
        made = self.layers(given | {HIDDEN: self.widen(given[HIDDEN])} if self.widen else given)
        return made | {HIDDEN: self.narrow(made[HIDDEN])} if self.narrow else made


class LocalSteps(nn.Module):
    """Computes at the shared weights plus a drift of its own, which AdamW moves after every few microbatches.

    The gradient that `Stage` sums is the drift's change times -1, so the stage's optimizer takes DiLoCo's outer step.
    A microbatch keeps the weights of its forward pass in its graph: give `Stage` room for all graphs.
    """

    def __init__(self, layers: nn.Module, every: int, rate: float, warm_up_steps: int, tokens: int) -> None:
        super().__init__()
        self.layers, self._every, self._tokens = layers, every, tokens
        self._drift = [torch.zeros_like(weight) for weight in layers.parameters()]
        self._told = [torch.zeros_like(drift) for drift in self._drift]
        self._inner = torch.optim.AdamW(self._drift, lr=rate, betas=(0.9, 0.95), weight_decay=0, fused=True)
        self._schedule = torch.optim.lr_scheduler.LinearLR(self._inner, 1 / warm_up_steps, total_iters=warm_up_steps)
        self._passes = 0

    def forward(self, given: Any) -> Any:
        names, shared = zip(*self.layers.named_parameters(), strict=True)
        own = _Drifted.apply(self, *shared)
        return torch.func.functional_call(self.layers, dict(zip(names, own, strict=True)), (given,))

    def set_out(self) -> None:
        """Follows each outer step."""
        self._passes = 0
        torch._foreach_zero_(self._drift + self._told)

    def drifted(self, shared: tuple[torch.Tensor, ...]) -> tuple[torch.Tensor, ...]:
        return tuple(torch._foreach_add(shared, self._drift))

    def learn(self, gradients: tuple[torch.Tensor, ...]) -> list[torch.Tensor]:
        """Returns what makes the sum of all its answers, over the tokens so far, equal to the drift times -1."""
        for drift, gradient in zip(self._drift, gradients, strict=True):
            drift.grad = gradient.clone() if drift.grad is None else drift.grad.add_(gradient)
        self._passes += 1
        if self._passes % self._every == 0:
            nn.utils.clip_grad_norm_(self._drift, self._every * self._tokens)
            self._inner.step()
            self._inner.zero_grad()
            self._schedule.step()
        before, self._told = self._told, list(torch._foreach_mul(self._drift, -self._passes * self._tokens))
        return list(torch._foreach_sub(self._told, before))


class _Drifted(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, stage: LocalSteps, *shared: torch.Tensor) -> tuple[torch.Tensor, ...]:
        context.stage = stage
        return stage.drifted(shared)

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        return None, *context.stage.learn(gradients)
