"""What the benchmarks at real size share: the 1.3B model, and readings of memory. Linux only.

Run by itself, it measures how far a GPU's updates drift from a CPU's.
"""

import contextlib
import copy
import re
import threading
import time
from pathlib import Path
from typing import Any

import torch

import swarmweave
from swarmweave.torch import Part, arithmetic, sketch

TOKENS = WIDTH = 2048


def build(layers: int, vocabulary: int, device: str) -> Any:
    import transformers  # which takes seconds

    shape = {"hidden_size": WIDTH, "intermediate_size": 5504, "num_attention_heads": 16}
    with torch.device(device):
        return transformers.LlamaForCausalLM(
            transformers.LlamaConfig(vocab_size=vocabulary, num_hidden_layers=layers, **shape)
        )


def go_back(model: Any) -> float:
    """Takes one sequence through the whole model and back, in the least memory. Returns its loss."""
    tokens = torch.arange(TOKENS, device=model.device)[None] % 100
    model.gradient_checkpointing_enable()
    with torch.autocast(model.device.type, torch.bfloat16, cache_enabled=False):
        loss = model(input_ids=tokens, labels=tokens, use_cache=False).loss
    loss.backward()
    return float(loss.item())


def limit_gpu(gigabytes: float | None) -> None:
    if gigabytes:
        torch.cuda.set_per_process_memory_fraction(gigabytes * 1e9 / torch.cuda.mem_get_info()[1])


class Peaks:
    """Watches the host's memory that this trainer and its peer cannot do without, which leaves out cached files."""

    def __init__(self, peer: swarmweave.Peer) -> None:
        self._peer, self._peak = peer.client.call("status")["status"]["pid"], [0.0] * 3
        threading.Thread(target=self._watch, daemon=True).start()

    def __str__(self) -> str:
        own, files, peer = self._peak
        return f"The host's peak: {own:.2f} GB in the trainer, {files:.2f} in its memory files, {peer:.2f} in the peer."

    def _watch(self) -> None:
        while True:
            with contextlib.suppress(OSError):  # a file was closed meanwhile
                files = [fd.stat() for fd in Path("/proc/self/fd").iterdir() if _is_memory(fd)]
                in_files = sum({file.st_ino: file.st_blocks * 512e-9 for file in files}.values())
                self._peak = max(self._peak, [_anonymous_gb("self"), in_files, _anonymous_gb(self._peer)], key=sum)
            time.sleep(0.2)


def _is_memory(descriptor: Path) -> bool:
    return descriptor.exists() and "memfd:" in str(descriptor.readlink())


def _anonymous_gb(pid: object) -> float:
    return sum(map(int, re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()))) * 1024e-9


def measure_drift() -> None:
    """Steps with the same gradients, of rows that differ a thousandfold in size."""
    first, scales = torch.nn.Linear(1024, 1024, bias=False), torch.logspace(-6, -3, 1024)[:, None]
    ways = {"CPU": ("cpu", False), "GPU": ("cuda", None), "GPU, fused": ("cuda", True)}
    parts = {}
    for name, (device, fused) in ways.items():
        module = copy.deepcopy(first).to(device)
        parts[name] = Part(module, torch.optim.AdamW(module.parameters(), 3e-4, fused=fused))
    for step in range(1, 1025):
        gradient = torch.randn_like(first.weight) * scales
        for part in parts.values():
            part.gradients()["weight"].copy_(gradient)
            part.update()
        for name in list(parts)[1:] if step in (1, 16, 256, 1024) else ():
            print(f"step {step}, {name}:", _distances(parts[name], parts["CPU"]))


def _distances(part: Part, reference: Part) -> dict[str, str]:
    found, distances = sketch.kinds(part), {}
    for kind, tensors in sketch.kinds(reference).items():
        distance = arithmetic.norm(a.cpu() - b for a, b in zip(found[kind], tensors, strict=True))
        distances[kind] = f"{distance / arithmetic.norm(tensors):.1e}"
    return distances


if __name__ == "__main__":
    measure_drift()
