"""A volunteer's script for each way in, as the guides have it. Each notes what its model is given, a line at a time."""

import contextlib
import functools
import itertools
import json
import os
import random
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import lightning
import numpy as np
import torch
import transformers
from torch import Tensor, nn
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils import data

import swarmweave.lightning
import swarmweave.torch
import swarmweave.transformers
from swarmweave.torch import usage
from swarmweave.torch.passes import Passes
from swarmweave.torch.wrapper import Wrapper

from . import task
from .draws import Draw
from .reference import Json
from .traps import Trap

# Files in the swarm's folder, so that no run is over before its fault has struck, and few before that is over.
UNSTRUCK, SLOW = "unstruck", "slow"
LAST = "last"  # it has the last step, in place of the draw's


class Samples(data.Dataset[dict[str, Tensor]]):
    def __init__(self, draw: Draw) -> None:
        self.draw = draw

    def __len__(self) -> int:
        return task.SHARD

    def __getitem__(self, index: int) -> dict[str, Tensor]:
        return task.sample(self.draw, index)


class Shard(data.IterableDataset[dict[str, Tensor]]):
    def __init__(self, draw: Draw, number: int) -> None:
        self.draw, self.number = draw, number

    def __iter__(self) -> Iterator[dict[str, Tensor]]:
        return (task.sample(self.draw, index) for index in itertools.count(self.number * task.SHARD))


class Script:
    def __init__(self, draw: Draw, peer: swarmweave.Peer, number: int, notes: Path, seed: int) -> None:
        self.draw, self.peer, self.notes, self.seed = draw, peer, notes, seed
        self.model = task.new_model(draw, seed)
        self.dataset = Shard(draw, number) if draw.stream else Samples(draw)
        self.batch_size = number + (1 if "single" in draw.odd else 2)
        self.scaler = torch.amp.GradScaler("cpu", init_scale=2.0**18, growth_interval=5, enabled=draw.scaler)
        self.options: dict[str, Any] = {"global_batch": draw.global_batch, "local_steps": draw.local_steps}
        self._batches: list[list[int]] = []
        if draw.fault == "factor":
            vars(peer)["status"] = self._noted_status
        if draw.coding:
            self._note_vectors()

    def _note_vectors(self) -> None:
        """No script is shown the extra values, or a gradient before it is clipped."""

        def packed(named: Json, weight: float, loss: float | None, plainly: Any = self.peer.packed) -> Any:
            self.note("offer", weight=weight, extra=named[""].tolist())
            return plainly(named, weight, loss)

        @contextlib.contextmanager
        def reading_average(peer: Any, reply: Json, part: Any, plainly: Any = usage.reading_average) -> Iterator[None]:
            with plainly(peer, reply, part):
                yield
            receipt = reply["receipt"]
            extra = np.fromfile(reply["result"], "<f4")[receipt["exact"]["from"] : receipt["exact"]["to"]].tolist()
            gradient = [None if weight.grad is None else weight.grad.tolist() for weight in part.module.parameters()]
            self.note("result", stage=receipt["stage"], step=receipt["step"], gradient=gradient, extra=extra)
            moved = [estimate.to_save() for estimate in part.estimates[::2]]
            assert not any(moved), f"a state would have other statistics for a frozen norm: {moved}"

        vars(self.peer)["packed"] = packed
        setattr(usage, "reading_average", reading_average)  # noqa: B010

    def _noted_status(self) -> swarmweave.Status:
        """A local step takes the organiser's factor as its peer knows it then. To ask beforehand would be a race."""
        status = swarmweave.Peer.status(self.peer)
        self.note("status", factor=status.learning_rate_factor)
        return status

    def note(self, kind: str, **fields: object) -> None:
        with self.notes.open("a") as notes:
            notes.write(json.dumps({"kind": kind, **fields}) + "\n")

    def dawdle(self, step: int) -> None:
        while step > self.draw.fault_step + 2 and (self.notes.parent / UNSTRUCK).exists():
            time.sleep(0.02)
        time.sleep(0.08 if (self.notes.parent / SLOW).exists() else 0.003)

    def last_step(self) -> int:
        last = self.notes.parent / LAST
        return int(last.read_text()) if last.exists() else self.draw.steps

    def summed_loss(self, batch: dict[str, Tensor]) -> Tensor:
        self._batches.append(batch["index"].tolist())
        self.note("batch", indices=self._batches[-1])
        return task.summed_loss(self.model(batch), batch["labels"])

    def note_call(self, optimizer: Wrapper) -> None:
        self.dawdle(optimizer.next_step)
        weights = task.flat(self.model).tolist()
        place = {"step": optimizer.next_step, "is_ahead": optimizer.steps_under_way > 0}
        self.note("call", **place, batches=self._batches, weights=weights, scale=self.scaler.get_scale())
        self._batches = []

    def note_end(self) -> None:
        self.note("end", weights=task.flat(self.model).tolist(), stage=0)

    def optimizers(self, module: nn.Module) -> tuple[torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler]:
        optimizer = task.new_optimizer(self.draw, module)
        return optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, task.schedule)

    def loader(self) -> data.DataLoader[dict[str, Tensor]]:
        sampler = None if self.draw.stream else swarmweave.torch.Sampler(self.peer, task.SHARD)
        return data.DataLoader(self.dataset, self.batch_size, sampler=sampler)


def with_a_loop(script: Script) -> None:
    draw, model, scaler = script.draw, script.model, script.scaler
    inner, scheduler = script.optimizers(model)
    options = {name: value for name, value in script.options.items() if value}
    options |= {"max_grad_norm": draw.clip, "overlap_until": draw.steps * draw.overlap}
    optimizer = (
        swarmweave.torch.DiLoCo(script.peer, model, inner, task.new_outer(model.parameters()), scheduler, **options)
        if draw.local_steps
        else swarmweave.torch.Optimizer(script.peer, model, inner, scheduler, **options)
    )
    loader = iter(script.loader())
    while optimizer.steps < draw.steps:
        batches = list(itertools.islice(loader, draw.accumulation))
        tokens = sum(task.tokens(batch["labels"]) for batch in batches)
        optimizer.zero_grad()
        mean_loss = 0.0
        for batch in batches:
            with task.autocast(draw):
                loss = script.summed_loss(batch) / tokens
            scaler.scale(loss).backward()
            mean_loss += loss.item()
        script.note_call(optimizer)
        scaler.step(optimizer, weight=tokens, loss=mean_loss)
        scaler.update()
    script.note_end()


def with_trainer(script: Script) -> None:
    class Model(nn.Module):
        def __init__(self) -> None:
            super().__init__()
            self.layers = script.model

        def forward(self, hidden: Tensor, index: Tensor, labels: Tensor, **counts: Tensor) -> dict[str, Tensor]:
            loss = script.summed_loss({"hidden": hidden, "index": index, "labels": labels})
            return {"loss": loss / counts["num_items_in_batch"]}

    class Note(transformers.TrainerCallback):
        def on_pre_optimizer_step(self, *_: Any, **__: Any) -> None:
            script.note_call(trainer.create_optimizer())

    draw = script.draw
    args = transformers.TrainingArguments(
        script.notes.with_suffix(".out"),
        max_steps=draw.steps * (draw.local_steps or 1),
        per_device_train_batch_size=script.batch_size,
        gradient_accumulation_steps=draw.accumulation,
        max_grad_norm=draw.clip or 0,
        bf16=bool(draw.autocast),
        save_strategy="no",
        use_cpu=True,
        disable_tqdm=True,
    )
    trainer = swarmweave.transformers.Trainer(
        Model(),
        args,
        train_dataset=script.dataset,
        optimizers=script.optimizers(script.model),
        callbacks=[Note()],
        peer=script.peer,
        overlap=draw.overlap,
        outer=task.new_outer,
        **script.options,
    )
    trainer.train()
    script.note_end()


def with_lightning(script: Script) -> None:
    class Module(lightning.LightningModule):
        def __init__(self) -> None:
            super().__init__()
            self.layers = script.model

        def training_step(self, batch: dict[str, Tensor]) -> Tensor | None:
            loss, tokens = script.summed_loss(batch), task.tokens(batch["labels"])
            return loss / max(tokens, 1) if tokens or draw.scaler else None  # with a scaler, Lightning cannot skip

        def on_before_optimizer_step(self, _: Any) -> None:
            script.note_call(callback.optimizer)

        def configure_optimizers(self) -> Any:
            optimizer, scheduler = script.optimizers(self)
            return {"optimizer": optimizer, "lr_scheduler": {"scheduler": scheduler, "interval": "step"}}

    draw = script.draw
    callback = swarmweave.lightning.Callback(script.peer, overlap=draw.overlap, outer=task.new_outer, **script.options)
    precision = (
        {"plugins": lightning.pytorch.plugins.MixedPrecision("16-mixed", "cpu", script.scaler)}
        if draw.scaler
        else {"precision": "bf16-mixed" if draw.autocast else "32-true"}
    )
    lightning.Trainer(
        callbacks=[callback],
        max_steps=draw.steps * (draw.local_steps or 1),
        limit_train_batches=None if draw.stream else 7,  # so an epoch ends with a short accumulation
        accumulate_grad_batches=draw.accumulation,
        gradient_clip_val=draw.clip,
        accelerator="cpu",
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        enable_model_summary=False,
        **precision,
    ).fit(Module(), script.loader())
    script.note_end()


def with_a_stage(script: Script) -> None:
    def build(stage: int) -> swarmweave.torch.Part:
        def note_pass(layer: nn.Module, inputs: tuple[dict[str, Tensor]], output: dict[str, Tensor]) -> None:
            if examined:
                return
            step, number = divmod(int(output["index"][0]) // task.ROWS, task.MICROBATCHES)
            seen = {"stage": stage, "step": step, "number": number, "weights": task.flat(layer).tolist()}
            seen["input"] = inputs[0]["hidden"].tolist()
            if draw.noise:
                seen["factor"] = factor = hidden_factor(number) if draw.hides else 0.5 + torch.rand(()).item()
                output["hidden"] = output["hidden"] * factor
            script.note("pass", **seen)
            if output["hidden"].requires_grad:
                output["hidden"].register_hook(functools.partial(note_way_back, seen))
            if number == 0:
                script.dawdle(step)
            trap.reach("forward", step, output["hidden"])

        model = task.new_model(draw, script.seed)
        model[stage].register_forward_hook(note_pass)
        stages[model[stage]] = stage
        if not draw.short:
            return swarmweave.torch.Part(model[stage], *script.optimizers(model[stage]), model=model)
        matrix, *rest = model[stage].parameters()
        optimizers = [
            swarmweave.torch.ShortVectors([matrix], task.first_rate(draw), 0.05, task.SHORTER),
            task.new_optimizer(draw, nn.ParameterList(rest)),
        ]
        schedulers = [torch.optim.lr_scheduler.LambdaLR(each, task.schedule) for each in optimizers]
        return swarmweave.torch.Part(model[stage], optimizers, schedulers, model=model)

    def hidden_factor(number: int, own: Callable[[], float] = random.Random().random) -> float:  # noqa: B008
        """The first pass comes out the same a second time."""
        return 0.5 + own() if next(made) > 8 and number % 2 else 1

    def note_way_back(seen: dict[str, Any], gradient: Tensor) -> Tensor:
        """A task may go back again, to check its gradient."""
        script.note("pass", **seen, gradient=gradient.tolist(), **counting)
        if counting.pop("sum", None):
            trap.reach("backward", seen["step"], gradient := gradient.clone())
        return gradient

    def do(passes: Passes, event: str, fields: Json, given: Any, plainly: Callable[..., Any] = Passes.do) -> Any:
        if (last := sums.get(passes.work.step)) is None or last[0] is not passes:
            sums[passes.work.step] = passes, uuid.uuid4().hex
        counting.clear()
        counting.update({} if fields.get("repeat") else {"sum": sums[passes.work.step][1], "base": passes.work.base})
        return plainly(passes, event, fields, given)

    def examine(*arguments: Any, is_end: bool, plainly: Callable[..., None] = Passes._examine) -> None:
        """Its passes have made-up weights or gradients, and are of no step."""
        examined.append(True)
        plainly(*arguments, is_end=is_end)
        examined.clear()

    def call(op: str, plainly: Callable[..., Json] = script.peer.client.call, **request: Any) -> Json:
        step = request.get("step", 0)
        if op == "contribute":
            passes, name = sums[step]
            sums[step] = passes, uuid.uuid4().hex
            short = np.fromfile(request["input"], "<f4", 2 * task.WIDTH * task.RANK) if request.get("input") else ()
            script.note("contribution", step=step, serial=request["serial"], sum=name, short=[*map(float, short)])
            trap.reach("contribution", step, request.get("input"))
            time.sleep(0.3 * (draw.open_steps == 3))  # a third step opens only while two take their time
        if op == "result":
            trap.reach("decided", step, next(stage.part.module.parameters()))
        reply = plainly(op, **request)
        if op == "contribute":
            trap.reach("upload", step, next(stage.part.module.parameters()))
        updating[:] = [step] if op == "result" else updating
        return reply

    def note_update(optimizer: torch.optim.Optimizer, *_: object) -> None:
        if updating:
            trap.reach("update", updating.pop(), optimizer.param_groups[0]["params"][0])

    def batch(step: int, number: int) -> tuple[dict[str, Tensor], Tensor]:
        inputs = task.microbatch(draw, step, number)
        return inputs, inputs.pop("labels")

    def loss(output: dict[str, Tensor], labels: Tensor) -> tuple[Tensor, float]:
        return task.summed_loss(output, labels) / task.tokens(labels), task.tokens(labels)

    draw, stages, trap = script.draw, dict[nn.Module, int](), Trap(script.peer.dir)
    sums: dict[int, tuple[Passes, str]] = {}  # by step: the one that is open, and a name for it
    made = itertools.count()
    counting: Json = {}  # names the sum to which the present task adds
    updating: list[int] = []
    examined: list[bool] = []
    setattr(Passes, "_examine", examine)  # noqa: B010 (no script is told which passes are probes)
    setattr(Passes, "do", do)  # noqa: B010 (no script is told which passes count)
    vars(script.peer.client)["call"] = call
    register_optimizer_step_post_hook(note_update)
    options = {name: value for name, value in script.options.items() if value}
    options |= {"codec": draw.codec, "overlap": draw.overlap, "most_graphs": draw.most_graphs}
    options |= {"repeatable": draw.overlap and not draw.hides, "open_steps": draw.open_steps}
    stage = swarmweave.torch.Stage(script.peer, build, batch, loss, max_grad_norm=draw.clip, **options)
    while stage.steps < script.last_step():
        trap.reach("between", stage.next_step, next(stage.part.module.parameters()))
        with task.autocast(draw):
            work = stage.step()
        if work.receipt:
            script.note("work", stage=work.stage, step=work.step, numbers=work.microbatches)
    script.note("end", weights=task.flat(stage.part.module).tolist(), stage=stages[stage.part.module])


def run(draw: Draw, folder: Path, number: int, notes: Path, together: int, prepare: Callable[[], None] | None) -> None:
    """Is a volunteer's process. One that does not begin `together` with others has other weights, which must go."""
    with notes.with_suffix(".log").open("w") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    torch.set_num_threads(1)
    if prepare:
        prepare()
    with contextlib.closing(swarmweave.Peer.attach(folder)) as peer:
        peer.wait_for(peers=max(1, together // draw.stages))
        script = Script(draw, peer, number, notes, seed=0 if together else 1)
        ways = {"Trainer": with_trainer, "Lightning": with_lightning, "Stage": with_a_stage}
        try:
            ways.get(draw.way, with_a_loop)(script)
        except swarmweave.Error as error:
            if not (option := draw.declined()) or option not in str(error):
                raise
            script.note("declined")
