"""Trains a transformer of 10M parameters as the 64 peers of five-gigabytes-64 would, and prints its validation loss.

See README.md.
"""

import argparse
import ctypes
import json
import math
import time
from pathlib import Path
from typing import NamedTuple

import numpy
import torch
from model import CONTEXT, Gradient, Transformer
from torch import Tensor


class Peer(NamedTuple):
    up_mbit: int
    sequences: int  # in each step, in proportion to the scenario's weights
    bits: float  # what `swarmweave plan` gives it


PEERS = [
    *[Peer(10, 1, 1)] * 10,
    *[Peer(20, 4, 2.19)] * 19,
    *[Peer(50, 2, 4)] * 13,
    *[Peer(100, 2, 4)] * 9,
    *[Peer(400, 8, 6)] * 8,
    *[Peer(500, 8, 6)] * 5,
]
RESULT_BITS = 4
FAST_MBIT = 100
VALIDATION_WINDOWS = 4096


class Exact:
    def __init__(self, peers: list[Peer]) -> None:
        self.tokens = CONTEXT * sum(peer.sequences for peer in peers)
        self.step = 0

    def __call__(self, weight: Tensor, gradient: Gradient) -> Tensor:
        result = torch.empty_like(weight)
        gradient(slice(None), result)
        return result.div_(self.tokens)


class Coded:
    def __init__(self, peers: list[Peer], model: Transformer, library: Path, seed: int) -> None:
        self.library, self.step = ctypes.CDLL(str(library.resolve())), 0
        self.tokens = [CONTEXT * peer.sequences for peer in peers]
        self.weights = torch.tensor(self.tokens, dtype=torch.float64)
        self.bits = torch.tensor([peer.bits for peer in peers] + [RESULT_BITS], dtype=torch.float64)
        self.names = torch.arange(len(peers) + 1) + (seed << 32)
        self.first, values = {}, 0
        for weight in model.parameters():  # all are whole blocks
            self.first[weight], values = values, values + weight.numel()
        self.buffer = torch.empty(len(peers) * max(weight.numel() for weight in model.parameters()))

    def __call__(self, weight: Tensor, gradient: Gradient) -> Tensor:
        inputs = self.buffer[: len(self.tokens) * weight.numel()].view(-1, *weight.shape)
        start = 0
        for peer, tokens in enumerate(self.tokens):
            gradient(slice(start, start + tokens), inputs[peer])
            inputs[peer].div_(tokens)
            start += tokens
        result = torch.empty_like(weight)
        arguments = (result, inputs, len(inputs), weight.numel(), self.first[weight])
        arguments += (self.bits, self.weights, self.step, self.names)
        self.library.Average(*(ctypes.c_uint64(x.data_ptr() if isinstance(x, Tensor) else x) for x in arguments))
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("way", choices=["exact", "fast-only", "planned"])
    parser.add_argument("--tokens", type=Path, required=True, help="from tokenize_text.py")
    parser.add_argument("--library", type=Path, default=Path("coder.so"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, required=True, help="the peak learning rate")
    parser.add_argument("--steps", type=int, default=1500)
    options = parser.parse_args()

    windows = torch.from_numpy(numpy.load(options.tokens).astype(numpy.int64)).unfold(0, CONTEXT + 1, CONTEXT)
    windows = windows[torch.randperm(len(windows), generator=torch.manual_seed(0))]
    validation, training = windows[:VALIDATION_WINDOWS], windows[VALIDATION_WINDOWS:]

    # A seed fixes the first weights and every peer's text, whatever the way of averaging.
    torch.manual_seed(options.seed)
    model = Transformer()
    owners = [peer for peer in PEERS for _ in range(peer.sequences)]
    needed = options.steps * len(owners)
    order = torch.cat([torch.randperm(len(training)) for _ in range(math.ceil(needed / len(training)))])
    batches = order[:needed].view(options.steps, -1)

    if options.way == "planned":
        average = Coded(PEERS, model, options.library, options.seed)
    else:
        least_mbit = FAST_MBIT if options.way == "fast-only" else 0
        batches = batches[:, [peer.up_mbit >= least_mbit for peer in owners]]
        average = Exact([peer for peer in PEERS if peer.up_mbit >= least_mbit])

    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.95), weight_decay=0.1, fused=True)
    started = time.monotonic()
    for step, batch in enumerate(batches, 1):
        average.step = step
        optimizer.zero_grad()
        model(training[batch], average).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.param_groups[0]["lr"] = options.rate * min(step / 100, 1 - (step - 1) / options.steps)
        optimizer.step()
        if step % 100 == 0 or step == options.steps:
            with torch.no_grad():
                loss = sum(model(part, average).item() for part in validation.split(128)) / validation[:, 1:].numel()
            run = {"way": options.way, "seed": options.seed, "rate": options.rate}
            seconds = round(time.monotonic() - started)
            print(json.dumps(run | {"step": step, "loss": round(loss, 4), "seconds": seconds}), flush=True)


if __name__ == "__main__":
    main()
