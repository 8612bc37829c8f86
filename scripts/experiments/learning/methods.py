"""What the replicas send for one stack of matrices, and the update that the average of it gives."""

from typing import Any

import torch
from network import ENDS, PROJECTIONS, muon
from setting import Setting

from swarmweave.torch import arithmetic, residuals

State = dict[str, Any]
Message = list[torch.Tensor]
MATRIX = -2, -1


def _rms(stack: torch.Tensor) -> torch.Tensor:
    return stack.square().mean(MATRIX, keepdim=True).sqrt() + 1e-20


def _orthonormal(stack: torch.Tensor) -> torch.Tensor:
    """The nearest such columns. A little noise fills the directions that the stack lacks."""
    x = (stack / _rms(stack) + 0.01 * torch.randn_like(stack)).double()
    values, vectors = torch.linalg.eigh((x.mT @ x).cpu())
    root: torch.Tensor = vectors * values.rsqrt()[:, None] @ vectors.mT
    return (x @ root.to(x.device)).float()


class Dense:
    """The gradient itself. `update` changes nothing, so that a look-ahead can call it too."""

    def __init__(self, setting: Setting, name: str) -> None:
        self.kind = "adamw" if name in PROJECTIONS else setting.ends_update if name in ENDS else setting.update
        self.beta, self.second_beta = setting.beta, setting.second_beta
        self.state: State = {"count": 0, "first": torch.zeros(()), "second": torch.zeros(())}

    def project(self, gradient: torch.Tensor) -> Message:
        return [gradient]

    def send(self, replica: int, gradient: torch.Tensor) -> Message:
        return [gradient]

    def forget(self, replica: int) -> None:
        pass

    def update(self, average: Message) -> tuple[torch.Tensor, State]:
        """Gives the direction, in which AdamW's usual size is 0.2, and the next state."""
        gradient, count = average[0], self.state["count"] + 1
        first = self.beta * self.state["first"] + (1 - self.beta) * gradient if self.beta else gradient
        state = {"count": count, "first": first}
        if self.kind == "muon":
            return muon(gradient.lerp(first, self.beta)), state
        over = {"adamw": None, "rows": -1, "scaled": MATRIX}[self.kind]
        squares = gradient.square().mean(over, keepdim=True) if over else gradient.square()
        state["second"] = second = self.second_beta * self.state["second"] + (1 - self.second_beta) * squares
        return first / (((second / (1 - self.second_beta**count)).sqrt() + 1e-12) * (1 - self.beta**count)), state


class Private:
    """A replica's residual, and the whitening of what enters it."""

    def __init__(self, setting: Setting, name: str) -> None:
        self.setting, self.calls = setting, 0
        self.power, self.damping = (
            (setting.ends_power, setting.ends_damping) if name in ENDS else (setting.power, setting.damping)
        )
        self.residual = torch.zeros(())
        self.moments, self.gains = [torch.zeros(())] * 2, [torch.ones(())] * 2

    def add(self, gradient: torch.Tensor) -> None:
        white = gradient.bfloat16()
        for side, rows in enumerate((white, white.mT) if self.power else ()):
            self._follow(side, rows)
            gain = self.gains[side]
            white = (gain * white if gain.shape[-1] == 1 else gain @ white).mT
        white = white.float()
        if self.setting.norm != "white":
            white *= (_rms(gradient) if self.setting.norm == "gradient" else 1) / _rms(white)
        self.residual, self.calls = self.setting.keep * self.residual + white, self.calls + 1

    def _follow(self, side: int, rows: torch.Tensor) -> None:
        if rows.shape[-2] > self.setting.longest:
            squares = rows.float().square().sum(-1, keepdim=True)
            moment = self.moments[side] = 0.975 * self.moments[side] + squares / squares.sum(MATRIX, keepdim=True)
            self.gains[side] = self._gain(moment / moment.mean(MATRIX, keepdim=True)).bfloat16()
            return
        if self.calls % 4 == 0:
            with arithmetic.whole_products():
                covariance = rows.float() @ rows.float().mT  # in 16 bits it would have negative variances
            self.moments[side] = 0.9 * self.moments[side] + covariance / _rms(covariance)
        if self.calls % self.setting.every == 0 or self.calls in (8, 20):
            relative = self.moments[side] / self.moments[side].diagonal(0, *MATRIX).mean(-1)[:, None, None]
            self.gains[side] = self._root(relative).bfloat16()

    def _root(self, relative: torch.Tensor) -> torch.Tensor:
        if (self.power, self.damping) == (0.5, residuals.DAMPING):  # the product's way, which is far quicker on a GPU
            with arithmetic.whole_products():
                return torch.stack([residuals.inverse_root(one) for one in relative])
        values, vectors = torch.linalg.eigh(relative)
        root: torch.Tensor = vectors * self._gain(values.clamp(min=0))[:, None] @ vectors.mT
        return root

    def _gain(self, relative: torch.Tensor) -> torch.Tensor:
        return (relative + self.damping).pow(-self.power)


class Short(Dense):
    """The residual's rows in one shared basis, and its columns in another. Each result is the other side's next."""

    def __init__(self, setting: Setting, name: str, weight: torch.Tensor, shorter: int) -> None:
        super().__init__(setting, name)
        self.setting, self.name, self.beta = setting, name, setting.short_beta
        self.private: dict[int, Private] = {}
        count, rows, columns = weight.shape
        rank = max(1, round((1 + setting.by_turns) * rows * columns / (rows + columns) / shorter))
        self.state["left"] = _orthonormal(torch.randn(count, rows, rank)) * (1 - setting.by_turns)
        self.state["right"] = _orthonormal(torch.randn(count, columns, rank))

    def project(self, gradient: torch.Tensor) -> Message:
        left, right = self.state["left"], self.state["right"]
        tall = gradient @ right
        return [tall, gradient.mT @ left - right @ (tall.mT @ left)]

    def _expand(self, message: Message) -> torch.Tensor:
        return torch.cat([message[0], self.state["left"]], -1) @ torch.cat([self.state["right"], message[1]], -1).mT

    def send(self, replica: int, gradient: torch.Tensor) -> Message:
        private = self.private.setdefault(replica, Private(self.setting, self.name))
        private.add(gradient)
        message = self.project(private.residual)
        private.residual.sub_(self._expand(message), alpha=self.setting.drain)
        return message

    def forget(self, replica: int) -> None:
        self.private.pop(replica, None)

    def update(self, average: Message) -> tuple[torch.Tensor, State]:
        bases = [_orthonormal(side) * side.any() for side in average]
        if self.kind == "polar":
            direction = self._expand(bases)
            direction = direction / _rms(direction)
            direction = self.beta * self.state["first"] + (1 - self.beta) * direction if self.beta else direction
            state: State = {"first": direction}
        else:
            direction, state = super().update([self._expand(average)])
        return direction, state | {"left": bases[0], "right": bases[1]}


def method_for(setting: Setting, name: str, weight: torch.Tensor) -> Dense:
    shorter = (name in ENDS and setting.ends_shorter) or setting.shorter
    return Short(setting, name, weight, shorter) if shorter > 1 and name not in PROJECTIONS else Dense(setting, name)
