"""How far `shard` has come, as it is kept among the shards until their index is there."""

import base64
import collections
import contextlib
import fcntl
import itertools
import json
import os
import time
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Self

from ..errors import Error
from . import shards
from .documents import Tally
from .packing import Packer

NAME = "unfinished.json"
MOST_TIME_SHARE = 0.02  # for writing that, which grows with the shards


@dataclass(frozen=True)
class Place:
    """Follows so many pieces of one file. The tally is that of the files before."""

    file: int = 0
    pieces: int = 0
    tally: Tally = field(default_factory=Tally)


@dataclass
class Progress:
    packer: Packer
    place: Place = field(default_factory=Place)
    lookalikes: collections.Counter[str] = field(default_factory=collections.Counter)

    def encode(self) -> dict[str, Any]:
        packer, (version, state, _) = self.packer, self.packer.chance.getstate()
        return {
            "place": asdict(self.place),
            "lookalikes": dict(self.lookalikes),
            "written": [asdict(shard) for shard in packer.written],
            "counts": [packer.most_held_out, packer.seen],
            "chance": [version, state],
            "samples": [
                [base64.b64encode(sample).decode() for sample in some]
                for some in ([packer.rest], packer.waiting, packer.held_out)
            ],
        }

    @classmethod
    def decode(cls, fields: dict[str, Any]) -> Self:
        [rest], waiting, held_out = (list(map(base64.b64decode, some)) for some in fields["samples"])
        (most_held_out, seen), (version, state), place = fields["counts"], fields["chance"], fields["place"]
        packer = Packer(most_held_out, seen, rest, waiting, held_out, [shards.Shard(**s) for s in fields["written"]])
        packer.chance.setstate((version, tuple(state), None))
        place = Place(place["file"], place["pieces"], Tally(**place["tally"]))
        return cls(packer, place, collections.Counter(fields["lookalikes"]))


class Folder:
    """Where one command makes shards. It goes on only with the same options and the same text."""

    def __init__(self, path: Path, files: Sequence[Path], options: dict[str, object]) -> None:
        self.path, self._options, self._stamps = path, options, list(map(_stamp, files))
        self._kept: list[dict[str, Any]] = []  # the last progress, and the last in an earlier file
        self._has_progress, self._keep_at = False, 0.0

    @contextlib.contextmanager
    def claimed(self) -> Iterator[None]:
        """After an error it keeps what another try can use, and nothing else."""
        is_new = not self.path.exists()
        self.path.mkdir(parents=True, exist_ok=True)
        lock = os.open(self.path, os.O_RDONLY)
        try:
            self._take(lock)
            try:
                yield
            except BaseException:
                if not self._has_progress:
                    self._clear()
                    if is_new:
                        self.path.rmdir()
                raise
        finally:
            os.close(lock)

    def _take(self, lock: int) -> None:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Error(f"another command is making shards in {self.path}: wait for it, or name a new folder") from None
        self._has_progress = (self.path / NAME).exists()
        if not self._has_progress:
            refuse_used(self.path)
            (self.path / NAME).touch()

    def resume(self) -> Progress | None:
        """Goes back to before the last file if that has changed, as it has once its flaw is mended."""
        try:
            kept = json.loads((self.path / NAME).read_bytes() or b"[]")
            self._kept = [fields for fields in kept if not self._change_since(fields)]
            progress = Progress.decode(self._kept[-1]) if self._kept else None
        except (ValueError, KeyError, TypeError) as error:
            raise Error(f"{self.path / NAME} is damaged ({error!r}): delete that folder, and begin again") from error
        if kept and not progress:
            raise Error(
                f"the shards in {self.path} were begun with {self._change_since(kept[0])}: "
                "give the same command to go on, or delete that folder to begin again"
            )
        if self._kept != kept:  # first, as shards that it names are about to go
            shards.write_whole(self.path / NAME, json.dumps(self._kept).encode())
        self._has_progress = progress is not None
        self._remove_shards(but={shard.name for shard in progress.packer.written} if progress else set())
        return progress

    def _change_since(self, fields: dict[str, Any]) -> str:
        options = (f"another {name}" for name, value in self._options.items() if fields["options"].get(name) != value)
        stamps = zip(fields["files"], [*self._stamps, None], strict=False)
        files = (f"{was[0]}, which has changed or is in another place" for was, stamp in stamps if was != stamp)
        return next(itertools.chain(options, files), "")

    def keep(self, progress: Progress) -> None:
        """Does nothing once a pipe has been read, which cannot be read again."""
        if (began := time.monotonic()) < self._keep_at or not all(stamps := self._stamps[: progress.place.file + 1]):
            return
        earlier = [fields for fields in self._kept if len(fields["files"]) < len(stamps)]
        self._kept = [*earlier[-1:], progress.encode() | {"options": self._options, "files": stamps}]
        shards.write_whole(self.path / NAME, json.dumps(self._kept).encode())
        self._has_progress, self._keep_at = True, began + (time.monotonic() - began) / MOST_TIME_SHARE

    def finish(self, index: shards.Index) -> None:
        shards.write_whole(self.path / shards.INDEX, index.encode())
        (self.path / NAME).unlink()

    def _remove_shards(self, but: set[str]) -> None:
        for pattern in (f"{shards.TRAINING}-*.tokens", f"{shards.HELD_OUT}-*.tokens", f"*.json{shards.PARTIAL}"):
            for path in self.path.glob(pattern):
                if path.name not in but:
                    path.unlink()

    def _clear(self) -> None:
        self._remove_shards(but=set())
        (self.path / NAME).unlink()


def refuse_used(folder: Path) -> None:
    if folder.exists() and any(path.name != "lost+found" for path in folder.iterdir()):
        raise Error(f"{folder} has files already: name a new folder")


def _stamp(path: Path) -> list[object] | None:
    stat = path.stat()
    return [str(path.resolve()), stat.st_size, stat.st_mtime_ns] if path.is_file() else None
