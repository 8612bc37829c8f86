"""Estimates the members' running statistics from the results, for states and for a peer that has missed steps.

Each member sends how far its own are from the estimate, in units that are alike for all channels, so that one bound
suits them all. Any member can mislead that, so in a model it only ever replaces statistics that are outdated or have
overflowed.
"""

import contextlib
import math
from collections.abc import Iterable, Iterator
from typing import Any

import torch

# An estimate forgets this share of itself in a step, so peers that began with different ones come to agree.
LEAK = 1 / 16
# The farthest that an estimate moves in a step: in the logarithm of a variance, and for a mean in about its deviation.
MOST_CHANGE = 4.0
# A peer that computes again begins from the estimate if it has missed this many more steps than it has computed since.
MOST_MISSED = 8
STATISTICS = ("running_mean", "running_var", "num_batches_tracked")


def layers(module: torch.nn.Module) -> list[Any]:
    norms = [m for m in module.modules() if isinstance(m, torch.nn.modules.batchnorm._NormBase)]
    return [norm for norm in norms if norm.running_mean is not None and norm.running_var is not None]


def of(module: torch.nn.Module) -> list["Estimate"]:
    return [Estimate(norm) for norm in layers(module)]


@contextlib.contextmanager
def lent(estimates: Iterable["Estimate"]) -> Iterator[None]:
    """Surrounds an evaluation."""
    with contextlib.ExitStack() as afterwards:
        for estimate in estimates:
            estimate.lend()
            afterwards.callback(estimate.withdraw)
        yield


class Estimate:
    """Follows one of torch's norm layers. Its rows are the mean and the variance's logarithm."""

    def __init__(self, norm: Any) -> None:
        self._norm, self._eps = norm, max(norm.eps, 1e-12)
        self.block = 1  # the values in one, as the run lays its extra values out
        self._missed, self._has_moved, self._is_outdated = 0, False, False
        self._is_near = False  # the estimate, to this peer's last hand-in. It takes some steps to get there.
        self._is_shared = False  # the last step's statistics, between this peer and others
        self._put_aside: dict[str, torch.Tensor] = {}  # its own, while the layer is lent the estimate

    @property
    def blocks(self) -> int:
        """The first ends with a mark."""
        return 1 + math.ceil(2 * int(self._norm.running_mean.numel()) / self.block)

    def begin(self) -> None:
        """Follows a load."""
        self._seen = self._own()
        self._estimate = self._coded(self._seen).nan_to_num(0, 0, 0)
        self._missed, self._has_moved, self._is_outdated = 0, False, False
        self._is_shared = False
        self._is_trained = False  # by the batches of its last hand-in, so it is not frozen
        self._before_shown: dict[str, torch.Tensor] = {}
        self._put_aside = {}

    def lend(self) -> None:
        """Is `show` where the caller knows when gradients are computed, and so can `withdraw` it before that."""
        if self._is_outdated and not self._put_aside:
            estimates = self._buffers()
            for name in STATISTICS[:2]:
                buffer = self._norm.get_buffer(name)
                self._put_aside[name] = buffer.clone()
                buffer.data.copy_(estimates[buffer])

    def withdraw(self) -> None:
        while self._put_aside:
            name, own = self._put_aside.popitem()
            self._norm.get_buffer(name).data.copy_(own)

    def take_back(self) -> bool:
        """Follows a batch, and says whether its gradient may rest on the estimate, which a liar can choose.

        A layer that was shown it, and has not moved since, is frozen. It gets its own statistics back.
        """
        before, self._before_shown = self._before_shown, {}
        if not before or not self._own().equal(self._seen):
            return False
        for name, value in before.items():
            self._norm.get_buffer(name).data.copy_(value)
        self._seen, self._is_trained = self._own(), False
        return True

    def show(self, *, is_idle: bool) -> None:
        """Puts the estimate into a layer whose own statistics are outdated, since the script may evaluate it."""
        is_due = self._is_outdated and (is_idle or self._missed > MOST_MISSED or bool(self._before_shown))
        if is_due and (is_idle or self._is_trained) and self._own().equal(self._seen):
            self._before_shown = self._before_shown or {name: b.clone() for name, b in self._norm.named_buffers()}
            for buffer, estimate in self._buffers().items():
                buffer.data.copy_(estimate)
            self._seen, self._missed = self._own(), 0

    def to_average(self) -> torch.Tensor:
        """All zeros unless this peer has moved the statistics, so a frozen layer has no estimate."""
        values, own = torch.zeros(self.blocks * self.block, dtype=torch.float32), self._own()
        self._has_moved = not own.equal(self._seen)
        self._is_trained = self._has_moved
        if self._has_moved and (self._missed > MOST_MISSED or not own.isfinite().all()):
            for buffer, estimate in self._buffers().items():
                buffer.data.copy_(estimate)
            self._missed, own = 0, self._own()
        self._seen, (origin, unit) = own, self._frame()
        change = (self._coded(own) - origin) / unit
        if self._has_moved and change.isfinite().all():
            sent = torch.stack([change[0].clamp(-MOST_CHANGE, MOST_CHANGE), change[1].clamp(max=MOST_CHANGE)])
            self._is_near = sent.equal(change)
            sent[1].expm1_()  # in a mean of logarithms, one member's constant channel would outweigh all others
            values[self.block - 1] = 1
            values[self.block : self.block + sent.numel()] = sent.flatten()
        return values

    def follow(self, average: torch.Tensor, *, has_others: bool = True) -> None:
        """Takes a step's average. What no honest members could have sent is passed over."""
        has_moved, self._has_moved = self._has_moved, False
        self._is_shared &= not has_moved
        if has_moved:
            self._missed, self._is_outdated = max(0, self._missed - 1), False
        share, (origin, unit) = average[self.block - 1].item(), self._frame()
        change = average[self.block : self.block + origin.numel()].view_as(origin).cpu() / share
        if 0 < share < 2 and change.square().mean().sqrt() < 2 * math.exp(MOST_CHANGE):  # an older release coded it
            change[1] = change[1].clamp(min=-1).log1p()
            taken = change.clamp(-MOST_CHANGE, MOST_CHANGE)
            self._estimate = (origin + unit * taken).clamp(-1e38, 1e38)
            if has_moved:
                self._is_shared = has_others and self._is_near and taken.equal(change)
            else:
                self._missed, self._is_outdated = self._missed + 1, True

    def to_save(self) -> dict[torch.Tensor, torch.Tensor]:
        """What a state has in the place of the layer's buffers."""
        has_overflowed = hasattr(self, "_seen") and self._seen.isfinite().all() and not self._own().isfinite().all()
        return self._buffers() if self._is_outdated or self._is_shared or has_overflowed else {}

    def _buffers(self) -> dict[torch.Tensor, torch.Tensor]:
        norm, (mean, logarithm) = self._norm, self._estimate
        values = {norm.running_mean: mean, norm.running_var: (logarithm.exp() - self._eps).clamp(min=0)}
        buffers = {
            b: v.clamp(-torch.finfo(b.dtype).max, torch.finfo(b.dtype).max).to(b.dtype) for b, v in values.items()
        }
        if (count := norm.num_batches_tracked) is not None:
            buffers[count] = count + self._missed
        return buffers

    def _own(self) -> torch.Tensor:
        return torch.stack([self._norm.running_mean, self._norm.running_var]).detach().cpu().double()

    def _coded(self, own: torch.Tensor) -> torch.Tensor:
        return torch.stack([own[0], (own[1] + self._eps).log()])

    def _frame(self) -> tuple[torch.Tensor, torch.Tensor]:
        """Where a change is measured from, and in what."""
        mean, logarithm = self._estimate
        unit = torch.stack([(logarithm / 2).exp() + mean.abs() * LEAK, torch.ones_like(mean)])
        return self._estimate * (1 - LEAK), unit
