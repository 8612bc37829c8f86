"""Trains a small Llama with transformers' Trainer, accelerate or Lightning, through a kill, a resume and a late join.

It then trains one process on the same batches, and compares. The lines marked "swarm" are all that a script changes.
"""

import argparse
import collections
import copy
import json
import logging
import time
import warnings
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest import mock

import accelerate
import lightning
import torch
import transformers
from torch.nn.utils import parameters_to_vector
from torch.utils.data import DataLoader

import language_model as lm
import swarmweave.lightning
import swarmweave.torch
import swarmweave.transformers
from swarmweave.torch.method import nesterov
from swarmweave.torch.wrapper import Wrapper
from volunteers import PROCESSES, Volunteers

ACCUMULATED, SAVE_EVERY, MAX_NORM, TOKENS = 2, 2, 0.5, 16
DATA: Any = [{"input_ids": window[:TOKENS], "labels": window[:TOKENS]} for window in lm.TRAINING]
BATCH_SIZES = {"ada": 2, "ben": 3, "cai": 5, "dee": 3}


@dataclass(frozen=True)
class Way:
    """How the swarm trains. Overlap can be compared only for a lone peer without local steps: its guesses come true."""

    mixed: bool = False
    global_batch: int | None = None  # in samples
    local_steps: int | None = None
    overlap: bool = False
    steps: int = 24

    @property
    def max_steps(self) -> int:
        return self.steps * (self.local_steps or 1)


def new_model(seed: int) -> Any:
    torch.manual_seed(seed)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 1, "num_attention_heads": 2}
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=lm.BYTES, **sizes))


def new_optimizer(model: Any, way: Way) -> tuple[torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler]:
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01, eps=1e-3, weight_decay=0)
    return optimizer, transformers.get_linear_schedule_with_warmup(optimizer, 3, way.max_steps)


def with_trainer(peer: swarmweave.Peer, model: Any, batch_size: int, way: Way, folder: Path) -> None:
    args = transformers.TrainingArguments(
        folder,
        max_steps=way.max_steps,
        per_device_train_batch_size=batch_size,
        gradient_accumulation_steps=ACCUMULATED,
        learning_rate=0.01,
        adam_epsilon=1e-3,
        warmup_steps=3,
        max_grad_norm=MAX_NORM,
        bf16=way.mixed,
        save_steps=SAVE_EVERY,
        use_cpu=True,
        disable_tqdm=True,
    )
    tokens = way.global_batch and way.global_batch * (TOKENS - 1)
    options: Any = {"global_batch": tokens, "local_steps": way.local_steps, "overlap": way.overlap}
    trainer = swarmweave.transformers.Trainer(model, args, train_dataset=DATA, peer=peer, **options)  # swarm
    saved = [path.parent for path in folder.glob("*/trainer_state.json") if path.stat().st_size]
    trainer.train(resume_from_checkpoint=str(min(saved)) if saved else None)


def with_accelerate(peer: swarmweave.Peer, model: Any, batch_size: int, way: Way, folder: Path) -> None:
    precision = "bf16" if way.mixed else "no"
    accelerator = accelerate.Accelerator(gradient_accumulation_steps=ACCUMULATED, mixed_precision=precision, cpu=True)
    loader = DataLoader(DATA, batch_size, sampler=swarmweave.torch.Sampler(peer, len(DATA)))  # swarm
    optimizer, scheduler = new_optimizer(model, way)
    options: Any = {"weight": batch_size * ACCUMULATED, "max_grad_norm": MAX_NORM}
    options["overlap_until"] = way.steps if way.overlap else 0
    swarm: swarmweave.torch.Optimizer | swarmweave.torch.DiLoCo
    if way.local_steps:
        outer, options["local_steps"] = nesterov(list(model.parameters())), way.local_steps
        swarm = swarmweave.torch.DiLoCo(peer, model, optimizer, outer, scheduler, **options)  # swarm
    else:
        options["global_batch"] = way.global_batch
        swarm = swarmweave.torch.Optimizer(peer, model, optimizer, scheduler, **options)  # swarm
    model, optimizer, scheduler, loader = accelerator.prepare(model, swarm, swarm.scheduler, loader)  # swarm
    if folder.exists():
        accelerator.load_state(min(folder.iterdir(), key=lambda path: int(path.name)))
    losses: collections.deque[float] = collections.deque(maxlen=ACCUMULATED)  # swarm
    for batch in loader:
        if swarm.steps >= way.steps:  # swarm
            break
        with accelerator.accumulate(model):
            loss = model(**batch).loss
            losses.append(loss.item())  # swarm
            swarm.loss = sum(losses) / len(losses)  # swarm
            accelerator.backward(loss)
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
        if swarm.steps % SAVE_EVERY == 0 and swarm.steps and not (folder / str(swarm.steps)).exists():
            accelerator.save_state(folder / str(swarm.steps))


class Module(lightning.LightningModule):
    def __init__(self, model: Any, way: Way) -> None:
        super().__init__()
        self.model, self.way = model, way

    def training_step(self, batch: Any) -> Any:
        return self.model(**batch).loss

    def configure_optimizers(self) -> Any:
        optimizer, scheduler = new_optimizer(self, self.way)
        return {"optimizer": optimizer, "lr_scheduler": {"scheduler": scheduler, "interval": "step"}}


def with_lightning(peer: swarmweave.Peer, model: Any, batch_size: int, way: Way, folder: Path) -> None:
    options: Any = {"global_batch": way.global_batch, "local_steps": way.local_steps, "overlap": way.overlap}
    loader = DataLoader(DATA, batch_size, sampler=swarmweave.torch.Sampler(peer, len(DATA)))  # swarm
    saving = lightning.pytorch.callbacks.ModelCheckpoint(folder, every_n_train_steps=SAVE_EVERY, save_top_k=-1)
    trainer = lightning.Trainer(
        callbacks=[saving, swarmweave.lightning.Callback(peer, **options)],  # swarm
        max_steps=way.max_steps,
        accumulate_grad_batches=ACCUMULATED,
        gradient_clip_val=MAX_NORM,
        precision="bf16-mixed" if way.mixed else "32-true",
        accelerator="cpu",
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    trainer.fit(Module(model, way), loader, ckpt_path=min(folder.glob("*.ckpt"), default=None))


FRAMEWORKS: dict[str, Callable[..., None]] = {
    "trainer": with_trainer,
    "accelerate": with_accelerate,
    "lightning": with_lightning,
}


def volunteer(peer: swarmweave.Peer, framework: str, way: Way, checkpoints_of: str, awaited: int = 3) -> torch.Tensor:
    """Trains, and notes the batches behind each hand-in: a line for each call of the optimizer."""
    logging.getLogger("lightning.pytorch").setLevel(logging.WARNING)
    transformers.logging.disable_progress_bar()
    name, batches, step = peer.dir.name, [], Wrapper.step
    model = new_model(seed=0 if name in ("ada", "ben") else 1)
    model.model.embed_tokens.register_forward_pre_hook(lambda _, inputs: batches.append(inputs[0].tolist()))

    def noted_step(optimizer: Any, closure: Callable[[], Any] | None = None) -> None:
        if closure:
            closure()
        with (peer.dir / f"step-{optimizer.next_step}.jsonl").open("a") as notes:
            print(json.dumps(batches), file=notes)
        batches.clear()
        receipt = step(optimizer)
        if receipt and receipt.step >= way.steps // 4 and len(receipt.members) < awaited:
            time.sleep(1.5)  # or the run would be over before the others are in

    with mock.patch.object(
        swarmweave.torch.DiLoCo if way.local_steps else swarmweave.torch.Optimizer, "step", noted_step
    ):
        FRAMEWORKS[framework](peer, model, BATCH_SIZES[name], way, peer.dir.parent / f"checkpoints-{checkpoints_of}")
    return parameters_to_vector(model.parameters()).detach()


def noted(swarm: swarmweave.LocalSwarm, name: str, step: int) -> list[list[torch.Tensor]]:
    path = swarm.dir / name / f"step-{step}.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [[torch.tensor(batch) for batch in json.loads(line)] for line in lines]


def take_step(model: Any, optimizer: Any, scheduler: Any, batches: list[torch.Tensor], way: Way) -> float:
    optimizer.zero_grad()
    mean_loss = 0.0
    for batch in batches:
        with torch.autocast("cpu", enabled=way.mixed):
            loss = model(batch, labels=batch).loss * len(batch) / sum(map(len, batches))
        loss.backward()
        mean_loss += loss.item()
    torch.nn.utils.clip_grad_norm_(model.parameters(), MAX_NORM)
    optimizer.step()
    scheduler.step()
    return mean_loss


def in_one_process(swarm: swarmweave.LocalSwarm, way: Way) -> Any:
    model = new_model(seed=0)
    optimizer, scheduler = new_optimizer(model, way)
    for receipt in filter(lambda receipt: not receipt.aborted, swarm.receipts()):
        batches = [b for member in receipt.members for call in noted(swarm, member.name, receipt.step) for b in call]
        mean_loss = take_step(model, optimizer, scheduler, batches, way)
        if receipt.loss is not None and abs(receipt.loss / mean_loss - 1) > 0.01:
            raise SystemExit(f"The organiser was shown a loss of {receipt.loss} in place of {mean_loss}.")
    return model


def plain_diloco(swarm: swarmweave.LocalSwarm, way: Way) -> Any:
    shared = new_model(seed=0)
    outer = nesterov(list(shared.parameters()))
    workers = {name: (model := copy.deepcopy(shared), *new_optimizer(model, way)) for name in BATCH_SIZES}
    for receipt in swarm.receipts():
        outer.zero_grad()
        shares = {member.name: member.weight / receipt.weight for member in receipt.members}
        for name, (model, inner, scheduler) in workers.items():
            model.load_state_dict(shared.state_dict())
            while scheduler.last_epoch < (receipt.step - 1) * (way.local_steps or 1):
                with warnings.catch_warnings(action="ignore"):  # it has not stepped yet
                    scheduler.step()
            for batches in noted(swarm, name, receipt.step):
                take_step(model, inner, scheduler, batches, way)
            for start, end in zip(shared.parameters(), model.parameters(), strict=True):
                if name in shares:
                    start.grad = shares[name] * (start - end).detach() + (0 if start.grad is None else start.grad)
        outer.step()
    return shared


def distance(ends: list[torch.Tensor], swarm: swarmweave.LocalSwarm, way: Way) -> float:
    """How far the furthest replica ends from one process, where 1 is the way that the weights have come."""
    models = new_model(seed=0), (plain_diloco if way.local_steps else in_one_process)(swarm, way)
    first, alone = (parameters_to_vector(model.parameters()).detach() for model in models)
    return float(max((end - alone).norm() for end in ends) / (alone - first).norm())


def run(framework: str, way: Way) -> None:
    with swarmweave.LocalSwarm() as swarm, Volunteers(swarm) as volunteers:
        for name in ("ada", "ben"):
            volunteers.join(name, up_limit_mbit=50, down_limit_mbit=50)
            volunteers.train(name, volunteer, framework, way, name, together=2)
        volunteers.await_step(way.steps // 4 + 1)
        volunteers.kill("ben")
        for name, checkpoints_of in {"cai": "cai", "dee": "ben"}.items():  # dee resumes from an old checkpoint of ben's
            volunteers.join(name, up_limit_mbit=50, down_limit_mbit=50)
            volunteers.train(name, volunteer, framework, way, checkpoints_of)
        apart, receipts = distance(list(volunteers.results().values()), swarm, way), swarm.receipts()
    counted = {name: sum(m.name == name for receipt in receipts for m in receipt.members) for name in BATCH_SIZES}
    print(f"{framework}: {len(receipts)} steps, which counted {counted}.")
    print(f"The replicas end {apart:.1e} from one process, where 1 is the way that the weights have come.")
    if len(receipts) != way.steps or not all(counted.values()) or apart > (2**-7 if way.mixed else 1e-5):
        raise SystemExit("That is wrong.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frameworks", nargs="*", default=FRAMEWORKS, help=f"of {', '.join(FRAMEWORKS)} (default: all)")
    # Off by default, as its rounding can hide a bug. Turn it on to try mixed precision. Its gain in speed was not
    # measured (journal/65-frameworks.md).
    parser.add_argument("--mixed", action="store_true", help="compute in bfloat16")
    # These two are off by default, as in swarmweave.transformers.Trainer, which says what they gain. Set one to compare
    # it with one process (journal/96-looking-ahead.md).
    parser.add_argument("--global-batch", type=int, help="in samples")
    parser.add_argument("--local-steps", type=int, help="and compare with a plain DiLoCo")
    flags = parser.parse_args()
    PROCESSES.set_forkserver_preload(["frameworks", "transformers.models.llama.modeling_llama"])
    for chosen in flags.frameworks:
        run(chosen, Way(flags.mixed, flags.global_batch, flags.local_steps))
