"""Times averaging, joining, `export` and `backup` on loopback, each beside what its bytes alone would take.

    python scripts/benchmarks/ways_in.py 1
    python scripts/benchmarks/ways_in.py 300 --mbit 4000
    python scripts/benchmarks/ways_in.py 1 --tensors 50000

The number is millions of parameters. The step is the quickest of a lone trainer, which saves each state.
`real_size.py` takes one apart. Joining first includes the coordinator's start.
"""

import argparse
import functools
import multiprocessing
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import torch

import swarmweave
from swarmweave import daemon
from swarmweave.torch import Optimizer

PEERS, STEPS = 4, 3


def timed(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return time.perf_counter() - began


def show(what: str, took_s: float, floor_s: float, floor: str) -> None:
    print(f"{what:24}{took_s:8.2f} s {floor_s:8.3f} s for {floor}", flush=True)


def write_through(data: memoryview) -> None:
    with tempfile.TemporaryFile() as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def average_in_turn(shape: tuple[int, int], rounds: int, folder: Path) -> list[float]:
    peer, vector, times = swarmweave.Peer.attach(folder), list(np.ones(shape, "f")), []
    while peer.status().step <= rounds:
        times.append(timed(lambda: peer.average(vector, out=vector)))
    return times


def time_averages(values: int, tensors: int, mbit: float) -> None:
    """Nobody calls `wait_for`, so no link is measured beforehand."""
    floor_s = 2 * 32 * values * (PEERS - 1) / PEERS / (mbit * 1e6)
    rounds = 6 if floor_s > 1 else 20
    run = functools.partial(average_in_turn, (tensors, values // tensors), rounds)
    with swarmweave.LocalSwarm(values) as swarm, multiprocessing.get_context("fork").Pool(PEERS) as pool:
        peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=mbit, down_limit_mbit=mbit) for i in range(PEERS)]
        times = max(pool.map(run, [peer.dir for peer in peers]), key=len)
    show("Peer.average", statistics.median(times[rounds // 2 :]), floor_s, "the links")


def time_training(values: int, tensors: int, mbit: float) -> None:
    def build() -> tuple[torch.nn.Module, torch.optim.Optimizer]:
        model = torch.nn.ParameterList(torch.rand(values // tensors) for _ in range(tensors))
        return model, torch.optim.AdamW(model.parameters(), fused=True)

    def step(model: torch.nn.Module, optimizer: torch.optim.Optimizer) -> float:
        for weight in model.parameters():
            weight.grad = weight.detach() - 0.5
        return timed(lambda: optimizer.step(lambda: 1.0))

    def join(name: str, floor_s: float, floor: str) -> Optimizer:
        built, began = build(), time.perf_counter()
        optimizer = Optimizer(swarm.add_peer(name, up_limit_mbit=mbit, down_limit_mbit=mbit), *built)
        show(f"joining {name}", time.perf_counter() - began, floor_s, floor)
        return optimizer

    disk_s, plain = timed(functools.partial(write_through, np.ones(values, "f").data)), build()
    plain_s = min(step(*plain) for _ in range(STEPS))
    with swarmweave.LocalSwarm() as swarm:
        swarm.add_archive()
        first = join("first", disk_s, "the disk")
        show("step", min(step(first.part.module, first) for _ in range(STEPS)), plain_s, "AdamW alone")
        join("late", 3 * 32 * values / (mbit * 1e6), "the link")
        swarm.export(swarm.dir / "awaited", STEPS)
        export = functools.partial(daemon.run, "export", str(swarm.dir / "export"), dir=swarm.dir / "archive")
        took_s = timed(export)
        written = sum(file.stat().st_size for file in (swarm.dir / "export").iterdir())
        show("export", took_s, disk_s * written / (4 * values), "the disk")
        took_s = timed(lambda: swarm.control("backup", str(swarm.dir / "backup")))
        show(
            "backup", took_s, timed(lambda: write_through(memoryview((swarm.dir / "backup").read_bytes()))), "the disk"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("millions", type=float)
    parser.add_argument("--tensors", type=int, default=100)
    parser.add_argument("--mbit", type=float, default=200, help="each peer's limit, both ways")
    arguments = parser.parse_args()
    time_averages(int(arguments.millions * 1e6), arguments.tensors, arguments.mbit)
    time_training(int(arguments.millions * 1e6), arguments.tensors, arguments.mbit)
