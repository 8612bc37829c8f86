"""What the organiser's machines hold, as the kernel sees it."""

import contextlib
import shutil
import statistics
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from stages import Json

from months.world import World

EVERY_S = 3
# A gauge is level if its median over the last quarter is within a tenth of that over the third, or within this.
SLACK = {"memory_mb": 2, "disk_mb": 1, "open_files": 4}


class Gauges:
    def __init__(self, world: World) -> None:
        self.world = world
        self.samples: list[Json] = []
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        while True:
            time.sleep(EVERY_S)
            for machine in self.world.organisers:
                with contextlib.suppress(OSError, AttributeError):  # it is off, or has just ended
                    self.samples.append({"step": self.world.books.step, "name": machine.name, **measure(machine)})

    def quarters(self, steps: int) -> dict[str, list[float]]:
        """Gives each gauge's median in each quarter of the run that has begun."""
        held = {}
        for machine in self.world.organisers:
            own = [sample for sample in self.samples if sample["name"] == machine.name]
            parts = [[sample for sample in own if 4 * sample["step"] // steps == quarter] for quarter in range(4)]
            for gauge in SLACK:
                held[f"{machine.name} {gauge}"] = [round(statistics.median(s[gauge] for s in p), 1) for p in parts if p]
        return held

    def rises(self, steps: int) -> Iterator[str]:
        for name, (*_, third, last) in self.quarters(steps).items():
            if last - third > max(third / 10, SLACK[name.split()[1]]):
                yield f"{name} has risen from {third} to {last}"


def measure(machine: Any) -> Json:
    processes = [Path(f"/proc/{pid}") for pid in (machine.process.pid, *machine.children())]
    lines = [line for process in processes for line in (process / "status").read_text().splitlines()]
    return {
        "memory_mb": sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) / 1e3,
        "disk_mb": shutil.disk_usage(machine.disk).used / 1e6,
        "open_files": sum(len(list((process / "fd").iterdir())) for process in processes),
    }
