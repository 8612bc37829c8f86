"""Measures what checking and saving its state cost a trainer, in time, memory and disk.

The links are loopback, so a step is as short as it can be. In a real run the shares of a step are smaller.
"""

import argparse
import contextlib
import functools
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import torch
from torch import nn

import language_model as lm
import swarmweave
import swarmweave.torch
from swarmweave.torch import Part, Stage, activation_bytes, sketch
from swarmweave.torch.saver import Saver
from swarmweave.torch.seal import Seal
from volunteers import Volunteers

LINK_MBIT, MICROBATCHES = 2000, 4


def wide(width: int, blocks: int, *, frozen: bool = False) -> nn.Sequential:
    layers = [nn.TransformerEncoderLayer(width, 8, 4 * width, dropout=0, batch_first=True) for _ in range(blocks)]
    base = nn.Sequential(*layers).requires_grad_(not frozen)
    return nn.Sequential(lm.Embedding(lm.WIDTH), nn.Linear(lm.WIDTH, width), base, nn.Linear(width, lm.BYTES))


MODELS: dict[str, Callable[[], nn.Sequential]] = {
    "small": lm.build,
    "frozen": functools.partial(wide, 512, 6, frozen=True),
    "large": functools.partial(wide, 1024, 8),
}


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
    with watch.timing(Seal, "_renew", "check_step", "check_save"), watch.timing(sketch, "of"):
        yield


def occupied(files: Iterable[Path]) -> int:
    blocks = {}
    for file in files:
        with contextlib.suppress(OSError):  # it has just been deleted
            found = file.stat()
            blocks[found.st_ino] = found.st_blocks
    return 512 * sum(blocks.values())


def in_memory_files() -> int:
    """A state is handed to the peer in a file that is memory, and so is each gradient. This works on Linux."""
    files = []
    for link in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            files += [link] if link.readlink().name.startswith("memfd:") else []
    return occupied(files)


def whole(peer: swarmweave.Peer, name: str, samples: int) -> Callable[[int], None]:
    """Returns a function that trains up to a step."""
    model = MODELS[name]()
    optimizer = swarmweave.torch.Optimizer(peer, model, lm.optimizer(model))

    def run(last_step: int) -> None:
        while optimizer.steps < last_step:
            inputs, labels = lm.batch(samples, optimizer.steps, peer.dir.name)
            optimizer.zero_grad()
            loss = lm.loss(model(inputs), labels)
            loss.backward()
            optimizer.step(weight=samples, loss=loss)

    return run


def staged(peer: swarmweave.Peer, name: str, samples: int) -> Callable[[int], None]:
    """The same for a pipeline. Each stage is the whole model, and the later ones take logits in place of text."""

    def build(stage: int) -> Part:
        model = MODELS[name]()
        if stage:
            model[0] = nn.Linear(lm.BYTES, lm.WIDTH)
        return Part(model, lm.optimizer(model))

    stage = Stage(peer, build, functools.partial(lm.batch, samples), lm.loss)

    def run(last_step: int) -> None:
        while stage.steps < last_step:
            stage.step()

    return run


def train(peer: swarmweave.Peer, name: str, stages: int, steps: int, samples: int) -> str:
    run, checks, saving = (staged if stages > 1 else whole)(peer, name, samples), Stopwatch(), Stopwatch()
    most_memory = most_disk = 0

    def watch() -> None:
        nonlocal most_memory, most_disk
        while True:
            most_memory, most_disk = max(most_memory, in_memory_files()), max(most_disk, occupied(peer.dir.rglob("*")))
            time.sleep(0.05)

    run(2)
    threading.Thread(target=watch, daemon=True).start()
    with timing_checks(checks), saving.timing(Saver, "start", "shelter", "before_update"):
        began = time.perf_counter()
        run(2 + steps)
        seconds = time.perf_counter() - began
    peer.finish_save()
    gradient = 4 * peer.status().values
    state = max(file.stat().st_size for file in (peer.dir / "state").iterdir())
    return (
        f"a step takes {seconds / steps:.2f} s, of which checks {checks.seconds / seconds:.2%} and saving "
        f"{saving.seconds / seconds:.2%}. In states of {state / 1e6:.0f} MB, saving takes "
        f"{(most_memory - gradient) / state:.2f} of memory, and the peer's folder {most_disk / state:.2f}."
    )


def measure(name: str, peers: int, stages: int, steps: int, samples: int, target: str | None) -> None:
    weights = list(MODELS[name]().parameters())
    trained, frozen = (sum(w.numel() for w in weights if w.requires_grad == on) for on in (True, False))
    print(f"{trained:,} trained and {frozen:,} frozen values, {samples * lm.CONTEXT} tokens in a batch")
    settings: dict[str, Any] = {"deadline": "5m", "target": target}
    if stages > 1:
        size = activation_bytes(torch.zeros(samples, lm.CONTEXT, lm.BYTES))
        settings |= {"stages": stages, "microbatches": MICROBATCHES, "activation_bytes": size}
    with swarmweave.LocalSwarm(**settings) as swarm, Volunteers(swarm) as volunteers:
        if stages > 1:
            swarm.add_archive()  # a pipeline keeps more while that lags
        for index in range(peers * stages):
            volunteers.join(f"peer-{index}", up_limit_mbit=LINK_MBIT, down_limit_mbit=LINK_MBIT)
            volunteers.train(f"peer-{index}", train, name, stages, steps, samples, together=peers)
        for peer, figures in volunteers.results().items():
            print(f"{peer}: {figures}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=MODELS)
    parser.add_argument("--peers", type=int, default=3, help="in a stage")
    parser.add_argument("--stages", type=int, default=1, help="each of which is as large as the model")
    # Off by default, as a run's target is: it makes averages inexact. Set it to try coded rounds. On these links its
    # gain was not measured; on slow ones it is in journal/77-judging-targets.md.
    parser.add_argument("--target", help="for a round, such as 5s")
    parser.add_argument("--steps", type=int, default=16)
    parser.add_argument("--samples", type=int, default=32, help=f"in a batch, of {lm.CONTEXT} tokens each")
    flags = parser.parse_args()
    measure(flags.model, flags.peers, flags.stages, flags.steps, flags.samples, flags.target)
