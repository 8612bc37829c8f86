"""Races ways of training a Llama to a held-out loss, with all of a swarm's replicas in one process.

    python scripts/experiments/learning/races.py TOKENS results.jsonl --all steps=800 update=muon,rate=0.01 ...

Each argument is one race: see setting.py. TOKENS is a folder with corpus.py's file for each vocabulary, as 2048.npz.
"""

import argparse
import functools
import json
import multiprocessing
import random
import time
from collections.abc import Callable
from concurrent import futures
from pathlib import Path
from typing import TypeVar

import methods
import network
import numpy as np
import texts
import torch
from network import Weights
from setting import WEIGHT_DECAY, Setting

# A coded value's squared error, as a share of its square: docs/coding.md.
CODING_ERROR = {1: 0.655, 2: 0.102, 3: 0.0236, 4: 0.00585}
MOST_TOKENS = 1 << 15 if torch.cuda.is_available() else 1 << 11  # in one pass

Loss = Callable[[Weights, torch.Tensor], torch.Tensor]
Messages = dict[str, methods.Message]
Kind = TypeVar("Kind", bound=Setting)


def gradient_of(weights: Weights, windows: torch.Tensor) -> Weights:
    leaves = {name: weight.detach().requires_grad_() for name, weight in weights.items()}
    for piece in windows.split(MOST_TOKENS // (windows.shape[1] - 1)):
        loss = _compiled_loss() if piece.is_cpu and piece[:, 1:].numel() == MOST_TOKENS else network.loss
        (loss(leaves, piece) * len(piece) / len(windows)).backward()
    return {name: leaf.grad for name, leaf in leaves.items() if leaf.grad is not None}


def coded(values: torch.Tensor, bits: int) -> torch.Tensor:
    """A block of the coding has a scale of its own, as a row has here."""
    if not bits:
        return values
    over = -1 if values.shape[-1] >= 64 else methods.MATRIX
    return values + torch.randn_like(values) * (CODING_ERROR[bits] * values.square().mean(over, keepdim=True)).sqrt()


class Swarm:
    def __init__(self, setting: Setting) -> None:
        self.setting, self.weights = setting, network.first_weights(setting)
        self.methods = {name: methods.method_for(setting, name, weight) for name, weight in self.weights.items()}
        self.guesses, self.deaths = [self.weights] * setting.replicas, random.Random(setting.seed)
        ends = np.r_[0, np.geomspace(1, 3, setting.replicas).cumsum()]
        self.sizes = np.diff((ends / ends[-1] * setting.batch).round()).astype(int).tolist()

    def step(self, windows: torch.Tensor, share: float) -> None:
        setting = self.setting
        sums: Messages = {}
        for replica, own in enumerate(windows.split(self.sizes)):
            if self.deaths.random() < setting.churn:
                for method in self.methods.values():
                    method.forget(replica)
            gradient = gradient_of(self.weights if setting.overlap == "no" else self.guesses[replica], own)
            sent = {name: method.send(replica, gradient[name]) for name, method in self.methods.items()}
            self.guesses[replica] = self._guess(gradient, sent, share)
            for name, message in sent.items():
                parts = [coded(values, setting.bits) * (len(own) / len(windows)) for values in message]
                sums[name] = list(map(torch.add, sums[name], parts)) if replica else parts
        result = {name: [coded(values, 4 if setting.bits else 0) for values in own] for name, own in sums.items()}
        self.weights, states = self._updated(result, share)
        for name, state in states.items():
            self.methods[name].state = state

    def _guess(self, gradient: Weights, sent: Messages, share: float) -> Weights:
        if self.setting.overlap in ("no", "late"):
            return self.weights
        if self.setting.overlap == "gradient":
            sent = {name: method.project(gradient[name]) for name, method in self.methods.items()}
        return self._updated(sent, share * self.setting.reach)[0]

    def _updated(self, messages: Messages, share: float) -> tuple[Weights, dict[str, methods.State]]:
        if self.setting.shorter == 1:
            clip = (1 / torch.stack([own[0].norm() for own in messages.values()]).norm()).clamp(max=1)
            messages = {name: [own[0] * clip] for name, own in messages.items()}
        weights, states = {}, {}
        for name, weight in self.weights.items():
            rate = share * self.setting.rate_of(name)
            direction, states[name] = self.methods[name].update(messages[name])
            weights[name] = (weight * (1 - WEIGHT_DECAY * rate)).sub_(direction, alpha=rate)
        return weights, states


def prepare(setting: Setting) -> None:
    torch.set_num_threads(1)
    if torch.cuda.is_available():
        torch.set_default_device("cuda")
        torch.set_float32_matmul_precision("high")
    torch.manual_seed(setting.seed)


def race(tokens: Path, setting: Setting) -> dict[str, object]:
    """A seed has the same batches in any race."""
    prepare(setting)
    began, draws = time.monotonic(), np.random.default_rng(setting.seed)
    text, swarm = texts.load(tokens, setting), Swarm(setting)
    for step in range(setting.steps):
        swarm.step(texts.windows_of(text["training"], setting.batch, setting.context, draws), setting.share(step))
    losses = texts.held_out_losses(swarm.weights, text, setting)
    return losses | setting.changes() | {"seconds": round(time.monotonic() - began)}


@functools.cache
def _compiled_loss() -> Loss:
    """Saves a third of a CPU's time, and takes a minute for each shape."""
    return torch.compile(network.loss, dynamic=False)


def main(kind: type[Kind], race: Callable[[Path, Kind], dict[str, object]], usage: str) -> None:
    parser = argparse.ArgumentParser(description=usage, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tokens", type=Path)
    parser.add_argument("results", type=Path, help="gets a line for each race")
    parser.add_argument("races", nargs="+")
    parser.add_argument("--all", default="", help="settings of every race")
    parser.add_argument("--jobs", type=int, default=1, help="races at once, on a core each")
    flags = parser.parse_args()
    settings = [kind.parse(f"{flags.all},{own}") for own in flags.races]
    with futures.ProcessPoolExecutor(flags.jobs, multiprocessing.get_context("spawn")) as pool:
        races = {pool.submit(race, flags.tokens, setting): setting for setting in settings}
        for done in futures.as_completed(races):
            line = races[done].changes() | {"failed": repr(error)} if (error := done.exception()) else done.result()
            with flags.results.open("a") as results:
                print(json.dumps(line), file=results)
            print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main(Setting, race, __doc__)
