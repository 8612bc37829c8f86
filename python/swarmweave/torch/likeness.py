"""Tells whether a pass has given the output that another gave, from a few numbers."""

from typing import NamedTuple

import torch

from . import arithmetic, sketch
from .activations import LIKENESS_VALUES, Tensors
from .checkpoint import as_bytes

# Only equal bits show that a pass has drawn nothing in secret: journal/905-the-same-bits-or-a-whole-trip.md.
EXACT = 0.0
# By how much of its size an output may differ where a script rules that out: in float32, in any coarser type, and at
# another guess of the weights.
FINE, COARSE, GUESSED = 1e-3, 2e-2, 1e-1
# On one machine and the same weights, only the order of a sum may differ.
SAME = 1e-5
# A mask may hide with the lowest number that there is, of which no sum is finite.
LARGEST = 1e6
STIRRER = 0x2545F4914F6CDD1D  # odd, and of mixed bits
HASH_BYTES = 4 * LIKENESS_VALUES
CACHED_WORDS = 1 << 15  # a CPU hashes so many at a time


class Likeness(NamedTuple):
    """A hash of each of a pass's outputs, or with tolerances a sketch."""

    rows: torch.Tensor
    tolerances: list[float]

    @classmethod
    def of(cls, outputs: Tensors, device: torch.device, least_tolerance: float) -> "Likeness":
        """It waits for no device."""
        tensors = [outputs[name].detach() for name in sorted(outputs) if outputs[name].numel()]
        if least_tolerance == EXACT or not tensors:
            hashes = [_hash(x).to(device) for x in tensors]
            return cls(torch.stack(hashes) if hashes else torch.empty(0, LIKENESS_VALUES, dtype=torch.int32), [])
        rows = [sketch.project_in_place(_bounded(x)).to(device) for x in tensors]
        least = max(least_tolerance, COARSE if arithmetic.autocast_type(device) else FINE)
        tolerances = [max(least, COARSE if x.element_size() < 4 else FINE) if _rounds(x) else FINE for x in tensors]
        return cls(torch.stack(rows), tolerances)

    def on_one_machine(self) -> "Likeness":
        return self._replace(tolerances=[SAME] * len(self.tolerances))

    def to_send(self) -> torch.Tensor:
        """No codec rounds integers."""
        return self.rows.view(torch.int32)

    def on_host(self) -> "Likeness":
        """The values are there once the pass has ended on its device."""
        return self._replace(rows=self.rows.to("cpu", non_blocking=self.rows.is_cuda))

    def is_like(self, sent: torch.Tensor) -> bool:
        """Takes another's `to_send`, or whatever a neighbour has put in its place."""
        if (sent.dtype, sent.shape) != (torch.int32, self.rows.shape):
            return False
        own, other = self.rows.cpu(), sent.cpu().view(self.rows.dtype)
        if not self.tolerances:
            return torch.equal(own, other)
        pairs = zip((own - other).norm(dim=1).tolist(), own.norm(dim=1).tolist(), self.tolerances, strict=True)
        return all(distance <= size * tolerance for distance, size, tolerance in pairs)


def _hash(tensor: torch.Tensor) -> torch.Tensor:
    """Adds up the words of its bytes, on the device. Each is first stirred with its place, or changed signs cancel."""
    data = as_bytes(tensor)
    if len(data) % HASH_BYTES or data.storage_offset() % 8:
        data = torch.cat([data, data.new_zeros(-len(data) % HASH_BYTES)])
    blocks = data.view(torch.int64).split(CACHED_WORDS if data.is_cpu else len(data))
    places = torch.arange(len(blocks[0]), device=data.device).mul_(STIRRER)
    words, spare, sums = torch.empty_like(places), torch.empty_like(places), places.new_zeros(HASH_BYTES // 8)
    for block in blocks:
        words, spare = words[: len(block)], spare[: len(block)]
        torch.add(block, places[: len(block)], out=words)
        words.bitwise_xor_(torch.bitwise_right_shift(words, 32, out=spare)).mul_(STIRRER)
        words.bitwise_xor_(torch.bitwise_right_shift(words, 32, out=spare))
        sums.mul_(STIRRER).add_(words.view(len(sums), -1).sum(1))
    return sums.view(torch.int32)


def _rounds(tensor: torch.Tensor) -> bool:
    return tensor.is_floating_point() or tensor.is_complex()


def _bounded(tensor: torch.Tensor) -> torch.Tensor:
    """What is not finite is refused elsewhere. A CPU looks first, as a copy costs it far more than a reading."""
    real = (torch.view_as_real(tensor.resolve_conj()) if tensor.is_complex() else tensor).float()
    if real.is_cpu and all(end.abs() <= LARGEST for end in torch.aminmax(real)):
        return real
    return real.clamp(-LARGEST, LARGEST).nan_to_num_()
