"""Holds a stage's backward pass against its own forward pass, so that a trainer with false gradients hands none in.

Honest models bend their gradients in many ways. Only what is done to all of them convicts: see journal/660.
"""

import contextlib
import logging
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch

from ..errors import Error
from . import arithmetic
from .activations import Tensors

log = logging.getLogger("swarmweave")

SHARE = 0.01  # of a trainer's work, which the checks may take
BACKWARD_COST = 2  # in forward passes
RUNGS = range(6, 40)  # of the ladder of moves: see `_length`
# So many rungs in a row must show one slope. Noise gives the witnesses less than once in 10^7 tries.
WITNESSES, ACQUITTERS, SPREAD = 8, 3, 0.1
SAMPLED = 16  # places along each dimension of a gradient

Gradients = dict[torch.Tensor, torch.Tensor]


class FalseGradient(Error):
    def __init__(self, finding: str) -> None:
        super().__init__(
            f"this trainer hands in nothing, as {finding}: check its script's hooks, and its hardware. If the run's "
            "model is meant to do that, give Stage check_gradients=False"
        )


@dataclass(frozen=True)
class Probe:
    """A microbatch. `run` must draw the same numbers each time, and leave its inputs and the buffers as they were."""

    run: Callable[[Tensors], Tensors]
    inputs: Tensors
    gradients: Tensors | None  # of the outputs, or None for random ones
    module: torch.nn.Module
    weights: Sequence[torch.Tensor]


class _Slope(NamedTuple):
    rung: int
    ratio: float  # to the gradient's


class Inspector:
    """Checks a module's first microbatch, and then one as often as its share of the work allows."""

    def __init__(self) -> None:
        self._wait, self.has_checked = 0.0, False  # in microbatches
        self._usual = {"weights": _Slope(20, 1), "inputs": _Slope(14, 1)}  # the last that was found

    def is_due(self) -> bool:
        return self._wait <= 0

    def count(self) -> None:
        self._wait -= 1

    def check(self, probe: Probe) -> None:
        """It replaces the weights' gradients."""
        trial = _Trial(probe)
        try:
            self._judge(trial)
        except FalseGradient:
            raise
        except Exception as error:  # such as too little memory for a copy of the weights
            log.warning("this microbatch's gradient could not be checked: %.300r", error)
        finally:
            torch.clear_autocast_cache()  # it has 16-bit copies of the moved weights
        self._wait, self.has_checked = trial.cost / (1 + BACKWARD_COST) / SHARE, True

    def _judge(self, trial: "_Trial") -> None:
        handed, passed = trial.backward()
        if (factor := _factor_of_hooks(trial, handed)) is not None:
            raise FalseGradient(f"hooks on its weights multiply all their gradients by {factor:.3g}")
        for kind, gradients in ("weights", handed), ("inputs", passed):
            if gradients and not trial.is_reversed_on_purpose and (finding := self._fault(trial, kind, gradients)):
                raise FalseGradient(f"the gradient of its {kind} {finding}")

    def _fault(self, trial: "_Trial", kind: str, gradients: Gradients) -> str | None:
        claimed, size = arithmetic.norm(gradients.values()), arithmetic.norm(gradients) or 1.0
        if not math.isfinite(claimed + size):
            return None
        usual = self._usual[kind]
        direction = gradients if claimed else _steepest_at_random(trial, gradients, _length(usual.rung) * size)
        unit = size / arithmetic.norm(direction.values())

        def rise(move: float) -> float:
            return (trial.value(direction, move * unit) - trial.base) / (move * size)

        if claimed and 1 / 2 < rise(_length(usual.rung)) / (usual.ratio * claimed) < 2:
            return None
        found: dict[int, float] = {}
        # All rungs are tried before a verdict, as a long move may cross jumps of which a derivative knows nothing.
        for rung in sorted(RUNGS, key=lambda rung: abs(rung - usual.rung)):
            found[rung] = (rise(_length(rung)) + rise(-_length(rung))) / 2
            for at, slope in _steady(found, ACQUITTERS).items() if claimed else ():
                if slope > 0:
                    self._usual[kind] = _Slope(at, slope / claimed)
                    return None
        slopes = _steady(found, WITNESSES).values()
        if claimed:
            return "has the wrong sign" if slopes else None
        is_steep = slopes and min(map(abs, slopes)) > trial.least_slope()
        return "is zero, though its output depends on them" if is_steep else None


def _length(rung: int) -> float:
    """A move's, over the length of what is moved."""
    return math.pow(2, -rung / 2)


def _steady(slopes: dict[int, float], count: int) -> dict[int, float]:
    """Keeps those that end a run of so many rungs with one slope."""
    return {
        rung: slope
        for rung, slope in slopes.items()
        if slope and all(math.isclose(slopes.get(rung - back, 0), slope, rel_tol=SPREAD) for back in range(count))
    }


def sample(gradients: Iterable[torch.Tensor | None]) -> list[torch.Tensor | None]:
    """Copies a few values of each."""
    return [None if g is None or g.is_sparse or g.is_complex() else _some_of(g) for g in gradients]


def check_mean(sums: list[torch.Tensor | None], weight: float, means: list[torch.Tensor | None]) -> None:
    """Takes a `sample` of what the backward passes have added up, and one of what is about to be handed in."""
    pairs = [(total, mean) for total, mean in zip(sums, means, strict=True) if total is not None and mean is not None]
    size = arithmetic.norm(total for total, _ in pairs)
    error = arithmetic.norm(total.float() - mean.float() * weight for total, mean in pairs)
    underflow = weight * sum(torch.finfo(mean.dtype).tiny * mean.numel() for _, mean in pairs)
    if weight and math.inf > error > SPREAD * size + underflow:
        raise FalseGradient("its gradient is not the mean of its microbatches'")


def _some_of(tensor: torch.Tensor) -> torch.Tensor:
    return tensor[tuple(slice(None, None, length // SAMPLED + 1) for length in tensor.shape)].clone()


class _Trial:
    """Computes on a probe. Its value is what the gradients are those of: the outputs times their own gradients."""

    def __init__(self, probe: Probe) -> None:
        self._probe, self.cost, self.base = probe, 0, 0.0
        self.weights = [weight for weight in probe.weights if weight.requires_grad]
        self._gradients, self.is_reversed_on_purpose = probe.gradients or {}, False

    def backward(self, scale: float = 1) -> tuple[Gradients, Gradients]:
        """Gives the gradients of the weights, and those of the inputs."""
        leaves = [x for x in self._probe.inputs.values() if x.requires_grad]
        for leaf in *self.weights, *leaves:
            leaf.grad = None
        outputs = self._run(self._probe.inputs)
        self.base, self.cost = self._value_of(outputs), self.cost + BACKWARD_COST
        for node in _own_functions(list(outputs.values())):
            node.register_hook(self._note_reversal)
        arithmetic.backward(outputs, {name: self._gradients[name] * scale for name in outputs})
        return _gradients_of(self.weights), _gradients_of(leaves)

    def value(self, direction: Gradients, length: float) -> float:
        """The weights themselves are never written to, as other threads read them."""
        moved = {x: _moved(x, along, length) for x, along in direction.items()}
        with contextlib.ExitStack() as afterwards:
            for table in (owner._parameters for owner in self._probe.module.modules()):
                for name in [name for name, weight in table.items() if weight in moved]:
                    afterwards.callback(table.__setitem__, name, table[name])
                    table[name] = moved[table[name]]  # type: ignore[index,assignment]
            return self._value_of(self._run({name: moved.get(x, x) for name, x in self._probe.inputs.items()}))

    def least_slope(self) -> float:
        """A smaller gradient may have become zero on its way."""
        tensors = [*self.weights, *self._gradients.values()]
        types = [x.dtype for x in tensors] + [arithmetic.autocast_type(tensors[0].device) or torch.float32]
        return math.sqrt(max(torch.finfo(dtype).tiny for dtype in types))

    def _run(self, inputs: Tensors) -> Tensors:
        self.cost += 1
        outputs = self._probe.run(inputs)
        if self._probe.gradients is None and not self._gradients:
            self._gradients = {name: _drawn_like(x) for name, x in outputs.items() if x.requires_grad}
        return {name: x for name, x in outputs.items() if name in self._gradients and x.requires_grad}

    def _value_of(self, outputs: Tensors) -> float:
        return sum(_dot(output, self._gradients[name]) for name, output in outputs.items())

    def _note_reversal(self, given: Sequence[torch.Tensor | None], taken: Sequence[torch.Tensor | None]) -> None:
        """Nobody writes by mistake a Function that hands on what it takes, times a number from 0 down."""
        for out, into in zip(given, taken, strict=False):
            if out is not None and into is not None and out.shape == into.shape:
                factor = _factor({into: out}, {into: into})
                self.is_reversed_on_purpose |= factor is not None and factor <= 0


def _factor_of_hooks(trial: _Trial, handed: Gradients) -> float | None:
    """Hooks that clip also multiply, but by less if they are given more."""
    if not any(weight._backward_hooks or weight._post_accumulate_grad_hooks for weight in trial.weights):
        return None
    with _unhooked(trial.weights):
        plain = trial.backward()[0]
    if (factor := _factor(handed, plain)) is None or math.isclose(factor, 1, rel_tol=SPREAD):
        return None
    again = _factor(trial.backward(scale=4)[0], plain)
    return factor if again is not None and math.isclose(again, 4 * factor, rel_tol=SPREAD) else None


def _factor(these: Gradients, those: Gradients) -> float | None:
    """The number that makes these of those, if one does it for every tensor."""
    sizes = {x: size for x, gradient in those.items() if (size := arithmetic.norm([gradient]))}
    if not sizes or not sizes.keys() <= these.keys():
        return None
    factor = sum(_dot(these[x], those[x]) for x in sizes) / sum(size**2 for size in sizes.values())
    errors = [arithmetic.norm([these[x] - factor * those[x]]) / size for x, size in sizes.items()]
    return factor if math.isfinite(factor) and all(error <= SPREAD * abs(factor) for error in errors) else None


@contextlib.contextmanager
def _unhooked(weights: Sequence[torch.Tensor]) -> Iterator[None]:
    tables: list[Any] = [
        hooks for w in weights for hooks in (w._backward_hooks, w._post_accumulate_grad_hooks) if hooks
    ]
    with contextlib.ExitStack() as afterwards:
        for hooks in tables:
            afterwards.callback(hooks.update, dict(hooks))
            hooks.clear()
        yield


def _own_functions(outputs: list[torch.Tensor]) -> list[Any]:
    """Finds the nodes of a graph that a script's own `torch.autograd.Function` has made."""
    seen, nodes = {None}, [output.grad_fn for output in outputs]
    found = []
    while nodes:
        node: Any = nodes.pop()
        if node not in seen:
            seen.add(node)
            nodes += [earlier for earlier, _ in node.next_functions]
            if (maker := getattr(node, "_forward_cls", None)) and not maker.__module__.startswith(("torch.", "swarmw")):
                found.append(node)
    return found


def _gradients_of(leaves: Sequence[torch.Tensor]) -> Gradients:
    return {x: x.grad.to_dense() for x in leaves if x.grad is not None and x.is_floating_point() and x.numel()}


def _moved(x: torch.Tensor, along: torch.Tensor, length: float) -> torch.Tensor:
    """It wants a gradient as the original does, or compiled code would be compiled again."""
    moved = x.detach().add(along, alpha=length) if x.element_size() > 2 else _dithered(x.detach(), along, length)
    if not isinstance(x, torch.nn.Parameter):
        return moved.requires_grad_()
    weight = torch.nn.Parameter(moved)
    vars(weight).update(vars(x))
    return weight


def _dithered(x: torch.Tensor, along: torch.Tensor, length: float) -> torch.Tensor:
    """Rounds at random, as 16 bits would round a short move away."""
    wanted, generator = x.float().add_(along, alpha=length), torch.Generator(x.device).manual_seed(hash(length) % 2**63)
    spacing = wanted.abs().log2_().floor_().exp2_().mul_(torch.finfo(x.dtype).eps)
    return wanted.addcmul_(spacing, torch.empty_like(wanted).uniform_(-0.5, 0.5, generator=generator)).to(x.dtype)


def _steepest_at_random(trial: _Trial, like: Gradients, length: float) -> Gradients:
    """Zeros point nowhere."""

    def drawn(seed: int) -> Gradients:
        generator = torch.Generator().manual_seed(seed)
        return {x: torch.randn(x.shape, generator=generator, device="cpu").to(x) for x in like}

    unit = math.sqrt(sum(x.numel() for x in like))
    return max(map(drawn, range(WITNESSES)), key=lambda way: abs(trial.value(way, length / unit) - trial.base))


def _drawn_like(x: torch.Tensor) -> torch.Tensor:
    return torch.randn(x.shape, generator=torch.Generator(x.device).manual_seed(0), device=x.device, dtype=x.dtype)


def _dot(one: torch.Tensor, other: torch.Tensor) -> float:
    dtype = torch.promote_types(one.dtype, torch.float32)
    return (one.detach().to(dtype) * other.to(dtype)).sum().item()
