"""A second computation of a state, which a checkpoint needs of a stage's only member. The script does not notice it."""

import contextlib
import copy
import tempfile
from collections.abc import Iterator

import torch

from ..errors import Error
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
def undone(part: Part, types: dict[str, torch.dtype]) -> Iterator[None]:
    """Lends a part, with weights of those types, for a replay after the last step. The script may still use its own."""
    with tempfile.NamedTemporaryFile(prefix="swarmweave-") as file:  # the memory may have no room for a whole state
        part.save(file)
        own, own_types = OwnStatistics(part), types_of(part)
        try:
            _convert(part, types)
            yield
        except RuntimeError as error:  # the script may have filled the memory meanwhile
            raise Error(f"the replay has failed: {error}") from error
        finally:
            _convert(part, own_types)
            part.load(file.name)
            own.restore(part)


def types_of(part: Part) -> dict[str, torch.dtype]:
    return {name: weight.dtype for name, weight in part.weights().items()}


def _convert(part: Part, types: dict[str, torch.dtype]) -> None:
    for name, weight in part.weights().items():
        if weight.dtype != types[name]:
            weight.grad, weight.data = None, weight.data.to(types[name])
