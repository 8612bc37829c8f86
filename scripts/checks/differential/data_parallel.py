"""Redoes a data-parallel run in one plain process."""

import collections
from dataclasses import dataclass, field, replace

from torch import Tensor, nn

from . import coded, reference, task
from .draws import Draw
from .reference import Gradient, Json, Life, State, mean, rate, require, require_weights


@dataclass
class HandIn:
    gradient: Gradient
    weight: float = 0
    samples: list[int] = field(default_factory=list)
    factor: float | None = None  # the organiser's, on all its local steps


def compute(draw: Draw, model: nn.Module, call: Json) -> HandIn | None:
    """What the batches before one call of `step` give, unless that is not finite."""
    model, batches = reference.at(model, call), [task.batch(draw, indices) for indices in call["batches"]]
    if draw.way == "Lightning":
        batches = [batch for batch in batches if task.tokens(batch["labels"]) or draw.scaler]
    tokens = [task.tokens(batch["labels"]) for batch in batches]
    for batch, own in zip(batches, tokens, strict=True):
        with task.autocast(draw):
            loss = task.summed_loss(model(batch), batch["labels"])
        loss = loss / max(own, 1) / draw.accumulation if draw.way == "Lightning" else loss / sum(tokens)
        (loss * call["scale"]).backward()
    divisor = call["scale"] * (len(batches) / draw.accumulation if draw.way == "Lightning" else 1)
    gradient = [None if weight.grad is None else weight.grad / divisor for weight in model.parameters()]
    if not all(part is None or part.isfinite().all() for part in gradient):
        return None
    samples = [index for batch in batches for index in batch["index"].tolist()]
    return HandIn(gradient, len(samples) if draw.way == "Lightning" else sum(tokens), samples)


def _has_labels(draw: Draw, call: Json) -> bool:
    return any(task.tokens(task.batch(draw, indices)["labels"]) for indices in call["batches"])


class Worker:
    """Follows one life. `states` are the run's, by step."""

    def __init__(self, draw: Draw, life: Life, states: list[State]) -> None:
        self.draw, self.life, self.states = draw, life, states
        self.guesses: dict[int, list[Tensor]] = {}  # with overlap, by the step that may be computed on each
        self.counted: set[int] = set()
        self.refused: set[int] = set()  # the steps for which it has handed in a NaN, and may be listed with no weight
        self.is_new = True  # it has just loaded the run's state
        self.loaded = 0  # the updates in that

    def hand_in(self, step: int, factor: float) -> HandIn | None:
        """All its batches for the step count, but those that are not finite and those on a false guess."""
        draw, state, parts = self.draw, self.states[step - 1], []
        for call in (calls := self.life.find("call", step=step)):
            if call["is_ahead"] and step - 1 not in self.counted:
                continue
            self.check_weights(call)
            if part := compute(draw, state.model, call):
                parts.append(part)
            elif not (draw.global_batch or draw.scaler) and _has_labels(draw, call):
                self.refused.add(step)
        gradient = mean(state.model, [(part.gradient, part.weight) for part in parts])
        if draw.overlap and (parts or (calls and draw.global_batch)):  # a NaN that is handed in moves nothing
            self.loaded, self.is_new = state.updates if self.is_new else self.loaded, False
            self.guesses[step + 1] = reference.guesses(draw, state, gradient, is_first=state.updates == self.loaded)
        weight = sum(part.weight for part in parts)
        return HandIn(gradient, weight, [index for part in parts for index in part.samples]) if weight else None

    def check_weights(self, call: Json) -> None:
        step, is_ahead = call["step"], self.draw.overlap and call["is_ahead"]
        allowed = [task.flat(self.states[step - 1 - is_ahead].model)]
        if is_ahead:
            allowed = self.guesses.get(step, allowed)
        require_weights(call, allowed, f"{self.life.name} in step {step}")


class LocalWorker(Worker):
    """Its inner optimizer also keeps what it has learnt in steps that did not count, but for a rewind."""

    def __init__(self, draw: Draw, life: Life, states: list[State]) -> None:
        super().__init__(draw, life, states)
        self.spent: list[Json] = []  # calls that came before their step's turn
        self.inner = State(model := task.new_model(draw), task.new_optimizer(draw, model))

    def hand_in(self, step: int, factor: float) -> HandIn | None:
        calls, result = self._calls(step), None
        while calls:
            require(not result, f"{self.life.name} has thrown away local steps of step {step}")
            self.check_weights(calls[0])
            is_guess = calls[0]["is_ahead"]
            if self.is_new and not is_guess:
                self.inner.optimizer.state.clear()
                self.is_new = False
            updates = self.states[step - 2].updates + 1 if is_guess else self.states[step - 1].updates
            result = self._take_local_steps(calls, step, updates)
            if (is_guess and step - 1 not in self.counted) or not result.weight or result.factor != factor:
                result = None
            if calls and (ahead := self._calls(step + 1, before=calls[0])):  # on the guess of a hand-in that went stale
                self.spent += ahead
                self._take_local_steps(ahead, step, updates + 1)
        return result

    def _calls(self, step: int, before: Json | None = None) -> collections.deque[Json]:
        notes = self.life.notes[: self.life.notes.index(before) if before else None]
        calls = Life(self.life.name, notes).find("call", step=step)
        return collections.deque(call for call in calls if call not in self.spent)

    def _take_local_steps(self, calls: collections.deque[Json], step: int, updates: int) -> HandIn:
        draw, taken, result, used = self.draw, 0, HandIn([]), set[int]()
        assert draw.local_steps
        start = reference.at(self.inner.model, calls[0])
        nn.utils.vector_to_parameters(task.flat(start), self.inner.model.parameters())
        while calls and taken < draw.local_steps:
            call = calls.popleft()
            require_weights(call, [task.flat(self.inner.model)], f"{self.life.name} in local step {taken} of {step}")
            if (part := compute(draw, start, call)) or not draw.scaler:
                later = self.life.notes[self.life.notes.index(call) :]
                self.inner.factor = next((note["factor"] for note in later if note["kind"] == "status"), 1)
                if result.factor not in (None, self.inner.factor):
                    return HandIn([])
                result.factor = self.inner.factor
            if part:
                self.inner = self.inner.stepped(
                    part.gradient, rate(draw, updates * draw.local_steps + taken), draw.clip
                )
                used |= {place for place, gradient in enumerate(part.gradient) if gradient is not None}
                result.weight += part.weight
                result.samples += part.samples
            taken += bool(part or not draw.scaler)  # a scaler skips the call itself
        pairs = enumerate(zip(start.parameters(), self.inner.model.parameters(), strict=True))
        result.gradient = [(a - b).detach() if place in used or not a.equal(b) else None for place, (a, b) in pairs]
        change = task.flat(start) - task.flat(self.inner.model) if result.weight else 0
        self.guesses[step + 1] = [task.flat(self.states[step - 1].model) - change]
        return result


def check(draw: Draw, receipts: list[Json], lives: list[Life]) -> None:
    model = task.new_model(draw)
    states = [State(model, task.new_outer(model.parameters()) if draw.local_steps else task.new_optimizer(draw, model))]
    workers = [(LocalWorker if draw.local_steps else Worker)(draw, life, states) for life in lives]
    samples: list[list[int]] = []  # by step
    for receipt in receipts:
        counted, state = _counted(draw, receipt, workers), states[-1]
        if counted:
            gradient = mean(state.model, shares := [(hand_in.gradient, hand_in.weight) for hand_in in counted])
            gradient = coded.as_delivered(receipt, lives, gradient, shares) if draw.coding else gradient
            settings = (task.OUTER_RATE, None) if draw.local_steps else (rate(draw, state.updates), draw.clip)
            factor = 1 if draw.local_steps else receipt["learning_rate_factor"]
            state = replace(state, factor=factor).stepped(gradient, *settings)
        if (back := receipt["rolled_back_to"]) is not None:
            state, samples = states[back], samples[:back]
            for worker in workers:
                worker.is_new = True
        states.append(state)
        samples.append([index for hand_in in counted for index in hand_in.samples])
    reference.check_ends(draw, lives, states[-1:])
    used = collections.Counter(index for step in samples for index in step)
    require(max(used.values()) == 1, f"samples were trained on twice: {sorted(i for i in used if used[i] > 1)[:9]}")
    if draw.stream:
        read = {i for life in lives for batch in life.find("batch") for i in batch["indices"]}
        gaps = sorted(index for index in read if index % task.SHARD and index - 1 not in read)
        require(not gaps, f"samples of a stream were skipped, before {gaps[:9]}")


def _counted(draw: Draw, receipt: Json, workers: list[Worker]) -> list[HandIn]:
    step, factor, counted = receipt["step"], receipt["learning_rate_factor"], []
    offered = {worker: hand_in for worker in workers if (hand_in := worker.hand_in(step, factor))}
    for member in () if receipt["aborted"] else receipt["listed"]:
        name, weight = member["name"], member["weight"]
        for worker in workers:
            worker.counted |= {step} if worker.life.name == name and (weight or step not in worker.refused) else set()
        if not weight:
            continue
        own = {worker: hand_in.weight for worker, hand_in in offered.items() if worker.life.name == name}
        fitting = [worker for worker in own if own[worker] == weight]
        require(fitting, f"{name} weighs {weight} in step {step}, but its samples {[*own.values()]}")
        counted.append(offered.pop(fitting[-1]))
    why = receipt["aborted"] or receipt["dropped"]
    require(draw.fault or not offered, f"with no fault, sound samples were left out of step {step}: {why}")
    return counted
