"""Finds out what `save_pretrained` makes of a model's tensors. It renames some, and cuts others into pieces."""

import contextlib
import importlib
import re
from collections.abc import Collection, Iterable
from typing import Any

import torch

from .checkpoint import Tensors

# What PEFT and torch.compile add to the names of a model's tensors.
WRAPPERS = re.compile(
    r"\b(base_model\.model|base_layer|token_adapter|original_module|modules_to_save\.\w+|_orig_mod)\."
)


def saved_as(modules: Iterable[torch.nn.Module], weights: Tensors, adapters: Collection[str]) -> dict[str, set[str]]:
    """Gives the names of each weight that is not saved under its own. One whose values are rearranged has none."""
    models: Iterable[Any] = (getattr(module, "whole_model", module) for module in modules)  # a stage has been cut
    model = next((m for m in models if any(kind.__name__ == "PreTrainedModel" for kind in type(m).__mro__)), None)
    if model is None:
        return {}
    own = {id(weight): name for name, weight in weights.items()}
    named = [(WRAPPERS.sub("", name), w) for name, w in model.state_dict(keep_vars=True).items() if id(w) in own]
    named = [(name, weight) for name, weight in named if not {*name.split(".")[-2:]} & {*adapters}]
    stand_ins = {name: torch.empty(weight.shape, device="meta") for name, weight in named}
    found: dict[str, set[str]] = {}
    with contextlib.suppress(Exception):  # a release that saves them as they are lacks this function
        revert = importlib.import_module("transformers.core_model_loading").revert_weight_conversion
        names = {id(tensor): {name} for name, tensor in revert(model, dict(stand_ins)).items()}
        for name, weight in named:
            if (saved := names.get(id(stand_ins[name]), set())) != {name}:
                found.setdefault(own[id(weight)], set()).update(saved)
    return found
