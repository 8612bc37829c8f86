"""Puts a part into the words of a recipe, which the coordinators compare with the run's."""

import contextlib
import dataclasses
import enum
import functools
import hashlib
import inspect
import itertools
import logging
import re
import weakref
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import torch

from ..errors import Error, WrongRecipe
from ..messages import Json, Run
from ..peer import Peer
from . import rehearsal, setups, short, usage, vetting
from .checkpoint import SWITCHES, parameters_of
from .joined import identity, members, name_of, owned_groups
from .part import Part, ends_of
from .pretrained import WRAPPERS

log = logging.getLogger("swarmweave")

Settings = dict[str, str]

NOT_SETTINGS = {"params", *SWITCHES}
# PEFT's file has this before each name, even if the model has not, as after the `add_adapter` of transformers.
PEFTS_PREFIX = "base_model.model."
# These keys of a Hugging Face configuration do not change what a model computes in training.
NOT_CONFIG = {"architectures", "dtype", "torch_dtype", "transformers_version", "use_cache", "return_dict"}
# These of PEFT's settings change what the same adapters compute.
SCALES = ("lora_alpha", "alpha", "alpha_pattern", "use_rslora", "scaling")
EMBEDDINGS = (torch.nn.Embedding, torch.nn.EmbeddingBag)
MOST_LAYERS = 256  # the later ones mostly repeat these
# A scheduler's function cannot be compared, but its values can.
SAMPLED_STEPS = [0, *(2**power for power in range(21))]

# Training changes a rate, so an optimizer that is wrapped again is described as it was at first.
_first_settings: weakref.WeakKeyDictionary[object, Settings] = weakref.WeakKeyDictionary()
# The peer that each optimizer last trained with, its scheduler, and the settings that this left it with.
_left: weakref.WeakKeyDictionary[object, tuple[str, Any, Settings]] = weakref.WeakKeyDictionary()
# A refusal takes a peer out of its run for a moment, so one whose run has the older wording gives that first.
_in_older_runs: weakref.WeakSet[Peer] = weakref.WeakSet()


class _Reworded(str):
    """A setting of which an `older` release wrote less: for an enum, a set, a type or an object, only its class."""

    older: str


@dataclass(frozen=True)
class Dials:
    """All that a training loop can change by hand. It is quick to read."""

    trained: list[str]
    settings: Settings


def dials(part: Part) -> Dials:
    settings = dict(groups(part))
    if part.scheduler:
        settings["scheduler.last_epoch"] = str(getattr(part.scheduler, "last_epoch", None))
    return Dials(list(part.parameters()), settings)


def describe(part: Part, stage: int, *, saved: bool = True) -> Json:
    """The recipe of a part. One whose state is never `saved` may keep anything in it."""
    if (sent := short.sent_values(part.optimizer)) and (part.is_outer or not saved):
        raise Error("ShortVectors does not go with local steps: give the matrices to Muon here")
    if (key := identity(part.optimizer)) not in _first_settings:
        _check_usable(part)
        if saved:
            rehearsal.check_state(part)
            vetting.check(part)
            rehearsal.unread_rates(part)  # now, as every trainer has its optimizer as it was built
        _first_settings[key] = dict(_settings(part))
    trained, tied = part.parameters(), _tied_names(part)
    bases = {name: base for name in part.weights() if (base := _unwrapped(part, name)) != name}
    for name, saved_as in _names_in_pefts_file(part).items():  # these come before the base model's
        tied[name] = tied.get(name, set()) | {bases.get(name, saved_as)}
        bases[name] = saved_as if _has_prompt(part) else PEFTS_PREFIX + saved_as.removeprefix(PEFTS_PREFIX)
        tied[name] |= {saved_as} - {bases[name]}
    for name, renamed in part.saved_as.items():
        tied[name] = tied.get(name, set()) | renamed
    for name, wrapped in part.wrapped_names().items():  # first weights may be of such a model's state_dict
        tied[name] = tied.get(name, set()) | {wrapped}
    tensors = [
        {"name": name, "shape": list(weight.shape), "type": str(weight.dtype), "frozen": name not in trained}
        | ({"base_name": bases[name]} if name in bases else {})
        | ({} if name in trained or isinstance(weight, torch.nn.Parameter) else {"buffer": True})
        | ({"sent_values": sent[weight]} if weight in sent else {})
        | ({"tied_names": sorted(tied[name])} if tied.get(name) else {})
        for name, weight in part.weights().items()
    ]
    others = part.settings | {"max_grad_norm": part.max_grad_norm or None}
    settings = _first_settings[key] | {name: _text(v) for name, v in others.items() if v is not None}
    described = {"stage": stage, "tensors": tensors, "extra_values": usage.extra_values(part), "settings": settings}
    described |= {"overlap": True} if part.overlaps else {}
    described |= {"by_place": True} if part.goes_by_place else {}
    return described | {"ring": ends_of(part.module) is not None, "implied": setups.implied(settings)}


def check(peer: Peer, described: Json, *, since: int | None = None) -> Run:
    """Raises `WrongRecipe` unless a part's recipe is the run's, in this release's words or in an older one's."""
    older = {name: text.older for name, text in described["settings"].items() if isinstance(text, _Reworded)}
    in_older_words = described | {"settings": described["settings"] | older}
    first, second = (in_older_words, described) if peer in _in_older_runs else (described, in_older_words)
    give = functools.partial(peer.check_recipe, since=peer.edition if since is None else since)
    for words in [first, second] if older else []:
        with contextlib.suppress(WrongRecipe):
            run = give(words)
            if words is second is in_older_words:
                _in_older_runs.add(peer)
                log.warning(
                    "an older release began this run, so see for yourself that it has your %s", ", ".join(older)
                )
            return run
    return give(first)  # the last refusal is the one that the organiser is shown


def _has_prompt(part: Part) -> bool:
    return any(getattr(config, "is_prompt_learning", False) for config in part.adapters.values())


def _unwrapped(part: Part, name: str) -> str:
    """Beside a prompt, PEFT's `base_model` is the model itself, so a `model` that follows is part of the name."""
    return WRAPPERS.sub("", name.replace("base_model.", "", 1) if _has_prompt(part) else name)


def _tied_names(part: Part) -> dict[str, set[str]]:
    """PEFT's copy of a tied weight is tied to nothing, but a file may have it under any name of the original."""
    tied = {name: {*others, *(_unwrapped(part, n) for n in others)} for name, others in part.tied_names().items()}
    originals: dict[str, set[str]] = {}
    for name, others in part.tied_names().items():
        names = {_unwrapped(part, n) for n in (name, *others)}
        originals |= dict.fromkeys(names, names)
    copies = {name: _unwrapped(part, name) for name in part.weights().keys() - tied.keys()}
    return tied | {name: originals[base] - {base} for name, base in copies.items() if base in originals}


def _names_in_pefts_file(part: Part) -> dict[str, str]:
    """`save_pretrained` leaves the adapter's own name out of its tensors'."""
    if len(part.adapters) != 1:
        return {}
    adapter = re.escape(min(part.adapters))  # a module may have that name too
    own = re.compile(rf"\.modules_to_save\.{adapter}(?=\.)|\.{adapter}(?=(\.[^.]+)?$)")
    names = {name: own.sub("", name).replace("_orig_mod.", "") for name in part.weights() if own.search(name)}
    prompt = [name for name in part.weights() if re.search(rf"\bprompt_encoder\.{adapter}\.", name)]
    if len(prompt) == 1:  # of an encoder with more layers, the file has only the output
        names[prompt[0]] = "prompt_embeddings"
    return {name: saved.replace("magnitude_vector.weight", "magnitude_vector") for name, saved in names.items()}


def note_left(part: Part, peer_id: str, settled: Dials) -> None:
    scheduler = part.scheduler and weakref.ref(identity(part.scheduler))
    _left[identity(part.optimizer)] = peer_id, scheduler, settled.settings


def forget_if_set_anew(part: Part, peer_id: str) -> bool:
    """What a script has set since another peer's run is the beginning of this one's. Returns whether it has set any."""
    if not (left := _left.get(key := identity(part.optimizer))) or left[0] == peer_id:
        return False
    if (left[1] and left[1]()) is (part.scheduler and identity(part.scheduler)) and left[2] == dials(part).settings:
        return False
    del _left[key]
    _first_settings.pop(key, None)
    part.beginning().note_settings(part.optimizer, part.scheduler)
    return True


def describe_changed(part: Part, stage: int, settled: Dials, inner: Part | None = None) -> Json:
    """The recipe of a part that, or whose `inner` one, was changed by hand. The change is a setting that no run has."""
    advice = "set by hand; pass a scheduler to the wrapper, and do not step it yourself"
    changed = {
        f"inner.{name}" if inner else name: f"{value} ({advice})"
        for name, value in dials(inner or part).settings.items()
        if value != settled.settings.get(name)
    }
    described = describe(part, stage)
    return described | {"settings": described["settings"] | changed}


def check_all_trained(part: Part, run: Run, stage: int) -> None:
    """Raises before a stage's first recipe has a weight as frozen, for good, which the script may mean to train."""
    if run.extra_values[stage]:
        return
    trained = part.parameters()
    if idle := [name for name, w in part.weights().items() if w.requires_grad and name not in trained]:
        raise Error(
            f"{len(idle)} weights such as {idle[0]} get gradients, but {name_of(part.optimizer)} has none of them, so "
            "the run would never train them. If another optimizer does, give the wrapper both in a list, as in "
            "[muon, adamw]. Or else freeze them, with requires_grad_(False)"
        )


def _check_usable(part: Part) -> None:
    """Declines what would fail in its first step. By then it would be the run's recipe for good."""
    for stepper in [*members(part.optimizer), *members(part.scheduler)]:
        arguments = list(inspect.signature(type(stepper).step).parameters.values())[1:]
        if needed := [a.name for a in arguments if a.default is a.empty and a.kind is a.POSITIONAL_OR_KEYWORD]:
            raise Error(
                f"{type(stepper).__name__}.step needs {' and '.join(needed)}, but a step must follow from the average "
                "alone, so that every peer takes the same one: choose a class that needs nothing else"
            )
    if len({*map(id, listed := parameters_of(part.optimizer))}) < len(listed):  # kernels differ in what they make of it
        raise Error(
            "the optimizer lists a weight twice, and would step it twice: give it dict.fromkeys(parameters), and give "
            "each of several optimizers weights of its own"
        )
    for member in members(part.optimizer):
        if not {"state", "param_groups"} <= member.state_dict().keys():
            raise Error(
                f'the state_dict of {name_of(member)} lacks torch\'s "state" and "param_groups", so it cannot be saved '
                "under the weights' names: choose a class that has them"
            )
    observers = [module for module in part.module.modules() if type(module).__module__.startswith("torch.ao.")]
    unsized = {id(buffer) for module in observers for buffer in module.buffers() if not buffer.numel()}
    for name, weight in part.weights().items():
        if weight.layout != torch.strided:
            raise Error(f"{name} is sparse, and a state is not: make it dense, or a buffer with persistent=False")
        if id(weight) in unsized:
            raise Error(f"{name} has yet to get its shape: run one batch through the model before you wrap it")
    if any(isinstance(member, torch.optim.SparseAdam) for member in members(part.optimizer)):
        raise Error("SparseAdam needs sparse gradients, but an average is dense: use Adam, and sparse=False")
    sparse = {id(m.weight) for m in part.module.modules() if isinstance(m, EMBEDDINGS) and m.sparse}
    for name, parameter in part.parameters().items():
        if parameter.is_complex():
            raise Error(f"{name} is complex, but an average is real: keep it real, and use torch.view_as_complex on it")
        if id(parameter) in sparse:
            raise Error(f"{name} has sparse gradients, but an average is dense: give its layer sparse=False")


def _settings(part: Part) -> Iterator[tuple[str, str]]:
    owners = [name_of(owner) for owner, _ in owned_groups(part.optimizer)]
    yield "optimizer", "+".join(owners) if len(members(part.optimizer)) > 1 else name_of(part.optimizer)
    yield from groups(part)
    if len(part.optimizer.param_groups) > 1:
        names = {id(weight): name for name, weight in part.weights().items()}
        for index, group in enumerate(part.optimizer.param_groups):
            digest = hashlib.sha256(repr([names[id(p)] for p in group["params"]]).encode()).hexdigest()[:8]
            yield f"optimizer.{index}.params", f"{len(group['params'])} tensors ({digest})"
    if part.scheduler:
        yield from _scheduler("scheduler", part.scheduler)
    if part.config is not None:
        yield from _config("config", part.config)
    if not hasattr(part.config, "to_diff_dict"):  # or that decides the layers, whose classes change with the release
        layers = itertools.islice(setups.torchs_layers(part.module), MOST_LAYERS)
        yield from ((f"layer.{name}", text) for name, text in layers)
    for name, config in part.adapters.items():
        yield from ((f"adapters.{name}.{key}", _text(value)) for key in SCALES if (value := getattr(config, key, None)))


def _config(name: str, config: Any) -> Iterator[tuple[str, str]]:
    """Flattens a model's configuration, which decides what the same weights compute."""
    if hasattr(config, "to_diff_dict"):  # it leaves out the defaults that each release of transformers adds to
        config = config.to_diff_dict()
    elif dataclasses.is_dataclass(type(config)):
        config = dataclasses.asdict(config)
    elif hasattr(config, "__dict__") and not isinstance(config, Mapping) and name == "config":
        config = vars(config)
    if not isinstance(config, Mapping):
        yield name, _text(config)
        return
    for key, value in config.items():
        if key not in NOT_CONFIG and not str(key).startswith("_"):
            yield from _config(f"{name}.{key}", value)


def groups(part: Part) -> Iterator[tuple[str, str]]:
    for index, group in enumerate(part.optimizer.param_groups):
        for key in group.keys() - NOT_SETTINGS:
            yield f"optimizer.{index}.{key}", _text(group[key])


def _scheduler(name: str, scheduler: Any) -> Iterator[tuple[str, str]]:
    yield name, type(scheduler).__name__
    for key, value in vars(scheduler).items():
        if key == "_schedulers":
            for index, inner in enumerate(value):
                yield from _scheduler(f"{name}.{index}", inner)
        elif key == "lr_lambdas":
            for index, function in enumerate(value):
                yield from ((f"{name}.lr_lambda.{index}({step})", _sample(function, step)) for step in SAMPLED_STEPS)
        elif key not in {"optimizer", "_last_lr", *NOT_SETTINGS}:
            yield f"{name}.{key}", _text(value)


def _sample(function: Any, step: int) -> str:
    try:
        return _text(round(float(function(step)), 9))
    except Exception:  # the run may end before that step
        return "undefined"


def _text(value: Any) -> str:
    """Writes a value so that it is the same in every process, and on processors that round differently."""
    if isinstance(value, _Reworded):
        return value
    text = _Reworded(_written(value, is_full=True))
    text.older = _written(value, is_full=False)
    return text.older if text.older == text else text


def _written(value: Any, *, is_full: bool) -> str:
    write = functools.partial(_written, is_full=is_full)
    match value:
        case float():
            return f"{value:.12g}"
        case None | int() | str():
            return str(value)
        case list() | tuple():
            return f"[{', '.join(map(write, value))}]"
        case enum.Enum() | torch.dtype() if is_full:
            return f"{type(value).__name__}.{value.name}" if isinstance(value, enum.Enum) else str(value)
        case set() | frozenset() if is_full:
            return write(sorted(map(write, value)))
        case Mapping():
            return write(sorted(value.items(), key=repr))
        case functools.partial():
            return write([value.func, value.args, value.keywords])
    if is_full and _is_record(value):
        return f"{type(value).__name__}{write(_public(value))}"
    return write(value.tolist()) if hasattr(value, "tolist") else getattr(value, "__name__", type(value).__name__)


def _is_record(value: Any, depth: int = 3) -> bool:
    """Whether an object holds only settings. One with handles, such as a logger, differs from process to process."""

    def is_setting(item: Any, depth: int) -> bool:
        if isinstance(item, Mapping | list | tuple | set | frozenset):
            items = item.values() if isinstance(item, Mapping) else item
            return depth > 0 and all(is_setting(inner, depth - 1) for inner in items)
        is_plain = item is None or callable(item) or isinstance(item, int | float | str | enum.Enum | torch.dtype)
        return is_plain or _is_record(item, depth - 1)

    fields = {} if callable(value) or hasattr(value, "__name__") or depth <= 0 else _public(value)
    return bool(fields) and all(is_setting(field, depth) for field in fields.values())


def _public(value: Any) -> dict[str, Any]:
    return {key: field for key, field in getattr(value, "__dict__", {}).items() if not key.startswith("_")}
