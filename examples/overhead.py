"""Measures what the checks of a replica's state cost a trainer.

It trains alone, as no step is shorter than a lone trainer's on loopback. In a real run the shares are smaller.
"""

import argparse
import contextlib
import time
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from torch import nn

import language_model as lm
import swarmweave
import swarmweave.torch
from swarmweave.torch import sketch
from swarmweave.torch.seal import Seal


def wide(width: int, blocks: int) -> nn.Sequential:
    layers = (nn.TransformerEncoderLayer(width, 8, 4 * width, dropout=0, batch_first=True) for _ in range(blocks))
    return nn.Sequential(lm.Embedding(), nn.Linear(lm.WIDTH, width), *layers, nn.Linear(width, lm.BYTES))


def on_a_frozen_base() -> nn.Sequential:
    model = wide(512, 6)
    model[2:-1].requires_grad_(False)
    return model


MODELS: dict[str, Callable[[], nn.Module]] = {"small": lm.build, "frozen": on_a_frozen_base}


class Stopwatch:
    seconds = 0.0

    @contextlib.contextmanager
    def timing(self, owner: Any, *names: str) -> Iterator[None]:
        def timed(function: Any) -> Any:
            def call(*args: Any, **keywords: Any) -> Any:
                began = time.perf_counter()
                try:
                    return function(*args, **keywords)
                finally:
                    self.seconds += time.perf_counter() - began

            return call

        with mock.patch.multiple(owner, **{name: timed(getattr(owner, name)) for name in names}):
            yield


@contextlib.contextmanager
def timing_checks(watch: Stopwatch) -> Iterator[None]:
    with watch.timing(Seal, "renew", "check_step", "check_save"), watch.timing(sketch, "of"):
        yield


def measure(name: str, steps: int, samples: int) -> None:
    model, checks = MODELS[name](), Stopwatch()
    with swarmweave.LocalSwarm() as swarm:
        optimizer = swarmweave.torch.Optimizer(swarm.add_peer("ada"), model, lm.optimizer(model))

        def train(last_step: int) -> None:
            while optimizer.steps < last_step:
                inputs, labels = lm.batch(samples, optimizer.steps)
                optimizer.zero_grad()
                lm.loss(model(inputs), labels).backward()
                optimizer.step(weight=samples)

        train(2)
        with timing_checks(checks):
            began = time.perf_counter()
            train(2 + steps)
            seconds = time.perf_counter() - began
    trained, frozen = (sum(p.numel() for p in model.parameters() if p.requires_grad == on) for on in (True, False))
    print(f"{name}: {trained:,} trained and {frozen:,} frozen values")
    print(f"  a step of {samples * lm.CONTEXT} tokens takes {seconds / steps:.2f} s")
    print(f"  the checks take {1000 * checks.seconds / steps:.1f} ms, or {checks.seconds / seconds:.2%}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=MODELS)
    parser.add_argument("--steps", type=int, default=32)
    parser.add_argument("--samples", type=int, default=32, help=f"in a step, of {lm.CONTEXT} tokens each")
    flags = parser.parse_args()
    measure(flags.model, flags.steps, flags.samples)
