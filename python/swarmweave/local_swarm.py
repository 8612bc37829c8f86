"""A whole run on this machine, for examples and tests."""

import contextlib
import http.client
import json
import random
import socket
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from . import daemon
from .client import socket_address
from .daemon import Daemon, Flag
from .errors import Error, Timeout
from .messages import Receipt
from .peer import Peer

PATIENCE_S = 90.0
# With no limit, peers that measure a loopback link take every core.
LINK_MBIT = 200
OVERVIEW = "/page/api/overview"


def reserve_address(cleanup: contextlib.ExitStack) -> str:
    """Finds a coordinator's three ports, below those that the system gives to outgoing connections.

    It holds a fourth until the cleanup. That keeps other swarms off the three while nothing listens on them.
    """
    for first in random.SystemRandom().sample(range(10000, 30000, 4), 100):
        with contextlib.suppress(OSError):
            cleanup.enter_context(socket.create_server(("127.0.0.1", first + 3)))
            for port in range(first, first + 3):
                socket.create_server(("127.0.0.1", port)).close()
            return f"127.0.0.1:{first}"
    raise Error("found no free ports on 127.0.0.1: is loopback up, and may this program listen?")


class LocalSwarm:
    """Creates a run in a temporary folder, and starts its coordinators. `close` ends and removes it all.

    The settings are the flags of `swarmweave init`, such as `stages=4`, `deadline="30s"` or `target="10s"`.
    The run is a trial, unless you give `production=True`.
    """

    def __init__(self, values: int | None = None, *, coordinators: int = 1, **settings: Flag) -> None:
        self.coordinators: list[Daemon] = []
        with contextlib.ExitStack() as self._cleanup:
            self.dir = Path(self._cleanup.enter_context(tempfile.TemporaryDirectory(prefix="swarm-")))
            first = self._folder(0)
            address = reserve_address(self._cleanup)
            daemon.run("init", dir=first, address=address, values=values, coordinators=coordinators, **settings)
            for index in range(coordinators):
                self._add_coordinator(index)
            if coordinators > 1:
                self._find(lambda status: status["leading"] and status["voters"] == coordinators, "all to vote")
            self.invite = daemon.run("invite", "--shared", dir=first)
            self._cleanup = self._cleanup.pop_all()

    def add_peer(self, name: str, **flags: Any) -> Peer:
        """Starts a peer, as `Peer.start` does. Another process can use it through `Peer.attach(peer.dir)`."""
        flags = {"port": 0, "ask_router": False, "up_limit_mbit": LINK_MBIT, "down_limit_mbit": LINK_MBIT} | flags
        return self._cleanup.enter_context(Peer.start(self.invite, self.dir / name, name=name, **flags))

    def add_archive(self, *command: str | Path) -> Daemon:
        """Starts the run's archive, or starts it again. Given the training script's command, it computes the model."""
        token = {"SWARMWEAVE_JOIN": daemon.run("invite", "--coordinator", dir=self._folder(0))}
        archive = Daemon("archive", self.dir / "archive.log", token, command=command, dir=self.dir / "archive", port=0)
        self._cleanup.callback(archive.kill)
        return archive

    def export(self, folder: Path, step: int = 1) -> Path:
        """Waits until the archive has a model of that step or a later one, and exports it into the folder."""
        self._find(lambda run: run.get("archive", {}).get("exported_up_to", 0) >= step, "the archive", OVERVIEW)
        daemon.run("export", str(folder), dir=self.dir / "archive")
        return folder

    def control(self, command: str, *arguments: str, **flags: Flag) -> str:
        """Gives one of the organiser's commands, such as `pause`, `set` or `status`, and returns what it printed."""
        return daemon.run(command, *arguments, dir=self._folder(self.coordinators.index(self.leader())), **flags)

    def leader(self) -> Daemon:
        """Finds the coordinator that conducts the rounds."""
        return self.coordinators[self._find(lambda status: status["leading"], "a leader")]

    def receipts(self) -> list[Receipt]:
        """Reads every receipt that the ledger keeps, by stage and step."""
        leader = self.coordinators.index(self.leader())
        return [Receipt.parse(receipt) for receipt in self._get(leader, "/receipts")]

    def close(self) -> None:
        self._cleanup.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _folder(self, coordinator: int) -> Path:
        return self.dir / f"coordinator-{coordinator}"

    def _add_coordinator(self, index: int) -> None:
        folder, joining = self._folder(index), {}
        if index > 0:
            token = daemon.run("invite", "--coordinator", dir=self._folder(0))
            joining = {"SWARMWEAVE_JOIN": token, "SWARMWEAVE_ADDRESS": reserve_address(self._cleanup)}
        self.coordinators.append(Daemon("coordinator", folder.with_suffix(".log"), joining, dir=folder))
        self._cleanup.callback(self.coordinators[-1].kill)

    def _find(self, wanted: Callable[[Any], bool], what: str, path: str = "/status") -> int:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            for index in range(len(self.coordinators)):
                with contextlib.suppress(OSError, Error):
                    if wanted(self._get(index, path)):
                        return index
            time.sleep(0.05)
        raise Timeout(f"waited {PATIENCE_S:g} s for {what}. {self.coordinators[-1].tail()}")

    def _get(self, coordinator: int, path: str) -> Any:
        with contextlib.closing(http.client.HTTPConnection("coordinator")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(PATIENCE_S)
            with socket_address(self._folder(coordinator) / "coordinator.sock") as address:
                connection.sock.connect(address)
            connection.request("GET", path)
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise Error(response.read().decode())
            return json.load(response)
