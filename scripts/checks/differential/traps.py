"""A fault that a pipeline's script strikes itself, so that it comes in a given phase of a step."""

import json
import math
import os
import signal
import struct
from pathlib import Path

from torch import Tensor

PHASES = ("between", "forward", "backward", "contribution", "upload", "decided", "update")
# The signals that the peer and the script get. "nan" spoils what the phase computes, or else a weight.
FAULTS = {
    "kill": (signal.SIGKILL, signal.SIGKILL),
    "crash": (None, signal.SIGKILL),
    "sleep": (signal.SIGSTOP, signal.SIGSTOP),
    "freeze": (None, signal.SIGSTOP),
    "goodbye": (signal.SIGTERM, None),
    "nan": (None, None),
}


class Trap:
    """Is a file in the peer's folder."""

    def __init__(self, folder: Path) -> None:
        self._set, self._sprung, self._passes = folder / "trap", folder / "sprung", dict[int, int]()

    def set(self, fault: str, phase: str, step: int, peer_pid: int) -> None:
        self._sprung.unlink(missing_ok=True)
        write(self._set, json.dumps([fault, phase, step, peer_pid]))

    def sprung_in(self) -> int | None:
        return int(self._sprung.read_text()) if self._sprung.exists() else None

    def reach(self, phase: str, step: int, values: Tensor | str | None) -> None:
        """`values` may be the path of a vector."""
        fault, wanted, first, peer_pid = json.loads(self._set.read_text()) if self._set.exists() else ("", "", 0, 0)
        if phase != wanted or step < first or values is None:
            return
        self._passes[step] = self._passes.get(step, 0) + 1
        if phase in ("forward", "backward") and self._passes[step] < 2:  # so that some work is lost
            return
        self._set.unlink()
        write(self._sprung, str(step))
        if fault == "nan" and isinstance(values, str):
            with Path(values).open("r+b") as vector:
                vector.write(struct.pack("<f", math.nan))
        elif fault == "nan" and isinstance(values, Tensor):
            values.data.view(-1)[0] = math.nan
        for pid, sent in zip((peer_pid, os.getpid()), FAULTS[fault], strict=True):
            if sent:
                os.kill(pid, sent)


def write(path: Path, text: str) -> None:
    """No reader sees a half."""
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").rename(path)
