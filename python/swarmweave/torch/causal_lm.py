"""Cuts an unmodified Hugging Face causal language model into the stages of a pipeline.

Every stage calls the model's own `forward`, so masks, positions and scales are the model's own, for any length. The
layers of other stages are passed over, and their weights are NaN: if the model needed one, its loss would show that.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, Self

import torch
from torch import nn

from ..errors import Error
from .activations import Tensors
from .part import Ends
from .passes import evaluating

HIDDEN = "hidden_states"  # what a stage passes on, beside the model's inputs
IGNORED = -100


def loss(logits: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, float]:
    """The model's own loss, with the tokens that it counts as its weight. Labels are not shifted, and -100 is none."""
    targets = labels[:, 1:].flatten()
    tokens = int((targets != IGNORED).sum())
    total = nn.functional.cross_entropy(logits[:, :-1].flatten(0, 1).float(), targets, reduction="sum")
    return total / max(1, tokens), tokens


def cut(model: nn.Module, stage: int, stages: int) -> nn.Module:
    """Returns one stage of the model, under the model's own names, and frees the weights of the others.

    The first stage takes a dict of the model's inputs, such as `input_ids` and `attention_mask`. The stages cost about
    the same. If the head is tied to the embedding, the first stage has both.
    """
    anatomy = _Anatomy(model)
    ring = stages > 1 and bool(anatomy.start & anatomy.end)
    edges = balance(anatomy.costs(ring), stages)
    parts = [(_FirstOfRing if ring and index == 0 else _Stage)(anatomy, edges, index, ring) for index in range(stages)]
    _check(anatomy, parts)
    parts[stage].free_the_others()
    return parts[stage]


def balance(costs: tuple[int, ...], stages: int) -> list[int]:
    """Cuts the start, the layers and the end into runs, and returns the first layer of each, and then their number.

    The dearest run is as cheap as can be, then the next dearest, and so on. No run is free.
    """

    @functools.cache
    def best(first: int, runs: int) -> tuple[list[int], list[int]] | None:
        if runs == 0:
            return ([], []) if first == len(costs) else None
        options = [
            (sorted([cost, *rest[0]], reverse=True), [first, *rest[1]])
            for end in range(first + 1, len(costs) + 1)
            if (cost := sum(costs[first:end])) and (rest := best(end, runs - 1))
        ]
        return min(options, default=None)

    if not (found := best(0, stages)):
        raise Error(f"a model of {len(costs) - 2} layers has too few for {stages} stages: create a run with fewer")
    return [max(0, first - 1) for first in found[1]] + [len(costs) - 2]


class _Anatomy:
    """A model's stack of layers, and the parameters, by their ids, that it uses before and after them."""

    def __init__(self, model: nn.Module) -> None:
        stacks = [(name, m) for name, m in model.named_modules() if isinstance(m, nn.ModuleList)]
        if not stacks:
            raise Error(f"{type(model).__name__} has no list of layers to cut: write its stages by hand")
        path, self.layers = max(stacks, key=lambda stack: sum(p.numel() for p in stack[1].parameters()))
        owner, _, self.attribute = path.rpartition(".")
        self.model, self.owner = model, model.get_submodule(owner)
        self.outputs = 0  # how long a tuple each layer returns, or 0 if only its hidden states
        self.start: set[int] = set()
        self.end: set[int] = set()
        self._watch_a_pass()

    def sample(self) -> Tensors:
        ids = torch.arange(1, 9, device=next(self.model.parameters()).device).view(2, 4)
        return {"input_ids": ids, "attention_mask": (ids < 8).long()}

    def _watch_a_pass(self) -> None:
        stacked, current = _ids(self.layers), [self.start]

        def note_use(module: nn.Module, _: Any) -> None:
            current[0].update(id(p) for p in module.parameters(recurse=False))

        def note_layer(_: nn.Module, __: Any, output: Any) -> None:
            current[0], self.outputs = self.end, 0 if isinstance(output, torch.Tensor) else len(output)

        inner = set(self.layers.modules())
        hooks = [m.register_forward_pre_hook(note_use) for m in self.model.modules() if m not in inner]
        hooks.append(self.layers[-1].register_forward_hook(note_layer))
        with evaluating(self.model):
            sample, versions = self.sample(), [p._version for p in self.model.parameters()]
            output = self.model(**sample, labels=sample["input_ids"], use_cache=False)
            self.sample_loss = output.loss
            self.writes_weights = versions != [p._version for p in self.model.parameters()]
        for hook in hooks:
            hook.remove()
        self.start |= _ids(self.model) - stacked - self.end  # some stage must keep those that were not used
        terms = [term for name, term in vars(output).items() if name.endswith("_loss") and term is not None]
        self.has_another_term = bool(terms) and self._loss_without_labels() != 0

    def _loss_without_labels(self) -> float:
        """A balancing term may be lost in the rounding of the whole loss, and yet be its routers' only gradient."""
        sample = self.sample()
        unlabelled = {"labels": torch.full_like(sample["input_ids"], IGNORED), "num_items_in_batch": 1}
        with evaluating(self.model):
            return float(self.model(**sample, **unlabelled, use_cache=False).loss)

    def costs(self, ring: bool) -> tuple[int, ...]:
        """Counts the weights by which each token is multiplied in the start, each layer and the end."""
        layers = [sum(p.numel() for p in layer.parameters()) for layer in self.layers]
        ends = [p for p in self.model.parameters() if id(p) in self.end]
        end = sum(p.numel() for p in ends)
        if not any(p.requires_grad for p in ends):  # as under LoRA. A stage must train something, so it takes a layer
            layers[0 if ring else -1] += end
            end = 0
        return (end, *layers, 0) if ring else (0, *layers, end)  # looking an embedding up costs nothing


class _Stage(nn.Module):
    """Some of a model's layers, and its start or its end. It has the model's submodules for its own."""

    def __init__(self, anatomy: _Anatomy, edges: list[int], index: int, ring: bool) -> None:
        super().__init__()
        model = anatomy.model
        self._modules, self._parameters, self._buffers = model._modules, model._parameters, model._buffers
        self._non_persistent_buffers_set, self.config = model._non_persistent_buffers_set, model.config
        self._anatomy, self._layers = anatomy, range(edges[index], edges[index + 1])
        self._has_logits = index == len(edges) - 2 and not ring
        self.own = _ids(anatomy.layers[edges[index] : edges[index + 1]])
        self.own |= anatomy.start if index == 0 else set()
        self.own |= anatomy.end if self._has_logits or (ring and index == 0) else set()
        self._others = [
            (module, name, parameter.shape, parameter.dtype)
            for module in model.modules()
            for name, parameter in module.named_parameters(recurse=False, remove_duplicate=False)
            if id(parameter) not in self.own
        ]

    @property
    def whole_model(self) -> nn.Module:
        return self._anatomy.model

    def _apply(self, fn: Callable[[torch.Tensor], torch.Tensor], recurse: bool = True) -> Self:
        """Every move and cast comes through here. The stand-ins for the other stages' weights are cast too."""
        cast = {dtype: fn(torch.empty(0, dtype=dtype)).dtype for dtype in {dtype for *_, dtype in self._others}}
        self._others = [(module, name, shape, cast[dtype]) for module, name, shape, dtype in self._others]
        super()._apply(fn, recurse)
        return self

    def forward(self, inputs: Mapping[str, torch.Tensor]) -> Tensors | torch.Tensor:
        return self._run(inputs, self._layers, self._has_logits)

    def _run(self, inputs: Mapping[str, torch.Tensor], layers: range, to_logits: bool) -> Tensors | torch.Tensor:
        anatomy, given = self._anatomy, {name: tensor for name, tensor in inputs.items() if name != HIDDEN}
        device = next(iter(given.values())).device
        route = _Route(anatomy, layers, inputs.get(HIDDEN), to_logits)
        anatomy.model.training = self.training
        with contextlib.ExitStack() as swaps:
            for module, name, shape, dtype in self._others:
                swaps.enter_context(_swapped(module._parameters, name, _absent(shape, dtype, device)))
            stack = nn.ModuleList(_Gate(route, index) for index in range(len(anatomy.layers)))
            swaps.enter_context(_swapped(anatomy.owner._modules, anatomy.attribute, stack))
            try:
                logits: torch.Tensor = anatomy.model(**given, use_cache=False).logits
            except _Done as done:
                return given | {HIDDEN: done.hidden}
        return logits

    def free_the_others(self) -> None:
        for module, name, *_ in self._others:
            module._parameters[name] = None
        for module in self.other_layers() - self.own_layers():
            module._buffers = dict.fromkeys(module._buffers)

    def own_layers(self) -> set[nn.Module]:
        return {module for index in self._layers for module in self._anatomy.layers[index].modules()}

    def other_layers(self) -> set[nn.Module]:
        return {m for i, layer in enumerate(self._anatomy.layers) if i not in self._layers for m in layer.modules()}


class _FirstOfRing(_Stage, Ends):
    def end(self, inputs: Any) -> Tensors | torch.Tensor:
        count = len(self._anatomy.layers)
        return self._run(inputs, range(count, count), to_logits=True)


class _Done(Exception):
    """Ends the model's `forward` where the stage ends."""

    def __init__(self, hidden: torch.Tensor) -> None:
        self.hidden = hidden


@dataclass
class _Route:
    """One pass through some of the layers. Without `hidden`, it begins with what the model makes of its inputs."""

    anatomy: _Anatomy
    layers: range
    hidden: torch.Tensor | None
    to_logits: bool

    def cross(self, edge: int, hidden: torch.Tensor) -> torch.Tensor:
        """Returns the hidden states with which to go on, before the layer of that index or after the last."""
        if edge == self.layers.start and self.hidden is not None:
            hidden = self.hidden
        if edge == self.layers.stop and not self.to_logits:
            raise _Done(hidden)
        return hidden


class _Gate(nn.Module):
    """Stands in a layer's place. It calls the layer only if that is on the route."""

    def __init__(self, route: _Route, index: int) -> None:
        super().__init__()
        self._route, self._index = route, index

    def __getattr__(self, name: str) -> Any:
        return getattr(self._route.anatomy.layers[self._index], name)

    def forward(self, hidden_states: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
        route, index, anatomy = self._route, self._index, self._route.anatomy
        hidden, rest = route.cross(index, hidden_states), [None] * (anatomy.outputs - 1)
        if index in route.layers:
            output = anatomy.layers[index](hidden, *args, **kwargs)
            hidden, *rest = output if anatomy.outputs else [output]
        if index == len(anatomy.layers) - 1:
            hidden = route.cross(index + 1, hidden)
        return (hidden, *rest) if anatomy.outputs else hidden


def _check(anatomy: _Anatomy, parts: list[_Stage]) -> None:
    """Refuses a model whose stages share a weight, or do not give the whole model's loss on a sample."""
    refusal = f"{type(anatomy.model).__name__} cannot be cut between its layers, as %s: write its stages by hand"
    if anatomy.writes_weights:
        raise Error(refusal % "it changes its weights when it is evaluated (RWKV does not with rescale_every=0)")
    if sum(len(part.own) for part in parts) > len(_ids(anatomy.model)):
        raise Error(refusal % "they share weights")
    if len(parts) > 1 and getattr(anatomy.owner, "layerdrop", None):  # a stage would miss its start or its end
        raise Error(refusal % "it skips them at random unless its layerdrop is 0")
    shared = {module for part in parts for module in part.own_layers() & part.other_layers()}
    for path, module in anatomy.model.named_modules():
        if module in shared and (saved := module.state_dict()):  # no export could join the stages
            why = (
                f"they share the buffer {path}.{min(saved)}, which must not be saved (for VeRA, save_projection=False)"
            )
            raise Error(refusal % why)
    sample = anatomy.sample()
    flowing: Any = sample
    try:
        for part in parts:
            with evaluating(part):
                flowing = part(flowing)
        if isinstance(parts[0], Ends):
            with evaluating(parts[0]):
                flowing = parts[0].end(flowing)
    except Exception as error:
        raise Error(refusal % f"that fails ({error!r})") from error
    own = loss(flowing, sample["input_ids"])[0]
    if anatomy.has_another_term or not torch.isclose(own, anatomy.sample_loss.float(), rtol=1e-5):
        raise Error(refusal % "its loss needs more than the hidden states that each hands to the next")


def _ids(module: nn.Module) -> set[int]:
    return {id(parameter) for parameter in module.parameters()}


def _absent(shape: torch.Size, dtype: torch.dtype, device: torch.device) -> torch.Tensor:
    """Stands in for another stage's weight, and takes no memory."""
    return torch.full((), torch.nan if dtype.is_floating_point else 0, dtype=dtype, device=device).expand(shape)


@contextlib.contextmanager
def _swapped(table: dict[str, Any], name: str, value: Any) -> Iterator[None]:
    was, table[name] = table[name], value
    try:
        yield
    finally:
        table[name] = was
