"""What crosses from one stage to the next, and comes back: named tensors, as a safetensors file."""

from collections.abc import Mapping
from typing import Literal

import safetensors.torch
import torch

Tensors = dict[str, torch.Tensor]
# What a stage's module takes and returns.
Activation = torch.Tensor | Mapping[str, torch.Tensor]
Codec = Literal["bfloat16", "int8"] | None

ALONE = ""  # the name of a tensor that is in no dict
LOSS = "/loss"  # it goes back with the gradients, uncoded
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
    tensors = {name: tensor.to(device) for name, tensor in safetensors.torch.load(bytes(data)).items()}
    for name in [name.removesuffix("/like") for name in tensors if name.endswith("/like")]:
        like, values = tensors.pop(f"{name}/like"), tensors[name] * tensors.pop(f"{name}/scales", 1)
        tensors[name] = values.flatten()[: like.shape[1:].numel()].view(like.shape[1:]).to(like.dtype)
    return tensors


def _quantize(tensor: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """A NaN or an infinity makes its block's scale one too, so it is not hidden."""
    blocks = torch.nn.functional.pad(tensor.float().flatten(), (0, -tensor.numel() % BLOCK)).view(-1, BLOCK)
    scales = blocks.abs().amax(1, keepdim=True) / 127
    return (blocks / scales).nan_to_num().round().to(torch.int8), scales
