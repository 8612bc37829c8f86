"""The audit's swarm, for a run whose record would not fit in memory."""

import itertools
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from learner import Learner
from machines import sh
from programs import Stuck
from settings import Settings
from stages import Json
from swarm import Swarm
from trials.checkpoints import Seat

from months.books import Books

VOLUNTEERS = 8
SETTINGS = Settings(
    production=True,
    archive=True,
    stateful=True,
    stages=2,
    peers=1 + VOLUNTEERS,  # the first is the organiser's own
    group_max=64,
    microbatches=4,
    overlap=True,
    contributes=True,
    values=4096,
    disk_mb=10_000,  # which is scaled by the values, to 273
    link_share=10,
    task_s=0,
    pause_s=0,
)
STALL_S = 120


class World(Swarm):
    def __init__(self, binary: str, disks: Path, out: Path, seed: int) -> None:
        self.books, self.persons = Books(SETTINGS), itertools.count()
        self.down: set[str] = set()  # the machines that the story has in hand
        super().__init__(binary, disks, out, seed, SETTINGS, None)
        self.own = self.trainers[0].peer
        self.organisers = [*self.coordinators, self.archive, self.own]
        threading.Thread(target=self.follow_the_ledger, daemon=True).start()

    def note(self, kind: str, entry: Any) -> None:
        self.books.note(kind, entry)

    def watch(self, reader: Any) -> None:
        """The audit's readers list the whole ledger each second."""

    def add_machine(self, name: str, disk_mb: int) -> Any:
        """A coordinator keeps notes in its machine's memory, so it gets one of its own, which a reboot can empty."""
        machine = super().add_machine(name, disk_mb)
        machine.memory = self.disks / f"{name}.memory"
        if name.startswith("coordinator"):
            machine.memory.mkdir()
            machine.enter += ["unshare", "-m", "sh", "-c", 'mount --bind "$0" /dev/shm; exec "$@"', machine.memory]
        return machine

    def add_archive(self) -> None:
        """It runs a script for each stage, whose place a trainer of the audit takes."""
        self.archive = self.add_machine("archive", 2000)
        token = self.run(self.coordinators[0], "invite", "--archive")
        self.archive.command = [self.binary, "archive", "--dir", self.archive.dir, token, "sleep", "infinity"]
        self.archive.start()
        for stage in range(self.settings.stages):
            script = Learner(Seat(self.archive, self.archive.dir / f"stage-{stage}"), 0, self.note, self.seed, SETTINGS)
            script.packs = script.only_follows = script.at_archive = True

    def add_peer(self) -> Any:
        """Each volunteer is a person of its own, so the roster grows as a real one does."""
        return super().add_peer(self.run(self.leader(), "invite", f"--person=person-{next(self.persons)}"))

    def follow_the_ledger(self) -> None:
        while True:
            time.sleep(0.5)
            for coordinator in self.coordinators:
                if self.read_receipts(coordinator):
                    break

    def read_receipts(self, coordinator: Any) -> bool:
        for last in (32, 512, 0):  # steps, or all that it has
            receipts: list[Json] | None = coordinator.get(f"/receipts?last={last}")
            if not receipts:
                return False
            if self.books.take(receipts):
                return True
        return False

    def await_step(self, step: int) -> None:
        while self.books.step < step:
            if time.monotonic() - self.books.committed_at > STALL_S:
                raise Stuck(f"nothing has committed for {STALL_S} s, after step {self.books.step}")
            time.sleep(0.1)

    def switch_off(self, machine: Any, politely: bool) -> None:
        self.down.add(machine.name)
        if politely:
            machine.stop()
        else:
            machine.unplug()
        for note in machine.memory.glob("*"):
            note.unlink()

    def switch_on(self, machine: Any) -> None:
        sh(*machine.enter, "ip", "link", "set", "eth0", "up")
        machine.start()
        self.down.remove(machine.name)

    def dismiss(self, trainer: Any, politely: bool) -> None:
        """It goes for good, with its disk."""
        self.switch_off(trainer.peer, politely)
        trainer.stopped = True
        self.trainers.remove(trainer)
        self.machines.remove(trainer.peer)
        sh(*trainer.peer.enter, "ip", "link", "set", "eth0", "down")
        shutil.rmtree(trainer.peer.dir)

    def crashes(self) -> Iterator[str]:
        for machine in self.machines:
            if machine.crashed() and machine.name not in self.down:
                yield f"{machine.name} exited by itself, with {machine.process.poll()}; see {machine.log}"

    def status(self) -> str:
        asked = ([self.binary, "status", "--dir", coordinator.dir] for coordinator in self.coordinators)
        shown = (subprocess.run(command, capture_output=True, text=True, check=False).stdout for command in asked)
        return next(filter(None, shown), "No coordinator answers.")
