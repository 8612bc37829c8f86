"""Trains tiny models on local swarms of honest volunteers, and holds each run against one process.

    PYTHONPATH=examples .venv/bin/python scripts/checks/honest_volunteers.py --seeds 0 1 2

A seed picks the batches, the data and the optimizer. Every run has default settings, two joiners and a spike of the
loss, and is one line of JSON. It fails if a weight was changed, a peer was suspended, the run was paused, or the model
is not that of the gradients that counted.
"""

import argparse
import contextlib
import json
import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.nn.utils import parameters_to_vector, vector_to_parameters

import language_model as lm
import swarmweave
from swarmweave.torch import Optimizer
from volunteers import Volunteers

CONTEXT, SPIKE, MOST_DISTANCE = 4, 30, 1e-3
# The last two are the joiners'. The first and the last have other data.
BATCHES = [(100, 1, 1, 2, 4, 16, 100, 1), (1, 1, 1, 1, 1, 1, 1, 1), (4, 400, 400, 64, 64, 4, 4, 400), (512,) * 8]
FOUNDERS = 6
CODE = torch.tensor(list(Path(argparse.__file__).read_bytes()))


@dataclass(frozen=True)
class Trial:
    seed: int
    steps: int
    batches: tuple[int, ...]
    other_data: str  # "code", or "digits", which the rest all but never see
    optimizer: str

    def build(self) -> tuple[nn.Module, torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler]:
        torch.manual_seed(self.seed)
        model = nn.Sequential(
            nn.Embedding(128, 8), nn.Flatten(), nn.Linear(8 * CONTEXT, 32), nn.GELU(), nn.Linear(32, 128)
        )
        optimizer: torch.optim.Optimizer = torch.optim.AdamW(model.parameters(), lr=5e-3)
        if self.optimizer == "sgd":
            optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
        rate = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: SPIKE if step // 2 == self.steps // 3 else 1)
        return model, optimizer, rate

    def loss(self, model: nn.Module, index: int, step: int) -> Tensor:
        text = lm.TEXT
        if index in (0, len(self.batches) - 1):
            text = CODE % 10 + ord("0") if self.other_data == "digits" and index else CODE
        generator = torch.Generator().manual_seed(hash((self.seed, index, step)))
        starts = torch.randint(len(text) - CONTEXT, (self.batches[index], 1), generator=generator)
        windows = text[starts + torch.arange(CONTEXT + 1)] % 128
        return nn.functional.cross_entropy(model(windows[:, :-1]), windows[:, -1])


@dataclass
class Outcome:
    member_steps: int
    changed_weights: int
    wild: list[tuple[int, str]]
    dropped_otherwise: int
    aborted: int
    suspended: list[str]
    pauses: int
    distance: float  # from one process, over how far that has moved


def train(peer: swarmweave.Peer, trial: Trial, index: int) -> dict[int, Tensor]:
    """The first trainer returns its weights before each step, and after the last."""
    model, inner, rate = trial.build()
    optimizer = Optimizer(peer, model, inner, rate)
    path = {optimizer.next_step: parameters_to_vector(model.parameters()).detach()}
    with contextlib.suppress(swarmweave.Suspended):
        while optimizer.steps < trial.steps:
            optimizer.zero_grad()
            loss = trial.loss(model, index, optimizer.next_step)
            loss.backward()
            optimizer.step(weight=trial.batches[index], loss=loss)
            if index == 1:
                path[optimizer.next_step] = parameters_to_vector(model.parameters()).detach()
    return path


def distance_from_one_process(trial: Trial, members: dict[int, list[int]], path: dict[int, Tensor]) -> float:
    """Each gradient is taken at the run's own weights, or a spike would magnify the rounding without bound."""
    (alone, optimizer, rate), probe = trial.build(), trial.build()[0]
    for step, indices in members.items():
        vector_to_parameters(path[step], probe.parameters())
        probe.zero_grad()
        total = sum(trial.batches[index] for index in indices)
        torch.stack([trial.loss(probe, i, step) * (trial.batches[i] / total) for i in indices]).sum().backward()
        for own, probed in zip(alone.parameters(), probe.parameters(), strict=True):
            own.grad = probed.grad
        optimizer.step()
        rate.step()
    end = parameters_to_vector(alone.parameters()).detach()
    return float((end - path[max(path)]).norm() / (end - path[1]).norm())


def count_pauses(volunteers: Volunteers, step: int) -> int:
    """Waits for a step, and resumes the run as often as it is paused."""
    pauses = 0
    while (status := volunteers.peers["1"].status()).step < step and volunteers.trainers["1"].exitcode is None:
        if status.paused:
            pauses += 1
            volunteers.swarm.control("resume")
        time.sleep(0.1)
    return pauses


def run(trial: Trial) -> Outcome:
    pauses = 0
    with swarmweave.LocalSwarm() as swarm, Volunteers(swarm) as volunteers:
        for index in range(len(trial.batches)):
            if index >= FOUNDERS:
                pauses += count_pauses(volunteers, trial.steps * (index - FOUNDERS + 1) // 8)
            volunteers.join(str(index))
            volunteers.train(str(index), train, trial, index, together=FOUNDERS)
        pauses += count_pauses(volunteers, trial.steps)
        path, receipts = volunteers.results()["1"], swarm.receipts()
    counted = {r.step: [member for member in r.members if member.weight] for r in receipts if not r.aborted}
    members = [member for step in counted.values() for member in step]
    drops = [(receipt.step, drop) for receipt in receipts for drop in receipt.dropped]
    return Outcome(
        member_steps=len(members),
        changed_weights=sum(member.weight != trial.batches[int(member.name)] for member in members),
        wild=[(step, drop.name) for step, drop in drops if drop.reason == "bad_input"],
        dropped_otherwise=sum(drop.reason != "bad_input" for _, drop in drops),
        aborted=len(receipts) - len(counted),
        suspended=sorted({one.name for receipt in receipts for one in receipt.suspended}),
        pauses=pauses,
        distance=distance_from_one_process(trial, {s: [int(m.name) for m in ms] for s, ms in counted.items()}, path),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(16))
    parser.add_argument("--steps", type=int, default=900)
    flags = parser.parse_args()
    has_failed = False
    for seed in flags.seeds:
        data, optimizer = ("code", "digits")[seed // 4 % 2], ("adamw", "sgd")[seed // 8 % 2]
        trial = Trial(seed, flags.steps, BATCHES[seed % 4], data, optimizer)
        outcome = run(trial)
        print(json.dumps(asdict(trial) | asdict(outcome)), flush=True)
        has_failed |= bool(outcome.changed_weights or outcome.suspended or outcome.pauses)
        has_failed |= not outcome.distance < MOST_DISTANCE
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
