"""How long do two replicas that round differently still agree on a checkpoint?

    go build -o bin/compare ./scripts/agreement && PYTHONPATH=examples python scripts/agreement/run.py bin/compare cuda

One trains the examples' model on a CPU. The other applies the same gradients on the given device, fused if it can be.
"""

import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import torch

import language_model
from swarmweave.torch import Part

STEPS = (4, 16, 64, 256, 1000)
Make = Callable[[list[torch.nn.Parameter], bool], torch.optim.Optimizer]
KINDS: dict[str, tuple[torch.dtype, Make]] = {
    "AdamW": (torch.float32, lambda weights, fused: torch.optim.AdamW(weights, 3e-3, fused=fused)),
    "SGD": (torch.float32, lambda weights, fused: torch.optim.SGD(weights, 0.1, 0.9, fused=fused)),
    "Adafactor": (torch.float32, lambda weights, _: torch.optim.Adafactor(weights)),
    "Muon": (torch.float32, lambda weights, _: torch.optim.Muon([w for w in weights if w.dim() == 2], 0.01)),
    "AdamW in bfloat16": (torch.bfloat16, lambda weights, fused: torch.optim.AdamW(weights, 3e-3, fused=fused)),
}


def replica(kind: str, device: str, *, fused: bool) -> Part:
    dtype, make = KINDS[kind]
    model = language_model.build().to(device, dtype)
    optimizer = make(list(model.parameters()), fused)
    return Part(model, optimizer, torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEPS[-1] + 100))


def verdict(compare: str, own: Part, theirs: Part) -> str:
    with tempfile.TemporaryDirectory() as folder:
        paths = [Path(folder, name) for name in ("own", "theirs")]
        for path, part in zip(paths, (own, theirs), strict=True):
            with path.open("wb") as file:
                file.writelines(part.to_save().pieces())
        return subprocess.run([compare, *paths], capture_output=True, text=True, check=True).stdout.strip()


def main(compare: str, device: str) -> None:
    for kind in KINDS:
        first, second = replica(kind, "cpu", fused=False), replica(kind, device, fused=True)
        for step in range(1, STEPS[-1] + 1):
            inputs, labels = language_model.batch(4, step)
            first.module.zero_grad()
            language_model.loss(first.module(inputs).float(), labels).backward()
            for ours, theirs in zip(first.module.parameters(), second.module.parameters(), strict=True):
                theirs.grad = None if ours.grad is None else ours.grad.to(device, copy=True)
            for part in first, second:
                part.update(to_save=step in STEPS)
            if step in STEPS:
                print(f"{kind}, {step} steps: {verdict(compare, first, second)}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
