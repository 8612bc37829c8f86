"""What crosses from one stage to the next, and comes back: named tensors, as a safetensors file."""

import math
from collections.abc import Mapping
from typing import Literal

import numpy as np
import safetensors.torch
import torch

from ..errors import Error
from . import coder

Tensors = dict[str, torch.Tensor]
# What a stage's module takes and returns.
Activation = torch.Tensor | Mapping[str, torch.Tensor]
Codec = Literal["bfloat16", "int8"] | None

ALONE = ""  # the name of a tensor that is in no dict
LOSS = "/loss"  # it goes back with the gradients, uncoded
LOST = "/lost"  # it goes both ways in place of a microbatch that some stage could not use
SPARE_BYTES = 256  # for the loss
# A run's --activation-bytes is for good, and an older release's coding had less beside its values. Fewer bits then fit.
BITS = (8, 7, 6)


def activation_bytes(activation: Activation, codec: Codec = None) -> int:
    """What `swarmweave init --activation-bytes` must allow, for stages that pass on nothing larger than this."""
    tensors = named(activation)
    for name, tensor in tensors.items():
        if tensor.is_floating_point():  # or its values might pass for a mask
            tensors[name] = torch.arange(tensor.numel(), device="cpu").remainder(3).view(tensor.shape).to(tensor.dtype)
    return len(encode(tensors, codec)) + SPARE_BYTES


def named(activation: Activation) -> Tensors:
    return {ALONE: activation} if isinstance(activation, torch.Tensor) else dict(activation)


def unnamed(tensors: Tensors) -> Activation:
    return tensors.get(ALONE, tensors)


class Encoder:
    """Serves one way across one boundary. It learns from what it sends, and the receiver needs no state."""

    def __init__(self, codec: Codec, seed: int | None = None) -> None:
        self._codec, self._random = codec, np.random.default_rng(seed)
        self._whitenings: dict[str, coder.Whitening | None] = {}

    def encode(self, tensors: Tensors, most_bytes: float = math.inf) -> bytes:
        """The codec rounds the floating-point tensors. Token ids and masks of integers stay as they are."""
        for bits in BITS if self._codec == "int8" else BITS[:1]:
            entries: Tensors = {}
            for name, tensor in tensors.items():
                entries |= self._entries(name, tensor.detach(), bits)
            # Copies, because the library refuses tensors that share memory.
            on_cpu = {n: t.to("cpu", copy=True, memory_format=torch.contiguous_format) for n, t in entries.items()}
            if len(data := safetensors.torch.save(on_cpu)) <= most_bytes:
                coded = [name for name, entry in entries.items() if f"{name}/like" in entries and _is_code(entry)]
                self._whitenings = {name: coder.learn(tensors[name]) for name in coded}
                return data
        raise Error(f"an activation has {len(data)} bytes, but the run's --activation-bytes allows {most_bytes}")

    def _entries(self, name: str, tensor: torch.Tensor, bits: int) -> Tensors:
        if not self._codec or not tensor.is_floating_point() or name == LOSS:
            return {name: tensor}
        like = {f"{name}/like": tensor.new_empty(0, *tensor.shape)}  # no bytes, but the type and the shape
        if self._codec == "bfloat16" or not coder.can_code(tensor.shape):
            return like | {name: tensor.bfloat16()}
        least, most = tensor.aminmax()
        value, is_set = least if most == 0 else most, tensor != 0
        if ((tensor == value) | ~is_set).all():  # a rotation would spread a mask over its zeros
            return {name: is_set, f"{name}/masked": value}
        return like | {name: coder.encode(tensor, bits, self._whitenings.get(name), self._random)}


def encode(tensors: Tensors, codec: Codec) -> bytes:
    return Encoder(codec).encode(tensors)


def decode(data: bytes | bytearray, device: torch.device) -> Tensors:
    """Another volunteer chose these bytes, so no shape is believed unless they hold as many values."""
    try:
        entries = safetensors.torch.load(bytes(data))
    except Exception as error:
        raise Error(f"it is no safetensors file ({error!r:.200})") from error
    if any(math.prod(filter(None, entry.shape)) * coder.LEAST_BITS > 8 * len(data) for entry in entries.values()):
        raise Error("an empty tensor in it has a vast shape")
    for key in [key for key in entries if key.endswith(("/like", "/masked"))]:
        name, _, kind = key.rpartition("/")
        try:
            entries[name] = (_unrounded if kind == "like" else _unmasked)(entries[name], entries.pop(key), device)
        except (KeyError, Error) as error:
            raise Error(f"{name!r:.80} is not coded as a stage codes it ({error!r:.200})") from error
    return {name: tensor.to(device) for name, tensor in entries.items()}


def _is_code(entry: torch.Tensor) -> bool:
    return entry.dtype == torch.uint8


def _unrounded(entry: torch.Tensor, like: torch.Tensor, device: torch.device) -> torch.Tensor:
    shape = like.shape[1:]
    if not like.is_floating_point() or not (_is_code(entry) or (entry.dtype, entry.shape) == (torch.bfloat16, shape)):
        raise Error("its type or its shape is not the one that it names")
    return (coder.decode(entry, shape, device) if _is_code(entry) else entry.to(device)).to(like.dtype)


def _unmasked(is_set: torch.Tensor, value: torch.Tensor, device: torch.device) -> torch.Tensor:
    if is_set.dtype != torch.bool or value.dim() or not value.is_floating_point():
        raise Error("it is no mask")
    return torch.where(is_set.to(device), value.to(device), 0)
