"""What crosses from one stage to the next, and comes back: named tensors, as a safetensors file."""

import math
from collections.abc import Mapping
from typing import Literal

import safetensors.torch
import torch

from ..errors import Error

Tensors = dict[str, torch.Tensor]
# What a stage's module takes and returns.
Activation = torch.Tensor | Mapping[str, torch.Tensor]
Codec = Literal["bfloat16", "int8"] | None

ALONE = ""  # the name of a tensor that is in no dict
LOSS = "/loss"  # it goes back with the gradients, uncoded
LOST = "/lost"  # it goes both ways in place of a microbatch that some stage could not use
BLOCK = 128  # with int8, so many values share a scale
SPARE_BYTES = 256  # for the loss


def activation_bytes(activation: Activation, codec: Codec = None) -> int:
    """What `swarmweave init --activation-bytes` must allow, for stages that pass on nothing larger than this."""
    return len(encode(named(activation), codec)) + SPARE_BYTES


def named(activation: Activation) -> Tensors:
    return {ALONE: activation} if isinstance(activation, torch.Tensor) else dict(activation)


def unnamed(tensors: Tensors) -> Activation:
    return tensors.get(ALONE, tensors)


def encode(tensors: Tensors, codec: Codec) -> bytes:
    """The codec rounds the floating-point tensors. Token ids and masks of integers stay as they are."""
    entries = {}
    for name, tensor in tensors.items():
        tensor = tensor.detach()
        if codec and tensor.is_floating_point() and name != LOSS:
            entries[f"{name}/like"] = tensor.new_empty(0, *tensor.shape)  # no bytes, but the type and the shape
            if codec == "int8":
                tensor, entries[f"{name}/scales"] = _quantize(tensor)
            else:
                tensor = tensor.bfloat16()
        entries[name] = tensor
    # Copies, because the library refuses tensors that share memory.
    on_cpu = {name: t.to("cpu", copy=True, memory_format=torch.contiguous_format) for name, t in entries.items()}
    return safetensors.torch.save(on_cpu)


def decode(data: bytes | bytearray, device: torch.device) -> Tensors:
    """Another volunteer chose these bytes, so no shape is believed unless they hold as many values."""
    try:
        tensors = safetensors.torch.load(bytes(data))
    except Exception as error:
        raise Error(f"it is no safetensors file ({error!r:.200})") from error
    if any(math.prod(filter(None, tensor.shape)) > len(data) for tensor in tensors.values()):
        raise Error("an empty tensor in it has a vast shape")
    tensors = {name: tensor.to(device) for name, tensor in tensors.items()}
    for name in [name.removesuffix("/like") for name in tensors if name.endswith("/like")]:
        like, scales = tensors.pop(f"{name}/like", None), tensors.pop(f"{name}/scales", None)
        if like is None or name not in tensors or not _is_coded(tensors[name], scales, like):
            raise Error(f"{name!r:.80} is not coded as a stage codes it")
        values = tensors[name] if scales is None else tensors[name] * scales
        tensors[name] = values.flatten()[: like.shape[1:].numel()].view(like.shape[1:]).to(like.dtype)
    return tensors


def _is_coded(values: torch.Tensor, scales: torch.Tensor | None, like: torch.Tensor) -> bool:
    if not like.is_floating_point():
        return False
    if scales is None:
        return (values.dtype, values.shape) == (torch.bfloat16, like.shape[1:])
    blocks = math.ceil(like.shape[1:].numel() / BLOCK)
    found = (values.dtype, values.shape, scales.dtype, scales.shape)
    return found == (torch.int8, (blocks, BLOCK), torch.float32, (blocks, 1))


def _quantize(tensor: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """A NaN or an infinity makes its block's scale one too, so it is not hidden."""
    blocks = torch.nn.functional.pad(tensor.float().flatten(), (0, -tensor.numel() % BLOCK)).view(-1, BLOCK)
    scales = blocks.abs().amax(1, keepdim=True) / 127
    return (blocks / scales).nan_to_num().round().to(torch.int8), scales
