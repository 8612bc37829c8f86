"""Tells what is added to attention scores from hidden states. It has any size, and must not be rounded."""

import re

import torch

# A module takes its inputs by name, so no sender can pass hidden states off under one of these.
NAMES = re.compile("mask|alibi|(position|attention|attn)_?bias", re.IGNORECASE)
# As the peer's coder has it, a mask hides with a value this low, and any bias in it is so many times smaller.
HIDING, OVER_BIAS = -8192, 64


def hides(least: float, most: float) -> bool:
    """Takes a tensor's extremes."""
    return least <= HIDING and most < -least / OVER_BIAS


def among(tensors: dict[str, torch.Tensor]) -> list[str]:
    """Reading a tensor's values waits for its device, so names are asked first."""
    floats = {name: x.detach() for name, x in tensors.items() if x.is_floating_point() and x.numel()}

    def is_one(name: str, x: torch.Tensor) -> bool:
        if NAMES.search(name):
            return True
        return "hidden" not in name and not x.is_meta and hides(*torch.stack(torch.aminmax(x.float())).tolist())

    return [name for name, x in floats.items() if is_one(name, x)] if len(floats) > 1 else []


def has_bias(mask: torch.Tensor) -> bool:
    """One without has only zeros and one other value, which the peer's coder keeps, in a bit each."""
    if mask.is_meta:
        return True
    others = mask[mask != 0]
    return bool((others != others[:1]).any())
