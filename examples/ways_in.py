"""Times a step through each way in, beside PyTorch alone. One trainer is on loopback, and its batch is one row.
Each figure is the least of several steps, as a lone trainer also computes steps again for its checkpoints.

OMP_NUM_THREADS=4 python examples/ways_in.py 300
"""

import argparse
import contextlib
import tempfile
import time
from collections.abc import Callable
from typing import Any

import lightning
import numpy as np
import torch
import transformers
from torch import Tensor, nn

import swarmweave
import swarmweave.lightning
import swarmweave.transformers
from overhead import Stopwatch
from real_size import copy_time
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage
from swarmweave.torch.method import nesterov
from swarmweave.torch.replica import Replica

waiting = Stopwatch()  # for the peer


class Model(lightning.LightningModule):
    def __init__(self, millions: float) -> None:
        super().__init__()
        width = 2048 if millions >= 50 else 256
        self.layers = nn.Sequential(*(nn.Linear(width, width) for _ in range(round(millions * 1e6 / width**2))))
        self.rows = [{"values": torch.randn(width)} for _ in range(100)]
        self.marks: list[tuple[float, float]] = []

    def forward(self, values: Tensor) -> dict[str, Tensor]:
        self.marks.append((time.perf_counter() - waiting.seconds, waiting.seconds))
        for layer in self.layers:
            values = values + layer(values) / len(self.layers)
        return {"loss": values.square().mean()}

    def training_step(self, batch: dict[str, Tensor]) -> Any:
        return self(**batch)

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return torch.optim.AdamW(self.parameters(), 1e-5, fused=True)


def loop(model: Model, optimizer: Any, steps: int) -> None:
    for row in model.rows[:steps]:
        optimizer.zero_grad()
        loss = model(**row)["loss"]
        loss.backward()
        optimizer.step(loss.detach)  # a plain optimizer takes a loss only from a closure


def alone(_: swarmweave.Peer, model: Model, steps: int) -> None:
    loop(model, model.configure_optimizers(), steps)


def with_optimizer(peer: swarmweave.Peer, model: Model, steps: int) -> None:
    loop(model, Optimizer(peer, model, model.configure_optimizers()), steps)


def with_diloco(peer: swarmweave.Peer, model: Model, steps: int) -> None:
    outer = nesterov(list(model.parameters()))
    loop(model, DiLoCo(peer, model, model.configure_optimizers(), outer, local_steps=1), steps)


def with_stage(peer: swarmweave.Peer, model: Model, steps: int) -> None:
    part, row = Part(model, model.configure_optimizers()), model.rows[0]["values"]
    stage = Stage(peer, lambda _: part, lambda *_: (row, row), lambda output, _: output["loss"])
    for step in range(steps):
        stage.step()
        del model.marks[step + 1 :]  # its checks make forward passes too


def with_trainer(peer: swarmweave.Peer, model: Model, steps: int) -> None:
    with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stdout(None):
        quiet = {"save_strategy": "no", "disable_tqdm": True, "use_cpu": True, "per_device_train_batch_size": 1}
        settings = transformers.TrainingArguments(folder, max_steps=steps, learning_rate=1e-5, **quiet)
        swarmweave.transformers.Trainer(model, settings, train_dataset=model.rows, peer=peer).train()


def with_lightning(peer: swarmweave.Peer, model: Model, steps: int) -> None:
    callback = swarmweave.lightning.Callback(peer)
    trainer = lightning.Trainer(callbacks=[callback], max_steps=steps, accelerator="cpu", barebones=True)
    trainer.fit(model, torch.utils.data.DataLoader(model.rows))  # type: ignore[arg-type]


WAYS: dict[str, Callable[[swarmweave.Peer, Model, int], None]] = {
    "PyTorch": alone,
    "Optimizer": with_optimizer,
    "DiLoCo": with_diloco,
    "Stage": with_stage,
    "Trainer": with_trainer,
    "Lightning": with_lightning,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("millions", type=float, help="of parameters")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    flags = parser.parse_args()
    print(f"One copy of the vector takes {1e3 * copy_time(int(flags.millions * 1e6), 'cpu'):.2f} ms.")
    for way in flags.ways:
        run: Any = {"microbatches": 1, "activation_bytes": 1000} if way == "Stage" else {}
        with swarmweave.LocalSwarm(deadline="5m", **run) as swarm, waiting.timing(Replica, "call"):
            peer = swarm.add_peer("ada", up_limit_mbit=10_000, down_limit_mbit=10_000)
            WAYS[way](peer, model := Model(flags.millions), 4 if flags.millions >= 50 else 20)
            own_ms, round_ms = 1e3 * np.diff(model.marks[1:], axis=0).min(axis=0)
            print(f"{way}: a step takes {own_ms:.0f} ms, and {round_ms:.0f} ms more for its round.")
            peer.finish_save()
            assert peer.daemon
            peer.daemon.kill()  # a goodbye would make a checkpoint


if __name__ == "__main__":
    main()
