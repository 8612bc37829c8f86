"""Keeps Muon quick on a processor for which torch has no kernel that multiplies in bfloat16."""

import contextlib
import functools
from collections.abc import Iterable
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

PRODUCTS = (torch.mm, torch.addmm, torch.matmul, torch.Tensor.mm, torch.Tensor.matmul, torch.Tensor.__matmul__)
LARGE = 1 << 14  # a smaller matrix takes milliseconds either way


def quick(weights: Iterable[torch.Tensor]) -> contextlib.AbstractContextManager[Any]:
    """Surrounds a step of these weights."""
    if has_kernel() or not any(weight.is_cpu and weight.numel() > LARGE for weight in weights):
        return contextlib.nullcontext()
    return _Widened()


@functools.cache
def has_kernel() -> bool:
    """With only AVX2 there is none, and a product takes 20 times as long as in float32."""
    return torch.backends.mkldnn.is_available() and bool(torch.ops.mkldnn._is_mkldnn_bf16_supported())


class _Widened(TorchFunctionMode):
    """Sums in float32 and rounds once, as such kernels do."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if func in PRODUCTS and args and kwargs.keys() <= {"alpha", "beta"} and all(map(_is_cpu_bfloat16, args)):
            return func(*(matrix.float() for matrix in args), **kwargs).bfloat16()
        return func(*args, **kwargs)


def _is_cpu_bfloat16(value: Any) -> bool:
    return type(value) is torch.Tensor and value.is_cpu and value.dtype == torch.bfloat16
