"""Pipeline-parallel training."""

from collections.abc import Callable
from dataclasses import dataclass, field

import torch

from ..errors import Stale, Unavailable
from ..messages import Json, Receipt
from ..peer import Peer
from . import recipe
from .checkpoint import raw_bytes
from .part import Part
from .replica import Replica

# An activation travels as a line like "float32 8 64 128", padded to this length, and then its bytes.
HEADER_BYTES = 64
TYPES = {"float32": torch.float32, "bfloat16": torch.bfloat16, "float16": torch.float16, "float64": torch.float64}


def activation_bytes(activation: torch.Tensor) -> int:
    """What `swarmweave init --activation-bytes` must allow, for stages that pass on tensors like this one."""
    return HEADER_BYTES + activation.nbytes


@dataclass
class Work:
    """What one peer did in one step. Only the last stage has `losses`. `receipt` is None if the work did not count."""

    stage: int
    step: int
    microbatches: list[int] = field(default_factory=list)
    losses: list[float] = field(default_factory=list)
    receipt: Receipt | None = None


class Stage:
    """Trains whichever stage of a pipeline the swarm gives this peer, and follows it if it is moved.

    `build(stage)` makes that stage's part, whose weights count only if they are the first. Its module takes one tensor
    and returns one. `batch(step, microbatch)` gives inputs and labels, the same on every peer: the first stage uses
    the inputs, and the last `loss(output, labels)`.
    """

    def __init__(
        self,
        peer: Peer,
        build: Callable[[int], Part],
        batch: Callable[[int, int], tuple[torch.Tensor, torch.Tensor]],
        loss: Callable[[torch.Tensor, torch.Tensor], torch.Tensor],
    ) -> None:
        self._batch, self._loss = batch, loss
        if missing := peer.check_recipe().missing:  # the first trainer gives the whole recipe, one part at a time
            peer.check_recipe(*(recipe.describe(build(stage), stage) for stage in missing))
        self._replica = Replica(peer, build)
        self._replica.catch_up()

    @property
    def part(self) -> Part:
        """The part that this peer now trains. After a step, its gradients are the stage's average."""
        return self._replica.part

    @property
    def steps(self) -> int:
        """The swarm's steps so far, which the part contains."""
        return self._replica.current().step

    def step(self) -> Work:
        """Works on the next step's microbatches, and updates the part with the mean gradient of all its stage's.

        A move takes effect here, and not after the step before: that may have been the last, and the new stage's peers
        gone. If catching up passes the step that was next, there is no work, so that the caller can count again.
        """
        replica, done = self._replica, self.steps
        replica.verify()
        replica.catch_up()
        state = replica.current()
        work = Work(state.stage, done + 1)
        if state.step != done:
            return work
        kept: dict[int, tuple[torch.Tensor, torch.Tensor]] = {}

        def do(event: str, task: Json, data: bytearray) -> bytes:
            for lost in task.get("forget", []):
                kept.pop(lost, None)
            microbatch, last = task["microbatch"], task["stage"] == task["stages"] - 1
            if event == "forward":
                _, y = kept[microbatch] = self._forward(work, microbatch, data, last)
                return b"" if last else _encode(y)
            return self._backward(work, microbatch, data, *kept.pop(microbatch))

        self.part.optimizer.zero_grad()
        try:
            finished = replica.call("pipeline", do, step=work.step)["tally"]["finished"]
        except (Stale, Unavailable) as error:
            replica.tolerate(error)
            replica.catch_up()
            return work
        for parameter in self.part.parameters().values():
            if parameter.grad is not None:
                parameter.grad.div_(max(1, finished))
        work.receipt = replica.step(finished, sum(work.losses) / len(work.losses) if work.losses else None)
        return work

    def _forward(self, work: Work, microbatch: int, data: bytearray, last: bool) -> tuple[torch.Tensor, torch.Tensor]:
        device, first = next(self.part.module.parameters()).device, work.stage == 0
        if first or last:
            inputs, labels = self._batch(work.step, microbatch)
        x = inputs.to(device) if first else _decode(data).to(device).requires_grad_()
        y = self.part.module(x if first else x.clone())  # a module may work in place, which a leaf forbids
        return x, self._loss(y, labels.to(device)) if last else y

    def _backward(self, work: Work, microbatch: int, data: bytearray, x: torch.Tensor, y: torch.Tensor) -> bytes:
        if data:
            y.backward(_decode(data).to(y.device))
        else:
            y.backward()
            work.losses.append(y.item())
        work.microbatches.append(microbatch)
        return b"" if work.stage == 0 else _encode(torch.zeros_like(x) if x.grad is None else x.grad)


def _encode(tensor: torch.Tensor) -> bytes:
    header = " ".join([str(tensor.dtype).removeprefix("torch."), *map(str, tensor.shape)])
    return header.ljust(HEADER_BYTES).encode() + raw_bytes(tensor)


def _decode(data: bytearray) -> torch.Tensor:
    kind, *shape = data[:HEADER_BYTES].decode().split()
    return torch.frombuffer(data, dtype=TYPES[kind], offset=HEADER_BYTES).view([int(length) for length in shape])
