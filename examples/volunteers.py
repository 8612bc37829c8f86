"""Plays the volunteers of a local swarm: a peer and a training process for each."""

import logging
import multiprocessing
import signal
import time
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, Self

import torch

import swarmweave

# Trainers are forked from one process that has imported torch, which saves each some seconds.
PROCESSES = multiprocessing.get_context("forkserver")
PROCESSES.set_forkserver_preload(["torch._dynamo", "swarmweave.torch", "language_model"])


class Volunteers:
    """Starts, kills and waits for volunteers. Leaving its `with` block ends their trainers."""

    def __init__(self, swarm: swarmweave.LocalSwarm) -> None:
        self.swarm = swarm
        self.peers: dict[str, swarmweave.Peer] = {}
        self.trainers: dict[str, BaseProcess] = {}

    def join(self, name: str, **flags: Any) -> None:
        self.peers[name] = self.swarm.add_peer(name, **flags)

    def train(self, name: str, trainer: Callable[..., object], *arguments: object, together: int = 1) -> None:
        """Calls `trainer(peer, *arguments)` in a process of its own. It begins once its stage has `together` peers."""
        folder = self.peers[name].dir
        self.trainers[name] = PROCESSES.Process(target=_train, args=(folder, together, trainer, *arguments), name=name)
        self.trainers[name].start()

    def kill(self, name: str) -> None:
        """Ends a trainer and its peer, as a loss of power would."""
        print(f"-- killing {name}", flush=True)
        trainer, daemon = self.trainers.pop(name), self.peers.pop(name).daemon
        assert daemon
        trainer.kill()
        daemon.kill()

    def await_step(self, step: int) -> None:
        self._await(lambda: any(peer.status().step >= step for peer in self.peers.values()))

    def results(self) -> dict[str, Any]:
        """Waits for the trainers, and gives what each returned."""
        self._await(lambda: all(trainer.exitcode == 0 for trainer in self.trainers.values()))
        return {name: torch.load(self.peers[name].dir / "returned.pt") for name in self.trainers}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for trainer in self.trainers.values():
            trainer.kill()

    def _await(self, done: Callable[[], bool]) -> None:
        while not done():
            if failed := [name for name, trainer in self.trainers.items() if trainer.exitcode]:
                raise RuntimeError(f"the trainer of {failed[0]} failed: see its error above")
            time.sleep(0.02)


def _train(folder: Path, together: int, trainer: Callable[..., object], *arguments: object) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent, which ends them all
    logging.basicConfig(format="%(processName)s: %(message)s")
    # A forked process runs no exit handlers, so only closing the peer has it do its part of the last checkpoint.
    with swarmweave.Peer.attach(folder, timeout_s=120) as peer:
        peer.wait_for(peers=together)
        torch.save(trainer(peer, *arguments), folder / "returned.pt")
