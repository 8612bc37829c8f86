"""What does the client add to a step of a large model, beside what the machine's memory and bus allow?

    python scripts/real_size.py 369 cpu
    python scripts/real_size.py 1350 cuda

The number is millions of parameters. One trainer on loopback steps with fused AdamW and made-up gradients. Linux only.
"""

import collections
import functools
import re
import statistics
import sys
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch

import swarmweave
from swarmweave import vectors
from swarmweave.torch import Optimizer, Part
from swarmweave.torch.replica import Replica
from swarmweave.torch.saver import Saver

STEPS = 5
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


def gigabytes(pid: object, field: str) -> float:
    return sum(map(int, re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()))) * 1024 / 1e9


def count_waits(step: Callable[[], object]) -> dict[str, int]:
    """Counts the calls that wait for the GPU, by the file that makes them."""
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        torch.cuda.set_sync_debug_mode("warn")
        step()
        torch.cuda.set_sync_debug_mode("default")
    return dict(collections.Counter(Path(w.filename).name for w in caught if "called a synchroniz" in str(w.message)))


def main(millions: float, device: str) -> None:
    width = 2048 if millions >= 50 else 256
    count = max(1, round(millions * 1e6 / width**2))
    model = torch.nn.ParameterList(torch.randn(width, width, device=device) for _ in range(count))
    print(f"{count * width**2:,} parameters; one copy of the vector: {copy_time(count * width**2, device):.3f} s")
    watch(Optimizer, "step", "step()")
    watch(Replica, "call", "the round")
    watch(Part, "update", "the update, made twice")
    watch(vectors.Input, "fill", "the gradient's copy")
    watch(swarmweave.Peer, "unpack", "the result's two copies")
    watch(Saver, "start", "the copy for a save")
    with swarmweave.LocalSwarm(deadline="5m") as swarm:
        peer = swarm.add_peer("ada", up_limit_mbit=10_000, down_limit_mbit=10_000)
        optimizer, steps = Optimizer(peer, model, torch.optim.AdamW(model.parameters(), fused=True)), []

        def step() -> None:
            for gradient in optimizer.part.gradients().values():
                gradient.normal_(std=1e-4)
            spent.clear()
            assert optimizer.step()
            steps.append(spent | {"seals, sketches and the rest": 2 * spent["step()"] - sum(spent.values())})

        for _ in range(STEPS):
            step()
        for label in steps[-1]:
            print(f"{label}: {statistics.median(parts.get(label, 0) for parts in steps[1:]):.3f} s")
        assert peer.daemon
        files = {fd.stat().st_ino: fd.stat().st_size for fd in Path("/proc/self/fd").iterdir() if is_memory(fd)}
        print(f"memory files: {sum(files.values()) / 1e9:.1f} GB long")
        print(f"the peer's memory: {gigabytes(peer.daemon.process.pid, 'RssAnon'):.2f} GB")
        if device == "cuda":
            print(f"the GPU's peak: {torch.cuda.max_memory_allocated() / 1e9:.1f} GB; waits: {count_waits(step)}")
        peer.finish_save()
        peer.daemon.kill()  # a goodbye would make a checkpoint


def is_memory(descriptor: Path) -> bool:
    return descriptor.exists() and "memfd:" in str(descriptor.readlink())


if __name__ == "__main__":
    main(float(sys.argv[1]), sys.argv[2])
