"""Gives the archive the files that make an export a whole model."""

import functools
import hashlib
import json
import os
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from ..peer import Peer

# In the archive's folder. It has a folder for each edition, and an export has a copy of its own step's.
EDITIONS = "edition-files"
DIGESTS = Path(".digests.json")  # in each of those, by which an export checks the rest


def export_with(peer: Peer, *companions: Any) -> None:
    """Has exports include what their `save_pretrained` writes: give it the model's config and its tokenizer.

    They go with the steps of each edition that accepts this script's recipe, and with no others.
    Only an archive's script does anything here. Call it before the wrapping, which never returns there.
    """
    if not (status := peer.status()).archive or status.stage > 0:
        return
    with tempfile.TemporaryDirectory(dir=peer.dir) as scratch:
        for companion in companions:
            companion.save_pretrained(scratch)
        saved = [path for path in Path(scratch).rglob("*") if path.is_file() and ".safetensors" not in path.name]
        files = {path.relative_to(scratch): path.read_bytes() for path in saved}
    digests = {name.as_posix(): hashlib.sha256(content).hexdigest() for name, content in files.items()}
    files[DIGESTS] = json.dumps(digests).encode()
    peer.when_accepted.append(functools.partial(_keep, peer.dir, files))
    if peer.edition is not None:
        _keep(peer.dir, files, peer.edition_name)


def _keep(own: Path, files: Mapping[Path, bytes], edition: str) -> None:
    """An export may be reading them. So a new folder appears whole, and an old one's files are replaced whole."""
    folder = own.parent / EDITIONS / edition
    folder.parent.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=own) as scratch:
        (new := Path(scratch, "files")).mkdir()
        for name, content in files.items():
            (new / name).parent.mkdir(parents=True, exist_ok=True)
            with (new / name).open("wb") as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
        for name in files if folder.exists() else [Path()]:
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (new / name).replace(folder / name)
