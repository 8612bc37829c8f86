"""What crosses from one stage to the next, and comes back: named tensors, as a safetensors file."""

import functools
import io
import json
import math
import operator
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple

import torch

from ..errors import Error
from ..messages import Json
from . import masks
from .checkpoint import DTYPES, raw_bytes, write_header

Tensors = dict[str, torch.Tensor]
# What a stage's module takes and returns.
Activation = torch.Tensor | Mapping[str, torch.Tensor]
Codec = Literal["bfloat16", "int8", "compact"] | None
CODECS = (None, "bfloat16", "int8", "compact")

ALONE = ""  # the name of a tensor that is in no dict
LOSS = "/loss"  # it goes back with the gradients, uncoded
LIKENESS = "/likeness"  # it goes forth with an output, and comes back with the gradient that was made for that
CONSTANT = "/constant"  # after a name, on an empty tensor: the one of that name wants no gradient
LIKENESS_VALUES = 16  # for each tensor
SPARE_BYTES, LOSS_BYTES = 256, 96  # for the loss and any marks of constants, and for the loss alone
LEAST_WIDTH = 16  # a narrower row's step would cost much of what the coding saves
MOST_HEADER_BYTES, MOST_DIMENSIONS = 1 << 20, 64
TYPES = {name: dtype for dtype, name in DTYPES.items()}


class Precision(NamedTuple):
    """What the peer's coder is asked for: a token's squared error over its squared size, each way."""

    forth: float
    back: float
    bits: float  # what that takes for a normal value, as the mean of the two ways


PRECISIONS: dict[Codec, Precision] = {"int8": Precision(5e-5, 5e-5, 7.75), "compact": Precision(1e-3, 12e-3, 4.5)}


@dataclass(frozen=True)
class Parcel:
    """A file that is laid out, but whose tensors are not yet copied. The default is no file at all."""

    header: bytes = b""
    entries: list[tuple[torch.Tensor, torch.dtype]] = field(default_factory=list)  # each with its type in the file
    coded: list[Json] = field(default_factory=list)  # which values the peer is to code
    coded_bytes: int = 0  # about what is left then

    def copy_out(self) -> list[memoryview]:
        """Gives the file in pieces. Those of a CUDA device are there once its stream has caught up."""
        typed = [tensor.to(dtype).contiguous() for tensor, dtype in self.entries if tensor.numel()]
        return [memoryview(self.header), *(raw_bytes(t.to("cpu", non_blocking=t.is_cuda)) for t in typed)]


def activation_bytes(activation: Activation, codec: Codec = None) -> int:
    """What `swarmweave init --activation-bytes` must allow, for stages that pass on nothing larger than this."""
    tensors = named(activation)
    likeness = torch.empty(len(tensors), LIKENESS_VALUES, dtype=torch.int32, device="meta")
    return pack(tensors | {LIKENESS: likeness}, codec).coded_bytes + SPARE_BYTES


def named(activation: Activation) -> Tensors:
    return {ALONE: activation} if isinstance(activation, torch.Tensor) else dict(activation)


def unnamed(tensors: Tensors) -> Activation:
    return tensors.get(ALONE, tensors)


def pack(tensors: Tensors, codec: Codec = None, *, is_forth: bool = True) -> Parcel:
    """The codec is for the floating-point tensors. Token ids and masks arrive as they are."""
    kinds = tuple((name, tensor.dtype, tensor.shape) for name, tensor in tensors.items())
    found = masks.among(tensors) if codec and is_forth else []
    uncoded = [name for name in found if not _suits_coder(tensors[name].shape, codec) or masks.has_bias(tensors[name])]
    parcel, types = _lay_out(kinds, codec, is_forth, (LOSS, *uncoded))
    return replace(parcel, entries=[(tensors[name].detach(), dtype) for name, dtype in types if name in tensors])


@functools.lru_cache
def _lay_out(
    kinds: tuple[tuple[str, torch.dtype, torch.Size], ...], codec: Codec, is_forth: bool, uncoded: tuple[str, ...]
) -> tuple[Parcel, list[tuple[str, torch.dtype]]]:
    """Gives a parcel without its entries, and their names and types in the file's order."""
    entries, coded = {}, []
    for name, dtype, shape in kinds:
        entries[name] = torch.empty(shape, dtype=dtype, device="meta")
        if codec and dtype.is_floating_point and name not in uncoded:
            if _suits_coder(shape, codec):
                coded.append(name)
            entries[f"{name}/like"] = entries[name].new_empty(0)
            entries[name] = entries[name].to(torch.float32 if name in coded else torch.bfloat16)
    places = write_header(header := io.BytesIO(), entries, {}, sort_keys=False)  # a module may go by the order
    marks, size = [], header.tell() + sum(entry.nbytes for name, entry in entries.items() if name not in coded)
    for name in sorted(coded, key=places.__getitem__):
        values, width, precision = entries[name].numel(), _width(entries[name].shape), PRECISIONS[codec]
        error = precision.forth if is_forth else precision.back
        marks.append({"at": places[name], "rows": values // width, "width": width, "error": error})
        size += int(values * precision.bits / 8)
    return Parcel(header.getvalue(), [], marks, size), [(name, entries[name].dtype) for name in places]


def _suits_coder(shape: torch.Size, codec: Codec) -> bool:
    return codec in PRECISIONS and shape.numel() > 0 and _width(shape) >= LEAST_WIDTH


def _width(shape: torch.Size) -> int:
    """The first dimension has the samples, and the second of three or more their tokens or their feature maps."""
    return shape[min(2, max(0, len(shape) - 1)) :].numel()


def unpack(data: torch.Tensor, device: torch.device) -> Tensors:
    """Reads a file's bytes. On a CPU the tensors stay in their memory, and those for the host always do.

    The library's reader would copy them twice, and keep every other thread waiting meanwhile.
    """
    try:
        entries = _views(data)
    except Exception as error:
        raise Error(f"it is no safetensors file ({error!r:.200})") from error
    likes = {key.removesuffix("/like"): entries.pop(key) for key in list(entries) if key.endswith("/like")}
    is_cuda = device.type == "cuda"
    tensors = {n: x if n in (LOSS, LIKENESS) else x.to(device, non_blocking=is_cuda) for n, x in entries.items()}
    for name, like in likes.items():
        if name not in tensors or not (like.is_floating_point() and tensors[name].is_floating_point()):
            raise Error(f"{name!r:.80} is not coded as a stage codes it")
        tensors[name] = tensors[name].to(like.dtype)
    return tensors


def _views(data: torch.Tensor) -> Tensors:
    """Another volunteer chose these bytes, so no shape is believed unless they hold as many values, and only once."""
    raw, tensors = raw_bytes(data), {}
    at = 8 + int.from_bytes(raw[:8], "little")
    header = json.loads(bytes(raw[8 : min(at, MOST_HEADER_BYTES)]))
    header.pop("__metadata__", None)
    for name, entry in sorted(header.items(), key=lambda item: item[1]["data_offsets"]):
        dtype, shape = TYPES[entry["dtype"]], [operator.index(length) for length in entry["shape"]]
        if len(shape) > MOST_DIMENSIONS or min(shape, default=0) < 0 or math.prod(filter(None, shape)) > 2 * len(raw):
            raise Error("a tensor in it has a vast shape")
        piece = data[at : (at := at + math.prod(shape) * dtype.itemsize)]
        tensors[name] = piece.view(dtype).view(shape).data  # with a version of its own, as a module may work in place
    return {name: tensors[name] for name in header}
