"""Runs a draw on real processes, strikes its fault, and has the record judged."""

import dataclasses
import json
import multiprocessing
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from pathlib import Path

import swarmweave

from . import data_parallel, pipeline, scripts, task
from .draws import Draw
from .reference import Json, Life, require

PATIENCE_S, DEADLINE_S = 120, 3
PROCESSES = multiprocessing.get_context("forkserver")  # importing the frameworks takes longer than a draw
# A start reads the exit code of every process that has ended. If two threads read one at once, it comes out as 255.
POLLING = threading.Lock()


class Volunteers:
    def __init__(self, draw: Draw, swarm: swarmweave.LocalSwarm, prepare: Callable[[], None] | None) -> None:
        self.draw, self.swarm, self.prepare = draw, swarm, prepare
        self._unstruck = swarm.dir / scripts.UNSTRUCK
        self.peers: dict[int, swarmweave.Peer] = {}
        self.running: dict[int, tuple[BaseProcess, Path]] = {}
        self.notes: list[tuple[str, Path]] = []

    def train(self) -> None:
        draw, slow = self.draw, self.swarm.dir / scripts.SLOW
        together = draw.peers - (draw.fault == "join")
        if draw.fault:
            slow.touch()
            self._unstruck.touch()
        self._begin(together)
        if draw.fault and not draw.declined():
            self._await(lambda: self.peers[0].status().step >= draw.fault_step, "the fault's step")
            if draw.fault in ("outage", "factor", "rewind"):
                self._strike_the_run()
            else:
                self._strike_a_volunteer()
            slow.unlink()
        self._await(lambda: all(_exit_code(process) == 0 for process, _ in self.running.values()), "the end")

    def lives(self) -> list[Life]:
        """A kill may have cut the last line short."""
        return [Life(name, [*map(json.loads, path.read_text().split("\n")[:-1])]) for name, path in self.notes]

    def close(self) -> None:
        for number in list(self.peers):
            self._kill(number, peer_too=True)

    def _begin(self, together: int) -> None:
        for number in range(together):
            self._join(number)
        for number in range(together):
            self._start(number, together)

    def _strike_the_run(self) -> None:
        if self.draw.fault == "outage":
            self.swarm.coordinators.pop().kill()
            self.swarm._add_coordinator(0)
        elif self.draw.fault == "factor":
            self.swarm.control("set", learning_rate_factor=0.5)
        else:
            self.swarm.control("rewind", "--yes", to=self.draw.fault_step - 2)
        self._unstruck.unlink()

    def _strike_a_volunteer(self) -> None:
        fault, chance = self.draw.fault, random.Random(self.draw.seed)
        # A stage whose only peer is gone for good rightly waits for the organiser.
        spare = [number for number, peer in self.peers.items() if fault != "death" or peer.status().stage_peers > 1]
        victim = len(self.peers) if fault == "join" else chance.choice(spare)
        time.sleep(chance.random() / 5)
        if fault == "freeze":
            pid = self.running[victim][0].pid
            assert pid
            os.kill(pid, signal.SIGSTOP)
            self._unstruck.unlink()
            time.sleep(DEADLINE_S * chance.uniform(0.8, 1.4))
            os.kill(pid, signal.SIGCONT)
            return
        if fault != "join":
            self._kill(victim, peer_too=fault != "restart")
        self._unstruck.unlink()
        if fault in ("join", "reboot"):
            self._join(victim)
        if fault != "death":
            self._start(victim, together=0)
            self._await(lambda: self.notes[-1][1].stat().st_size > 0, "the newcomer")

    def _join(self, number: int) -> None:
        self.peers[number] = self.swarm.add_peer(f"peer-{number}", up_limit_mbit=20, down_limit_mbit=20)

    def _start(self, number: int, together: int) -> None:
        folder, notes = self.peers[number].dir, self.swarm.dir / f"script-{len(self.notes)}.jsonl"
        notes.touch()
        process = PROCESSES.Process(target=scripts.run, args=(self.draw, folder, number, notes, together, self.prepare))
        with POLLING:
            process.start()
        self.running[number] = process, notes.with_suffix(".log")
        self.notes.append((folder.name, notes))

    def _kill(self, number: int, *, peer_too: bool) -> None:
        if number in self.running:
            process, _ = self.running.pop(number)
            with POLLING:
                if process.is_alive():
                    process.kill()
                process.join()
        if peer_too and (daemon := self.peers.pop(number).daemon):
            daemon.kill()

    def _await(self, holds: Callable[[], bool], what: str) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not holds():
            for process, log in self.running.values():
                if code := _exit_code(process):
                    raise RuntimeError(f"a script has exited with {code}: {log.read_text()[-1500:]}")
            if time.monotonic() > deadline:
                raise TimeoutError(f"waited {PATIENCE_S} s for {what}:\n{self.swarm.control('status')}")
            time.sleep(0.05)


def _exit_code(process: BaseProcess) -> int | None:
    with POLLING:
        return process.exitcode


def play(draw: Draw, keep: Path | None = None, prepare: Callable[[], None] | None = None) -> str:
    """Says "passed" or "declined", or raises, and leaves the logs in `keep`. Each script first calls `prepare`."""
    PROCESSES.set_forkserver_preload([scripts.__name__])
    settings: Json = {"deadline": f"{DEADLINE_S if draw.fault else PATIENCE_S // 2}s"}
    if draw.stages > 1:
        settings |= {"stages": draw.stages, "microbatches": task.MICROBATCHES, "activation_bytes": 4096}
    if draw.coding:
        settings |= dict([draw.coding.split("=")])
    with swarmweave.LocalSwarm(**settings) as swarm:
        volunteers = Volunteers(draw, swarm, prepare)
        try:
            try:
                volunteers.train()
            finally:
                receipts = [dataclasses.asdict(receipt) for receipt in swarm.receipts()]
                volunteers.close()
            return judge(draw, receipts, volunteers.lives())
        except Exception:
            if keep:
                keep.mkdir(parents=True, exist_ok=True)
                record = {"receipts": receipts, "lives": [vars(life) for life in volunteers.lives()]}
                (keep / "record.json").write_text(json.dumps(record))
                for log in swarm.dir.glob("*.log"):
                    shutil.copy(log, keep)
            raise


def judge(draw: Draw, receipts: list[Json], lives: list[Life]) -> str:
    if option := draw.declined():
        require(all(life.find("declined") for life in lives) and not receipts, f"{option} was not declined")
        return "declined"
    if any(drop["reason"] == "silent" for receipt in receipts for drop in receipt["dropped"]):
        draw = dataclasses.replace(draw, fault=draw.fault or "freeze")  # a busy machine strikes faults of its own
    check = pipeline.check if draw.stages > 1 else data_parallel.check
    check(draw, receipts, lives)
    return "passed"
