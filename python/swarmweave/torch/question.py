"""A question that any trainer of a stage can answer at any step: the gradient of one input, at made-up weights.

It has the form of a real microbatch, whose tokens and masks it keeps, as made-up ones might not be valid.
"""

import contextlib
import json
import math
import secrets
import zlib
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import torch
from safetensors.torch import load, save

from ..errors import Error
from ..messages import Json
from . import arithmetic, generators, masks, norms, sketch
from .activations import Tensors
from .basis import take_hooks
from .passes import Sample, gradients_aside, seeded, with_buffers

MOST_BYTES, MOST_ROWS = 384 << 10, 1024  # as the peer has it
MOST_KEPT_VALUES = 1 << 14  # of a tensor of floats that is no mask
MOST_GROWTH, LEAST_BYTES = 64, 1 << 24  # another's question is at most so much larger than one's own microbatch
PERIOD = 262_147  # of made-up values. It is prime, so that no two rows of a matrix are the same.
FROZEN_VALUES = 1 << 24  # so many of the frozen weights are copied, to be jolted
SHIFT = 64  # values between two weights in their common memory
# A margin is so many times what a jolt of that size to all weights and inputs does: journal/907-narrower-margins.md.
JOLT, MARGIN_MOVES, SHARED_MOVE = 2**-7, 2, 0.25
# Rounding can flip one ReLU or router that no jolt flips. That does not happen in every try.
TRIES = 3
# Some families are chaotic at weights of the usual size. Smaller ones hide the queries' and keys' gradients, so a
# question has them only if it is blind without, and they bring the median margin within WIDEST of its tensor.
# See journal/1061-calm-weights.md.
SCALES, WIDEST = (1, 1 / 2, 1 / 4, 1 / 8), 1 / 3
BLIND = 1 / 2  # a margin of so much of its tensor passes half of that
TRANSFORMERS_MASK = "attention_mask"
TORCHS = frozenset(vars(torch.nn.Module()))  # the attributes that every module has


class _Values(NamedTuple):
    """Makes up the same numbers on every device, and other ones for each try."""

    number: int
    jolt: float

    def make(self, name: str, shape: Sequence[int], like: torch.Tensor, size: float = 1) -> torch.Tensor:
        count = math.prod(shape)
        period = np.roll(sketch.pattern(f"made up {self.number}", PERIOD), zlib.crc32(name.encode()))[:count]
        period *= size * (1 + self.jolt * sketch.pattern("jolt", PERIOD)[:count])
        return torch.from_numpy(period).to(like).repeat(math.ceil(count / PERIOD))[:count].view(shape)


class _Question(NamedTuple):
    kept: Tensors
    forms: Json  # of the other inputs
    is_evaluated: bool
    scale: float = 1  # of the made-up weights

    def input(self, name: str, like: torch.Tensor, values: _Values) -> torch.Tensor:
        if not (form := self.forms.get(name)):
            return self.kept[name].to(like.device)
        made = values.make(f"input {name}", form["shape"], like, form["size"])
        return (made if form["signed"] else made.abs_()).requires_grad_(like.requires_grad)


def pose(of: Sample) -> bytes:
    """A module that draws random numbers, as for dropout, is to be evaluated."""
    hiding = masks.among(of.inputs)
    forms, kept = {}, {}
    for name, x in of.inputs.items():
        if x.is_floating_point() and (x.requires_grad or (x.numel() > MOST_KEPT_VALUES and name not in hiding)):
            size = arithmetic.norm([x.detach()]) / math.sqrt(x.numel() or 1)
            forms[name] = {"shape": x.shape, "size": size if 0 < size < math.inf else 1, "signed": bool((x < 0).any())}
        else:
            kept[name] = _with_keys_for_all(name, x.detach().cpu().clone(memory_format=torch.contiguous_format))
    with _leaving_no_mark(of) as device:
        before = generators.places(device)
        of.run({name: x.clone() for name, x in of.inputs.items()})
        draws = generators.places(device) != before or generators.has_own(of.module)
    head: Json = {"forms": forms, "is_evaluated": draws, "scale": _calm_scale(_Question(kept, forms, draws), of)}
    question = zlib.compress(json.dumps(head).encode() + b"\n" + save(kept))
    if len(question) > MOST_BYTES:
        raise Error(f"a microbatch's tokens and masks have {len(question)} bytes, and a probe takes {MOST_BYTES}")
    return question


def _marks_tokens(name: str, x: torch.Tensor) -> bool:
    """Only of such a mask is it known that 0 is padding. Torch's own layers have True there."""
    return name.endswith(TRANSFORMERS_MASK) and x.dim() == 2 and bool((x >= 0).all())


def _with_keys_for_all(name: str, x: torch.Tensor) -> torch.Tensor:
    """Each kernel has its own output for a place that may attend to nothing. Padding stays, as one may ignore it."""
    if _marks_tokens(name, x):
        x[:, :1].masked_fill_(x[:, :1] == 0, 1)
    elif x.dim() == 2 and "mask" in name and x.shape[0] != x.shape[1] and x.numel():
        if len(whole := x[(x == x[:, :1]).all(1)]):  # it may be no padding, so a row is only turned round
            is_left_padded = x[:, 0] != whole[0, 0]
            x[is_left_padded] = x[is_left_padded].flip(1)
    elif x.dim() > 2 and "mask" in name and x.shape[-1] == x.shape[-2]:
        if x.is_floating_point():
            x.diagonal(0, -2, -1).masked_fill_((x <= masks.HIDING).all(-1), 0)
        elif name.endswith(TRANSFORMERS_MASK):
            x.diagonal(0, -2, -1).masked_fill_((x == 0).all(-1), 1)
    return x


def _at_tokens(output: torch.Tensor, inputs: Tensors) -> torch.Tensor:
    """No loss reads a padded place, and some kernels skip it."""
    for name, mask in inputs.items():
        if output.shape[:2] == mask.shape and _marks_tokens(name, mask):
            output = output.masked_fill((mask == 0).to(output.device)[(..., *[None] * (output.dim() - 2))], 0)
    return output


def _calm_scale(asked: _Question, of: Sample) -> float:
    """If none is calm, the first serves."""
    for scale in SCALES:
        widest = BLIND if scale == 1 else WIDEST
        tries = (_try(asked._replace(scale=scale), of, number, ()) for number in range(TRIES))
        if all(_wider_share(rows[:, None, :-1], rows[:, -1:], widest) < 1 / 2 for rows in tries):
            return scale
    return 1


def blind_share(answer: Sequence[Json]) -> float:
    """The share of an answer's tensors in which another trainer could have half the gradient, and pass."""
    margins = np.array([row["margins"] for row in answer])
    return _wider_share(np.reshape([row["values"] for row in answer], (*margins.shape, -1)), margins, BLIND)


def _wider_share(values: np.ndarray, margins: np.ndarray, part: float) -> float:
    """Takes each row's tries. A tensor that has no gradient, such as an idle expert's, is left out."""
    sizes = np.linalg.norm(values, axis=-1)
    has_some = (sizes != 0).any(axis=1)
    return float((~(margins < part * sizes).all(axis=1) & has_some).sum() / max(1, has_some.sum()))


def answer(question: bytes, of: Sample, earlier: Sequence[Json] = ()) -> list[Json]:
    """Sketches each output and gradient, and says how far from that an honest trainer's may be.

    With the margins of an `earlier` answer to that question, it takes half the passes.
    """
    asked = _read(question, of.inputs)
    tries = np.stack([_try(asked, of, number, earlier) for number in range(TRIES)], axis=1)
    if not (abs(tries) < sketch.LARGEST).all():
        raise Error("its gradient at made-up weights is not finite")
    return [{"values": row[:, :-1].flatten().tolist(), "margins": row[:, -1].tolist()} for row in tries]


def _try(asked: _Question, of: Sample, number: int, earlier: Sequence[Json]) -> np.ndarray:
    """Gives each row's sketch, and after that its margin."""
    kinds, plain = _compute(asked, of, _Values(number, 0))
    if len(earlier) == min(len(kinds), MOST_ROWS):
        return np.column_stack([_folded(plain), [row["margins"][number] for row in earlier]])
    _, jolted = _compute(asked, of, _Values(number, JOLT))
    moves = np.linalg.norm(jolted - plain, axis=1) + JOLT * np.linalg.norm(plain, axis=1)
    # A gradient may be nothing but rounding, or an expert may have no token until one jumps. Those of its shape tell.
    largest = {kind: moves[[own == kind for own in kinds]].max() for kind in set(kinds)}
    margins = MARGIN_MOVES * np.maximum(moves, [largest[kind] * SHARED_MOVE for kind in kinds])
    return _folded(np.column_stack([plain, margins]))


def _folded(rows: np.ndarray) -> np.ndarray:
    """Adds those beyond the most that an answer has to the first."""
    folded = np.zeros_like(rows[:MOST_ROWS])
    np.add.at(folded, np.arange(len(rows)) % MOST_ROWS, rows)
    return folded


def _compute(asked: _Question, of: Sample, values: _Values) -> tuple[list[object], np.ndarray]:
    """Gives each tensor's kind, and its sketch."""
    inputs = {name: asked.input(name, like, values) for name, like in of.inputs.items()}
    with _leaving_no_mark(of):
        with (
            _made_up_weights(of, values, asked.scale) as weights,
            _without_dropout(of.module) if asked.is_evaluated else contextlib.nullcontext(),
            torch.enable_grad(),
        ):
            outputs = of.run({name: x.clone() for name, x in inputs.items()})
            outputs = {name: x for name, x in sorted(outputs.items()) if x.requires_grad and x.is_floating_point()}
            outputs = {name: _at_tokens(x, inputs) for name, x in outputs.items()}
            arithmetic.backward(outputs, {name: values.make(name, x.shape, x) for name, x in outputs.items()})
        if any(weight.grad is not None for weight in _weights(of)):
            raise Error("the module keeps references to weights, so it cannot be given others")
    leaves = [*(x for _, x in sorted(inputs.items()) if x.requires_grad), *weights]
    tensors = [*([x] for x in outputs.values()), *([] if x.grad is None else [x.grad.to_dense()] for x in leaves)]
    return [*outputs, *(x.shape for x in leaves)], np.stack([*map(sketch.project, tensors)])


@contextlib.contextmanager
def _without_dropout(module: torch.nn.Module) -> Iterator[None]:
    """A module's own `eval` is not called: it may merge made-up weights into true ones."""
    with contextlib.ExitStack() as afterwards:
        for owner in module.modules():
            afterwards.callback(setattr, owner, "training", owner.training)
            owner.training = False
        yield


def _weights(of: Sample) -> list[torch.Tensor]:
    """A module may use a trained weight that it has not registered."""
    return [*of.module.parameters(), *of.trained]


@contextlib.contextmanager
def _leaving_no_mark(of: Sample) -> Iterator[torch.device]:
    """Whatever is drawn within is new each time, and so widens the margins."""
    module = of.module
    device = next(module.parameters()).device
    buffers = [
        (owner, name, buffer.clone() if buffer.numel() <= PERIOD else buffer)
        for owner in module.modules()
        for name, buffer in owner._buffers.items()
        if buffer is not None
    ]
    tables = [vars(owner) for owner in module.modules()]
    nested = [x for table in tables for name, x in table.items() if type(x) in (dict, list, set) and name not in TORCHS]
    attributes, containers = [(table, table.copy()) for table in tables], [(x, x.copy()) for x in nested]
    try:
        with gradients_aside(_weights(of)), with_buffers(buffers), seeded(secrets.randbits(63), device):
            yield device
    finally:
        for own, before in attributes:  # one may say how much of a buffer is filled
            own.update(before)
        for own, before in containers:
            own.clear()
            (own.extend if isinstance(own, list) else own.update)(before)
        torch.clear_autocast_cache()  # it has 16-bit copies of the made-up weights


def _read(question: bytes, own: Tensors) -> _Question:
    """Another volunteer may have chosen these bytes."""
    most_bytes = max(LEAST_BYTES, MOST_GROWTH * sum(x.nbytes for x in own.values()))
    line, _, file = zlib.decompressobj().decompress(question, most_bytes).partition(b"\n")
    asked = _Question(load(file), **json.loads(line))
    made_up_values = sum(math.prod(map(abs, form["shape"])) for form in asked.forms.values())
    if own.keys() != {*asked.forms, *asked.kept} or made_up_values > most_bytes or asked.scale not in SCALES:
        raise Error("the stage's first trainer has a microbatch of another form")
    return asked


@contextlib.contextmanager
def _made_up_weights(of: Sample, values: _Values, scale: float) -> Iterator[list[torch.Tensor]]:
    """The true ones are never written to. The others overlap in memory, and so take little."""
    module, places = of.module, {weight: place for place, weight in enumerate(of.trained)}
    trained = sorted((w for w in module.parameters() if w.requires_grad), key=lambda w: places.get(w, len(places)))
    if any(type(weight) is not torch.nn.Parameter for weight in trained):
        raise Error("no weights of the module's own class can be made up")
    kinds = [(weight.device, weight.dtype, _size_for(weight)) for weight in trained]
    pools = {}
    for kind in set(kinds):
        like = max((weight for weight, own in zip(trained, kinds, strict=True) if own == kind), key=torch.numel)
        pool = values.make(f"weights {kind[2]}", [like.numel() + SHIFT * len(trained)], like, scale * kind[2])
        pools[kind] = pool if kind[2] > 0 else pool.abs_()
    others = {}
    for index, (weight, kind) in enumerate(zip(trained, kinds, strict=True)):
        others[weight] = torch.nn.Parameter(pools[kind][SHIFT * index :][: weight.numel()].view(weight.shape).data)
        take_hooks(others[weight], weight)
    made_up: list[torch.Tensor] = list(others.values())
    if values.jolt:
        others |= _jolted_frozen(module, values)
    with contextlib.ExitStack() as afterwards:
        for norm in norms.layers(module):  # each replica has its own
            norm.reset_running_stats()
        for table in (owner._parameters for owner in module.modules()):
            for name, own in list(table.items()):
                if own is not None and own in others:
                    afterwards.callback(table.__setitem__, name, own)
                    table[name] = others[own]
        yield made_up


def _jolted_frozen(module: torch.nn.Module, values: _Values) -> dict[torch.nn.Parameter, torch.nn.Parameter]:
    """Frozen layers round too. Their vectors, and as many others as are small, stand for that at little memory."""
    frozen = (w for w in module.parameters() if type(w) is torch.nn.Parameter and not w.requires_grad)
    others: dict[torch.nn.Parameter, torch.nn.Parameter] = {}
    room = FROZEN_VALUES
    for weight in sorted((w for w in frozen if w.is_floating_point() and w.element_size() > 1), key=torch.numel):
        if (room := room - weight.numel()) < 0:
            break
        jolt = _Values(values.number, 0).make(f"frozen {len(others)}", weight.shape, weight, values.jolt)
        others[weight] = torch.nn.Parameter(torch.addcmul(weight, weight, jolt), requires_grad=False)
        vars(others[weight]).update(vars(weight))
    return others


def _size_for(weight: torch.Tensor) -> float:
    """A matrix keeps the size of what it multiplies. A vector may be a scale, so a minus asks for positive values."""
    if weight.dim() < 2:
        return -0.5
    return math.pow(2, -round(math.log2(max(1, weight.shape[1:].numel())) / 2))
