"""One peer's forward and backward passes in one step. It knows nothing of the swarm."""

import contextlib
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch

from ..messages import Json, Receipt
from . import activations
from .activations import LOSS, Activation, Codec, Tensors
from .part import Ends


class Loss(NamedTuple):
    """A microbatch's mean loss, and the weight with which it counts, such as its number of tokens."""

    mean: float
    weight: float


@dataclass
class Work:
    """What one peer did in one step. `receipt` is None if the work did not count.

    Only the last stage has `losses`, of the `microbatches` that it trained on, and those of the `held_out` ones.
    """

    stage: int
    step: int
    microbatches: list[int] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    held_out: list[Loss] = field(default_factory=list)
    receipt: Receipt | None = None


def mean_loss(losses: list[Loss]) -> float | None:
    """The loss that one process would have had on all these microbatches together."""
    weight = sum(loss.weight for loss in losses)
    return sum(loss.mean * loss.weight for loss in losses) / weight if weight else None


@dataclass(frozen=True)
class Job:
    """What the stages compute. `Stage` explains each field."""

    batch: Callable[[int, int], tuple[Activation, torch.Tensor]]
    loss: Callable[[Any, torch.Tensor], torch.Tensor | tuple[torch.Tensor, float]]
    held_out: Callable[[int, int], bool] | None
    codec: Codec
    most_graphs: int


@dataclass
class _Pass:
    """A microbatch between its two passes. One without `outputs` is computed again, from the same random numbers."""

    inputs: Tensors
    outputs: Tensors | None = None
    seed: int | None = None


class Passes:
    """Answers a step's tasks, and sums the gradients in the module, each times its microbatch's weight."""

    def __init__(self, job: Job, module: torch.nn.Module, work: Work) -> None:
        self._job, self._module, self._work = job, module, work
        self._device = next(module.parameters()).device
        self._kept: dict[int, _Pass] = {}
        self.weight = 0.0

    def do(self, event: str, task: Json, data: bytearray) -> bytes:
        for lost in task.get("forget", []):
            self._kept.pop(lost, None)
        microbatch, last = task["microbatch"], task["stage"] == task["stages"] - 1
        given = activations.decode(data, self._device) if data else {}
        held_out = self._job.held_out and self._job.held_out(self._work.step, microbatch)
        with evaluating(self._module) if held_out else torch.enable_grad():
            if event == "forward":
                answer = self._forward(microbatch, given, last and not task.get("ring"))
            elif event == "backward":
                answer = self._backward(microbatch, given, last)
            else:
                answer = self._end(microbatch, given)
        return activations.encode(answer, self._job.codec) if answer else b""

    def _forward(self, microbatch: int, inputs: Tensors, has_loss: bool) -> Tensors:
        if self._work.stage == 0:
            batch = activations.named(self._job.batch(self._work.step, microbatch)[0])
            inputs = {name: tensor.to(self._device) for name, tensor in batch.items()}
        else:
            _track(inputs)
        graphs = sum(kept.outputs is not None for kept in self._kept.values())
        kept = self._kept[microbatch] = _Pass(inputs)
        if has_loss:  # its backward pass comes next
            kept.outputs = self._loss(microbatch, _call(self._module, inputs))
            return {}
        if not torch.is_grad_enabled():
            return self._run(kept)
        if graphs < self._job.most_graphs:
            kept.outputs = self._run(kept)
            return kept.outputs
        kept.seed = random.getrandbits(63)
        with torch.no_grad():
            return self._run(kept)

    def _run(self, kept: _Pass) -> Tensors:
        with _seeded(kept.seed, self._device):
            return activations.named(_call(self._module, kept.inputs))

    def _backward(self, microbatch: int, gradients: Tensors, last: bool) -> Tensors:
        kept, work = self._kept.pop(microbatch), self._work
        outputs = kept.outputs or (self._run(kept) if torch.is_grad_enabled() else {})
        answer = self._back(kept.inputs, outputs, gradients)
        if last:
            (work.losses if torch.is_grad_enabled() else work.held_out).append(Loss(*answer[LOSS].tolist()))
        if torch.is_grad_enabled():
            work.microbatches.append(microbatch)
        return answer if work.stage > 0 else {}

    def _end(self, microbatch: int, inputs: Tensors) -> Tensors:
        assert isinstance(self._module, Ends)
        _track(inputs)
        return self._back(inputs, self._loss(microbatch, _call(self._module.end, inputs)), {})

    def _loss(self, microbatch: int, output: Any) -> Tensors:
        loss = self._job.loss(output, self._job.batch(self._work.step, microbatch)[1].to(self._device))
        mean, weight = loss if isinstance(loss, tuple) else (loss, 1.0)
        return {LOSS: torch.stack([mean.float(), torch.tensor(float(weight), device=mean.device)])}

    def _back(self, inputs: Tensors, outputs: Tensors, gradients: Tensors) -> Tensors:
        """Goes back from the outputs' gradients, or from a loss. Returns the inputs' gradients, and the loss."""
        loss = (gradients or outputs)[LOSS].detach()
        weight = loss[1].item()
        if torch.is_grad_enabled():
            gradients = gradients or {LOSS: loss.new_tensor([weight, 0.0])}
            if names := [name for name in gradients if name in outputs and outputs[name].requires_grad]:
                torch.autograd.backward([outputs[name] for name in names], [gradients[name] for name in names])
            # A microbatch visits the first stage of a ring twice, and perhaps not the same peer.
            self.weight += weight / 2 if isinstance(self._module, Ends) else weight
        return {name: x.grad for name, x in inputs.items() if x.grad is not None} | {LOSS: loss}


def _track(inputs: Tensors) -> None:
    for tensor in inputs.values():
        tensor.requires_grad_(tensor.is_floating_point())


def _call(function: Callable[[Activation], Any], inputs: Tensors) -> Any:
    """Gives it copies, since a module may work in place."""
    return function(activations.unnamed({name: tensor.clone() for name, tensor in inputs.items()}))


@contextlib.contextmanager
def evaluating(module: torch.nn.Module) -> Iterator[None]:
    """Computes without dropout and without gradients, and leaves each submodule in the mode that it had."""
    training = [submodule for submodule in module.modules() if submodule.training]
    try:
        with torch.no_grad():
            module.eval()
            yield
    finally:
        for submodule in training:
            submodule.training = True


@contextlib.contextmanager
def _seeded(seed: int | None, device: torch.device) -> Iterator[None]:
    devices = [] if device.type == "cpu" else [device]
    with torch.random.fork_rng(devices, enabled=seed is not None, device_type=device.type):
        if seed is not None:
            torch.manual_seed(seed)
        yield
