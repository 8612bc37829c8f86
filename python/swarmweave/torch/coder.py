"""Codes activations and their gradients in a few bits a value, with an error that averages away.

A row is one token's values. Each has its own scale, so a vast token costs the others nothing, and the vastest travel in
bfloat16. The rest are whitened, rotated at random so that they look normal, and rounded to a normal value's levels.
journal/112-unbiased-activations.md has the measurements.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
import torch

from ..errors import Error

LEAST_BITS, MOST_BITS = 4, 8
# A narrower row is too short to look normal, and its scale would cost much of what the bits save.
LEAST_WIDTH = 32
# One row in so many travels in bfloat16. A language model has about one vast token in each sequence.
EXACT_EVERY = 32
# Fewer rows tell little of their channels, and would not repay the bytes of a whitening.
LEAST_WHITENED_ROWS = 64
# A row that is so many times the median says nothing of the others.
VAST = 8
TURNS = 2  # one rotation leaves a row with a few large values far from normal
TINY = torch.finfo(torch.float32).tiny


class Whitening(NamedTuple):
    """Each channel's mean and deviation, in bfloat16."""

    mean: torch.Tensor
    deviation: torch.Tensor

    @classmethod
    def none(cls, width: int, device: torch.device) -> Self:
        ones = torch.ones(width, dtype=torch.bfloat16, device=device)
        return cls(torch.zeros_like(ones), ones)


@dataclass(frozen=True)
class Layout:
    """What the code of a tensor holds. It follows from the shape alone, and so does the code's length."""

    rows: int
    width: int
    bits: int = MOST_BITS

    @classmethod
    def of(cls, shape: torch.Size, bits: int = MOST_BITS) -> Self:
        """The first dimension has the samples, and the second of three or more their tokens or their feature maps."""
        lead = min(2, max(0, len(shape) - 1))
        return cls(shape[:lead].numel(), shape[lead:].numel(), bits)

    @property
    def exact(self) -> int:
        return self.rows // EXACT_EVERY

    @property
    def is_whitened(self) -> bool:
        return self.rows >= LEAST_WHITENED_ROWS

    def fields(self) -> list[tuple[torch.dtype, tuple[int, ...]]]:
        coded = self.rows - self.exact
        return [
            (torch.uint8, (1,)),  # the bits
            (torch.uint8, (1, math.ceil(TURNS * self.width / 8))),  # the rotation's signs
            (torch.bfloat16, (2 * self.is_whitened, self.width)),
            (torch.int32, (self.exact,)),  # which rows are exact
            (torch.bfloat16, (self.exact, self.width)),
            (torch.bfloat16, (coded, 1)),  # how much of the mean each other row has
            (torch.float32, (coded, 1)),  # its scale
            (torch.uint8, (self.bits, math.ceil(coded * self.width / 8))),
        ]


def can_code(shape: torch.Size) -> bool:
    return shape.numel() > 0 and Layout.of(shape).width >= LEAST_WIDTH


def learn(tensor: torch.Tensor) -> Whitening | None:
    """Gives the whitening for a later tensor. With its own, a token's rounding would depend on the tokens after it."""
    if not can_code(tensor.shape) or not (layout := Layout.of(tensor.shape)).is_whitened:
        return None
    rows = tensor.detach().float().reshape(layout.rows, layout.width)
    sizes = rows.norm(dim=1)
    usual = sizes.masked_fill(sizes == 0, math.nan).nanmedian()  # padding has no gradient
    kept = ((sizes > 0) & (sizes <= VAST * usual)).unsqueeze(1)
    mean = (rows * kept).sum(0) / kept.sum()
    deviation = ((rows - mean) * kept).norm(dim=0) / kept.sum().sqrt()
    # A channel that has been still may move, and would then drown the others.
    deviation = deviation.clamp(min=torch.maximum(deviation.median() / 4, deviation.mean() / 16))
    is_sound = (mean / deviation).isfinite().all() & deviation.isfinite().all()
    return Whitening(mean.bfloat16(), deviation.bfloat16()) if is_sound else None


def encode(tensor: torch.Tensor, bits: int, earlier: Whitening | None, random: np.random.Generator) -> torch.Tensor:
    """Returns bytes on the CPU. A NaN or an infinity spoils its own row, so it is not hidden."""
    assert can_code(tensor.shape) and LEAST_BITS <= bits <= MOST_BITS
    layout = Layout.of(tensor.shape, bits)
    rows = tensor.detach().float().reshape(layout.rows, layout.width)
    if not (earlier and layout.is_whitened and (len(earlier.mean), earlier.mean.device) == (layout.width, rows.device)):
        earlier = Whitening.none(layout.width, rows.device)
    white, centre = rows / earlier.deviation, earlier.mean.float() / earlier.deviation
    exact = white.norm(dim=1).topk(layout.exact).indices
    white = white[_others(exact, layout.rows)]
    # A share that is fitted to each row leaves a row of zeros exact, and lets no stale mean make a row larger.
    shares = ((white * centre).sum(1, keepdim=True) / centre.square().sum().clamp(min=TINY)).bfloat16()
    signs = torch.from_numpy(random.integers(2, size=(TURNS, layout.width), dtype=np.uint8))
    scales, codes = _round(white - shares * centre, signs.to(rows.device), bits)
    whitening = torch.stack(earlier)[: 2 * layout.is_whitened]
    exact_rows = rows[exact] - earlier.mean  # or bfloat16 would lose most of a channel that lies far from 0
    fields = [torch.tensor([bits]), _pack(signs, 1), whitening, exact, exact_rows, shares, scales, _pack(codes, bits)]
    typed = (field.to("cpu", dtype) for field, (dtype, _) in zip(fields, layout.fields(), strict=True))
    return torch.cat([field.flatten().view(torch.uint8) for field in typed])


def decode(code: torch.Tensor, shape: torch.Size, device: torch.device) -> torch.Tensor:
    """Returns float32 values. Another volunteer chose the code and the shape, so they must bear each other out."""
    is_code = can_code(shape) and (code.dtype, code.dim()) == (torch.uint8, 1) and len(code) > 0
    layout = Layout.of(shape, int(code[0]) if is_code else 0)
    lengths = [dtype.itemsize * math.prod(size) for dtype, size in layout.fields()]
    if not LEAST_BITS <= layout.bits <= MOST_BITS or sum(lengths) != len(code):
        raise Error("its length is not that of its shape")
    pieces = zip(code.split(lengths), layout.fields(), strict=True)
    _, signs, *fields, planes = (piece.clone().view(dtype).view(size) for piece, (dtype, size) in pieces)
    whitening, exact, exact_rows, shares, scales = (field.to(device) for field in fields)
    if len(exact.clamp(0, layout.rows - 1).unique()) != len(exact) or not exact.equal(exact.clamp(0, layout.rows - 1)):
        raise Error("its exact rows are not among its rows")
    mean, deviation = whitening if layout.is_whitened else Whitening.none(layout.width, device)
    white = _levels(layout.bits, device)[_unpack(planes, len(scales), layout.width).to(device).int()]
    for flips in _unpack(signs, TURNS, layout.width).to(device).flip(0):
        white = _hartley(white) * (1 - 2.0 * flips)
    rows = torch.empty(layout.rows, layout.width, dtype=torch.float32, device=device)
    rows[exact] = exact_rows.float() + mean
    rows[_others(exact, layout.rows)] = white * scales * deviation + shares.float() * mean
    return rows.view(shape)


def _others(exact: torch.Tensor, rows: int) -> torch.Tensor:
    return torch.ones(rows, dtype=torch.bool, device=exact.device).index_fill(0, exact.long(), value=False)


def _round(rows: torch.Tensor, signs: torch.Tensor, bits: int) -> tuple[torch.Tensor, torch.Tensor]:
    """The scale leaves the error at right angles to the row, so that over random rotations it has a mean of zero."""
    largest = rows.abs().amax(1, keepdim=True)
    rows = rows / largest.clamp(min=TINY)  # so that no square overflows or vanishes
    size = rows.norm(dim=1, keepdim=True) / math.sqrt(rows.shape[1])
    rows = rows / size.clamp(min=TINY)
    for flips in signs:
        rows = _hartley(rows * (1 - 2.0 * flips))
    quantiles = (1 + torch.erf(rows / math.sqrt(6))) / 2
    codes = (quantiles * 2**bits).nan_to_num().clamp(max=2**bits - 1).to(torch.uint8)
    agreement = (rows * _levels(bits, rows.device)[codes.int()]).mean(1, keepdim=True)
    return largest * size / agreement.clamp(min=TINY), codes


def _levels(bits: int, device: torch.device) -> torch.Tensor:
    """The best levels for a normal value lie about as the quantiles of one with three times its variance."""
    quantiles = (torch.arange(2**bits, dtype=torch.float32, device=device) + 0.5) / 2**bits
    return torch.erfinv(2 * quantiles - 1) * math.sqrt(6)


def _hartley(rows: torch.Tensor) -> torch.Tensor:
    """Is a rotation, and its own inverse. Unlike Hadamard's transform, it takes any width."""
    spectrum: torch.Tensor = torch.fft.fft(rows, norm="ortho")
    return spectrum.real - spectrum.imag


def _pack(codes: torch.Tensor, bits: int) -> torch.Tensor:
    flat = codes.cpu().numpy().ravel()
    return torch.from_numpy(np.stack([np.packbits(flat & (1 << bit)) for bit in range(bits)]))


def _unpack(planes: torch.Tensor, rows: int, width: int) -> torch.Tensor:
    codes = np.zeros(rows * width, np.uint8)
    for bit, plane in enumerate(planes.numpy()):
        codes |= np.unpackbits(plane, count=len(codes)) * np.uint8(1 << bit)
    return torch.from_numpy(codes).view(rows, width)
