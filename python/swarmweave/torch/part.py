"""A module with its optimizer: what is averaged, stepped, saved and loaded together."""

import hashlib
from dataclasses import InitVar, dataclass
from typing import IO

import torch

from . import checkpoint
from .checkpoint import raw_bytes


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
        modules = [self.module] if model is None else [self.module, model]
        names = {id(p): name for module in modules for name, p in module.named_parameters()}
        self._names = {id(p): names[id(p)] for p in self.module.parameters()}

    def weights(self) -> dict[str, torch.Tensor]:
        """Names all the parameters, frozen ones too. The optimizer's come first, in its order."""
        optimized = [p for group in self.optimizer.param_groups for p in group["params"]]
        every = {id(p): p for p in [*optimized, *self.module.parameters()]}
        return {self._names.get(key, f"parameter {i}"): p for i, (key, p) in enumerate(every.items())}

    def parameters(self) -> dict[str, torch.Tensor]:
        """Names the parameters that are trained."""
        optimized = {id(p) for group in self.optimizer.param_groups for p in group["params"]}
        return {name: p for name, p in self.weights().items() if p.requires_grad and id(p) in optimized}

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
        checkpoint.save(file, self.weights(), self.optimizer, self.scheduler)

    def load(self, path: str) -> None:
        checkpoint.load(path, self.weights(), self.optimizer, self.scheduler)
