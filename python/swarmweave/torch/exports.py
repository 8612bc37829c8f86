"""Gives the archive the files that make an export a whole model."""

import os
import tempfile
from pathlib import Path
from typing import Any

from ..peer import Peer

COMPANIONS = "model-files"  # in the archive's folder. Every export has a copy of what is there.


def export_with(peer: Peer, *companions: Any) -> None:
    """Has every export include what their `save_pretrained` writes: give it the model's config and its tokenizer.

    Only an archive's script does anything here. Call it before the wrapping, which never returns there.
    """
    if not (status := peer.status()).archive or status.stage > 0:
        return
    with tempfile.TemporaryDirectory(dir=peer.dir) as scratch:
        for companion in companions:
            companion.save_pretrained(scratch)
        for saved in [path for path in Path(scratch).rglob("*") if path.is_file()]:
            with saved.open("rb+") as file:
                os.fsync(file.fileno())
            place = peer.dir.parent / COMPANIONS / saved.relative_to(scratch)
            place.parent.mkdir(parents=True, exist_ok=True)
            saved.replace(place)  # an export may be reading them
