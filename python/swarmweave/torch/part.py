"""A module with its optimizer: what is averaged, stepped, saved and loaded together."""

import hashlib
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

import torch


@dataclass
class Part:
    """What one peer trains: a module, its optimizer, and any scheduler, which is then stepped with the optimizer."""

    module: torch.nn.Module
    optimizer: torch.optim.Optimizer
    scheduler: torch.optim.lr_scheduler.LRScheduler | None = None

    def parameters(self) -> dict[str, torch.Tensor]:
        names = {id(parameter): name for name, parameter in self.module.named_parameters()}
        trained = [p for group in self.optimizer.param_groups for p in group["params"] if p.requires_grad]
        return {names.get(id(p), f"parameter {i}"): p for i, p in enumerate(trained)}

    def gradients(self) -> dict[str, torch.Tensor]:
        """A parameter that this peer did not use gets zeros, since another may have used it."""
        gradients = {}
        for name, parameter in self.parameters().items():
            if parameter.grad is None:
                parameter.grad = torch.zeros_like(parameter)
            gradients[name] = parameter.grad
        return gradients

    def learning_rates(self) -> list[float]:
        return [float(group.get("lr", 0)) for group in self.optimizer.param_groups]

    def digest(self) -> str:
        """Hashes the trained weights. Replicas that agree on it are byte-identical."""
        digest = hashlib.sha256()
        for parameter in self.parameters().values():
            digest.update(raw_bytes(parameter))
        return digest.hexdigest()[:32]

    def save(self, file: IO[bytes]) -> None:
        scheduler = self.scheduler.state_dict() if self.scheduler else None
        torch.save(_canonical([list(self.parameters().values()), self.optimizer.state_dict(), scheduler]), file)

    def load(self, path: str) -> None:
        with Path(path).open("rb") as file:
            weights, optimizer, scheduler = torch.load(file, weights_only=True)  # a stranger's file must run no code
        for parameter, weight in zip(self.parameters().values(), weights, strict=True):
            parameter.detach().copy_(weight)
        self.optimizer.load_state_dict(optimizer)
        if self.scheduler:
            self.scheduler.load_state_dict(scheduler)


def raw_bytes(tensor: torch.Tensor) -> memoryview:
    return tensor.detach().cpu().contiguous().reshape(-1).view(torch.uint8).numpy().data


def _canonical(value: Any) -> Any:
    """Makes equal states save as equal bytes, whatever their device and whichever objects they share."""
    match value:
        case torch.Tensor():
            return value.detach().cpu()
        case str():
            return sys.intern(value)
        case dict():
            return type(value)({_canonical(key): _canonical(item) for key, item in value.items()})
        case list() | tuple():
            return type(value)([_canonical(item) for item in value])
    return value
