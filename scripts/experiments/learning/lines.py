"""Runs one race of races.py on real processes, with the product's `Stage`, behind the lab's links.

    swarmweave lab exec scenarios/race-32.yaml --out out/race -- \
        python scripts/experiments/learning/lines.py TOKENS stages=3,update=muon,rate=0.006,batch=128,overlap=part

The first host is the organiser, with the coordinator and an archive. It prints the race's line. `update` is "adamw" or
"muon", unless vectors are `shorter`. `churn` is the share of volunteers who die in a minute: a newcomer takes the line.
It computes in bfloat16, so needs a processor that is quick at that. 32 volunteers take 8 cores and 15 GB.
To race another release, give its Python. One that takes a single optimizer needs "single_muon".
"""

import contextlib
import json
import os
import shutil
import sys
import threading
import time
from pathlib import Path
from typing import Any, NamedTuple

import network
import numpy as np
import texts
import torch
from setting import WEIGHT_DECAY, Setting

import swarmweave
import swarmweave.torch
from swarmweave import daemon

RANK, HOSTS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
NAME, OUT = os.environ["LAB_NAME"], Path(os.environ["LAB_OUT"])
LIFE = int(os.environ.get("RACE_LIFE", 0))  # counts the volunteers who have died on this line
ROWS, NOISE, AWAY_S, CURVE_STEPS = 4, 0.05, 10, 5
# The scenario's last lines are its fastest. They begin together, so each makes the first weights and none is fetched.
FIRST_COMERS = range(max(1, HOSTS - 11), HOSTS)

Crossing = dict[str, torch.Tensor]


class Commit(NamedTuple):
    """One volunteer's part in a step that counted."""

    steps: int
    round: int  # aborted ones have numbers too
    at: float
    stage: int
    microbatches: int
    losses: list[float]
    name: str


class Piece(torch.nn.Module):
    """A stage, whose tensors have names of their own."""

    def __init__(self, stage: int, weights: network.Weights) -> None:
        super().__init__()
        self.stacks = {name: torch.nn.ParameterList(map(torch.clone, stack)) for name, stack in weights.items()}
        self.add_module(f"stage{stage}", torch.nn.ModuleDict(self.stacks))

    def weights(self) -> network.Weights:
        return {name: torch.stack([*stack.parameters()]) for name, stack in self.stacks.items()}

    def forward(self, given: Crossing) -> Crossing | torch.Tensor:
        output = network.forward(self.weights(), given["tokens"].long(), given.get("hidden"))
        return output if "head" in self.stacks else {"tokens": given["tokens"], "hidden": output}


class SingleMuon(torch.optim.AdamW):
    """Muon for the groups that say so."""

    @torch.no_grad()
    def step(self, closure: Any = None) -> Any:
        for group in (group for group in self.param_groups if group["muon"]):
            for weight in (weight for weight in group["params"] if weight.grad is not None):
                state, beta = self.state[weight], group["betas"][0]
                state.setdefault("step", torch.zeros(()))  # which a copy of AdamW wants
                first = state.setdefault("first", torch.zeros_like(weight)).lerp_(weight.grad, 1 - beta)
                update = network.muon(weight.grad.lerp(first, beta))
                weight.mul_(1 - group["lr"] * WEIGHT_DECAY).sub_(update, alpha=group["lr"])
                weight.grad = None
        super().step()


def optimizers_of(piece: Piece, setting: Setting) -> list[torch.optim.Optimizer]:
    def groups(*names: str) -> list[dict[str, Any]]:
        common = {"weight_decay": WEIGHT_DECAY}
        return [
            {"params": [*stack], "lr": setting.rate_of(name), "muon": name in network.LAYERS, **common}
            for name, stack in piece.stacks.items()
            if name in names
        ]

    betas, optimizers = (setting.beta, 0.98), list[torch.optim.Optimizer]()
    if setting.shorter > 1:
        optimizers.append(
            swarmweave.torch.ShortVectors(groups(*network.LAYERS, *network.ENDS), shorter=setting.shorter)
        )
        rest = groups(*network.PROJECTIONS)
    elif setting.update == "muon":
        optimizers.append(torch.optim.Muon(groups(*network.LAYERS), momentum=betas[0], adjust_lr_fn="match_rms_adamw"))
        rest = groups(*network.ENDS, *network.PROJECTIONS)
    else:
        rest = groups(*piece.stacks)
    kind = SingleMuon if setting.update == "single_muon" else torch.optim.AdamW
    return [*optimizers, kind(rest, betas=betas)] if rest else optimizers


def first_pieces(setting: Setting) -> list[Piece]:
    torch.manual_seed(setting.seed)
    return [Piece(*own) for own in enumerate(network.cut(network.first_weights(setting), setting.stages))]


def publish(name: str, value: object) -> None:
    torch.save(value, hidden := OUT / f"{NAME}-{name}.new")
    hidden.rename(OUT / name)


def wait_for(name: str) -> Any:
    while not (OUT / name).exists():
        time.sleep(0.2)
    return torch.load(OUT / name)


def meet_fate(peers: list[swarmweave.Peer], setting: Setting) -> None:
    """Ends this process with the race, or else at a time that follows from the seed."""
    lives_s = np.random.default_rng([setting.seed, RANK]).exponential(60 / (setting.churn or 1e-9), LIFE + 1)
    dies_at = wait_for("began") + lives_s.sum() + LIFE * AWAY_S
    while not (is_over := (OUT / "over").exists()) and time.time() < dies_at:
        time.sleep(0.2)
    for own in (peer.daemon for peer in peers if peer.daemon):
        own.process.kill()
    if is_over:
        os._exit(0)
    publish(f"died-{NAME}-{LIFE}", True)
    os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | {"RACE_LIFE": str(LIFE + 1)})


def volunteer(tokens: Path, setting: Setting) -> None:
    text = texts.load(tokens, setting)["training"]

    def build(stage: int) -> swarmweave.torch.Part:
        if not (OUT / "began").exists():
            time.sleep(3)  # so that nobody offers first weights before all have begun to make them
        optimizers = optimizers_of(piece := first_pieces(setting)[stage], setting)
        schedulers = [torch.optim.lr_scheduler.LambdaLR(each, lambda step: setting.share(step)) for each in optimizers]
        if len(optimizers) == 1:
            return swarmweave.torch.Part(piece, optimizers[0], schedulers[0])
        return swarmweave.torch.Part(piece, optimizers, schedulers)

    def batch(step: int, microbatch: int) -> tuple[Crossing, torch.Tensor]:
        windows = texts.windows_of(text, ROWS, setting.context, np.random.default_rng([setting.seed, step, microbatch]))
        return {"tokens": windows[:, :-1].short()}, windows[:, 1:]

    optimizers_of(first_pieces(setting)[0], setting)  # torch loads much on its first use
    peers: list[swarmweave.Peer] = []  # its own, once that has started
    (fate := threading.Thread(target=meet_fate, args=(peers, setting), daemon=True)).start()
    if RANK not in FIRST_COMERS:
        wait_for("began")
    if LIFE:
        shutil.rmtree(OUT / f"{NAME}-{LIFE - 1}", ignore_errors=True)
        time.sleep(AWAY_S)
    peer = swarmweave.Peer.start(wait_for("invite"), OUT / f"{NAME}-{LIFE}", name=f"{NAME}-{LIFE}", ask_router=False)
    peers.append(peer)
    publish(f"ready-{RANK}", True)
    for rank in FIRST_COMERS:
        wait_for(f"ready-{rank}")
    options: dict[str, Any] = {"codec": "compact", "overlap": setting.overlap != "no"}
    stage = swarmweave.torch.Stage(peer, build, batch, network.loss_of, max_grad_norm=1, **options)
    while stage.steps < setting.steps:
        if (work := stage.step()).receipt:
            with (OUT / "commits.jsonl").open("a") as commits:
                losses = [loss.mean for loss in work.losses]
                own = Commit(stage.steps, work.step, time.time(), work.stage, len(work.microbatches), losses, NAME)
                print(json.dumps(own), file=commits)
            if not (OUT / "began").exists():
                publish("began", time.time())
    publish(f"stage-{work.stage}", stage.part.module.state_dict())
    fate.join()


def organise(tokens: Path, setting: Setting) -> None:
    pieces, run = first_pieces(setting), OUT / "coordinator"
    size = swarmweave.torch.activation_bytes(
        {
            "tokens": torch.zeros(ROWS, setting.context).short(),
            "hidden": torch.empty(ROWS, setting.context, setting.boundary or setting.width),
        },
        "compact",
    )
    shape = {"stages": setting.stages, "microbatches": setting.batch // ROWS, "activation_bytes": size}
    address = f"{os.environ['LAB_ADDRESS']}:7300"
    os.environ["SWARMWEAVE_TRIAL"] = "true"  # as a flag, a release without trials would refuse it
    daemon.run("init", dir=run, address=address, noise=NOISE, **shape)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(daemon.Daemon("coordinator", OUT / "coordinator.log", {}, dir=run).kill)
        token = {"SWARMWEAVE_JOIN": daemon.run("invite", "--coordinator", dir=run)}
        cleanup.callback(daemon.Daemon("archive", OUT / "archive.log", token, dir=OUT / "archive").kill)
        publish("invite", daemon.run("invite", dir=run))
        for index, piece in enumerate(pieces):
            piece.load_state_dict(wait_for(f"stage-{index}"))
        (OUT / "status.txt").write_text(daemon.run("status", dir=run))
        publish("over", True)
        time.sleep(1)
    stacks = [piece.weights() for piece in pieces]
    whole = {name: torch.cat([own[name] for own in stacks if name in own]) for own in stacks for name in own}
    losses = texts.held_out_losses(whole, texts.load(tokens, setting), setting)
    print(json.dumps(losses | setting.changes() | figures(setting)), flush=True)


def figures(setting: Setting) -> dict[str, object]:
    """The time runs from the first commit, and that step counts as a mean one.

    The curve has the seconds and the mean training loss of each five steps, whose text is nearly all new.
    """
    commits = [Commit(*json.loads(line)) for line in (OUT / "commits.jsonl").read_text().splitlines()]
    ends_at = {commit.steps: commit.at for commit in reversed(commits)}
    step_s = (ends_at[setting.steps] - ends_at[min(ends_at)]) / (setting.steps - min(ends_at))
    began = ends_at[setting.steps] - step_s * setting.steps
    curve = []
    for last in range(CURVE_STEPS, setting.steps + 1, CURVE_STEPS):
        losses = [loss for commit in commits if last - CURVE_STEPS < commit.steps <= last for loss in commit.losses]
        curve.append([round(ends_at[last] - began), round(float(np.mean(losses)), 2)])
    return {
        "seconds": round(step_s * setting.steps),
        "median_step_s": round(float(np.median(np.diff(sorted(ends_at.values())))), 2),
        "aborted": max(commit.round - commit.steps for commit in commits),
        "deaths": len([*OUT.glob("died-*")]),
        "working": round(sum(commit.microbatches > 0 for commit in commits) / setting.steps, 1),
        "counted": round(sum(len(commit.losses) for commit in commits) * ROWS / setting.batch / setting.steps, 3),
        "curve": curve,
    }


if __name__ == "__main__":
    torch.set_num_threads(1)
    (volunteer if RANK else organise)(Path(sys.argv[1]), Setting.parse(sys.argv[2]))
