"""Trains the examples' model on a local swarm, with and without bad volunteers, and prints what the guard made of it.

    PYTHONPATH=examples .venv/bin/python scripts/checks/bad_volunteers.py attacks --peers 4 --stages 1
    PYTHONPATH=examples .venv/bin/python scripts/checks/bad_volunteers.py honest

`attacks` has a quarter of four peers, or three of sixteen, turn bad a third of the way through. If the guard pauses the
run, the organiser revokes them, rewinds and resumes. `honest` has nobody turn bad, under all that might look as if
somebody had. Each run is one line of JSON.
"""

import argparse
import contextlib
import functools
import json
import math
import re
import time
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass, field, replace
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.utils import parameters_to_vector, vector_to_parameters

import language_model as lm
import swarmweave
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, activation_bytes
from swarmweave.torch.passes import Passes
from volunteers import Volunteers

CUTS = {
    1: [slice(0, 6)],
    2: [slice(0, 3), slice(3, 6)],
    4: [slice(0, 2), slice(2, 3), slice(3, 4), slice(4, 6)],
}
ATTACKS = ["times -10", "times -1", "noise", "weight 50", "times 0", "weight 2"]
# These reach other stages too: the last stage's loss times -10, the first's output times 10, and a negated way back.
PIPELINE_ATTACKS = ["loss", "activations", "backward"]
SAMPLES, LOCAL_STEPS, WARM_UP_STEPS, SPIKE = 4, 3, 30, 30


@dataclass(frozen=True)
class Trial:
    """With the attack "leave", the same peers stop at the same step. That is the run without them.

    Attacks that are joined by " and " have one peer each, all in one stage.
    """

    peers: int = 4
    stages: int = 1
    steps: int = 600
    attack: str = ""
    turn: int = 200
    guard: str = "on"
    uneven: bool = False  # batches from 1 to 16, each from its own part of the text
    spike: bool = False  # two steps at a rate that is far too high
    diloco: bool = False
    target: str | None = None
    noise: float | None = None
    # For each peer of a pipeline. With so few, the quickest has all in most steps, and no angle can be measured.
    microbatches: int = 3
    seed: int = 0
    lies: bool = False  # a pipeline's trainers do not check their own gradients, so all is left to the guard

    def rate(self, step: int) -> float:
        decay = min(1, (step + 1) / WARM_UP_STEPS) * (1 + math.cos(math.pi * min(1, step / self.steps))) / 2
        return decay * (SPIKE if self.spike and step - self.turn in (0, 1) else 1)


@dataclass
class Watch:
    """What `status` has shown, by the last step that had ended."""

    named: dict[str, int] = field(default_factory=dict)  # when it first named each
    unnamed: dict[str, int] = field(default_factory=dict)  # when it first stopped naming one that was still bad
    paused: int | None = None
    loss_at_pause: float | None = None
    advice: str = ""


@dataclass
class Outcome:
    loss: float
    bad: list[str]
    member_steps: int
    left_out: int  # of the honest members' gradients
    retried: int  # steps
    aborted: int
    least_bits: float
    watch: Watch
    suspended: dict[str, tuple[int, str]]  # by name: the step, and the offence
    bad_steps: dict[str, list[tuple[int, bool]]]  # the first in which each had weight, and whether it was left out
    counted: int  # bad gradients
    status: str


def spoil(module: nn.Module, attack: str) -> int:
    """Does it to the gradient, and returns the factor on the weight."""
    for gradient in (p.grad for p in module.parameters() if p.grad is not None):
        if attack == "noise":
            gradient.normal_(std=10 * gradient.square().mean().sqrt().item())
        elif attack.startswith("times"):
            gradient.mul_(float(attack.split()[1]))
    return int(attack.split()[1]) if attack.startswith("weight") else 1


def batch(trial: Trial, index: int, *key: object) -> tuple[Tensor, Tensor]:
    if not trial.uneven:
        return lm.batch(SAMPLES, trial.seed, index, *key)
    own = lm.TRAINING.chunk(trial.peers)[index]
    generator = torch.Generator().manual_seed(hash((trial.seed, index, *key)))
    windows = own[torch.randint(len(own), ((1, 16, 2, 4, 1, 2, 8, 1)[index % 8],), generator=generator)]
    return windows[:, :-1], windows[:, 1:]


@contextlib.contextmanager
def until_put_out(is_bad: Callable[[], bool]) -> Iterator[None]:
    """Anybody may be suspended, which the outcome shows. A bad volunteer may also be revoked, which ends its peer."""
    try:
        yield
    except swarmweave.Error as error:
        if not isinstance(error, swarmweave.Suspended) and not is_bad():
            raise


def train_whole(peer: swarmweave.Peer, trial: Trial, index: int, attack: str) -> tuple[int, Tensor]:
    model = lm.build(trial.seed)
    inner = lm.optimizer(model)
    per_step = LOCAL_STEPS if trial.diloco else 1
    scheduler = torch.optim.lr_scheduler.LambdaLR(inner, lambda update: trial.rate(update // per_step))
    optimizer: Optimizer | DiLoCo
    if trial.diloco:
        outer = torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.9, nesterov=True)
        optimizer = DiLoCo(peer, model, inner, outer, scheduler, local_steps=LOCAL_STEPS)
    else:
        optimizer = Optimizer(peer, model, inner, scheduler)
    with until_put_out(lambda: bool(attack)):
        while optimizer.steps < (trial.turn - 1 if attack == "leave" else trial.steps):
            inputs, labels = batch(trial, index, optimizer.updates)
            loss = lm.loss(model(inputs), labels)
            optimizer.zero_grad()
            loss.backward()
            factor = spoil(model, attack) if optimizer.next_step >= trial.turn else 1
            optimizer.step(weight=factor * len(inputs), loss=loss)
    return 0, parameters_to_vector(model.parameters()).detach()


def train_stage(peer: swarmweave.Peer, trial: Trial) -> tuple[int, Tensor]:
    """Which peers turn bad is known only once they are placed: their folders then get a file with the attack."""

    def now() -> str:
        return (peer.dir / "bad").read_text() if stage.steps + 1 >= trial.turn and (peer.dir / "bad").exists() else ""

    def turn_around(output: Tensor) -> None:
        if output.requires_grad:
            output.register_hook(torch.neg)

    def build(number: int) -> Part:
        module = lm.build(trial.seed)[CUTS[trial.stages][number]]
        module.register_forward_hook(lambda _, __, output: 10 * output if now() == "activations" else output)
        module.register_forward_hook(lambda _, __, output: turn_around(output) if now() == "backward" else None)
        optimizer = lm.optimizer(module)
        return Part(module, optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: trial.rate(step)))

    def leave_mean(passes: Passes, honest: Callable[[Passes], None] = Passes.leave_mean) -> None:
        honest(passes)
        passes.weight *= spoil(stage.part.module, now())

    def loss(output: Tensor, labels: Tensor) -> Tensor:
        return lm.loss(output, labels) * (-10 if now() == "loss" else 1)

    setattr(Passes, "leave_mean", leave_mean)  # noqa: B010 (no script can reach a stage's gradient)
    samples = functools.partial(lm.batch, SAMPLES // 2, trial.seed)
    stage = Stage(peer, build, samples, loss, check_gradients=not trial.lies)
    number = -1
    with until_put_out(lambda: bool(now())):
        while stage.steps < trial.steps and now() != "leave":
            number = stage.step().stage
    is_whole = stage.steps >= trial.steps
    return number if is_whole else -1, parameters_to_vector(stage.part.module.parameters()).detach()


def choose_bad(trial: Trial, stages: dict[str, int]) -> dict[str, str]:
    """Gives each its attack. It takes them from as many stages as that allows, from the last on."""
    if len(attacks := trial.attack.split(" and ")) > 1:
        return dict(zip((name for name in stages if stages[name] == 0), attacks, strict=False))
    count = 0 if not trial.attack else 3 if trial.peers >= 16 else 1
    allowed = {"loss": [trial.stages - 1], "activations": range(trial.stages - 1)}.get(
        trial.attack, range(trial.stages)
    )
    by_stage = [[name for name in stages if stages[name] == stage] for stage in reversed(allowed)]
    chosen = [names[i] for i in range(trial.peers) for names in by_stage if 2 * i + 1 < max(2, len(names))]
    return dict.fromkeys(chosen[:count], trial.attack)


def run(trial: Trial) -> Outcome:
    settings: dict[str, Any] = {"target": trial.target, "noise": trial.noise}
    if trial.stages > 1:
        size = activation_bytes(torch.empty(SAMPLES, lm.CONTEXT, lm.WIDTH))
        microbatches = trial.microbatches * trial.peers // trial.stages
        settings |= {
            "stages": trial.stages,
            "microbatches": microbatches,
            "activation_bytes": size,
            "placement": "random",
        }
    names = [f"peer-{index}" for index in range(trial.peers)]
    bad = choose_bad(trial, dict.fromkeys(names, 0)) if trial.stages == 1 else {}
    with swarmweave.LocalSwarm(**settings) as swarm, Volunteers(swarm) as volunteers:
        if trial.guard == "off":
            swarm.control("set", guard="off")
        for name in names:
            volunteers.join(name, up_limit_mbit=400, down_limit_mbit=400)
        for index, name in enumerate(names):
            if trial.stages > 1:
                volunteers.train(name, train_stage, trial, together=trial.peers // trial.stages)
            else:
                volunteers.train(name, train_whole, trial, index, bad.get(name, ""), together=trial.peers)
        if trial.stages > 1:
            volunteers.await_step(trial.turn // 2)
            bad = choose_bad(trial, {name: peer.status().stage for name, peer in volunteers.peers.items()})
            for name, attack in bad.items():
                (volunteers.peers[name].dir / "bad").write_text(attack)
        for name in bad if trial.attack == "leave" else {}:
            volunteers.trainers[name].join()
            volunteers.peers[name].close()
        seen = watch(volunteers, list(bad))
        weights = dict(result for name, result in volunteers.results().items() if name not in bad)
        return sum_up(trial, weights, list(bad), seen, swarm)


def watch(volunteers: Volunteers, bad: list[str]) -> Watch:
    """Plays the organiser until the honest trainers have ended."""
    seen, swarm = Watch(), volunteers.swarm
    while any(trainer.exitcode is None for name, trainer in volunteers.trainers.items() if name not in bad):
        time.sleep(0.2)
        for name in (name for name in bad if volunteers.trainers[name].exitcode is not None):
            volunteers.peers[name].close()  # as the end of a script does
        status = json.loads(swarm.control("status", "--json"))
        step, suspects = status["step"] - 1, [suspect["name"] for suspect in status.get("suspects", [])]
        seen.named = dict.fromkeys(suspects, step) | seen.named
        if not seen.paused:
            seen.unnamed = {name: step for name in bad if name in seen.named and name not in suspects} | seen.unnamed
        if status["health"]["verdict"] == "paused":
            if not seen.paused:
                seen.paused, seen.loss_at_pause = step, status["learning"]["losses"][-1]["loss"]
                seen.advice = " ".join(status["health"]["concerns"])
                mend(swarm, bad, seen.advice)
            swarm.control("resume")
    return seen


def mend(swarm: swarmweave.LocalSwarm, bad: list[str], advice: str) -> None:
    for name in bad:
        swarm.control("revoke", name)
    if way_back := re.search(r"rewind --to (\d+)", advice):
        swarm.control("rewind", "--yes", to=way_back[1])


def sum_up(
    trial: Trial, weights: dict[int, Tensor], bad: list[str], seen: Watch, swarm: swarmweave.LocalSwarm
) -> Outcome:
    receipts = swarm.receipts()
    model = lm.build()
    for stage, cut in enumerate(CUTS[trial.stages]):
        vector_to_parameters(weights[stage], model[cut].parameters())
    honest = [member for receipt in receipts for member in receipt.members if member.name not in bad and member.weight]
    counted = [(r.step, member.name, False) for r in receipts for member in r.members if member.weight]
    left_out = [(r.step, drop.name, True) for r in receipts for drop in r.dropped if drop.reason == "bad_input"]
    since = sorted(entry for entry in counted + left_out if entry[0] >= trial.turn)
    return Outcome(
        loss=round(lm.held_out_loss(model), 4),
        bad=bad,
        member_steps=len(honest),
        left_out=sum(name not in bad for _, name, _ in left_out),
        retried=sum(receipt.attempt > 1 for receipt in receipts),
        aborted=sum(bool(receipt.aborted) for receipt in receipts),
        least_bits=min(member.bits for member in honest),
        watch=seen,
        suspended={one.name: (receipt.step, one.reason) for receipt in receipts for one in receipt.suspended},
        bad_steps={name: [(step, is_out) for step, who, is_out in since if who == name][:8] for name in bad},
        counted=sum(name in bad and not is_out for _, name, is_out in since),
        status=swarm.control("status"),
    )


def honest_trials(base: Trial) -> list[Trial]:
    uneven = replace(base, stages=1, uneven=True)
    return [
        uneven,
        replace(uneven, guard="off"),
        replace(uneven, spike=True),
        replace(uneven, target="1ms"),
        replace(uneven, diloco=True),
        replace(base, stages=4 if base.peers >= 16 else 2, spike=True),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("series", choices=["attacks", "honest"])
    parser.add_argument("--peers", type=int, default=4)
    parser.add_argument("--stages", type=int, default=1, choices=list(CUTS))
    parser.add_argument("--steps", type=int, default=600)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--noise", type=float, help="as for `swarmweave init`")
    parser.add_argument("--microbatches", type=int, default=Trial.microbatches, help="for each peer of a pipeline")
    parser.add_argument("--lies", action="store_true", help="a pipeline's trainers do not check their own gradients")
    parser.add_argument("--turn", type=int, help="the first bad step")
    parser.add_argument("--attack", nargs="+", help="these in place of the usual ones, such as 'times -1 and times 0'")
    parser.add_argument("--only", type=int, nargs="+", help="these runs of the series, counted from 0")
    flags = parser.parse_args()
    turn = flags.turn or flags.steps // 3
    base = Trial(flags.peers, flags.stages, flags.steps, turn=turn, noise=flags.noise, seed=flags.seed)
    base = replace(base, microbatches=flags.microbatches, lies=flags.lies)
    attacks = flags.attack or ["leave", *ATTACKS, *PIPELINE_ATTACKS * (flags.stages > 1)]
    trials = honest_trials(base) if flags.series == "honest" else [replace(base, attack=attack) for attack in attacks]
    for trial in [trials[index] for index in flags.only] if flags.only else trials:
        print(json.dumps(asdict(trial) | asdict(run(trial))), flush=True)


if __name__ == "__main__":
    main()
