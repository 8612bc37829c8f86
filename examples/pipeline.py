"""Trains the language model as a pipeline of 4 stages with 2 replicas each, and checks it against the uncut model."""

import argparse
import contextlib
from dataclasses import dataclass
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.nn.utils import parameters_to_vector, vector_to_parameters

import language_model as lm
import swarmweave
from swarmweave.torch import Part, Stage, activation_bytes, mean_loss
from volunteers import Volunteers

CUTS = [slice(0, 2), slice(2, 3), slice(3, 4), slice(4, 6)]
REPLICAS, MICROBATCHES, SAMPLES = 2, 8, 4


@dataclass
class Note:
    """What one replica saw of one step: its own microbatches, and its stage's count, weights and mean gradient."""

    step: int
    stage: int
    microbatches: list[int]
    counted: int
    weights: Tensor
    gradient: Tensor


def build(stage: int) -> Part:
    module = lm.build()[CUTS[stage]]
    return Part(module, lm.optimizer(module))


def batch(step: int, microbatch: int) -> tuple[Tensor, Tensor]:
    return lm.batch(SAMPLES, step, microbatch)


def train(peer: swarmweave.Peer, steps: int, notes: Path) -> None:
    """One volunteer's whole program. Its notes are only for the check."""
    stage = Stage(peer, build, batch, lm.loss)
    while stage.steps < steps:
        module = stage.part.module
        weights = parameters_to_vector(module.parameters()).detach()
        work = stage.step()
        if work.losses and work.step % 10 == 0:
            print(f"step {work.step}: loss {mean_loss(work.losses):.3f} on {peer.dir.name}", flush=True)
        if work.receipt and stage.next_step == work.step + 1 and stage.part.module is module:
            counted = int(sum(member.weight for member in work.receipt.members))
            note = Note(work.step, work.stage, work.microbatches, counted, weights, gradient_of(module))
            torch.save(vars(note), peer.dir / "note")
            (peer.dir / "note").rename(notes / f"{work.step}-{peer.dir.name}")  # so that a kill leaves no half


def gradient_of(module: nn.Module) -> Tensor:
    return parameters_to_vector(p.grad for p in module.parameters() if p.grad is not None)


def assemble(notes: list[Note]) -> nn.Sequential:
    """Makes the uncut model as it was before the notes' step."""
    model = lm.build()
    for note in notes:
        vector_to_parameters(note.weights, model[CUTS[note.stage]].parameters())
    return model


def gradient_gap(notes: list[Note]) -> float | None:
    """Compares one step's gradients with the uncut model's, relative to their size. None if a note is missing."""
    if {note.stage for note in notes} != set(range(len(CUTS))):
        return None
    model = assemble(notes)
    gaps: list[float] = []
    for stage, cut in enumerate(CUTS):
        replicas = [note for note in notes if note.stage == stage]
        batches = [batch(note.step, microbatch) for note in replicas for microbatch in note.microbatches]
        if len(batches) != replicas[0].counted:
            return None
        inputs, labels = (torch.cat(parts) for parts in zip(*batches, strict=True))
        model.zero_grad()
        lm.loss(model(inputs), labels).backward()
        uncut = gradient_of(model[cut])
        gaps += [((note.gradient - uncut).norm() / uncut.norm()).item() for note in replicas]
    return max(gaps)


def run(steps: int, faults: bool = False, placement: str = "random") -> dict[int, list[Note]]:
    """Returns each step's notes."""
    swarm = swarmweave.LocalSwarm(
        stages=len(CUTS),
        microbatches=MICROBATCHES,
        placement=placement,
        activation_bytes=activation_bytes(torch.empty(SAMPLES, lm.CONTEXT, lm.WIDTH)),
    )
    with swarm, Volunteers(swarm) as volunteers:
        notes = swarm.dir / "notes"
        notes.mkdir()
        for index in range(REPLICAS * len(CUTS)):
            volunteers.join(f"peer-{index}")
        for name in volunteers.peers:
            volunteers.train(name, train, steps, notes, together=REPLICAS)
        if faults:
            volunteers.await_step(steps // 2)
            volunteers.kill(next(name for name, peer in volunteers.peers.items() if peer.status().stage == 1))
        volunteers.results()
        return {step: [Note(**torch.load(file)) for file in notes.glob(f"{step}-*")] for step in range(1, steps + 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=60)
    # Off by default, to show a plain run first. Turn it on to see training outlast a death. There is no gain to measure
    # (journal/20-the-python-client.md).
    parser.add_argument("--faults", action="store_true", help="kill a replica of the second stage halfway")
    parser.add_argument(
        "--placement", choices=["random", "planned"], default="random", help="planned moves peers as it times them"
    )
    flags = parser.parse_args()
    print(f"Starting a coordinator and {REPLICAS * len(CUTS)} peers on this machine.", flush=True)
    notes = run(**vars(flags))

    before, after = (lm.held_out_loss(assemble(notes[step])) for step in (1, flags.steps))
    print(f"Loss on held-out text: {before:.4f} before, {after:.4f} at the last step. Checking the gradients.")
    gaps = [gap for step in notes.values() if (gap := gradient_gap(step)) is not None]
    print(f"They are within {max(gaps):.1e} of the uncut model's, in the {len(gaps)} steps that have all their notes.")


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
