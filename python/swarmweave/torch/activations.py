"""What crosses from one stage to the next, and comes back: named tensors, as a safetensors file."""

import json
import math
from collections.abc import Mapping
from typing import Literal, NamedTuple

import safetensors.torch
import torch

from ..errors import Error
from ..messages import Json

Tensors = dict[str, torch.Tensor]
# What a stage's module takes and returns.
Activation = torch.Tensor | Mapping[str, torch.Tensor]
Codec = Literal["bfloat16", "int8", "compact"] | None

ALONE = ""  # the name of a tensor that is in no dict
LOSS = "/loss"  # it goes back with the gradients, uncoded
LOST = "/lost"  # it goes both ways in place of a microbatch that some stage could not use
SPARE_BYTES = 256  # for the loss
LEAST_WIDTH = 16  # a narrower row's step would cost much of what the coding saves


class Precision(NamedTuple):
    """What the peer's coder is asked for: a token's squared error over its squared size, each way."""

    forth: float
    back: float
    bits: float  # what that takes for a normal value, as the mean of the two ways


PRECISIONS: dict[Codec, Precision] = {"int8": Precision(5e-5, 5e-5, 7.75), "compact": Precision(1e-3, 12e-3, 4.5)}


def activation_bytes(activation: Activation, codec: Codec = None) -> int:
    """What `swarmweave init --activation-bytes` must allow, for stages that pass on nothing larger than this."""
    data = encode(named(activation), codec)
    return _coded_bytes(data, marks(data, codec, True, math.inf), codec) + SPARE_BYTES


def named(activation: Activation) -> Tensors:
    return {ALONE: activation} if isinstance(activation, torch.Tensor) else dict(activation)


def unnamed(tensors: Tensors) -> Activation:
    return tensors.get(ALONE, tensors)


def encode(tensors: Tensors, codec: Codec) -> bytes:
    """The codec is for the floating-point tensors. Token ids and masks of integers stay as they are."""
    entries: Tensors = {}
    for name, tensor in tensors.items():
        entries[name] = tensor.detach()
        if codec and tensor.is_floating_point() and name != LOSS:
            entries[name] = entries[name].to(torch.float32 if _is_coded(tensor.shape, codec) else torch.bfloat16)
            entries[f"{name}/like"] = tensor.new_empty(0)
    # Copies, because the library refuses tensors that share memory.
    return safetensors.torch.save(
        {name: entry.to("cpu", copy=True, memory_format=torch.contiguous_format) for name, entry in entries.items()}
    )


def marks(data: bytes, codec: Codec, is_forth: bool, most_bytes: float) -> list[Json]:
    """Says which values of a file the peer is to code."""
    begin, coded = 8 + int.from_bytes(data[:8], "little"), []
    for name, entry in (header := json.loads(data[8:begin])).items():
        if f"{name}/like" in header and _is_coded(shape := torch.Size(entry["shape"]), codec):
            at, error = begin + entry["data_offsets"][0], PRECISIONS[codec][0 if is_forth else 1]
            coded.append({"at": at, "rows": shape.numel() // _width(shape), "width": _width(shape), "error": error})
    if (size := _coded_bytes(data, coded, codec)) > most_bytes:
        raise Error(f"an activation has {size} bytes, but the run's --activation-bytes allows {most_bytes}")
    return sorted(coded, key=lambda mark: mark["at"])


def _coded_bytes(data: bytes, coded: list[Json], codec: Codec) -> int:
    return len(data) - sum(int(mark["rows"] * mark["width"] * (4 - PRECISIONS[codec].bits / 8)) for mark in coded)


def _width(shape: torch.Size) -> int:
    """The first dimension has the samples, and the second of three or more their tokens or their feature maps."""
    return shape[min(2, max(0, len(shape) - 1)) :].numel()


def _is_coded(shape: torch.Size, codec: Codec) -> bool:
    return codec in PRECISIONS and shape.numel() > 0 and _width(shape) >= LEAST_WIDTH


def decode(data: bytes | bytearray, device: torch.device) -> Tensors:
    """Another volunteer chose these bytes, so no shape is believed unless they hold as many values."""
    try:
        entries = safetensors.torch.load(bytes(data))
    except Exception as error:
        raise Error(f"it is no safetensors file ({error!r:.200})") from error
    if any(math.prod(filter(None, entry.shape)) > 2 * len(data) for entry in entries.values()):
        raise Error("an empty tensor in it has a vast shape")
    for key in [key for key in entries if key.endswith("/like")]:
        name, like = key.removesuffix("/like"), entries.pop(key)
        if name not in entries or not (like.is_floating_point() and entries[name].is_floating_point()):
            raise Error(f"{name!r:.80} is not coded as a stage codes it")
        entries[name] = entries[name].to(device).to(like.dtype)
    return {name: tensor.to(device) for name, tensor in entries.items()}
