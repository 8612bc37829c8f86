"""Tries a job's model before a run is made of it: what goes in and what comes out must be the model that was named."""

import collections
import contextlib
import copy
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import torch
import transformers
from safetensors import safe_open
from safetensors.torch import save_file

from ..errors import Error
from ..torch import Part, causal_lm, checkpoint, rehearsal
from .hub import fetch, first_line
from .job import Job

TOKENS = 16
# Logits that differ by less than this share of their norm differ by rounding.
ROUNDING = 1e-4


def first_model(job: Job) -> Any:
    """The model that the settings name, in float32."""
    if not job.settings.pretrained:
        return job.new_model()
    config = copy.deepcopy(job.config)
    if getattr(config, "quantization_config", None):
        config.quantization_config["dequantize"] = True  # as transformers does by itself only without a GPU
    model, loading = job.fetch(
        transformers.AutoModelForCausalLM, config=config, dtype=torch.float32, output_loading_info=True
    )
    _check_whole(job.settings.model, loading)
    return model


def load_export(folder: Path) -> Any:
    """Loads it as a server would: by the class that its configuration names."""
    config = fetch(transformers.AutoConfig, str(folder))
    kind = getattr(transformers, (config.architectures or [""])[0], transformers.AutoModelForCausalLM)
    model, loading = fetch(kind, str(folder), output_loading_info=True)
    _check_whole(str(folder), loading)
    return model


def _check_whole(name: str, loading: Mapping[str, Any]) -> None:
    if missing := loading["missing_keys"]:
        raise Error(f"{name} lacks {len(missing)} of its model's tensors, such as {min(missing)}")


def write_first(job: Job, folder: Path, *, with_weights: bool) -> None:
    """Writes what an export would be before any step, or refuses the model. Its weights are random, unless asked for.

    The model that trainers build, and the export once it is loaded, must both give the first model's logits.
    """
    tokens = job.microbatch(0)[:1, :TOKENS]
    with _refusing(job):
        model = job.new_model()
        first = first_model(job) if with_weights else model
        _take_weights(model, first.state_dict())
        weights = Part(model, *job.optimize(model)).weights()
        named = {"format": "pt"} | job.identity  # so that the run's first trainer cannot bring another model
        save_file({name: weight.contiguous() for name, weight in weights.items()}, folder / "model.safetensors", named)
        for companion in job.companions():
            companion.save_pretrained(folder)
        wanted = _logits(first, tokens)  # only now, as RWKV changes its weights when it is evaluated
        _compare(_logits(model, tokens), wanted, "built from its configuration")
        _check_causal(model, tokens)
        _check_loss(job, model, tokens)
        del model, first, weights
        _compare(_logits(load_export(folder), tokens), wanted, "loaded from an export")


def check_given(job: Job, weights: Path) -> None:
    """Refuses the organiser's first weights if they have two tensors where trainers keep one, or another optimizer."""
    with _refusing(job), contextlib.ExitStack() as stack:
        paths = sorted(weights.glob("*.safetensors")) if weights.is_dir() else [weights]
        files = [stack.enter_context(safe_open(path, "pt")) for path in paths if path.suffix == ".safetensors"]
        given, firsts = {name: file for file in files for name in file.offset_keys()}, dict[int, str]()
        for name, weight in job.outline().named_parameters(remove_duplicate=False):
            first = firsts.setdefault(id(weight), name) if name in given else name
            if first != name and not given[name].get_tensor(name).equal(given[first].get_tensor(first)):
                raise _untied(name)
        if states := {name: file for name, file in given.items() if name.startswith("optimizer/")}:
            _check_optimizer(job, states)


def _check_optimizer(job: Job, files: Mapping[str, Any]) -> None:
    """Takes the file of each of an optimizer's tensors, and reads only those that a rehearsal steps."""
    model, states = job.new_model(), collections.defaultdict[str, dict[str, str]](dict)
    (part := Part(model, *job.optimize(model))).beginning()
    for tensor in files:
        name, _, key = tensor.removeprefix("optimizer/").rpartition("/")
        states[name][key] = tensor
    names = {weight: name for name, weight in part.parameters().items()}
    for group in part.optimizer.param_groups:
        for weight in rehearsal.of_each_state(group["params"], lambda weight: states[names[weight]]):
            for key, tensor in states[names[weight]].items():
                others = checkpoint.training_in(files[tensor]).get("optimizer", {}).get("state", {})
                part.optimizer.state[weight] |= others.get(names[weight], {}) | {key: files[tensor].get_tensor(tensor)}
    rehearsal.check_brought_state(part)


@contextlib.contextmanager
def _refusing(job: Job) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # a family's own code may raise anything
        what = f"{job.settings.model} ({job.config.model_type})"
        raise Error(f"cannot make a run of {what}: {first_line(error)}") from error


def _take_weights(model: Any, weights: Mapping[str, torch.Tensor]) -> None:
    if odd := weights.keys() ^ model.state_dict().keys():
        raise Error(f"its file and its configuration differ in {min(odd)}: if it is quantised, take one that is not")
    model.load_state_dict(weights)
    for name, weight in model.state_dict().items():
        if weight.isnan().any():
            raise Error(f"its {name} has a NaN")
        if not weight.equal(weights[name].to(weight)):
            raise _untied(name)


def _untied(name: str) -> Error:
    return Error(f"its weights have their own {name}, which its config.json ties: set tie_word_embeddings to false")


@torch.no_grad()
def _logits(model: Any, tokens: torch.Tensor) -> torch.Tensor:
    logits: torch.Tensor = model.eval()(input_ids=tokens, use_cache=False).logits
    return logits.double()


def _compare(found: torch.Tensor, wanted: torch.Tensor, how: str) -> None:
    if not (gap := (found - wanted).norm()) <= ROUNDING * wanted.norm():
        raise Error(f"when it is {how}, its logits are off by {gap / wanted.norm():.2%}")


@torch.no_grad()
def _check_loss(job: Job, model: Any, tokens: torch.Tensor) -> None:
    try:
        own = model(input_ids=tokens, labels=tokens, use_cache=False)
    except ValueError:  # it has no loss for text alone
        return
    added = job.whole_loss(model, tokens)[0] - job.loss(own.logits, tokens)[0]
    unshifted = torch.nn.functional.cross_entropy(own.logits[0], tokens[0])  # BART's kind leaves that to its caller
    if not any(own.loss.isclose(ours) for ours in (causal_lm.loss(own.logits, tokens)[0] + added, unshifted)):
        raise Error("its own loss is not that of each next token: train it with a script of your own")


def _check_causal(model: Any, tokens: torch.Tensor) -> None:
    half, other = tokens.shape[1] // 2, tokens.clone()
    other[:, half:] = (tokens[:, half:] - 1).abs()
    logits = _logits(model, tokens)[:, :half]
    if (_logits(model, other)[:, :half] - logits).norm() > ROUNDING * logits.norm():
        raise Error("it sees the tokens that it is to predict: take a causal model, or set is_decoder in config.json")
