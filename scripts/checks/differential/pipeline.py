"""Redoes a pipeline's run in one plain process.

A codec's noise cannot be drawn again. So what a stage received is compared with what its neighbour computes here, as
loosely as the codec needs, and that stage is then computed from what it received, and compared as closely as ever.
"""

import functools
import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

import torch
from torch import Tensor

from . import coded, reference, short, task
from .draws import Draw
from .reference import Gradient, Json, Life, State, mean, rate, require, require_weights

# The most that a tensor may change on its way, over its norm.
NOISE = {None: 1e-6, "bfloat16": 2**-8, "int8": 0.02, "compact": 0.25}


@dataclass
class Pass:
    life: Life
    note: Json
    tokens: int
    output: Tensor
    gradient: Gradient  # of the mean loss
    answer: Tensor | None  # the input's gradient, if it has gone back


def check(draw: Draw, receipts: list[Json], lives: list[Life]) -> None:
    new_optimizer, trainers = short.PlainOptimizer if draw.short else task.new_optimizer, short.Trainers(receipts)
    states = [State(layer, new_optimizer(draw, layer)) for layer in task.new_model(draw)]
    guesses: dict[tuple[Life, int], list[Tensor]] = {}
    starts: dict[tuple[Life, int], list[State]] = {}  # a third open step's, after the first of its two guesses
    earlier = []  # the states, by step
    has_third_step = False
    for step in sorted({receipt["step"] for receipt in receipts}):
        earlier.append(states)
        own = sorted((receipt for receipt in receipts if receipt["step"] == step), key=lambda r: r["stage"])
        require(len({bool(receipt["aborted"]) for receipt in own}) == 1, f"only some stages have step {step}")
        batches = [task.microbatch(draw, step, number) for number in range(task.MICROBATCHES)]
        finite = [number for number, batch in enumerate(batches) if batch["hidden"].isfinite().all()]
        sound = [number for number in finite if task.tokens(batches[number]["labels"])]
        if why := own[0]["aborted"]:
            require(draw.fault or 2 * len(finite) < len(batches), f"with no fault, step {step} has aborted: {why}")
            guesses, starts = {}, {}
            states = states if (back := own[0]["rolled_back_to"]) is None else earlier[back]
            continue
        passes = [list[Pass]() for _ in states]
        for life in lives:
            for note in (note for note in life.find("pass", step=step) if note["number"] in sound):
                passes[note["stage"]].append(_redo(draw, states[note["stage"]], life, note, batches[note["number"]]))
        counted = [_counted(receipt, passes[receipt["stage"]], lives) for receipt in own]
        numbers = [sorted(one.note["number"] for one in stage) for stage in counted]
        wanted = sorted(set(numbers[0])) if draw.fault else sound
        require(numbers == [wanted] * draw.stages, f"the samples of step {step} are {numbers}, not {wanted}")
        require(2 * (len(sound) - len(wanted)) <= len(batches), f"step {step} has only the samples {wanted}")
        for stage, state in enumerate(states):
            for one in counted[stage]:
                allowed = [task.flat(state.model), *guesses.get((one.life, stage), [])]
                require_weights(one.note, allowed, f"{one.life.name} in step {step}")
                _check_neighbours(draw, one, passes)
                has_third_step |= one.note.get("base") == step - 3
        is_rewound = any(r["step"] == step - 1 and r["rolled_back_to"] is not None for r in receipts)
        guesses, older, starts = {}, starts, {}
        for (stage, state), life in itertools.product(enumerate(states), lives if draw.overlap else ()):
            if not (notes := life.find("pass", stage=stage)):
                continue
            key, sums = (life, stage), [[one for one in counted[stage] if one.life is life]]
            sums += _lost_sums(life, passes[stage], counted[stage]) if draw.open_steps == 3 else []
            as_sent = functools.partial(trainers.foreseen, life, stage, step, state.optimizer)
            gradients_of = functools.partial(_own_gradients, draw, sums=sums, as_sent=as_sent)
            is_first = is_rewound or notes[0]["step"] >= step
            once = [
                moved for g in gradients_of(state) for moved in reference.guessed(draw, state, g, is_first=is_first)
            ]
            if life.find("pass", stage=stage, step=step + 1):
                guesses[key] = [_twice(state, moved) for moved in once]
                for start in older.get(key, ()):
                    ends = (reference.guessed(draw, start, own, is_first=False)[0] for own in gradients_of(start))
                    guesses[key] += [_twice(start, moved) for moved in ends]
            if draw.open_steps == 3:  # both guesses have the first's rate
                starts[key] = [replace(moved, updates=state.updates) for moved in once]
        states = [replace(state, factor=own[0]["learning_rate_factor"]) for state in states]
        means = functools.partial(_short_mean, trainers) if draw.short else _mean
        gradients = [*map(means, states, counted)]
        for stage, receipt in enumerate(own if draw.coding else ()):
            shares = [(one.gradient, float(one.tokens)) for one in counted[stage]]
            gradients[stage] = coded.as_delivered(receipt, lives, gradients[stage], shares)
        states = _stepped(draw, states, gradients)
    require(has_third_step == (draw.open_steps == 3), f"with {draw.open_steps} open steps, not so many were used")
    reference.check_ends(draw, lives, states)


def _redo(draw: Draw, state: State, life: Life, note: Json, batch: dict[str, Tensor]) -> Pass:
    layer, tokens, given = reference.at(state.model, note), task.tokens(batch["labels"]), batch["hidden"]
    if note["stage"]:
        given = torch.tensor(note["input"], dtype=getattr(torch, draw.autocast or "float32"), requires_grad=True)
    with task.autocast(draw):
        output = layer(batch | {"hidden": given})
        output["hidden"] = output["hidden"] * note.get("factor", 1)
    if "gradient" in note and note["stage"] == draw.stages - 1:
        task.summed_loss(output, batch["labels"]).backward()
    elif "gradient" in note:
        output["hidden"].backward(torch.tensor(note["gradient"]))
    gradient = [None if weight.grad is None else weight.grad / tokens for weight in layer.parameters()]
    return Pass(life, note, tokens, output["hidden"].detach(), gradient, given.grad)


def _counted(receipt: Json, passes: list[Pass], lives: list[Life]) -> list[Pass]:
    """A member may have computed much that is not in the contributions which the receipt names."""
    counted, step = list[Pass](), receipt["step"]
    for member in receipt["listed"]:
        own, sums = [life for life in lives if life.name == member["name"]], dict[int, str]()
        for life in own:  # a peer that restarts begins its serials anew
            sums |= {note["serial"]: note["sum"] for note in life.find("contribution", step=step)}
        named = [sums.get(contribution["serial"], "") for contribution in member["contributions"]]
        added = [one for one in passes if one.note.get("sum") in named]
        weight, tokens = member["weight"], sum(one.tokens for one in added)
        require(tokens == weight, f"{member['name']} weighs {weight} in step {step}, its samples {tokens}")
        numbers, sound = {one.note["number"] for one in added}, {one.note["number"] for one in passes}
        for work in (work for life in own for work in life.find("work", step=step) if work["numbers"]):
            require({*work["numbers"]} & sound == numbers, f"{member['name']} tells of other samples in step {step}")
        counted += added
    return counted


def _check_neighbours(draw: Draw, own: Pass, passes: list[list[Pass]]) -> None:
    note = own.note
    for name, stage in (("input", note["stage"] - 1), ("gradient", note["stage"] + 1)):
        if 0 <= stage < draw.stages:
            others = [one for one in passes[stage] if one.note["number"] == note["number"]]
            if name == "gradient" and draw.noise:  # it must have been made for this very output
                others = [one for one in others if _apart(one.note["input"], own.output) <= NOISE[draw.codec]]
            sent = [x for one in others if (x := one.output if name == "input" else one.answer) is not None]
            least = min((_apart(note[name], x) for x in sent), default=1)
            where = f"stage {note['stage']} in step {note['step']}"
            require(least <= NOISE[draw.codec], f"the {name} of {where} is {least:.1e} from one process's")


def _apart(noted: list[float], sent: Tensor) -> float:
    return float(((torch.tensor(noted) - sent.float()).norm() / sent.float().norm()).nan_to_num(1))


def _mean(state: State, passes: list[Pass]) -> Gradient:
    return mean(state.model, [(one.gradient, one.tokens) for one in passes])


def _short_mean(trainers: short.Trainers, state: State, passes: list[Pass]) -> Gradient:
    shares: list[Tensor] = []
    for life in dict.fromkeys(one.life for one in passes):
        counted, place = [], next(one.note for one in passes if one.life is life)
        for note in life.find("contribution", step=place["step"]):
            own = [one for one in passes if one.note["sum"] == note["sum"]]
            if (gradient := _mean(state, own)[0]) is not None:
                counted.append((note, gradient, sum(one.tokens for one in own)))
        sent = trainers.sent(life, place["stage"], state.optimizer, counted)
        shares += [matrix * tokens for matrix, (*_, tokens) in zip(sent, counted, strict=True)]
    return [torch.stack(shares).sum(0) / sum(one.tokens for one in passes), *_mean(state, passes)[1:]]


def _stepped(draw: Draw, states: list[State], gradients: list[Gradient]) -> list[State]:
    parts = [part for gradient in gradients for part in gradient if part is not None]
    share = min(1, draw.clip / float(torch.nn.utils.get_total_norm(parts) + 1e-6)) if draw.clip else 1
    for part in parts:
        part.mul_(share)
    return [state.stepped(own, rate(draw, state.updates)) for state, own in zip(states, gradients, strict=True)]


def _lost_sums(life: Life, passes: list[Pass], counted: list[Pass]) -> list[list[Pass]]:
    """One that is fenced in a step may keep its seat two steps on, and has guessed from the sum that it lost."""
    lost = {one.note.get("sum") for one in passes if one.life is life} - {None, *(one.note["sum"] for one in counted)}
    return [[one for one in passes if one.note.get("sum") == name] for name in lost]


def _own_gradients(
    draw: Draw, state: State, sums: list[list[Pass]], as_sent: Callable[[Tensor], list[Tensor]]
) -> Iterator[Gradient]:
    """A replica guesses an update from its own microbatches, of which any number may be done by then."""
    for done in (passes[:count] for passes in sums for count in range(len(passes) + 1)):
        own = _mean(state, done)
        gradient = [
            torch.zeros_like(weight) if part is None and state.optimizer.state.get(weight) else part
            for weight, part in zip(state.model.parameters(), own, strict=True)
        ]
        for matrix in as_sent(own[0]) if draw.short and own[0] is not None else gradient[:1]:
            yield [matrix, *gradient[1:]]


def _twice(before: State, after: State) -> Tensor:
    """It goes twice as far as its last guess."""
    return 2 * task.flat(after.model) - task.flat(before.model)
