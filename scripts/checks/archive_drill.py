"""Kills every volunteer of a 3-stage Llama in mid-run and wipes their disks. New ones go on from the archive.

Then it loads the export with transformers, and compares its loss with the swarm's and with one process's.
After scripts/test-python: .venv/bin/uv pip install transformers && .venv/bin/python scripts/checks/archive_drill.py
"""

import argparse
import copy
import functools
import shutil
import sys
import time
from pathlib import Path

import safetensors.torch
import torch
from transformers import AutoModelForCausalLM, LlamaConfig, LlamaForCausalLM

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))

import language_model as lm
import swarmweave
from swarmweave.torch import Part, Stage, activation_bytes
from volunteers import Volunteers

CONFIG = LlamaConfig(
    vocab_size=lm.BYTES, hidden_size=lm.WIDTH, intermediate_size=128, num_hidden_layers=3, num_attention_heads=4
)
STAGES, REPLICAS, MICROBATCHES, SAMPLES = 3, 2, 4, 4
SETTINGS = {
    "stages": STAGES,
    "microbatches": MICROBATCHES,
    "activation_bytes": activation_bytes(torch.empty(SAMPLES, lm.CONTEXT, lm.WIDTH)),
    "placement": "random",
    "deadline": "10s",
}


class Cut(torch.nn.Module):
    """One of the Llama's layers, with the embedding before the first and the head after the last."""

    def __init__(self, llama, stage):
        super().__init__()
        self.before = llama.model.embed_tokens if stage == 0 else torch.nn.Identity()
        self.rotary, self.layer = llama.model.rotary_emb, llama.model.layers[stage]
        self.after = torch.nn.Sequential(*([llama.model.norm, llama.lm_head] if stage == STAGES - 1 else []))

    def forward(self, x):
        x = self.before(x)
        return self.after(self.layer(x, position_embeddings=self.rotary(x, torch.arange(x.shape[1])[None])))


def build(seed, stage):
    torch.manual_seed(seed)
    llama = LlamaForCausalLM(CONFIG)
    module = Cut(llama, stage)
    optimizer = torch.optim.AdamW(module.parameters(), lr=3e-3)
    return Part(module, optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99), model=llama)


def batch(step, microbatch):
    return lm.batch(SAMPLES, step, microbatch)


def train(peer, seed, steps):
    """One volunteer's whole program."""
    stage = Stage(peer, functools.partial(build, seed), batch, lm.loss)
    while stage.steps < steps:
        stage.step()
    return {"stage": peer.status().stage, "weights": stage.part.module.state_dict()}


def follow():
    """The archive's script, which is the volunteers' too. Its `Stage` only follows the steps, and never returns."""
    train(swarmweave.Peer.start(), seed=0, steps=0)


def recruit(volunteers, prefix, seed, steps):
    for index in range(STAGES * REPLICAS):
        volunteers.join(f"{prefix}-{index}")
    for name in volunteers.peers:
        volunteers.train(name, train, seed, steps, together=REPLICAS)


def loss_of(returned):
    """The held-out loss of the stages that the volunteers ended with."""
    modules = [build(0, stage).module for stage in range(STAGES)]
    for volunteer in returned.values():
        modules[volunteer["stage"]].load_state_dict(volunteer["weights"])
    return lm.held_out_loss(torch.nn.Sequential(*modules))


def replay(receipts):
    """Trains with no swarm, as the receipts say. It returns None if a step counted only some microbatches."""
    parts, past = [build(0, stage) for stage in range(STAGES)], {}
    for step in sorted({receipt.step for receipt in receipts}):
        past[step - 1] = copy.deepcopy(parts)
        inputs, labels = (torch.cat(all) for all in zip(*(batch(step, i) for i in range(MICROBATCHES)), strict=True))
        model = torch.nn.Sequential(*(part.module for part in parts))
        model.zero_grad()
        lm.loss(model(inputs), labels).backward()
        for receipt in (receipt for receipt in receipts if receipt.step == step):
            if receipt.rolled_back_to is not None:
                parts[receipt.stage] = copy.deepcopy(past[receipt.rolled_back_to][receipt.stage])
            elif not receipt.aborted:
                if sum(member.weight for member in receipt.members) != MICROBATCHES:
                    return None
                parts[receipt.stage].optimizer.step()
                parts[receipt.stage].scheduler.step()
    return lm.held_out_loss(torch.nn.Sequential(*(part.module for part in parts)))


def lose_everybody(swarm, script, steps, ahead):
    archive = swarm.add_archive(*script)
    with Volunteers(swarm) as volunteers:
        recruit(volunteers, "old", seed=0, steps=10**6)
        volunteers.await_step(steps // 2)
        if ahead:
            archive.process.terminate()  # without its goodbye, no small stage would go on
            archive.process.wait()
            volunteers.await_step(steps // 2 + 3)
        for name, peer in list(volunteers.peers.items()):
            volunteers.kill(name)
            shutil.rmtree(peer.dir)
    if ahead:
        swarm.add_archive(*script)


def restart(folder):
    """The held-out loss with which a new run begins."""
    with swarmweave.LocalSwarm(weights=folder, **SETTINGS) as swarm, Volunteers(swarm) as volunteers:
        recruit(volunteers, "next", seed=2, steps=0)
        return loss_of(volunteers.results())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=60)
    # Off by default, as the plain drill loses no step. Turn it on to drill a rollback too. There is no gain to measure
    # (journal/43-the-archive.md).
    parser.add_argument("--ahead", action="store_true", help="stop the archive three steps before the volunteers")
    # Off by default, as it takes a process more for each stage. Turn it on to drill an archive that runs the script.
    # There is no gain to measure (journal/132-the-archive-as-a-custodian.md).
    parser.add_argument("--computing", action="store_true", help="have the archive compute the checkpoints")
    parser.add_argument("--follow", action="store_true", help=argparse.SUPPRESS)
    flags = parser.parse_args()
    if flags.follow:
        follow()
    script = [sys.executable, __file__, "--follow"] if flags.computing else []
    with swarmweave.LocalSwarm(**SETTINGS) as swarm, Volunteers(swarm) as volunteers:
        lose_everybody(swarm, script, flags.steps, flags.ahead)
        began, last = time.monotonic(), max(receipt.step for receipt in swarm.receipts())
        recruit(volunteers, "new", seed=1, steps=flags.steps)
        while not any(receipt.step > last and not receipt.aborted for receipt in swarm.receipts()):
            time.sleep(0.2)
            if "`swarmweave rollback`" in swarm.control("status"):
                print(swarm.control("rollback", yes=True))
        print(f"All were lost after step {last}. New volunteers committed {time.monotonic() - began:.0f} s later.")
        swarms = loss_of(volunteers.results())
        for receipt in swarm.receipts():
            if receipt.rolled_back_to is not None:
                print(f"At step {receipt.step}, stage {receipt.stage} went back to step {receipt.rolled_back_to}.")

        folder = swarm.export(swarm.dir / "export", step=flags.steps)
        CONFIG.save_pretrained(folder)
        llama, loading = AutoModelForCausalLM.from_pretrained(folder, output_loading_info=True)
        exported = lm.held_out_loss(lambda inputs: llama(inputs).logits)
        moments = safetensors.torch.load_file(folder / "optimizer.safetensors")
        lacking = [name for name, _ in llama.named_parameters() if f"optimizer/{name}/exp_avg_sq" not in moments]
        replayed, restarted = replay(swarm.receipts()), restart(folder)
    print(f"Held-out loss: {swarms:.7f} in the swarm, {exported:.7f} in the export, {replayed} in one process.")
    print(f"A new run from the export begins at {restarted:.7f}.")
    if (
        any(loading.values())
        or lacking
        or not exported == swarms == restarted
        or abs(swarms - (replayed or swarms)) > 1e-3
    ):
        raise SystemExit(f"The export is not the model that was trained: {loading}, {lacking}")


if __name__ == "__main__":
    main()
