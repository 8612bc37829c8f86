"""Builds one stage of a model, with the weights that it would have in the whole: journal/610-only-its-stage.md.

The model's own code makes it, and draws all its random numbers. But the large weights of other stages are hollow: all
those of one size share a piece of memory, of which only the start is ever written.
"""

import threading
from collections.abc import Callable, Container
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

LEAST_VALUES = 1 << 16  # of a hollow weight
# Torch draws normal numbers 16 at a time. So pieces of this length use up the same random numbers as one long draw.
PIECE = 1 << 20
DRAWS = (torch.ops.aten.normal_.default, torch.ops.aten.uniform_.default)
SPREAD = 0.02

_building = threading.local()


def stage_of(new_model: Callable[[], nn.Module], cut: Callable[[nn.Module], nn.Module]) -> nn.Module:
    """Gives what `cut(new_model())` would. It builds twice, first to learn which weights the cut keeps."""
    sketch = _Hollowing(kept=(), draw=lambda *_: None)
    own = {id(weight) for weight in cut(sketch.build(new_model)).parameters()}
    kept = {place for place, weight in enumerate(sketch.weights) if id(weight) in own}
    # A family that looks at what it has drawn, as to draw outliers again, must see all of it.
    final = _Hollowing(kept, _draw_whole if sketch.has_been_read else _draw_in_pieces)
    stage = cut(final.build(new_model))
    assert not any(map(final.is_hollow, stage.parameters()))
    return stage


Draw = Callable[[torch.Tensor], object]


def _draw_whole(weight: torch.Tensor, draw: Draw) -> None:
    draw(weight)


def _draw_in_pieces(weight: torch.Tensor, draw: Draw) -> None:
    pieces = max(0, weight.numel() // PIECE - 1)  # the last takes the remainder too
    for length in [PIECE] * pieces + [weight.numel() - PIECE * pieces]:
        draw(weight.view(-1)[:length])


class _Hollowing(TorchDispatchMode):
    """One build. A weight is known by its place among those that the model's code registers."""

    def __init__(self, kept: Container[int], draw: Callable[[torch.Tensor, Draw], None]) -> None:
        super().__init__()
        self._kept, self._draw = kept, draw
        self._shared: dict[int, torch.Tensor] = {}
        self.weights: list[nn.Parameter] = []
        self.has_been_read = False

    def build(self, new_model: Callable[[], nn.Module]) -> nn.Module:
        _building.hollowing = self
        try:
            with self:
                model = new_model()
        finally:
            del _building.hollowing
        for values in self._shared.values():  # the cut tries itself out, and zeros would hide its faults
            values[:PIECE].normal_(std=SPREAD, generator=torch.Generator().manual_seed(0))
        return model

    def add(self, weight: nn.Parameter) -> None:
        is_large = weight.dim() > 1 and weight.numel() >= LEAST_VALUES
        is_plain = weight.dtype == torch.float32 and weight.is_cpu and weight.is_contiguous()
        if is_large and is_plain and len(self.weights) not in self._kept:
            if (size := weight.numel()) not in self._shared:  # numpy's zeros take no memory until they are written
                self._shared[size] = torch.from_numpy(np.zeros(size, np.float32))
            weight.data = self._shared[size].view(weight.shape)
        self.weights.append(weight)

    def is_hollow(self, value: object) -> bool:
        return isinstance(value, torch.Tensor) and any(
            value.untyped_storage().data_ptr() == shared.data_ptr() for shared in self._shared.values()
        )

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        options = kwargs or {}
        if func in DRAWS and self.is_hollow(args[0]) and args[0].is_contiguous():
            self._draw(args[0].detach(), lambda piece: func(piece, *args[1:], **options))
            return args[0]
        read = () if func.is_view else args[1:] if func._schema.is_mutable else args
        self.has_been_read |= any(map(self.is_hollow, tree_leaves(read)))
        return func(*args, **options)


def _note(_module: nn.Module, _name: str, weight: nn.Parameter) -> None:
    if hollowing := getattr(_building, "hollowing", None):
        hollowing.add(weight)


# It stays, since torch's table of hooks must not change while another thread builds a module.
nn.modules.module.register_module_parameter_registration_hook(_note)
