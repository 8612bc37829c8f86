"""Tries an optimizer and its scheduler before they are a run's for good: journal/571-trying-an-optimizer.md.

A replica that restarts has only what a state saves, and one on another processor rounds otherwise. Both are rehearsed.
"""

import contextlib
import inspect
import itertools
import tempfile
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import torch

from ..errors import Error
from . import rehearsal, sketch, twice
from .digest import extended
from .fingerprint import fingerprint
from .joined import is_vetted, members, name_of
from .part import Part
from .passes import seeded
from .undo import Undo

# The save comes amid the usual periods, as of slow weights or of a basis.
SAVED_AT, STEPS = 7, 32
# A count that no load brings back, or a rate that a step sets, may matter only much later, or never.
LONG_STEPS = 1024
FEW_VALUES = 1 << 16  # with more, so many steps would hold up every start
# Of each tensor so many values are compared. A share may differ freely, as where rounding has flipped a sign.
SAMPLE, FLIPPED_SHARE = 1 << 14, 1e-3
LASTING, NOISE = 1 / 8, 1 / 32  # the sizes of a gradient's two parts
SIZES = 4.0  # the largest step's gradient over the smallest's
# These attributes are saved, or are torch's own notes.
NOT_HIDDEN = {"state", "param_groups", "defaults", "optimizer", "step", "_opt_called"}
COUNTS = (int, float, list, dict, itertools.count)  # what a class or a closure may count in

Fresh = Callable[[], Part]  # gives the optimizer and the scheduler as they were built, which may end the last part


def check(part: Part) -> None:
    """Raises if sound replicas would not stay one model. torch's own optimizers are known to."""
    is_known = is_vetted(part.optimizer) and twice.has_own_step(part.optimizer)
    if (is_known and not part.scheduler) or any(weight.is_meta for weight in part.parameters().values()):
        return

    def copied() -> Part:
        _, optimizer, scheduler = rehearsal.small_copy(part, choose=(lambda _: []) if is_known else rehearsal.smallest)
        return Part(torch.nn.Module(), optimizer, scheduler)

    with warnings.catch_warnings(action="ignore"):
        if _can_stand_in(copied, part):
            _try(copied, part, is_known=is_known, most_steps=LONG_STEPS)
        else:
            with _lent(part) as itself:
                _try(itself, part, is_known=is_known, most_steps=STEPS)


def _try(fresh: Fresh, part: Part, *, is_known: bool, most_steps: int) -> None:
    names = " or ".join(map(name_of, ([] if is_known else [part.optimizer]) + members(part.scheduler)))
    try:
        step = _first_step_that_a_load_changes(fresh, most_steps)
        excess = None if is_known or step else _worst_rounding(fresh)
    except Error:  # the state cannot be saved
        raise
    except Exception as error:
        raise Error(
            f"{names} fails in a rehearsal of its steps, with a save and a load ({error!r}), so no peer could join "
            "or restart: its step must need only gradients, and load_state_dict must restore it"
        ) from error
    if step is not None:
        raise Error(
            f"{names} keeps something that its state_dict and load_state_dict do not bring back: in a rehearsal, step "
            f"{step} came out otherwise after a save and a load. A peer that restarts would train another model. Keep "
            "all that changes in `state` or the groups. For several optimizers, give the wrapper a list of them"
        )
    if excess:
        kind, distance, tolerance = excess
        raise Error(
            f"{name_of(part.optimizer)} amplifies rounding, as eigenvectors and random draws do: in a rehearsal, other "
            f'last bits changed its "{kind}" by {distance:.2g}, and replicas may differ by {tolerance:g}. Steps would '
            "abort among unlike processors. Choose a class such as Muon or AdamW, and seed any draws by the step"
        )


def _can_stand_in(copied: Fresh, part: Part) -> bool:
    """A copy shares the closures of the original, and may lack tensors that it needs."""
    if not twice.has_own_step(part.optimizer):
        return False
    with contextlib.suppress(Exception):
        weights = (copy := copied()).parameters().values()
        before = [weight.detach().clone() for weight in weights]
        _run(copy, range(SAVED_AT))
        return not any(weight.numel() and weight.equal(old) for weight, old in zip(weights, before, strict=True))
    return False


@contextlib.contextmanager
def _lent(part: Part) -> Iterator[Fresh]:
    """Lends the optimizer itself, without its hooks, and puts it back."""
    itself = Part(torch.nn.Module(), part.optimizer, part.scheduler)
    with tempfile.NamedTemporaryFile(prefix="swarmweave-") as file, contextlib.ExitStack() as afterwards:
        itself.save(file)
        afterwards.enter_context(twice.without_hooks(part.optimizer))
        undo = Undo([part.optimizer, part.scheduler], but=part.frozen())

        def fresh() -> Part:
            with contextlib.suppress(Exception):  # the rehearsal's own load will show why
                itself.load(file.name)  # it may reach objects that the undo does not
            undo()
            return itself

        afterwards.callback(fresh)
        yield fresh


def _first_step_that_a_load_changes(fresh: Fresh, most_steps: int) -> int | None:
    with tempfile.NamedTemporaryFile(prefix="swarmweave-") as file:
        for last in sorted({STEPS, most_steps}):
            _run(part := fresh(), range(SAVED_AT))
            file.truncate(file.seek(0))
            part.save(file)
            saved, unbroken = _attributes(part), _run(part, range(SAVED_AT, last))
            (part := fresh()).load(file.name)
            loaded, restarted = _attributes(part), _run(part, range(SAVED_AT, last))
            for step, (one, other) in enumerate(zip(unbroken, restarted, strict=True), SAVED_AT + 1):
                if one != other:
                    return step
            if loaded == saved:
                break
    return None


def _attributes(part: Part) -> str:
    """A digest of the places where a count could hide."""
    steppers = [*members(part.optimizer), *members(part.scheduler)]
    own = [{k: v for k, v in vars(each).items() if k not in NOT_HIDDEN and "_hooks" not in k} for each in steppers]
    shared = [value for each in steppers if not is_vetted(each) for value in vars(type(each)).values()]
    for function in filter(inspect.isfunction, [*shared, *rehearsal.lambdas_of(part.scheduler)]):
        with contextlib.suppress(ValueError):  # a variable has no value yet
            outer = inspect.getclosurevars(inspect.unwrap(function))
            shared += [*outer.nonlocals.values(), *outer.globals.values()]
    return extended("", [own, [value for value in shared if isinstance(value, COUNTS)]])


def _worst_rounding(fresh: Fresh) -> tuple[str, float, float] | None:
    """Gives a kind of the state that two processors would not agree on, its relative distance and its tolerance."""
    outcomes, all_rates = [], []
    for is_other in (False, True):
        rates: list[float] = []
        _run(part := fresh(), range(STEPS), is_other=is_other, rates=rates)
        kinds = sketch.kinds(part)
        outcomes.append({kind: torch.cat([*map(_sample, tensors)]) for kind, tensors in kinds.items() if tensors})
        if len(set(rates)) > len(part.optimizer.param_groups):  # a gap in a rate that a step sets may close again
            values = sum(weight.numel() for weight in part.parameters().values())
            steps = LONG_STEPS if values <= FEW_VALUES else LONG_STEPS // 8
            _run(fresh(), range(steps), is_other=is_other, rates=rates)
        all_rates.append(torch.tensor(rates, dtype=torch.float64, device="cpu"))
    excesses = []
    if len(all_rates[0]) == len(all_rates[1]) > 0:
        distance = float((all_rates[1] / all_rates[0] - 1).nan_to_num().abs().max())
        if distance > (tolerance := sketch.tolerance("lr", all_rates, None)):
            excesses.append(("lr", distance, tolerance))
    for kind, one in outcomes[0].items():
        other = outcomes[1].get(kind, one[:0])
        gaps = (one - other if one.shape == other.shape else one).abs().sort().values
        distance = float(gaps[: len(gaps) - int(FLIPPED_SHARE * len(gaps))].norm() / one.norm())
        if distance > (tolerance := sketch.tolerance(kind, kinds.get(kind, [one]), part.arithmetic)):
            excesses.append((kind, distance, tolerance))
    # A last bit of 16 is itself beyond float32's tolerance, and what differs by less has not been amplified.
    last_bit = max((torch.finfo(weight.dtype).eps for weight in part.parameters().values()), default=0)
    amplified = [excess for excess in excesses if excess[1] > last_bit]
    return max(amplified, key=lambda excess: excess[1] / excess[2], default=None)


def _sample(tensor: torch.Tensor) -> torch.Tensor:
    values = tensor.detach().flatten()
    return values[:: len(values) // SAMPLE | 1].to("cpu", copy=True).double()


def _run(part: Part, steps: range, *, is_other: bool = False, rates: list[float] | None = None) -> list[bytes]:
    """Takes those steps, and gives a fingerprint of each. Another processor has other last bits, and other draws.

    `rates` gains each rate that a step has left.
    """
    outcomes, weights = [], list(part.parameters().values())
    groups = [group for group in part.optimizer.param_groups if group.get("lr") is not None]
    for step in steps:
        if weights:
            with seeded(2 * step + is_other, weights[0].device), _telling_rates(groups):
                _give_gradients(weights, step, is_other=is_other)
                part.step_optimizer()
                if rates is not None:
                    rates += [float(group.get("lr") or 0) for group in part.optimizer.param_groups]
        with contextlib.suppress(Exception):  # a schedule may be shorter than this
            part.step_scheduler()
        outcomes.append(fingerprint(weights) + twice.settings(part.optimizer))
    return outcomes


def _give_gradients(weights: list[torch.Tensor], step: int, *, is_other: bool) -> None:
    """As in real ones, a lasting direction outweighs the rest, which makes their statistics hard to invert."""
    lasting, draws = torch.Generator().manual_seed(0), torch.Generator().manual_seed(step + 1)
    scale = SIZES ** torch.rand((), generator=draws, device="cpu")
    for weight in weights:
        direction = torch.ones((), device="cpu")
        for size in weight.shape:
            direction = direction[..., None] * torch.randn(size, generator=lasting, device="cpu")
        noise = torch.randn(weight.shape, generator=draws, device="cpu")
        gradient = ((direction * LASTING + noise * NOISE) * scale).to(weight.dtype)
        if is_other:
            gradient *= 1 + torch.finfo(weight.dtype).eps * torch.randint_like(gradient, 2)
        weight.grad = torch.empty_like(weight).copy_(gradient)


@contextlib.contextmanager
def _telling_rates(groups: list[dict[str, Any]]) -> Iterator[None]:
    """At the rates of a warm-up, no weight might move. A group whose step sets its rate is taken off the list."""
    rates = [(group, group["lr"], group["lr"] * 0 + rehearsal.RATE) for group in groups]  # it may be a tensor
    for group, _, telling in rates:
        group["lr"] = telling
    yield
    groups[:] = [group for group, _, telling in rates if group["lr"] is telling]
    for group, own, telling in rates:
        if group["lr"] is telling:
            group["lr"] = own
