"""Runs the swarmweave binary."""

import contextlib
import functools
import importlib.metadata
import logging
import os
import shutil
import subprocess
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path

from . import forks
from .errors import Error

GOODBYE_S = 15.0

Flag = str | float | Path | None
Check = Callable[[], bool]


@functools.cache
def binary() -> str:
    """Finds the binary that was installed with this package, or else one on PATH."""
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("swarmweave") or []:
            if file.name in ("swarmweave", "swarmweave.exe"):
                return str(file.locate())
    if found := shutil.which("swarmweave"):
        return found
    raise Error("the swarmweave binary is missing: run `pip install .` at the root of the repository")


def _command(words: tuple[str, ...], flags: dict[str, Flag]) -> list[str]:
    given = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items() if value is not None]
    return [binary(), *words, *given]


def run(*words: str, **flags: Flag) -> str:
    """Runs a short command, and returns what it printed."""
    done = subprocess.run(_command(words, flags), capture_output=True, text=True, timeout=60)
    if done.returncode:
        raise Error(done.stderr.strip())
    return done.stdout.strip()


class Daemon:
    """A peer or a coordinator that ends with this program, however that ends.

    One that is told to stop is given time for as long as it `answers`: a peer may be handing its state to the archive.
    """

    def __init__(
        self,
        role: str,
        log: Path,
        secrets: dict[str, str],
        answers: Check = lambda: False,
        /,
        *,
        command: Sequence[str | Path] = (),
        **flags: Flag,
    ) -> None:
        self.role, self.log = role, log.absolute()
        with log.open("ab") as output:
            self._log_start = output.tell()
            self.process = subprocess.Popen(
                [*_command((role, "--tethered"), flags), *command],
                env=os.environ | secrets,  # any user can read a command line
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=output,
                start_new_session=True,  # Ctrl-C is the trainer's to handle
            )
        assert self.process.stdin
        forks.close_in_children(self.process.stdin)
        self.stop = weakref.finalize(self, _stop, self.process, answers, os.getpid())

    def owns(self, pid: int | None) -> bool:
        """Whether a process is this one, or its child: another may have got the folder first."""
        with contextlib.suppress(OSError):
            return pid is None or os.getsid(pid) == self.process.pid
        return False

    def kill(self) -> None:
        """Ends it with no goodbye, as a crash would."""
        self.process.kill()
        self.stop()

    def last_words(self) -> str:
        """Says why it has ended, or nothing if it runs."""
        try:
            code = self.process.wait(timeout=0.1)  # its socket closes a moment before it exits
        except subprocess.TimeoutExpired:
            return ""
        return f"the {self.role} exited with status {code}. {self.tail()}"

    def tail(self) -> str:
        with contextlib.suppress(OSError), self.log.open("rb") as log:
            log.seek(max(self._log_start, self.log.stat().st_size - 4096))
            return "\n".join([f"{self.log} ends:", *log.read().decode(errors="replace").splitlines()[-3:]])
        return ""


def _stop(process: "subprocess.Popen[bytes]", answers: Check, parent: int) -> None:
    if os.getpid() != parent:  # a forked child is ending
        return
    with process:
        try:
            process.terminate()
            while not _ends(process) and answers():
                logging.getLogger("swarmweave").warning("waiting for the run's archive to copy this peer's last state")
        finally:
            process.kill()


def _ends(process: "subprocess.Popen[bytes]") -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(GOODBYE_S)
    return process.returncode is not None
