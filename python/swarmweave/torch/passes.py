"""One peer's forward and backward passes in one step. It knows nothing of the swarm."""

import collections
import contextlib
import functools
import itertools
import logging
import math
import random
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from ..errors import Error
from ..messages import Json, Place, Receipt
from . import activations, arithmetic, generators, memory, norms, sizes, slopes
from .activations import CONSTANT, LIKENESS, LOSS, Activation, Codec, Parcel, Tensors
from .likeness import EXACT, FINE, GUESSED, Likeness
from .part import ends_of

log = logging.getLogger("swarmweave")

# It stands for a size that is not finite, which JSON cannot carry.
LARGEST = torch.finfo(torch.float32).max
# So many graphs are kept unless a GPU has no room for them.
FEW_GRAPHS = 8
# One forward pass in so many is made twice, to find what draws only now and then.
TRY_EVERY = 100

# How an answer says that its task was not done: see docs/local-api.md.
FAILURES = LOST, BAD_INPUT, REFUSED, OTHER_OUTPUT = "lost", "bad_input", "refused", "other_output"

Buffers = list[tuple[torch.nn.Module, str, torch.Tensor]]


class Loss(NamedTuple):
    """A microbatch's mean loss, and the weight with which it counts, such as its number of tokens."""

    mean: float
    weight: float


@dataclass
class Work:
    """What one peer did in one step. `receipt` is None if the work did not count.

    Only the last stage has `losses`, of the `microbatches` that it trained on, and those of the `held_out` ones.
    Those that it computed and the step then took from another peer are not listed.
    With overlap, its weights were `guessed_from` these microbatches of the step before, unless its `base`, the step
    whose state it began on, is that one. A third open step is `also_guessed_from` some of the step before that.
    A ring's first stage has trained the model's start on its `microbatches`, and the model's end on its `ends`.
    """

    stage: int
    step: int
    microbatches: list[int] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    held_out: list[Loss] = field(default_factory=list)
    receipt: Receipt | None = None
    guessed_from: list[int] = field(default_factory=list)
    ends: list[int] = field(default_factory=list)
    base: int | None = None
    also_guessed_from: list[int] = field(default_factory=list)


def mean_loss(losses: list[Loss]) -> float | None:
    """The loss that one process would have had on all these microbatches together."""
    weight = sum(loss.weight for loss in losses)
    return sum(loss.mean * loss.weight for loss in losses if loss.weight) / weight if weight else None


@dataclass(frozen=True)
class Job:
    """What the stages compute. `Stage` explains each field."""

    batch: Callable[[int, int], tuple[Activation, torch.Tensor]]
    loss: Callable[[Any, torch.Tensor], torch.Tensor | tuple[torch.Tensor, float]]
    held_out: Callable[[int, int], bool] | None
    codec: Codec
    most_graphs: int | None
    prefetch: Callable[[int], object] | None = None
    check_gradients: bool = False
    overlap: bool = False
    # Precedes each microbatch that counts, and may stop the trainer. It is told whether that is for a ring's end.
    examine: Callable[[Work, bool, "Sample"], None] | None = None
    repeatable: bool = False
    open_steps: int = 2  # with overlap
    # By stage, and by whether it is for a ring's end.
    inspectors: dict[tuple[int, bool], slopes.Inspector] = field(
        default_factory=lambda: collections.defaultdict(slopes.Inspector)
    )
    unrepeatable: set[int] = field(default_factory=set)  # stages that have shown that they must keep all graphs
    tried: set[int] = field(default_factory=set)  # stages that have lately computed one pass twice, to show that
    inexact: set[int] = field(default_factory=set)  # those whose two outputs have ever differed at all
    forwards: Iterator[int] = field(default_factory=lambda: itertools.count(1))


@dataclass(frozen=True)
class Sample:
    """A microbatch. `run` gives the module's outputs for any of its form, which it may change."""

    module: torch.nn.Module
    run: Callable[[Tensors], Tensors]
    inputs: Tensors
    trained: Sequence[torch.Tensor] = ()  # in the recipe's order, which all trainers share


@dataclass
class _Pass:
    """A microbatch between its two passes. One without `outputs` is computed again, from the same random numbers."""

    inputs: Tensors
    outputs: Tensors | None = None
    labels: torch.Tensor | None = None  # if the stage has the loss
    seed: int | None = None
    statistics: Buffers = field(default_factory=list)  # as its first pass found them
    sent: Likeness | None = None  # of the outputs that it has no graph of
    claimed: Likeness | None = None  # of the outputs that were said to be repeatable
    given: Tensors = field(default_factory=dict)  # the likeness of its inputs, if that came with them
    constants: set[str] = field(default_factory=set)  # the outputs that were said to want no gradient
    to_check: Tensors | None = None  # a copy of the inputs, which the module may change
    to_loss: Tensors = field(default_factory=dict)  # what the module gave the loss, if the pass is to be checked


class _Unfit(Exception):
    """A task cannot be done. Without a cause, that has been logged."""

    def __init__(self, flag: str = LOST) -> None:
        self.flag = flag


@contextlib.contextmanager
def _trusting_nothing(flag: str = LOST) -> Iterator[None]:
    """Surrounds what is done with a neighbour's bytes. Unless the task is then refused, nothing may add to a sum."""
    try:
        yield
    except Exception as error:
        raise _Unfit(flag) from error


class Passes:
    """Answers a step's tasks, and sums the gradients, each times its microbatch's weight."""

    def __init__(
        self,
        job: Job,
        module: torch.nn.Module,
        work: Work,
        trained: Iterable[torch.Tensor] = (),
        estimates: Sequence[norms.Estimate] = (),
        *,
        may_prove: bool = True,
    ) -> None:
        """`trained` may have weights that are not the module's, such as a criterion's.

        Unless it `may_prove` a pass repeatable, it says that none is, and sends no likeness.
        """
        self._may_prove = may_prove
        self._trained = list(trained)
        self._weights = list(dict.fromkeys([*module.parameters(), *self._trained]))
        self._job, self._module, self.work, self._estimates = job, module, work, estimates
        self.microbatches_before, self.place = 0, Place(0)  # as its tasks say
        self._ends, self._norms = ends_of(module), norms.layers(module)
        self.device = next(module.parameters()).device
        # The sums of the open steps, and an update's copies, may be yet to come.
        self._reserve_bytes = (job.open_steps + 2) * sum(
            weight.nbytes for weight in self._weights if weight.requires_grad
        )
        self._kept: dict[int, _Pass] = {}
        self._coarse = [p for p in self._weights if p.requires_grad and p.element_size() < 4]
        self._sums: dict[torch.Tensor, torch.Tensor] = {}  # theirs, in float32: 16 bits would lose the later addends
        self._forward_s, self._checking_s, self._graph_bytes = 0.0, 0.0, 0
        self.weight = 0.0  # of the sums
        self._is_repeatable = False  # the last forward pass
        self.fitted = False  # whether the module has taken anything from a neighbour
        self.failure: BaseException | None = None  # why the first microbatch that was given up here was

    def expect(self, event: str, task: Json) -> None:
        """Is told of a task as it comes, in another thread."""
        if self._job.prefetch and event != "backward" and (self.work.stage == 0 or _has_loss(task)):
            self._job.prefetch(Place.of(task).first + task["microbatch"])

    def do(self, event: str, task: Json, given: Tensors | Exception) -> Parcel:
        """Takes what `receive` has made of the task's input."""
        self.microbatches_before, self.place = task.get("microbatches_before", 0), Place.of(task)
        for lost in task.get("forget", []):
            self._kept.pop(lost, None)
        microbatch, last = task["microbatch"], task["stage"] == task["stages"] - 1
        held_out = self._job.held_out and self._job.held_out(self.work.step, microbatch)
        try:
            if isinstance(given, Exception):
                raise _Unfit(BAD_INPUT) from given
            if event == "backward" and self._is_for_other_output(microbatch, given):
                task[OTHER_OUTPUT] = True
                return Parcel()
            with (
                evaluating(self._module) if held_out else torch.enable_grad(),
                norms.lent(self._estimates) if held_out else _finite_statistics(self._norms),
                self._uncounted() if task.get("repeat") else contextlib.nullcontext(),
            ):
                if event == "forward":
                    answer = self._forward(microbatch, given, _has_loss(task))
                    task["is_put_off"] = self._is_put_off(microbatch)
                elif event == "backward":
                    task["is_put_off"] = self._is_put_off(microbatch)
                    answer = self._backward(microbatch, given, last)
                else:
                    answer = self._end(microbatch, given)
            with _trusting_nothing(_failing(event, task)) if given else contextlib.nullcontext():
                output = self._pack(event, answer, task.get("most_bytes", math.inf))
        except _Unfit as unfit:
            self._give_up(microbatch, event, unfit.__cause__)
            task[unfit.flag] = True
            return Parcel()
        task["totals"] = [x.detach().sum(dtype=torch.float32) for x in _floats(answer).values()]
        task["repeatable"] = event == "forward" and self._is_repeatable
        task["weightless"] = self.weight == 0
        task["checking_s"], self._checking_s = self._checking_s, 0.0
        self.fitted |= bool(given)
        return output

    def flags(self, event: str, task: Json) -> Json:
        """What an answer says of its task. Any thread may ask, once the device has done that.

        A NaN stays with the trainer that made it. Passed on, it would have the next stage blame this one for its data.
        """
        if not all(total < math.inf for total in task.pop("totals", ())):
            log.warning("microbatch %d of step %d has values that are not finite", task["microbatch"], self.work.step)
            task[_failing(event, task)] = True
        if failed := {flag: True for flag in FAILURES if task.get(flag)}:
            return failed
        return {flag: True for flag in ("repeatable", "weightless") if task.get(flag)}

    def own_share(self, event: str, task: Json, took_s: float) -> float:
        """What a task would have taken with no pass put off or checked. The peer judges its trainer's pace by that."""
        took_s = max(took_s - task.get("checking_s", 0), took_s / 100)
        if task.get("is_put_off"):
            return self._forward_s if event == "forward" else max(took_s - self._forward_s, took_s / 2)
        if event == "forward":
            self._forward_s = took_s
        return took_s

    def sums(self) -> dict[torch.Tensor, torch.Tensor]:
        """The gradients of the microbatches that are done, each times its weight."""
        return {w: total for w in self._weights if (total := self._sums.get(w, w.grad)) is not None}

    def leave_mean(self) -> None:
        """Makes the gradients the weighted mean of the microbatches'."""
        for parameter in self._weights:
            if (total := self._sums.pop(parameter, parameter.grad)) is not None:
                parameter.grad = total.div_(self.weight or 1).to(parameter.dtype)

    def begin_anew(self) -> None:
        """Follows a contribution."""
        self.weight = 0.0
        for weight in self._weights:
            weight.grad = None

    def release(self) -> None:
        """With overlap the weights are copies, whose memory the update needs."""
        self._trained, self._weights, self._coarse, self._kept, self._sums = [], [], [], {}, {}

    @contextlib.contextmanager
    def _uncounted(self) -> Iterator[None]:
        """Surrounds a pass that is only for a neighbour's sake."""
        counted = self.work, self._sums, self.weight
        self.work, self._sums = Work(self.work.stage, self.work.step), {}
        try:
            with gradients_aside(self._weights), with_buffers(_copy_statistics(self._module)):
                yield
        finally:
            self.work, self._sums, self.weight = counted

    def _add_up(self, inputs: Tensors) -> None:
        arithmetic.separate_gradients([*self._weights, *inputs.values()])
        for parameter in self._coarse:
            if parameter.grad is not None:
                total = self._sums.get(parameter)
                self._sums[parameter] = parameter.grad.float() if total is None else total.add_(parameter.grad)
                parameter.grad = None

    def _pack(self, event: str, answer: Tensors, most_bytes: float) -> Parcel:
        """A parcel is read during later passes. A module may use its own buffer again, as a CUDA graph does."""
        if event == "forward" or self.device.type != "cpu":
            answer = {name: x if x.is_cpu and x.grad_fn else x.detach().clone() for name, x in answer.items()}
        parcel = activations.pack(answer, self._job.codec, is_forth=event == "forward") if answer else Parcel()
        if event == "forward" and LIKENESS in answer and parcel.coded_bytes + activations.LOSS_BYTES > most_bytes:
            self._is_repeatable = False  # the run has no room for its proof
            parcel = activations.pack({name: x for name, x in answer.items() if name != LIKENESS}, self._job.codec)
        if (size := parcel.coded_bytes) > most_bytes:
            raise Error(f"an activation has {size} bytes, but the run's --activation-bytes allows {most_bytes}")
        return parcel

    def _give_up(self, microbatch: int, event: str, why: BaseException | None) -> None:
        if event != "loss":
            self._kept.pop(microbatch, None)
        if why and not self.failure:
            self.failure = why
            log.warning("microbatch %d is given back, as what a neighbour sent cannot be used: %.300r", microbatch, why)

    def _forward(self, microbatch: int, inputs: Tensors, has_loss: bool) -> Tensors:
        first, self._is_repeatable = self.work.stage == 0, self.work.stage not in self._job.unrepeatable
        if first:
            with self._noting_draws():
                batch = activations.named(self._job.batch(self.work.step, microbatch)[0])
            inputs = {name: tensor.to(self.device, copy=True) for name, tensor in batch.items()}
        labels = self._labels(microbatch) if has_loss else None
        with contextlib.nullcontext() if first else _trusting_nothing():
            given = _take_likeness(inputs)
            kept = self._kept[microbatch] = _Pass(inputs if first else _tracked(inputs), labels=labels, given=given)
        self._examine(kept, is_end=False)
        with contextlib.nullcontext() if first else _trusting_nothing():
            kept.to_check = self._copy_if_due(kept.inputs, is_end=False)
            if next(self._job.forwards) % TRY_EVERY == 0:
                self._job.tried.clear()
            is_untried = not has_loss and torch.is_grad_enabled() and self.work.stage not in self._job.tried
            again = _Pass(_copied(kept.inputs), statistics=_copy_statistics(self._module)) if is_untried else None
            answer = self._compute(kept)
            if again and self._is_repeatable:
                self._try_again(again, answer)
            self._is_repeatable &= self._may_prove and self.work.stage in self._job.tried - self._job.inexact
            self._is_repeatable &= self._job.repeatable or not self._job.overlap  # two guesses never give equal bits
            if not (answer and self._is_repeatable and torch.is_grad_enabled()):
                return answer
            likeness = self._likeness(answer, GUESSED if self._job.overlap else FINE)
            kept.claimed = likeness.on_host()
            return answer | {LIKENESS: likeness.to_send()}

    def _is_for_other_output(self, microbatch: int, gradients: Tensors) -> bool:
        """A repair meets the gradient of another replica's pass. Nothing shows whether that one drew in secret."""
        kept, theirs = self._kept.get(microbatch), gradients.pop(LIKENESS, None)
        if not kept or not kept.claimed or theirs is None or kept.claimed.is_like(theirs):
            return False
        kept.claimed = None  # the next gradient is made for this very pass
        return True

    @contextlib.contextmanager
    def _noting_draws(self) -> Iterator[None]:
        before = generators.places(self.device)
        yield
        self._is_repeatable &= generators.places(self.device) == before

    def _try_again(self, again: _Pass, outputs: Tensors) -> None:
        """No generator that is known here has moved, but a module may have its own."""
        sent = self._likeness(outputs)
        with with_buffers(again.statistics):
            second = self._likeness(self._run(again)).to_send()
        self._job.tried.add(self.work.stage)
        if not sent.on_one_machine().is_like(second):
            self._job.inexact.add(self.work.stage)
        if not sent.is_like(second) or generators.has_own(self._module):
            self._job.unrepeatable.add(self.work.stage)
            self._is_repeatable = False

    def _compute(self, kept: _Pass) -> Tensors:
        if kept.labels is not None:
            # A graph with the loss is the largest, so there is one at a time. Nobody waits for this pass's output.
            if not any(other.outputs for other in self._kept.values()):
                self._run_to_loss(kept, self._module)
            return {}
        if not torch.is_grad_enabled():
            return self._run(kept)
        if self._has_room() or self.work.stage in self._job.unrepeatable:
            before = memory.used_on(self.device)
            kept.outputs = self._run(kept)
            self._graph_bytes = memory.used_on(self.device) - before
            return _marked(kept.outputs)
        kept.seed, kept.statistics = random.getrandbits(63), _copy_statistics(self._module)
        # It makes a graph and drops it, since torch may choose other kernels where no gradient is wanted.
        outputs = self._run(replace(kept, inputs=_copied(kept.inputs)))
        kept.sent, kept.constants = self._likeness(outputs), _constants(outputs)
        return {name: x.detach() for name, x in _marked(outputs).items()}

    def _likeness(self, outputs: Tensors, tolerance: float = FINE) -> Likeness:
        return Likeness.of(outputs, self.device, tolerance if self._job.repeatable else EXACT)

    def _run_to_loss(self, kept: _Pass, function: Callable[[Activation], Any]) -> Tensors:
        assert kept.labels is not None
        output = _call(function, kept.inputs)
        kept.to_loss = {} if kept.to_check is None else _numbered(output)
        for tensor in kept.to_loss.values():
            tensor.retain_grad()
        kept.outputs = self._loss(output, kept.labels)
        return kept.outputs

    def _is_put_off(self, microbatch: int) -> bool:
        kept = self._kept.get(microbatch)
        return kept is not None and kept.labels is not None and not kept.outputs

    def _has_room(self) -> bool:
        graphs = sum(other.outputs is not None for other in self._kept.values())
        if self._job.most_graphs is not None:
            return graphs < self._job.most_graphs
        # Beside this graph, there must be room for one that is computed again, and for its way back.
        needed = 3 * self._graph_bytes + sum(w.nbytes for w in self._weights if w.requires_grad and w.grad is None)
        if graphs and memory.is_short(self.device, needed):
            return False
        return graphs < FEW_GRAPHS or memory.is_spare(self.device, self._reserve_bytes)

    def _run_again(self, kept: _Pass) -> Tensors:
        """A gradient must go back the way that its output came."""
        with with_buffers(kept.statistics):
            outputs = self._run(kept)
        is_as_sent = kept.sent is not None and kept.sent.is_like(self._likeness(outputs).to_send())
        if not is_as_sent or kept.constants - _constants(outputs):
            if self.work.stage not in self._job.unrepeatable:
                self._job.unrepeatable.add(self.work.stage)
                log.warning(
                    "a microbatch is lost, as it gave another output when it was computed again. From now on all keep "
                    "their graphs, which takes more memory: to avoid that, draw random numbers from torch's generator. "
                    "If the module does, and only its rounding varies, give the Stage repeatable=True"
                )
            raise _Unfit
        return outputs

    def _run(self, kept: _Pass) -> Tensors:
        with seeded(kept.seed, self.device), self._noting_draws():
            return activations.named(_call(self._module, kept.inputs))

    def _backward(self, microbatch: int, gradients: Tensors, last: bool) -> Tensors:
        if self._is_put_off(microbatch):
            with contextlib.nullcontext() if self.work.stage == 0 else _trusting_nothing():
                self._run_to_loss(self._kept[microbatch], self._module)
        kept, work = self._kept.pop(microbatch, None), self.work
        if not kept:  # it was given up on its way forward
            raise _Unfit
        outputs = kept.outputs or (self._run_again(kept) if torch.is_grad_enabled() else {})
        answer = self._back(kept, outputs, gradients, is_end=False)
        if last:
            (work.losses if torch.is_grad_enabled() else work.held_out).append(Loss(*answer[LOSS].tolist()))
        if torch.is_grad_enabled():
            work.microbatches.append(microbatch)
        return answer if work.stage > 0 else {}

    def _end(self, microbatch: int, inputs: Tensors) -> Tensors:
        assert self._ends is not None
        labels = self._labels(microbatch)
        with _trusting_nothing():
            given = _take_likeness(inputs)
            kept = _Pass(_tracked(inputs), labels=labels, given=given, to_check=self._copy_if_due(inputs, is_end=True))
        self._examine(kept, is_end=True)
        with _trusting_nothing():
            loss = self._run_to_loss(kept, self._ends.end)
        answer = self._back(kept, loss, {}, is_end=True)
        if torch.is_grad_enabled():
            self.work.ends.append(microbatch)
        return answer

    def _labels(self, microbatch: int) -> torch.Tensor:
        return self._job.batch(self.work.step, microbatch)[1].to(self.device)

    def _loss(self, output: Any, labels: torch.Tensor) -> Tensors:
        loss = self._job.loss(output, labels)
        mean, weight = loss if isinstance(loss, tuple) else (loss, 1.0)
        return {LOSS: torch.stack([mean.float(), mean.new_tensor(float(weight), dtype=torch.float32)])}

    def _copy_if_due(self, inputs: Tensors, *, is_end: bool) -> Tensors | None:
        is_due = self._job.check_gradients and self._job.inspectors[self.work.stage, is_end].is_due()
        return _copied(inputs) if is_due and torch.is_grad_enabled() else None

    def _outputs_of(self, kept: _Pass, inputs: Tensors, *, is_end: bool) -> Tensors:
        """Is for checks. They do not call the loss again, as it may keep scores."""
        output = (self._ends.end if is_end and self._ends is not None else self._module)(activations.unnamed(inputs))
        return activations.named(output) if kept.labels is None else _numbered(output)

    def _examine(self, kept: _Pass, *, is_end: bool) -> None:
        if self._job.examine and torch.is_grad_enabled():
            if not self._job.inspectors[
                self.work.stage, is_end
            ].has_checked:  # or a reversed gradient would have a vote
                self._inspect(replace(kept, to_check=_copied(kept.inputs)), None, is_end=is_end)
            began, run = time.monotonic(), functools.partial(self._outputs_of, kept, is_end=is_end)
            self._job.examine(self.work, is_end, Sample(self._module, run, kept.inputs, self._trained))
            self._checking_s += time.monotonic() - began

    def _inspect(self, kept: _Pass, gradients: Tensors | None, *, is_end: bool) -> None:
        """Follows a backward pass, whose answer has yet to leave. Without gradients, it precedes a forward pass."""
        inspector, seed = self._job.inspectors[self.work.stage, is_end], hash((self.work.step, self.weight)) % 2**63

        def run(inputs: Tensors) -> Tensors:
            with seeded(seed, self.device), with_buffers(_copy_statistics(self._module)):
                return self._outputs_of(kept, {name: x.clone() for name, x in inputs.items()}, is_end=is_end)

        inspector.count()
        if kept.to_check is not None and inspector.is_due():
            began = time.monotonic()
            if kept.labels is not None and gradients is not None:
                with seeded(seed, self.device):  # any gradient serves but zeros, which the fault may have left
                    given = {name: x.grad for name, x in kept.to_loss.items() if x.grad is not None}
                    gradients = {name: g if g.any() else torch.randn_like(g) for name, g in given.items()}
            with gradients_aside(self._weights):
                inspector.check(slopes.Probe(run, kept.to_check, gradients, self._module, self._weights))
            self._checking_s += time.monotonic() - began

    def _back(self, kept: _Pass, outputs: Tensors, gradients: Tensors, *, is_end: bool) -> Tensors:
        """Goes back from the outputs' gradients, or from a loss. Returns the inputs' gradients, and the loss."""
        inputs = kept.inputs
        with _trusting_nothing(BAD_INPUT if gradients else LOST):
            loss = (gradients or outputs)[LOSS].detach().cpu()
            _check(loss, gradients, outputs)
        mean, weight = loss.tolist()
        if torch.is_grad_enabled() and weight:  # the mean of nothing is NaN, and so is its gradient times 0
            if not gradients and not math.isfinite(mean):
                log.warning("a microbatch is left out of step %d, as its loss is %s", self.work.step, mean)
                raise _Unfit
            # One where no label counts leaves the loss finite, and would spoil the sums of gradients all the same.
            if not gradients and any(x.isnan().any() for x in inputs.values() if x.requires_grad):
                log.warning("a microbatch is left out of step %d, as its activations have a NaN", self.work.step)
                raise _Unfit
            gradients = gradients or {LOSS: outputs[LOSS].new_tensor([weight, 0.0])}
            arithmetic.backward(outputs, gradients)
            self._add_up(inputs)
            self._inspect(kept, gradients, is_end=is_end)
            # A microbatch visits the first stage of a ring twice, and perhaps not the same peer.
            self.weight += weight / 2 if self._ends is not None else weight
        return {name: x.grad for name, x in inputs.items() if x.grad is not None} | {LOSS: loss} | kept.given


def receive(data: torch.Tensor, task: Json, device: torch.device) -> Tensors | Exception:
    """Gives the tensors in a neighbour's bytes, or why they cannot be used. Any thread may call it."""
    try:
        given = activations.unpack(data, device) if len(data) else {}
        if len(data) and not given:
            raise Error("it has no tensors")
        _screen(given, task)
    except Exception as error:
        return error
    return given


def _screen(given: Tensors, task: Json) -> None:
    """Notes the size of what a neighbour has sent in the task, for the peer, and refuses what is wild."""
    floats = _floats(given)
    size = sizes.of(floats) * _values_per_weight(floats, given.get(LOSS))
    task["input_size"] = size if size <= LARGEST else LARGEST
    if task["input_size"] > (most := task.get("most_size", math.inf)):
        raise Error(f"its values have a size of {size:.3g}, and more than {most:.3g} is wild in this run")


def _floats(tensors: Tensors) -> Tensors:
    return {name: x for name, x in tensors.items() if name != LOSS and x.is_floating_point() and x.numel()}


def _values_per_weight(gradients: Tensors, loss: torch.Tensor | None) -> float:
    """A gradient is that of a summed loss. Its total grows with the weight, however long or padded it is."""
    if loss is None or (loss.dtype, loss.shape) != (torch.float32, (2,)) or not 0 < loss[1].item() < math.inf:
        return 1.0
    return sum(x.numel() for x in gradients.values()) / loss[1].item()


def _has_loss(task: Json) -> bool:
    return bool(task["stage"] == task["stages"] - 1 and not task.get("ring"))


def _failing(event: str, task: Json) -> str:
    """The flag of a pass that has run, and whose answer cannot leave."""
    return LOST if event == "forward" or task.get("repeat") else REFUSED


def _check(loss: torch.Tensor, gradients: Tensors, outputs: Tensors) -> None:
    if (loss.dtype, loss.shape) != (torch.float32, (2,)) or not 0 <= loss[1].item() < math.inf:
        raise Error("its loss has no finite weight from 0 up")
    for name in gradients.keys() & outputs.keys():
        gradient, output = gradients[name], outputs[name]
        if gradient.shape != output.shape or _kind(gradient) != _kind(output):
            raise Error(f"the gradient of {name!r} is not of the output's shape and type")


def _kind(tensor: torch.Tensor) -> tuple[bool, bool]:
    return tensor.is_floating_point(), tensor.is_complex()


def _copied(inputs: Tensors) -> Tensors:
    return {name: x.detach().clone().requires_grad_(x.requires_grad) for name, x in inputs.items()}


def _numbered(output: Any) -> Tensors:
    """A loss may take anything."""
    return {str(at): x for at, x in enumerate(tree_leaves(output)) if torch.is_tensor(x) and x.grad_fn}


def _constants(outputs: Tensors) -> set[str]:
    return {name for name, output in outputs.items() if any(_kind(output)) and not output.requires_grad}


def _marked(outputs: Tensors) -> Tensors:
    mark = torch.empty(0, dtype=torch.uint8, device="cpu")
    return outputs | {name + CONSTANT: mark for name in sorted(_constants(outputs))}


def _take_likeness(inputs: Tensors) -> Tensors:
    """It is copied, so that it does not keep the whole parcel in memory."""
    return {LIKENESS: inputs.pop(LIKENESS).clone()} if LIKENESS in inputs else {}


def _tracked(inputs: Tensors) -> Tensors:
    """As in one process, a constant gets no gradient: the module may use it where there is no derivative."""
    for name, tensor in list(inputs.items()):
        tensor.requires_grad_(inputs.pop(name + CONSTANT, None) is None and any(_kind(tensor)))
    return inputs


class _Writable(torch.autograd.Function):
    """Gives a leaf's memory as a tensor that a module may change in place."""

    @staticmethod
    def forward(_: Any, leaf: torch.Tensor) -> torch.Tensor:
        return leaf.data

    @staticmethod
    def backward(_: Any, *gradients: torch.Tensor) -> torch.Tensor:
        return gradients[0]


def _call(function: Callable[[Activation], Any], inputs: Tensors) -> Any:
    """It may change the inputs' values."""
    return function(activations.unnamed({n: _Writable.apply(x) if x.requires_grad else x for n, x in inputs.items()}))


@contextlib.contextmanager
def gradients_aside(weights: Iterable[torch.Tensor]) -> Iterator[None]:
    """Within, the weights begin with no gradients. Afterwards they have those from before."""
    gradients = {weight: weight.grad for weight in weights}
    try:
        for weight in gradients:
            weight.grad = None
        yield
    finally:
        for weight, gradient in gradients.items():
            weight.grad = gradient


@contextlib.contextmanager
def evaluating(module: torch.nn.Module) -> Iterator[None]:
    """Computes without dropout and without gradients, and leaves each submodule in the mode that it had."""
    modes = [(submodule, submodule.training) for submodule in module.modules()]
    try:
        with _without_gradients():
            module.eval()
            yield
    finally:
        for submodule, training in modes:  # parents come first
            if submodule.training != training:
                submodule.train(training)  # a layer may undo here what its `eval` has merged or cached


@contextlib.contextmanager
def _without_gradients() -> Iterator[None]:
    """Autocast must not keep the copies of weights that it makes here, as no gradient would flow back through them."""
    caches = torch.is_autocast_cache_enabled()
    torch.set_autocast_cache_enabled(False)
    try:
        with torch.no_grad():
            yield
    finally:
        torch.set_autocast_cache_enabled(caches)


@contextlib.contextmanager
def seeded(seed: int | None, device: torch.device) -> Iterator[None]:
    """Seeds torch's, Python's and numpy's generators for a while."""
    with contextlib.ExitStack() as afterwards:
        if seed is not None:
            devices = [] if device.type == "cpu" else [device]
            afterwards.enter_context(torch.random.fork_rng(devices, device_type=device.type))
            afterwards.callback(random.setstate, random.getstate())
            afterwards.callback(np.random.set_state, np.random.get_state())
            (torch.manual_seed if devices else torch.default_generator.manual_seed)(seed)  # the first seeds GPUs too
            random.seed(seed)
            np.random.seed(seed % 2**32)
        yield


@contextlib.contextmanager
def _finite_statistics(layers: list[Any]) -> Iterator[None]:
    """Takes back what a NaN has done to running statistics, with which held-out microbatches are evaluated."""
    before = [(buffer, buffer.clone()) for norm in layers for buffer in (norm.running_mean, norm.running_var)]
    try:
        yield
    finally:
        for buffer, kept in before:
            buffer.data.copy_(buffer.where(buffer.isfinite(), kept))


def _copy_statistics(module: torch.nn.Module) -> Buffers:
    return [
        (owner, name, buffer.clone())
        for owner in module.modules()
        for name, buffer in owner._buffers.items()
        if buffer is not None and buffer.dim() <= 1 and name not in owner._non_persistent_buffers_set
    ]


@contextlib.contextmanager
def with_buffers(buffers: Buffers) -> Iterator[None]:
    """Gives modules other buffers for a while. Their own are not touched, so a second pass does not move them again."""
    with contextlib.ExitStack() as afterwards:
        for owner, name, buffer in buffers:
            afterwards.callback(owner._buffers.__setitem__, name, owner._buffers[name])
            owner._buffers[name] = buffer
        yield
