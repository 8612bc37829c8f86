"""What befalls the run, and at which step. The organiser gives no command until the export."""

import contextlib
import functools
import time
from collections.abc import Callable
from typing import Any

from machines import sh
from programs import wait_for
from stages import Json
from trials.archive import read_export

from months.world import VOLUNTEERS, World

GENERATIONS = 10
REBOOT_S = 5
Event = tuple[float, str, Callable[[], None]]  # the first is how far through the run it comes


class Story:
    def __init__(self, world: World, steps: int, next_binary: str) -> None:
        self.world, self.steps, self.next_binary = world, steps, next_binary
        self.seats = world.trainers[1:]
        self.replaced = [0] * VOLUNTEERS

    def play(self) -> None:
        began = time.monotonic()
        for share, news, happen in sorted([*self.turnover(), *self.reboots(), *self.upgrade()], key=lambda e: e[0]):
            self.world.await_step(round(share * self.steps))
            print(
                f"{time.strftime('%X')} {time.monotonic() - began:5.0f} s, step {self.world.books.step}: {news}",
                flush=True,
            )
            happen()
        self.world.await_step(self.steps)

    def turnover(self) -> list[Event]:
        """In each generation all go, in a random order. Half say goodbye, and the rest lose power."""
        random = self.world.random
        seats = [seat for _ in range(GENERATIONS) for seat in random.sample(range(VOLUNTEERS), VOLUNTEERS)]
        events: list[Event] = []
        for turn, seat in enumerate(seats, 1):
            politely = random.random() < 0.5
            news = f"volunteer {seat} {'leaves' if politely else 'loses power'}, and another comes"
            events.append((turn / (len(seats) + 1), news, functools.partial(self.replace, seat, politely)))
        return events

    def replace(self, seat: int, politely: bool) -> None:
        self.world.dismiss(self.seats[seat], politely)
        self.seats[seat] = self.world.add_peer()
        self.replaced[seat] += 1

    def reboots(self) -> list[Event]:
        """Each reboots by itself, and loses power by itself. Then all lose power together."""
        machines, random = self.world.organisers, self.world.random
        alone = [
            ([machine], politely) for politely in (True, False) for machine in random.sample(machines, len(machines))
        ]
        events: list[Event] = []
        for turn, (chosen, politely) in enumerate([*alone, (machines, False)], 1):
            news = f"{', '.join(machine.name for machine in chosen)}: {'a reboot' if politely else 'a loss of power'}"
            events.append((0.3 * turn / (len(alone) + 1), news, functools.partial(self.reboot, chosen, politely)))
        return events

    def reboot(self, machines: list[Any], politely: bool) -> None:
        for machine in machines:
            self.world.switch_off(machine, politely)
        time.sleep(REBOOT_S)
        for machine in machines:
            self.world.switch_on(machine)
        self.world.await_voters()

    def upgrade(self) -> list[Event]:
        """Newcomers bring the new release, and the others restart on it when they like."""
        machines = self.world.random.sample(self.world.organisers, len(self.world.organisers))
        events: list[Event] = [(0.32, "a new release is out", self.release)]
        for turn, machine in enumerate(machines):
            share = 0.33 + 0.1 * turn / len(machines)
            events.append((share, f"{machine.name} is upgraded", functools.partial(self.install, machine)))
        events.append((0.44, "the last volunteers upgrade", self.upgrade_the_rest))
        return [*events, (0.48, "the run must speak the next protocol", self.await_the_level)]

    def release(self) -> None:
        self.world.binary = self.next_binary

    def install(self, machine: Any) -> None:
        machine.stop()
        machine.command[0] = self.next_binary
        machine.start()
        self.world.await_voters()

    def upgrade_the_rest(self) -> None:
        for trainer in self.seats:
            if trainer.peer.command[0] != self.next_binary:
                self.install(trainer.peer)

    def await_the_level(self) -> None:
        level, trainers = int(sh(self.next_binary, "--version").split()[-1].rstrip(")")), self.world.trainers
        wait_for(f"protocol {level}", lambda: any(trainer.status().get("protocol") == level for trainer in trainers))

    def export(self) -> Json:
        world, folder = self.world, self.world.disks / "export"

        def has_exported() -> bool:
            with contextlib.suppress(RuntimeError):  # it refuses until the last step has its checkpoint
                world.run(world.archive, "export", folder)
            return folder.exists()

        world.run(world.leader(), "stop")
        wait_for("the export", has_exported)
        exported = read_export(folder, world.settings.stages)
        world.await_step(max(r["step"] for r in world.receipts(last=1)))
        return exported
