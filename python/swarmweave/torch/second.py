"""A second computation of a state, which a checkpoint needs of a stage's only member. The script does not notice it."""

import contextlib
import copy
import tempfile
from collections.abc import Iterator

import torch

from .part import Part


class OwnStatistics:
    """What a part has from its own batches, and so no replay brings back."""

    def __init__(self, part: Part) -> None:
        self._buffers = [buffer.clone() for buffer in part.statistics()]
        self._estimates = [copy.copy(estimate) for estimate in part.estimates]

    @torch.no_grad()
    def restore(self, part: Part) -> None:
        for buffer, kept in zip(part.statistics(), self._buffers, strict=True):
            buffer.copy_(kept)
        part.estimates = self._estimates


@contextlib.contextmanager
def undone_on_failure(part: Part) -> Iterator[None]:
    """For a replay after the script's last step. It may still use its model, and no later call would mend that."""
    with tempfile.NamedTemporaryFile(prefix="swarmweave-") as file:  # the memory may have no room for a whole state
        part.save(file)
        own = OwnStatistics(part)
        try:
            yield
        except BaseException:
            part.load(file.name)
            own.restore(part)
            raise
