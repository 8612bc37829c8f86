"""Joins folders of shards, which several machines may have made, into one."""

import dataclasses
import errno
import itertools
import os
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from ..errors import Error
from . import shards, unfinished


def merge(parts: Sequence[Path], to: Path) -> shards.Index:
    """The parts stay as they are. Their samples follow each other in the order given."""
    indexes = list(map(_whole_index, parts))
    _refuse_misfits(parts, indexes)
    folder = unfinished.Folder(to.resolve(), [], {"command": "merge"})
    with folder.claimed():
        folder.resume()
        training = _brought(folder.path, shards.TRAINING, parts, [index.training for index in indexes])
        held_out = _brought(folder.path, shards.HELD_OUT, parts, [index.held_out for index in indexes])
        folder.finish(merged := dataclasses.replace(indexes[0], training=list(training), held_out=list(held_out)))
    return merged


def _whole_index(part: Path) -> shards.Index:
    if (part / unfinished.NAME).exists() and not (part / shards.INDEX).exists():
        raise Error(f"{part} is unfinished: repeat its `shard` command")
    index = shards.Data(str(part)).index
    for shard in (*index.training, *index.held_out):
        if not (path := part / shard.name).is_file() or path.stat().st_size != shard.samples * index.record_bytes(
            shard
        ):
            raise Error(f"{path} is missing or cut short: copy it again")
    return index


def _refuse_misfits(parts: Sequence[Path], indexes: Sequence[shards.Index]) -> None:
    for (one, ours), (other, theirs) in itertools.combinations(zip(parts, indexes, strict=True), 2):
        if (ours.length, ours.tokenizer) != (theirs.length, theirs.tokenizer):
            raise Error(f"{one} and {other} do not match: shard both with one --model and --length")
        if {shard.root for shard in ours.training} & {shard.root for shard in theirs.training}:
            raise Error(f"{one} and {other} have some of the same shards: give each part other files, and name it once")


def _brought(
    folder: Path, prefix: str, parts: Sequence[Path], listed: Sequence[Sequence[shards.Shard]]
) -> Iterator[shards.Shard]:
    everything = ((part, shard) for part, some in zip(parts, listed, strict=True) for shard in some)
    for number, (part, shard) in enumerate(everything):
        source, name = part / shard.name, shards.name_of(prefix, number)
        try:
            os.link(source.resolve(), folder / name)  # which takes no room
        except OSError as error:
            if error.errno not in (errno.EXDEV, errno.EPERM, errno.ENOTSUP):
                raise
            shutil.copyfile(source, folder / name)
        yield dataclasses.replace(shard, name=name)
