"""Makes an update the same on every honest machine, up to rounding."""

import contextlib
import threading
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from .. import devices
from . import products
from .joined import owned_groups

# Some releases of torch add a norm's squares one after another on a CPU. Beyond so many, that is more than rounding.
LONG = 1 << 14
CACHED_VALUES = 1 << 16  # a core's cache holds so many in float64
NORMS = (torch.norm, torch.Tensor.norm, torch.linalg.vector_norm)
# A fused kernel on a GPU takes 1 - beta in float32. It may be off by so much: half of a sketch's tolerance.
MOST_BETA_ERROR = 1.5e-5
FUSED_ANYWHERE = (torch.optim.Adam, torch.optim.AdamW, torch.optim.SGD)

_users: set[object] = set()  # of `whole_products`
_switching, _switch_back = threading.Lock(), contextlib.ExitStack()


@torch.no_grad()
def norm(tensors: Iterable[torch.Tensor]) -> float:
    """The Euclidean norm of all the tensors together, summed in float64."""
    squares: dict[torch.device, list[torch.Tensor]] = {}
    for tensor in tensors:
        for piece in devices.pieces(tensor):
            piece = piece.cpu() if piece.device.type == "mps" else piece  # which has no float64
            squares.setdefault(piece.device, []).extend(_squares(piece))
    return float(sum(torch.stack(own).sum().item() for own in squares.values()) ** 0.5)


def _squares(tensor: torch.Tensor) -> list[torch.Tensor]:
    """On a CPU, torch's norm takes seven times as long as a copy: journal/742-what-the-checks-cost.md."""
    if not tensor.is_cpu or tensor.numel() <= LONG:
        return [torch.linalg.vector_norm(tensor, dtype=torch.float64).square()]
    blocks = (block.double() for block in tensor.reshape(-1).split(CACHED_VALUES * torch.get_num_threads()))
    return [block.dot(block) for block in blocks]


@contextlib.contextmanager
def updating(weights: list[torch.Tensor]) -> Iterator[None]:
    """Surrounds an optimizer's step. The caller's autocast neither reaches into it, nor keeps the old weights."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(whole_products())
        stack.callback(torch.clear_autocast_cache)
        for device_type in filter(torch.amp.is_autocast_available, {weight.device.type for weight in weights}):
            if torch.is_autocast_enabled(device_type):
                stack.enter_context(torch.autocast(device_type, enabled=False))
        if any(weight.is_cpu and weight.numel() > LONG for weight in weights):
            stack.enter_context(_ExactNorms())
        stack.enter_context(products.quick(weights))
        yield


def fused_groups(optimizer: torch.optim.Optimizer) -> list[bool]:
    """Says which groups have a fused kernel, where that matters: it rounds 16 bits once, and others at each term."""
    groups = [(type(owner) in FUSED_ANYWHERE, group) for owner, group in owned_groups(optimizer)]
    weights = (weight for may_fuse, group in groups if may_fuse for weight in group["params"])
    is_coarse = any(weight.requires_grad and weight.element_size() < 4 for weight in weights)
    return [may_fuse and bool(group.get("fused")) for may_fuse, group in groups] if is_coarse else []


def fuse(optimizer: torch.optim.Optimizer, wanted: object) -> list[bool]:
    """Takes a state's `fused_groups`, and returns them. An older release's has none."""
    if not isinstance(wanted, list) or len(wanted) != len(fused_groups(optimizer)):
        return []
    for group, is_fused in zip(optimizer.param_groups, map(bool, wanted), strict=False):
        if is_fused != bool(group.get("fused")):
            group.update(fused=is_fused or None, foreach=None)
    return fused_groups(optimizer)


@contextlib.contextmanager
def common_betas(optimizer: torch.optim.Optimizer) -> Iterator[None]:
    """Rounds a beta that is very near 1 to float32 for one update, as some kernels would. Nothing else sees that."""
    own = [(group, group["betas"]) for group in optimizer.param_groups if type(group.get("betas")) in (tuple, list)]
    changed = [(g, betas, [*map(_common, betas)]) for g, betas in own if any(_common(b) is not b for b in betas)]
    for group, betas, rounded in changed:
        group["betas"] = type(betas)(rounded)
    try:
        yield
    finally:
        for group, betas, rounded in changed:  # what a hook has set meanwhile stays
            originals = dict(zip(map(id, rounded), betas, strict=True))
            group["betas"] = type(betas)(originals.get(id(beta), beta) for beta in group["betas"])


def _common(beta: Any) -> Any:
    if not isinstance(beta, float):
        return beta
    rounded = float(np.float32(beta))
    return rounded if rounded < 1 and abs(rounded - beta) > MOST_BETA_ERROR * (1 - beta) else beta


@contextlib.contextmanager
def whole_products() -> Iterator[None]:
    """Suspends a script's leave to multiply float32 matrices in TF32 or bfloat16, which only some devices take up.

    The switches are the process's, which may have several trainers. So the last to leave puts them back.
    """
    user = object()
    try:
        with _switching:
            _users.add(user)
            if len(_users) == 1:
                _switch_off(_switch_back)
        yield
    finally:
        with _switching:
            _users.discard(user)
            if not _users:
                _switch_back.close()


def _switch_off(afterwards: contextlib.ExitStack) -> None:
    """torch has newer switches for each backend, and an older one, which may be unreadable until those are off."""
    for backend in (torch.backends.cuda, torch.backends.mkldnn):
        switches: Any = getattr(backend, "matmul", None)
        if newer := getattr(switches, "fp32_precision", None):
            switches.fp32_precision = "none"  # it then shows what it inherits, and must go on inheriting afterwards
            own = "none" if switches.fp32_precision == newer else newer
            afterwards.callback(setattr, switches, "fp32_precision", own)
            switches.fp32_precision = "ieee"
    afterwards.callback(torch.set_float32_matmul_precision, torch.get_float32_matmul_precision())
    torch.set_float32_matmul_precision("highest")


class _ExactNorms(TorchFunctionMode):
    """Has `norm` compute the long norms of an optimizer, such as Adafactor's, or of a hook that clips."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if func is torch._foreach_norm and _is_plain(args, kwargs):
            return [_norm_of(tensor) if _is_long(tensor) else func([tensor], 2)[0] for tensor in args[0]]
        if func in NORMS and _is_plain(args, kwargs) and _is_long(args[0]):
            return _norm_of(args[0])
        if func is torch.linalg.norm and len(args) == 1 and not kwargs and _is_long(args[0]):  # its 2 is another norm
            return _norm_of(args[0])
        return func(*args, **kwargs)


def _is_plain(args: Any, kwargs: Any) -> bool:
    """Whether a norm is the Euclidean one of a whole tensor."""
    orders = [*args[1:], *(kwargs[key] for key in ("p", "ord") if key in kwargs)]
    others = [value for key, value in kwargs.items() if key not in ("p", "ord")]
    return orders in ([], [2], ["fro"]) and len(args) > 0 and all(value is None or value is False for value in others)


def _is_long(tensor: torch.Tensor) -> bool:
    return tensor.is_cpu and tensor.dtype == torch.float32 and tensor.numel() > LONG


def _norm_of(tensor: torch.Tensor) -> torch.Tensor:
    if tensor.requires_grad and torch.is_grad_enabled():  # a hook may go back through it, as for a penalty
        return tensor.double().norm().float()  # type: ignore[no-any-return]
    return tensor.new_tensor(norm([tensor]))


class Types(TorchFunctionMode):
    """Notes the coarsest floating-point type of any result. Muon, for one, stores float32 but computes in bfloat16."""

    coarsest = torch.float32

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if isinstance(result, torch.Tensor) and result.is_floating_point():
            self.coarsest = max(self.coarsest, result.dtype, key=lambda dtype: torch.finfo(dtype).eps)
        return result


def separate_gradients(weights: Iterable[torch.Tensor]) -> None:
    """Autograd may give two weights one memory for their gradients, and what is done in place is then done twice."""
    plain = [(w, g) for w in weights if type(g := w.grad) is torch.Tensor and g.layout == torch.strided]
    end = 0
    for weight, gradient in sorted(plain, key=lambda pair: pair[1].data_ptr()):
        if gradient.data_ptr() < end:
            weight.grad = gradient.clone()
        else:
            end = gradient.data_ptr() + gradient.nbytes


def autocast_type(device: torch.device) -> torch.dtype | None:
    is_mixed = torch.amp.is_autocast_available(device.type) and torch.is_autocast_enabled(device.type)
    return torch.get_autocast_dtype(device.type) if is_mixed else None


def backward(outputs: dict[str, torch.Tensor], gradients: dict[str, torch.Tensor]) -> None:
    """Each step of a backward pass must keep the type of its forward one, which may have opted out of autocast."""
    names = [name for name in gradients if name in outputs and outputs[name].requires_grad]
    with contextlib.ExitStack() as stack:
        for device in filter(autocast_type, {outputs[name].device for name in names}):
            stack.enter_context(torch.autocast(device.type, enabled=False))
        if names:
            torch.autograd.backward([outputs[name] for name in names], [gradients[name] for name in names])
