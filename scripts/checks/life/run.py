"""A run on loopback, which is driven and watched only through the commands that users have."""

import contextlib
import json
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from swarmweave import daemon
from swarmweave.daemon import Daemon, Flag
from swarmweave.messages import Json

Found = TypeVar("Found")

PATIENCE_S = 240.0


class Run(contextlib.ExitStack):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder, self._began = folder, time.monotonic()
        self.daemons: dict[str, Daemon] = {}

    def tell(self, news: str) -> None:
        print(f"{time.monotonic() - self._began:6.1f} s  {news}", flush=True)

    def start(self, role: str, machine: str, *words: str, token: str = "", **flags: Flag) -> Daemon:
        log, secrets = self.folder / f"{machine}.log", {"SWARMWEAVE_JOIN": token} if token else {}
        started = self.daemons[machine] = Daemon(role, log, secrets, command=words, dir=self.folder / machine, **flags)
        self.callback(started.kill)
        return started

    def order(self, *words: str, **flags: Flag) -> str:
        """Gives one of the organiser's commands."""
        return daemon.run(words[0], f"--dir={self.folder / 'coordinator'}", *words[1:], **flags)

    def ask(self, *words: str) -> Any:
        """Its status is not looked at, which for `status` is that of the run."""
        command = [daemon.binary(), *words, "--json", f"--dir={self.folder / 'coordinator'}"]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "null")

    def receipts(self) -> list[Json]:
        return self.ask("receipts", "--last=0") or []

    def steps_with(self, name: str) -> list[int]:
        """Those in which a volunteer's work has counted."""
        committed = (receipt for receipt in self.receipts() if not receipt.get("aborted"))
        return sorted(r["step"] for r in committed if any(m["name"] == name and m["weight"] for m in r["members"]))

    def log(self, machine: str) -> str:
        return self.daemons[machine].log.read_text(errors="replace")

    def worked(self, receipt: Json, name: str) -> list[list[int]]:
        """The microbatches, and a ring's ends, that a member has logged for a receipt's step."""
        line = rf"step {receipt['step']} in stage {receipt['stage']}: microbatches \[(.*)\], ends \[(.*)\]"
        logged = re.findall(line, self.log(name))
        assert logged, f"{name} has counted in step {receipt['step']}, but did not live to say with what"
        return [[int(number) for lists in logged for number in re.findall(r"\d+", lists[kind])] for kind in (0, 1)]

    def until(self, news: str, find: Callable[[], Found | None]) -> Found:
        deadline = time.monotonic() + PATIENCE_S
        while not (found := find()):
            if time.monotonic() > deadline:
                raise TimeoutError("\n".join([f"never saw that {news}", *(d.tail() for d in self.daemons.values())]))
            time.sleep(0.25)
        self.tell(news)
        return found
