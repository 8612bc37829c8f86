"""Trains a small Llama with transformers' Trainer, accelerate or Lightning, through a kill, a resume and a late join.

It then trains one process on the same batches, and compares. The lines marked "swarm" are all that a script changes.
"""

import argparse
import json
import logging
import time
from collections.abc import Callable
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
from volunteers import PROCESSES, Volunteers

STEPS, ACCUMULATED, SAVE_EVERY, MAX_NORM = 24, 2, 2, 0.5
DATA: Any = [{"input_ids": window[:16], "labels": window[:16]} for window in lm.TRAINING]
BATCH_SIZES = {"ada": 2, "ben": 3, "cai": 5, "dee": 3}


def new_model(seed: int) -> Any:
    torch.manual_seed(seed)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 1, "num_attention_heads": 2}
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=lm.BYTES, **sizes))


def new_optimizer(model: torch.nn.Module) -> tuple[torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler]:
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01, eps=1e-3, weight_decay=0)
    return optimizer, transformers.get_linear_schedule_with_warmup(optimizer, 3, STEPS)


def with_trainer(peer: swarmweave.Peer, model: Any, batch_size: int, mixed: bool, folder: Path) -> None:
    args = transformers.TrainingArguments(
        folder,
        max_steps=STEPS,
        per_device_train_batch_size=batch_size,
        gradient_accumulation_steps=ACCUMULATED,
        learning_rate=0.01,
        adam_epsilon=1e-3,
        warmup_steps=3,
        max_grad_norm=MAX_NORM,
        bf16=mixed,
        save_steps=SAVE_EVERY,
        use_cpu=True,
        disable_tqdm=True,
    )
    trainer = swarmweave.transformers.Trainer(model, args, train_dataset=DATA, peer=peer)  # swarm
    saved = [path.parent for path in folder.glob("*/trainer_state.json") if path.stat().st_size]
    trainer.train(resume_from_checkpoint=str(min(saved)) if saved else None)


def with_accelerate(peer: swarmweave.Peer, model: Any, batch_size: int, mixed: bool, folder: Path) -> None:
    precision = "bf16" if mixed else "no"
    accelerator = accelerate.Accelerator(gradient_accumulation_steps=ACCUMULATED, mixed_precision=precision, cpu=True)
    loader = DataLoader(DATA, batch_size, sampler=swarmweave.torch.Sampler(peer, len(DATA)))  # swarm
    weight = batch_size * ACCUMULATED
    swarm = swarmweave.torch.Optimizer(
        peer, model, *new_optimizer(model), weight=weight, max_grad_norm=MAX_NORM
    )  # swarm
    model, optimizer, scheduler, loader = accelerator.prepare(model, swarm, swarm.scheduler, loader)  # swarm
    if folder.exists():
        accelerator.load_state(min(folder.iterdir(), key=lambda path: int(path.name)))
    for batch in loader:
        if swarm.steps >= STEPS:  # swarm
            break
        with accelerator.accumulate(model):
            accelerator.backward(model(**batch).loss)
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
        if accelerator.sync_gradients and swarm.steps % SAVE_EVERY == 0:
            accelerator.save_state(folder / str(swarm.steps))


class Module(lightning.LightningModule):
    def __init__(self, model: Any) -> None:
        super().__init__()
        self.model = model

    def training_step(self, batch: Any) -> Any:
        return self.model(**batch).loss

    def configure_optimizers(self) -> Any:
        optimizer, scheduler = new_optimizer(self)
        return {"optimizer": optimizer, "lr_scheduler": {"scheduler": scheduler, "interval": "step"}}


def with_lightning(peer: swarmweave.Peer, model: Any, batch_size: int, mixed: bool, folder: Path) -> None:
    loader = DataLoader(DATA, batch_size, sampler=swarmweave.torch.Sampler(peer, len(DATA)))  # swarm
    saving = lightning.pytorch.callbacks.ModelCheckpoint(folder, every_n_train_steps=SAVE_EVERY, save_top_k=-1)
    trainer = lightning.Trainer(
        callbacks=[saving, swarmweave.lightning.Callback(peer)],  # swarm
        max_steps=STEPS,
        accumulate_grad_batches=ACCUMULATED,
        gradient_clip_val=MAX_NORM,
        precision="bf16-mixed" if mixed else "32-true",
        accelerator="cpu",
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    trainer.fit(Module(model), loader, ckpt_path=min(folder.glob("*.ckpt"), default=None))


FRAMEWORKS: dict[str, Callable[..., None]] = {
    "trainer": with_trainer,
    "accelerate": with_accelerate,
    "lightning": with_lightning,
}


def volunteer(peer: swarmweave.Peer, framework: str, mixed: bool, checkpoints_of: str) -> torch.Tensor:
    """Trains, and notes the batches behind each hand-in."""
    logging.getLogger("lightning.pytorch").setLevel(logging.WARNING)
    transformers.logging.disable_progress_bar()
    name, batches, step = peer.dir.name, [], swarmweave.torch.Optimizer.step
    model = new_model(seed=0 if name in ("ada", "ben") else 1)
    model.model.embed_tokens.register_forward_pre_hook(lambda _, inputs: batches.append(inputs[0].tolist()))

    def noted_step(optimizer: swarmweave.torch.Optimizer, closure: Callable[[], Any] | None = None) -> None:
        if closure:
            closure()
        (peer.dir / f"step-{optimizer.steps + 1}.json").write_text(json.dumps(batches))
        batches.clear()
        receipt = step(optimizer)
        if receipt and receipt.step >= STEPS // 4 and len(receipt.members) < 3:
            time.sleep(1.5)  # or the run would be over before the others are in

    with mock.patch.object(swarmweave.torch.Optimizer, "step", noted_step):
        FRAMEWORKS[framework](peer, model, BATCH_SIZES[name], mixed, peer.dir.parent / f"checkpoints-{checkpoints_of}")
    return parameters_to_vector(model.parameters()).detach()


def in_one_process(swarm: swarmweave.LocalSwarm, mixed: bool) -> torch.Tensor:
    model = new_model(seed=0)
    optimizer, scheduler = new_optimizer(model)
    for receipt in filter(lambda receipt: not receipt.aborted, swarm.receipts()):
        noted = [swarm.dir / member.name / f"step-{receipt.step}.json" for member in receipt.members]
        batches = [torch.tensor(batch) for path in noted for batch in json.loads(path.read_text())]
        optimizer.zero_grad()
        mean_loss = 0.0
        for batch in batches:
            with torch.autocast("cpu", enabled=mixed):
                loss = model(batch, labels=batch).loss * len(batch) / sum(map(len, batches))
            loss.backward()
            mean_loss += loss.item()
        if receipt.loss is not None and abs(receipt.loss / mean_loss - 1) > 0.01:
            raise SystemExit(f"The organiser was shown a loss of {receipt.loss} in place of {mean_loss}.")
        torch.nn.utils.clip_grad_norm_(model.parameters(), MAX_NORM)
        optimizer.step()
        scheduler.step()
    return parameters_to_vector(model.parameters()).detach()


def run(framework: str, mixed: bool) -> None:
    with swarmweave.LocalSwarm() as swarm, Volunteers(swarm) as volunteers:
        for name in ("ada", "ben"):
            volunteers.join(name, up_limit_mbit=50, down_limit_mbit=50)
            volunteers.train(name, volunteer, framework, mixed, name, together=2)
        volunteers.await_step(STEPS // 4 + 1)
        volunteers.kill("ben")
        for name, checkpoints_of in {"cai": "cai", "dee": "ben"}.items():  # dee resumes from an old checkpoint of ben's
            volunteers.join(name, up_limit_mbit=50, down_limit_mbit=50)
            volunteers.train(name, volunteer, framework, mixed, checkpoints_of)
        ends, receipts, alone = volunteers.results(), swarm.receipts(), in_one_process(swarm, mixed)
    counted = {name: sum(m.name == name for receipt in receipts for m in receipt.members) for name in BATCH_SIZES}
    moved = (alone - parameters_to_vector(new_model(seed=0).parameters())).norm()
    apart = max(((end - alone).norm() / moved).item() for end in ends.values())
    print(f"{framework}: {len(receipts)} steps, which counted {counted}.")
    print(f"The replicas end {apart:.1e} from one process, where 1 is the way that the weights have come.")
    if len(receipts) != STEPS or not all(counted.values()) or apart > (2**-7 if mixed else 1e-5):
        raise SystemExit("That is wrong.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frameworks", nargs="*", default=FRAMEWORKS, help=f"of {', '.join(FRAMEWORKS)} (default: all)")
    parser.add_argument("--mixed", action="store_true", help="compute in bfloat16")
    flags = parser.parse_args()
    PROCESSES.set_forkserver_preload(["frameworks", "transformers.models.llama.modeling_llama"])
    for chosen in flags.frameworks:
        run(chosen, flags.mixed)
