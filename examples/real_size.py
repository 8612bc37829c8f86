"""What does the client add to a step of a large model, beside what the machine's memory and bus allow?

    python examples/real_size.py 369 cpu
    python examples/real_size.py 1350 cuda
    python examples/real_size.py llama cuda --gpu-gb 24

The number is millions of parameters. One trainer on loopback steps with fused AdamW and made-up gradients. Linux only.
`llama` trains the whole 1.3B model instead.
"""

import argparse
import collections
import functools
import statistics
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch

import real_llama
import swarmweave
from swarmweave import vectors
from swarmweave.torch import Optimizer, Part
from swarmweave.torch.replica import Replica
from swarmweave.torch.saver import Saver

spent: dict[str, float] = collections.defaultdict(float)


def now() -> float:
    if torch.cuda.is_initialized():
        torch.cuda.synchronize()
    return time.perf_counter()


def best_time(call: Callable[[], object]) -> float:
    times = []
    for _ in range(3):
        began = now()
        call()
        times.append(now() - began)
    return min(times)


def watch(owner: type, method: str, label: str) -> None:
    real = getattr(owner, method)

    @functools.wraps(real)
    def timed(*args: Any, **kwargs: Any) -> Any:
        began = now()
        try:
            return real(*args, **kwargs)
        finally:
            spent[label] += now() - began

    setattr(owner, method, timed)


def copy_time(values: int, device: str) -> float:
    """The roofline: one copy of the vector from the device to the host."""
    source = torch.ones(min(values, 1 << 27), device=device)
    host = torch.empty(len(source), pin_memory=source.is_cuda)
    return best_time(lambda: host.copy_(source)) * values / len(source)


def count_waits(step: Callable[[], object]) -> dict[str, int]:
    """Counts the calls that wait for the GPU, by the file that makes them."""
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        torch.cuda.set_sync_debug_mode("warn")
        step()
        torch.cuda.set_sync_debug_mode("default")
    return dict(collections.Counter(Path(w.filename).name for w in caught if "called a synchroniz" in str(w.message)))


def made_up(millions: float, device: str) -> torch.nn.Module:
    width = 2048 if millions >= 50 else 256
    count = max(1, round(millions * 1e6 / width**2))
    return torch.nn.ParameterList(torch.randn(width, width, device=device) for _ in range(count))


def main(size: str, device: str, gpu_gb: float | None, count: int) -> None:
    real_llama.limit_gpu(gpu_gb)
    model = real_llama.build(24, 32_000, device) if size == "llama" else made_up(float(size), device)
    values = sum(weight.numel() for weight in model.parameters())
    print(f"{values:,} parameters; one copy of the vector: {copy_time(values, device):.3f} s")
    watch(Optimizer, "step", "step()")
    watch(Replica, "call", "the round")
    watch(Part, "update", "the update, made twice")
    watch(vectors.Input, "fill", "the gradient's copy")
    watch(swarmweave.Peer, "unpack", "the result's copy")
    watch(swarmweave.Peer, "confirm", "the result's sum")
    watch(Saver, "shelter", "the copy for a save")
    with swarmweave.LocalSwarm(deadline="5m") as swarm:
        peer = swarm.add_peer("ada", up_limit_mbit=10_000, down_limit_mbit=10_000)
        peaks = real_llama.Peaks(peer)
        optimizer, steps = Optimizer(peer, model, torch.optim.AdamW(model.parameters(), 3e-5, fused=True)), []

        def step() -> None:
            if size == "llama":
                optimizer.zero_grad()
                print(f"loss: {real_llama.go_back(model):.3f}")
            else:
                for gradient in optimizer.part.gradients().values():
                    gradient.normal_(std=1e-4)
            spent.clear()
            assert optimizer.step(loss=1.0)
            steps.append(spent | {"seals, sketches and the rest": 2 * spent["step()"] - sum(spent.values())})

        for _ in range(count):
            step()
        for label in steps[-1]:
            print(f"{label}: {statistics.median(parts.get(label, 0) for parts in steps[1:]):.3f} s")
        assert peer.daemon
        if device == "cuda":
            print(f"the GPU's peak: {torch.cuda.max_memory_reserved() / 1e9:.1f} GB; waits: {count_waits(step)}")
        peer.finish_save()
        print(peaks)
        peer.daemon.kill()  # a goodbye would make a checkpoint


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("size")
    parser.add_argument("device")
    parser.add_argument("--gpu-gb", type=float, help="what the trainer may take of the GPU")
    parser.add_argument("--steps", type=int, default=5, dest="count")
    main(**vars(parser.parse_args()))
