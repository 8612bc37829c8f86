"""Hides how a volunteer's set-up differs where the training does not: its release of torch, and its wrappers."""

import hashlib
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, TypeVar, cast

import torch

from ..errors import Error

# The classes that only change how a module runs, and the name under which each holds it.
WRAPPERS = {
    "OptimizedModule": "_orig_mod",
    "ActivationWrapper": "_checkpoint_wrapped_module",
    "DataParallel": "module",
    "DistributedDataParallel": "module",
}
# Those that a recipe names, and their constants. Dropout is none, as it may follow a schedule of the script's.
KINDS_OF_LAYERS = {
    f"torch.nn.modules.{kind}"
    for kind in ("activation", "batchnorm", "conv", "instancenorm", "loss", "normalization", "pooling", "transformer")
}
CONSTANTS = (
    *("approximate", "negative_slope", "dim", "eps", "num_groups", "num_heads", "norm_first"),
    *("kernel_size", "stride", "padding", "padding_mode", "dilation", "output_padding", "output_size"),
    *("min_val", "max_val", "alpha", "beta", "threshold", "value", "lambd", "lower", "upper"),
    *("ceil_mode", "count_include_pad", "divisor_override", "norm_type", "add_zero_attn"),
    *("label_smoothing", "reduction", "ignore_index", "delta", "margin", "log_target"),
)
# A function cannot be compared, but its values can. These lie between the bends of torch's own, and tell GELUs apart.
SAMPLED_INPUTS = (-7.3, -2.7, -1.3, -0.4, 0.3, 0.8, 2.3, 4.1, 7.7)
GAINED = re.compile(r"((?:inner\.)?)(optimizer\.\d+\.decoupled_weight_decay|scheduler\.(\d+\.)*_is_initial)")

Function = TypeVar("Function", bound=Callable[..., Any])


def uncompiled(function: Function) -> Function:
    """A loop may compile its step, but ours waits for a swarm, and updates as every other replica does."""
    return cast(Function, torch.compiler.disable(function))


def refuse_shards(module: torch.nn.Module) -> None:
    kinds = {kind.__name__ for item in (*module.modules(), *module.parameters()) for kind in type(item).__mro__}
    if kinds & {"FSDPModule", "FullyShardedDataParallel", "DTensor"}:
        raise Error(
            "this model is sharded, as by FSDP, but each trainer must hold its whole stage: leave it whole, or "
            "split it into a pipeline's stages with swarmweave.torch.Stage"
        )


def plain_names(module: torch.nn.Module) -> Iterator[tuple[str, str]]:
    """Pairs the name of each tensor within a wrapper with the one that it would have without any."""
    for layer, prefix, plain in _layers(module):
        if prefix != plain:
            yield from ((prefix + name, plain + name) for name in layer._parameters | layer._buffers)


def torchs_layers(module: torch.nn.Module) -> Iterator[tuple[str, str]]:
    """Says what each of torch's own layers computes with its weights, under its plain name."""
    for layer, _, plain in _layers(module):
        if type(layer).__module__ in KINDS_OF_LAYERS:
            yield plain.rstrip("."), _described(layer)
            if values := _sampled(getattr(layer, "activation", None)):  # a transformer's layer may have any function
                yield f"{plain}activation(x)", values


def _sampled(function: Any) -> str | None:
    """Is None for one that has a state, draws random numbers, or does not take a row of numbers on a processor."""
    if function is None or (isinstance(function, torch.nn.Module) and function.state_dict()):
        return None
    with torch.random.fork_rng(devices=[]), torch.no_grad():
        before, inputs = torch.get_rng_state(), torch.tensor(SAMPLED_INPUTS, dtype=torch.float64, device="cpu")
        try:
            values = [round(value, 4) + 0.0 for value in getattr(function, "forward", function)(inputs).tolist()]
        except Exception:
            return None
        return str(values) if before.equal(torch.get_rng_state()) else None


def _described(layer: torch.nn.Module) -> str:
    """Has one wording for a constant's several spellings."""
    own = vars(layer)
    if isinstance(own.get("padding"), str):
        sides = own["_reversed_padding_repeated_twice"][::-1]
        own = own | {"padding": sides[::2]} if sides[::2] == sides[1::2] else own
    words = (f"{key}={_constant(own[key])}" for key in CONSTANTS if own.get(key) is not None)
    return f"{type(layer).__name__}({', '.join(words)})"


def _constant(value: Any) -> str:
    if isinstance(value, list | tuple):
        return _constant(value[0]) if len({*value}) == 1 else str(tuple(value))
    return f"{value:g}" if isinstance(value, float) else str(value)


def _layers(module: torch.nn.Module, prefix: str = "", plain: str = "") -> Iterator[tuple[torch.nn.Module, str, str]]:
    yield module, prefix, plain
    holds = {WRAPPERS.get(kind.__name__) for kind in type(module).__mro__ if kind.__module__.startswith("torch.")}
    for name, child in module._modules.items():
        if child is not None:
            yield from _layers(child, f"{prefix}{name}.", plain if name in holds else f"{plain}{name}.")


def names_digest(names: Iterable[str]) -> str:
    return hashlib.sha256("\n".join(sorted(names)).encode()).hexdigest()


def level(optimizer: torch.optim.Optimizer, scheduler: object) -> None:
    """Gives an older torch the settings that later ones have gained, at the values by which it acts anyway."""
    if isinstance(optimizer, torch.optim.Adam | torch.optim.AdamW):
        for group in optimizer.param_groups:
            group.setdefault("decoupled_weight_decay", isinstance(optimizer, torch.optim.AdamW))
    for inner in getattr(scheduler, "_schedulers", ()):
        level(optimizer, inner)
    if hasattr(scheduler, "_step_count"):
        vars(scheduler).setdefault("_is_initial", False)


def implied(settings: Mapping[str, str]) -> list[str]:
    """Names those that an older run lacks: what `level` would have given on its torch, and our own new ones."""
    found = filter(None, map(GAINED.fullmatch, settings))
    gained = [name[0] for name in found if (settings[f"{name[1]}optimizer"], settings[name[0]]) != ("Adam", "True")]
    return gained + sorted(settings.keys() & {"max_grad_value", "fixed.model_config", "fixed.data_tokenizer"})


def schedule(state: dict[str, Any], *, is_inner: bool = False) -> dict[str, Any]:
    """Gives a scheduler's `state_dict` as every release would, since two computations of a state are compared."""
    state = {key: value for key, value in state.items() if key != "verbose"}
    if isinstance(state.get("eta_min"), int):
        state["eta_min"] = float(state["eta_min"])
    if is_inner and "_step_count" in state:  # an older SequentialLR counts the change of scheduler as a step
        state["_step_count"] = max(1, state["last_epoch"] + 1)
    if "_schedulers" in state:
        state["_schedulers"] = [schedule(inner, is_inner=True) for inner in state["_schedulers"]]
    return state
