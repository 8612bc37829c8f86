"""What the race trains: a Llama of 13M parameters, on the source of Python's standard library, byte by byte."""

import functools
import random
import sysconfig
from pathlib import Path

import torch
import transformers

from swarmweave.torch import causal_lm

STAGES, WIDTH, CONTEXT = 4, 384, 128
HELD_OUT_SEQUENCES, WARM_UP_STEPS = 96, 20


@functools.cache
def _windows() -> torch.Tensor:
    """In a fixed random order. The first are held out."""
    text = b"".join(path.read_bytes() for path in sorted(Path(sysconfig.get_path("stdlib")).glob("*.py")))
    windows = torch.frombuffer(bytearray(text), dtype=torch.uint8).unfold(0, CONTEXT, CONTEXT)
    return windows[torch.randperm(len(windows), generator=torch.Generator().manual_seed(0))]


def model(seed: int) -> torch.nn.Module:
    torch.manual_seed(seed)
    shape = {"hidden_size": WIDTH, "intermediate_size": 896, "num_attention_heads": 6, "num_hidden_layers": 8}
    made: torch.nn.Module = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=256, **shape))
    return made


def optimizer(module: torch.nn.Module, rate: float) -> tuple[torch.optim.AdamW, torch.optim.lr_scheduler.LinearLR]:
    """The rate never decays, so that any point of a run is also the end of a shorter one."""
    adamw = torch.optim.AdamW(module.parameters(), lr=rate, betas=(0.9, 0.95), fused=True)
    return adamw, torch.optim.lr_scheduler.LinearLR(adamw, 1 / WARM_UP_STEPS, total_iters=WARM_UP_STEPS - 1)


def batch(seed: int, sequences: int, step: int, microbatch: int) -> tuple[dict[str, torch.Tensor], torch.Tensor]:
    drawn = random.Random(f"{seed} {step} {microbatch}").sample(range(HELD_OUT_SEQUENCES, len(_windows())), sequences)
    ids = _windows()[drawn].long()
    return {"input_ids": ids}, ids


@torch.no_grad()
def held_out_loss(whole: torch.nn.Module) -> float:
    ids = _windows()[:HELD_OUT_SEQUENCES].long()
    return float(causal_lm.loss(whole({"input_ids": ids}), ids)[0])
