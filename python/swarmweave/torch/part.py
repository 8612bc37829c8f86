"""A module with its optimizer: what is averaged, stepped, saved and loaded together."""

import contextlib
import hashlib
from collections.abc import Callable, Iterator
from dataclasses import InitVar, dataclass
from typing import IO, Any

import torch
from torch.overrides import TorchFunctionMode

from ..errors import Error
from . import checkpoint
from .checkpoint import raw_bytes


class Ends(torch.nn.Module):
    """The first stage of a model whose end shares weights with its start. A weight can be in only one stage.

    `forward` is the start. The last stage's output then comes back to `end`, and what that returns goes to the loss.
    """

    def end(self, activation: Any) -> Any:
        raise NotImplementedError


@dataclass
class Part:
    """What one peer trains: a module, its optimizer, and any scheduler, which is then stepped with the optimizer.

    If the module is one stage of a `model`, pass that too: its tensors then have the model's names, in an export too.
    """

    module: torch.nn.Module
    optimizer: torch.optim.Optimizer
    scheduler: torch.optim.lr_scheduler.LRScheduler | None = None
    model: InitVar[torch.nn.Module | None] = None  # it is not kept, so the other stages' memory can be freed

    def __post_init__(self, model: torch.nn.Module | None) -> None:
        if model is not None:
            _refuse_ties(self.module, model)
        in_model = {} if model is None else {id(tensor): name for name, tensor in _tensors(model)}
        self._names = {name: in_model.get(id(tensor), name) for name, tensor in _tensors(self.module)}
        modules = [*([] if model is None else model.modules()), *self.module.modules()]
        self.config: Any = next((module.config for module in modules if hasattr(module, "config")), None)
        # The coarsest type in which the run's first update computed. It is saved, so that every replica has the same.
        self.arithmetic: str | None = None
        self.max_grad_norm: float | None = None
        self.settings: dict[str, object] = {}  # whatever else the recipe is to hold
        self.guesser: torch.optim.Optimizer | None = None  # looks ahead in a copy's place, with overlap
        self.figures: list[float] = []  # numbers that are averaged along with the gradients

    def weights(self) -> dict[str, torch.Tensor]:
        """Names all parameters, frozen ones too, and persistent buffers. The optimizer's come first, in its order."""
        own = {id(tensor): (self._names.get(name, name), tensor) for name, tensor in _tensors(self.module)}
        optimized = [p for group in self.optimizer.param_groups for p in group["params"]]
        return dict([*(own.pop(id(p), (f"parameter {i}", p)) for i, p in enumerate(optimized)), *own.values()])

    def parameters(self) -> dict[str, torch.Tensor]:
        """Names the parameters that are trained."""
        optimized = {id(p) for group in self.optimizer.param_groups for p in group["params"]}
        return {name: p for name, p in self.weights().items() if p.requires_grad and id(p) in optimized}

    def frozen(self) -> list[torch.Tensor]:
        """The weights that nothing may change: all that are neither trained nor running statistics."""
        optimized = {id(p) for group in self.optimizer.param_groups for p in group["params"] if p.requires_grad}
        return [w for w in self.weights().values() if id(w) not in optimized and not _is_statistic(w)]

    def statistics(self) -> list[torch.Tensor]:
        """The buffers that each peer moves with its own samples, such as batch norm's."""
        return [tensor for _, tensor in _tensors(self.module) if _is_statistic(tensor)]

    def clip(self, norm: float | None = None) -> None:
        """In a pipeline, `norm` is that of all the stages' gradients together."""
        if self.max_grad_norm and norm is not None:
            for parameter in self.parameters().values():
                if parameter.grad is not None:
                    parameter.grad.mul_(min(1, self.max_grad_norm / (norm + 1e-6)))  # as clip_grad_norm_ does
        elif self.max_grad_norm:
            torch.nn.utils.clip_grad_norm_(self.parameters().values(), self.max_grad_norm)

    def update(self, learning_rate_factor: float = 1.0, norm: float | None = None) -> None:
        """Clips the gradients, and steps with them."""
        self.clip(norm)
        with rates_times(self.optimizer, learning_rate_factor):
            if self.arithmetic:
                self.optimizer.step()
            else:
                with _Types() as types:
                    self.optimizer.step()
                self.arithmetic = str(types.coarsest).removeprefix("torch.")
        if self.scheduler:
            self.scheduler.step()

    def gradients(self) -> dict[str, torch.Tensor]:
        """A parameter that this peer did not use gets zeros, since another may have used it."""
        gradients = {}
        for name, parameter in self.parameters().items():
            if parameter.grad is None:
                parameter.grad = torch.zeros_like(parameter)
            gradients[name] = parameter.grad
        return gradients

    def digest(self) -> str:
        """Hashes the trained weights. Replicas that agree on it are byte-identical."""
        digest = hashlib.sha256()
        for parameter in self.parameters().values():
            digest.update(raw_bytes(parameter))
        return digest.hexdigest()[:32]

    def save(self, file: IO[bytes]) -> None:
        self.begin_save(file)()

    def begin_save(self, file: IO[bytes]) -> Callable[[], None]:
        """Writes the weights, and returns a function that writes the optimizer's state."""
        return checkpoint.begin_save(file, self.weights(), self.optimizer, self.scheduler, self.arithmetic)

    def load(self, path: str) -> None:
        self.arithmetic = checkpoint.load(path, self.weights(), self.optimizer, self.scheduler)


@contextlib.contextmanager
def rates_times(optimizer: torch.optim.Optimizer, factor: float) -> Iterator[None]:
    """Scales the learning rates for one update. The scheduler and the saved state never see it."""
    rates = [(group, group["lr"]) for group in optimizer.param_groups if factor != 1 and group.get("lr")]
    for group, rate in rates:
        group["lr"] = rate * factor
    try:
        yield
    finally:
        for group, rate in rates:
            group["lr"] = rate


class _Types(TorchFunctionMode):
    """Notes the coarsest floating-point type of any result. Muon, for one, stores float32 but computes in bfloat16."""

    coarsest = torch.float32

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if isinstance(result, torch.Tensor) and result.is_floating_point():
            self.coarsest = max(self.coarsest, result.dtype, key=lambda dtype: torch.finfo(dtype).eps)
        return result


def _tensors(module: torch.nn.Module) -> list[tuple[str, torch.Tensor]]:
    """Lists the tensors of a module's `state_dict`, each under its first name."""
    found: dict[int, tuple[str, torch.Tensor]] = {}
    for prefix, owner in module.named_modules():
        for name, tensor in (owner._parameters | owner._buffers).items():
            if tensor is not None and name not in owner._non_persistent_buffers_set:
                found.setdefault(id(tensor), (f"{prefix}.{name}" if prefix else name, tensor))
    return list(found.values())


def _refuse_ties(stage: torch.nn.Module, model: torch.nn.Module) -> None:
    """Two stages would each have a copy of a weight that they share, and train it apart."""
    own, owners = {id(parameter) for parameter in stage.parameters()}, set(stage.modules())
    holders: dict[int, list[tuple[str, torch.nn.Module]]] = {}
    for prefix, module in model.named_modules():
        for name, parameter in module.named_parameters(prefix, recurse=False):
            if id(parameter) in own:
                holders.setdefault(id(parameter), []).append((name, module))
    for tied in holders.values():
        if len(tied) > 1 and any(module not in owners for _, module in tied):
            raise Error(
                f"{' and '.join(name for name, _ in tied)} are one weight, but not in one stage: "
                "give the first stage both, with swarmweave.torch.Ends, or use swarmweave.torch.causal_lm.cut"
            )


def _is_statistic(tensor: torch.Tensor) -> bool:
    """A buffer of more dimensions is a mask, a table or a quantised weight, which must be the same everywhere."""
    return tensor.dim() <= 1 and not isinstance(tensor, torch.nn.Parameter)
