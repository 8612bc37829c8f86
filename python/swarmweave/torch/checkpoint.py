"""A part's state as one safetensors file, which holds no code and is the same bytes wherever it is written.

The weights have their names in the whole model. The optimizer's tensors are `optimizer/WEIGHT/KEY`, and its other
values and the scheduler's are JSON in the metadata. So any file of weights is a checkpoint too, with a new optimizer.
"""

import contextlib
import functools
import io
import json
import logging
import struct
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from numbers import Number
from typing import IO, Any

import numpy as np
import torch
from safetensors import SafetensorError, safe_open
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_map_only

from .. import devices
from ..errors import Error
from ..messages import Json
from . import setups

Tensors = dict[str, torch.Tensor]

log = logging.getLogger("swarmweave")

# These choose how an update is computed, or name its tensors. Each trainer has its own, so no state has them.
SWITCHES = {"param_names", "foreach", "fused", "capturable", "differentiable", "verbose"}

# The metadata by which a peer compares two states.
AGREEMENT = "swarmweave.agreement"

DTYPES = {
    torch.float64: "F64",
    torch.float32: "F32",
    torch.float16: "F16",
    torch.bfloat16: "BF16",
    torch.float8_e4m3fn: "F8_E4M3",
    torch.float8_e5m2: "F8_E5M2",
    torch.complex64: "C64",
    torch.int64: "I64",
    torch.int32: "I32",
    torch.int16: "I16",
    torch.int8: "I8",
    torch.uint8: "U8",
    torch.bool: "BOOL",
}


@dataclass(frozen=True)
class StateFile:
    """A file that is laid out, but whose tensors are not yet read. They are in its order."""

    header: bytes
    tensors: list[torch.Tensor]
    size_bytes: int

    def pieces(self) -> Iterator[memoryview]:
        yield memoryview(self.header)
        for tensor in self.tensors:
            yield from map(raw_bytes, devices.pieces(tensor.detach()))


def lay_out(weights: Tensors, optimizer: Optimizer, schedule: Json | None, notes: Json, agreement: Json) -> StateFile:
    """The weights must include the optimizer's."""
    tensors, names, saved = dict(weights), _names_in(optimizer, weights), optimizer.state_dict()
    groups = [
        {key: group[key] for key in group.keys() - SWITCHES} | {"params": [names[i] for i in group["params"]]}
        for group in saved["param_groups"]
    ]
    others: dict[str, dict[str, Any]] = {}
    for index, state in _of_weights(saved).items():
        for key, value in state.items():
            if isinstance(value, torch.Tensor):
                tensors[_state_name(names[index], key)] = value
            else:
                others.setdefault(names[index], {})[key] = value
    training = {"optimizer": {"groups": groups, "state": others, **notes}}
    if (rest := rest_of(saved)) != {"state": {}}:
        training["optimizer"]["rest"] = rest
    if schedule is not None:
        training["scheduler"] = setups.schedule(schedule)
    metadata = {
        name: json.dumps(_encode(value, f"settings/{name}", tensors), sort_keys=True)
        for name, value in training.items()
    }
    places = write_header(
        header := io.BytesIO(), tensors, metadata | {AGREEMENT: json.dumps(agreement, sort_keys=True)}
    )
    size_bytes = header.tell() + sum(tensor.nbytes for tensor in tensors.values())
    return StateFile(header.getvalue(), [tensors[name] for name in places], size_bytes)


def optimizer_tensors(optimizer: Optimizer, weights: Tensors) -> Tensors:
    """Those that it keeps for each of the weights."""
    return {
        _state_name(name, key): value
        for name, weight in weights.items()
        for key, value in optimizer.state.get(weight, {}).items()
        if isinstance(value, torch.Tensor)
    }


def _state_name(weight: str, key: object) -> str:
    return f"optimizer/{weight}/{key}"


def rest_of(saved: dict[str, Any]) -> dict[str, Any]:
    """What an optimizer's `state_dict` has beside its groups and its weights' states, such as a count of its steps."""
    own = {key: value for key, value in saved["state"].items() if not isinstance(key, int)}
    return {key: value for key, value in saved.items() if key != "param_groups"} | {"state": own}


def with_rest(saved: dict[str, Any], rest: dict[str, Any]) -> dict[str, Any]:
    return rest | {"state": _of_weights(saved) | rest["state"], "param_groups": saved["param_groups"]}


def _of_weights(saved: dict[str, Any]) -> dict[int, Any]:
    return {key: value for key, value in saved["state"].items() if isinstance(key, int)}


def opened(path: str) -> Any:
    try:
        return safe_open(path, framework="pt")
    except SafetensorError as error:
        raise Error(f"the stage's state is no safetensors file ({error}): use the run's own trainer") from error


def training_in(file: Any) -> Json:
    """What an opened file has of the optimizer and the scheduler, beside each weight's tensors."""
    metadata = file.metadata() or {}
    return {name: _decode(json.loads(metadata[name]), file) for name in ("optimizer", "scheduler") if name in metadata}


def load(path: str, weights: Tensors, optimizer: Optimizer, scheduler: LRScheduler | None) -> dict[str, Any]:
    """Reads what was saved, and returns its notes. The file may hold other stages too, or only weights."""
    with opened(path) as file:
        training = training_in(file)
        _load_weights(file, weights if "groups" in training.get("optimizer", {}) else _without_new(file, weights))
        _load_optimizer(file, file.keys(), training.get("optimizer", {}), optimizer, _names_in(optimizer, weights))
        if scheduler and "scheduler" in training:
            scheduler.load_state_dict(training["scheduler"])
    return {
        key: value for key, value in training.get("optimizer", {}).items() if key not in ("groups", "state", "rest")
    }


def load_checked(file: Any, checked: Json, weights: Tensors, optimizer: Optimizer) -> None:
    """Reads the weights, and of the rest only what the peer has found to be the organiser's."""
    _load_weights(file, weights)
    saved = {"state": _decode(checked["optimizer_state"], file)}
    _load_optimizer(file, checked["tensors"], saved, optimizer, _names_in(optimizer, weights))


def parameters_of(optimizer: Optimizer) -> list[torch.Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def place_state(optimizer: Optimizer, saved: dict[str, Any], *, convert: bool = False) -> None:
    """Loads a `state_dict` as it is, on the parameters' devices and in their layouts. `convert` gives it their types.

    torch alone would garble strings, and most releases would round the float32 scalars of NAdam and ASGD.
    """
    parameters, state, plain = parameters_of(optimizer), {}, {}
    for index, values in _of_weights(saved).items():
        state[index] = tree_map_only(torch.Tensor, functools.partial(_beside, parameters[index]), values)
        plain[index] = {key: v for key, v in state[index].items() if isinstance(v, torch.Tensor | Number | None)}
    with getattr(torch.optim, "preserve_state_dtype_on_load", contextlib.nullcontext)(not convert):
        optimizer.load_state_dict(with_rest(saved | {"state": plain}, rest_of(saved)))
    for index, values in state.items():
        loaded = optimizer.state[parameters[index]]
        for key, value in values.items():
            if key not in plain[index]:
                loaded[key] = value
            elif not convert and key != "step" and torch.is_tensor(value) and torch.is_tensor(loaded.get(key)):
                loaded[key] = value.to(loaded[key].device) if loaded[key].dtype != value.dtype else loaded[key]


def _beside(parameter: torch.Tensor, tensor: torch.Tensor, *, copy: bool = False) -> torch.Tensor:
    """A fused kernel walks a parameter and its state in the order of their memory, so the layouts must be the same."""
    device = parameter.device if tensor.dim() else tensor.device  # torch knows where it wants a scalar
    like = parameter if tensor.shape == parameter.shape else tensor
    if not copy and (tensor.device, tensor.stride()) == (device, like.stride()):
        return tensor
    placed = torch.empty_like(like, dtype=tensor.dtype, device=device)
    devices.copy(tensor, to=placed)
    return placed


def write_header(
    file: IO[bytes], tensors: Tensors, metadata: Mapping[str, str], *, sort_keys: bool = True
) -> dict[str, int]:
    """Returns where each tensor goes. The library would hold two copies in memory, and promises no order."""
    # Larger types come first, which aligns every tensor, and within a type the weights, whose names have no slash.
    names = sorted(tensors, key=lambda name: (-tensors[name].element_size(), "/" in name, name))
    header: dict[str, Any] = {"__metadata__": {"format": "pt", **metadata}} | dict.fromkeys(tensors)
    end = 0
    for name in names:
        tensor = tensors[name]
        if tensor.dtype not in DTYPES:
            raise Error(f"cannot save {name}, as safetensors has no {tensor.dtype}: give it another type")
        start, end = end, end + tensor.nbytes
        header[name] = {"dtype": DTYPES[tensor.dtype], "shape": list(tensor.shape), "data_offsets": [start, end]}
    text = json.dumps(header, sort_keys=sort_keys, separators=(",", ":")).encode()
    text += b" " * (-len(text) % 8)
    file.seek(0)
    file.write(struct.pack("<Q", len(text)) + text)
    return {name: 8 + len(text) + header[name]["data_offsets"][0] for name in names}


def as_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """A tensor of one value is contiguous with any stride, and a lazy conjugate has not the bytes of its values."""
    plain = tensor.detach().resolve_conj().resolve_neg().contiguous()
    return plain.as_strided((plain.numel(),), (1,)).view(torch.uint8)


def raw_bytes(tensor: torch.Tensor) -> memoryview:
    if tensor.is_cpu:
        return as_bytes(tensor).numpy().data
    data = np.empty(tensor.nbytes, np.uint8)
    if tensor.nbytes:
        devices.copy(tensor, to=torch.from_numpy(data).view(tensor.dtype).view(tensor.shape))
    return data.data


def _names_in(optimizer: Optimizer, weights: Tensors) -> list[str]:
    """Names the optimizer's parameters, which its own state only numbers."""
    names = {id(weight): name for name, weight in weights.items()}
    return [names[id(parameter)] for parameter in parameters_of(optimizer)]


def _without_new(file: Any, weights: Tensors) -> Tensors:
    """A base model has no adapters, which then keep the values that they were made with."""
    if new := {name for name, weight in weights.items() if weight.requires_grad} - set(file.keys()):
        log.warning("the first weights lack %d trained tensors, which start anew: %.200s", len(new), sorted(new))
    return {name: weight for name, weight in weights.items() if name not in new}


def _load_weights(file: Any, weights: Tensors) -> None:
    saved = set(file.keys())
    for name, weight in weights.items():
        if name not in saved:
            raise Error(f'the stage\'s state has no tensor "{name}": build the model that the run trains')
        if (shape := file.get_slice(name).get_shape()) != list(weight.shape):
            raise Error(f"\"{name}\" is {shape} in the stage's state, not {list(weight.shape)}: build the run's model")
    for name, weight in weights.items():
        devices.copy(_on_the_way(file.get_tensor(name), weight), to=weight)


def _on_the_way(tensor: torch.Tensor, weight: torch.Tensor) -> torch.Tensor:
    """First weights are checked as if they came to 16 bits through float32. Some releases of torch round only once."""
    is_wide = tensor.dtype in (torch.float64, torch.int64, torch.int32)
    return tensor.float() if is_wide and weight.dtype in (torch.bfloat16, torch.float16) else tensor


def _load_optimizer(file: Any, keys: list[str], saved: dict[str, Any], optimizer: Optimizer, names: list[str]) -> None:
    indices = {name: index for index, name in enumerate(names)}
    state = {indices[name]: values for name, values in saved.get("state", {}).items()}
    parameters, rest = parameters_of(optimizer), rest_of(optimizer.state_dict())
    rest = saved.get("rest", rest | {"state": {}} if "groups" in saved else rest)
    optimizer.state.clear()  # or the device would need room for two
    for tensor in keys:
        name, _, key = tensor.removeprefix("optimizer/").rpartition("/")
        if name in indices:
            value, weight = file.get_tensor(tensor), parameters[indices[name]]
            value = (
                value
                if "groups" in saved or key == "step" or not value.is_floating_point()
                else _on_the_way(value, weight)
            )
            value = _beside(weight, value, copy=True)
            state.setdefault(indices[name], {})[key] = value
    groups = [group | {"params": [indices[name] for name in group["params"]]} for group in saved.get("groups", [])]
    own = optimizer.state_dict()["param_groups"]
    merged = [
        ours | {key: _where(ours.get(key), value) for key, value in theirs.items()}
        for ours, theirs in zip(own, groups or own, strict=True)
    ]
    loaded = with_rest({"state": state, "param_groups": merged}, rest)
    try:
        place_state(optimizer, loaded, convert=not groups)  # without, it is another run's
    except KeyError as missed:
        if groups:
            raise
        raise of_another_optimizer(missed.args[0]) from missed


def of_another_optimizer(missed: object) -> Error:
    return Error(
        f'the first weights come with the state of another optimizer, which has no "{missed}": keep that optimizer, '
        "or create the run from an export's model.safetensors alone"
    )


def _where(ours: Any, theirs: Any) -> Any:
    """A rate that is a tensor stays on the device that this trainer chose for it."""
    return theirs.to(ours.device) if isinstance(ours, torch.Tensor) and isinstance(theirs, torch.Tensor) else theirs


def _encode(value: Any, path: str, tensors: Tensors) -> Any:
    """Turns a value into JSON that keeps its type: a float32 rate that came back as a float would round otherwise."""
    match value:
        case np.generic() | np.ndarray() if value.dtype.kind in "biuf":
            return {"$numpy": [value.dtype.name, value.tolist()]}
        case None | bool() | int() | float() | str():
            return value
        case torch.Tensor():
            tensors[path] = value
            return {"$tensor": path}
        case list():
            return [_encode(item, f"{path}/{index}", tensors) for index, item in enumerate(value)]
        case tuple():
            return {"$tuple": _encode(list(value), path, tensors)}
        case Counter():
            return {"$counter": _encode(dict(value), path, tensors)}
        case dict() if all(isinstance(key, str) and not key.startswith("$") for key in value):
            return {key: _encode(item, f"{path}/{key}", tensors) for key, item in value.items()}
        case dict():
            return {"$dict": _encode([list(pair) for pair in value.items()], path, tensors)}
    raise Error(f"cannot save {path}, a {type(value).__name__}: keep only numbers, strings and tensors in that state")


def _decode(value: Any, file: Any) -> Any:
    match value:
        case {"$numpy": [dtype, values]}:
            return np.array(values, dtype)[()]
        case {"$tensor": name}:
            return file.get_tensor(name).clone()
        case {"$tuple": items}:
            return tuple(_decode(items, file))
        case {"$counter": counts}:
            return Counter(_decode(counts, file))
        case {"$dict": pairs}:
            return dict(_decode(pairs, file))
        case dict():
            return {key: _decode(item, file) for key, item in value.items()}
        case list():
            return [_decode(item, file) for item in value]
    return value
