"""Trains job.py's Llama in four stages behind the lab's links, and records its held-out loss against time.

    swarmweave lab exec scenarios/pipeline-race.yaml --out out/race -- \
        python scripts/benchmarks/pipeline-race/host.py --init '{"target": "30s"}' --stage '{"codec": "int8"}'

The first host is the organiser. It writes curve.jsonl under --out. Only documented names are used, so an earlier
release can run this too.
"""

import argparse
import contextlib
import functools
import json
import logging
import os
import time
from collections import OrderedDict
from collections.abc import Callable
from pathlib import Path

import job
import safetensors.torch
import torch
import variants

import swarmweave
from swarmweave import daemon
from swarmweave.torch import Part, Stage, activation_bytes, causal_lm

NAME, OUT = os.environ["LAB_NAME"], Path(os.environ["LAB_OUT"])
VOLUNTEERS = int(os.environ["WORLD_SIZE"]) - 1


def publish(name: str, write: Callable[[Path], object]) -> None:
    """Makes a file appear whole."""
    write(hidden := OUT / f"partial-{name}-{NAME}")
    hidden.rename(OUT / name)


def wait_for(pattern: str, files: int = 1) -> list[Path]:
    while len(found := list(OUT.glob(pattern))) < files:
        time.sleep(0.2)
    return found


def build(flags: argparse.Namespace, stage: int) -> Part:
    module = causal_lm.cut(job.model(flags.seed), stage, job.STAGES)
    if flags.narrow:
        narrow = variants.Narrow(module, job.WIDTH, flags.narrow, is_first=stage == 0, is_last=stage == job.STAGES - 1)
        module = torch.nn.Sequential(OrderedDict({f"stage{stage}": narrow}))  # names must differ between stages
    if not flags.local_every:
        return Part(module, *job.optimizer(module, flags.rate))
    tokens = flags.sequences * (job.CONTEXT - 1)
    local = variants.LocalSteps(module, flags.local_every, flags.rate, job.WARM_UP_STEPS, tokens)
    outer = torch.optim.SGD(local.parameters(), lr=0.7, momentum=flags.outer_momentum, nesterov=True)
    return Part(local, outer)


def volunteer(flags: argparse.Namespace) -> None:
    (OUT / f"up-{NAME}").touch()
    with swarmweave.Peer.start(wait_for("invite")[0].read_text(), OUT / NAME, name=NAME, ask_router=False) as peer:
        batch = functools.partial(job.batch, flags.seed, flags.sequences)
        options = {"max_grad_norm": None if flags.local_every else 1.0, "most_graphs": flags.microbatches} | flags.stage
        stage = Stage(peer, functools.partial(build, flags), batch, causal_lm.loss, **options)
        while stage.steps < flags.steps:
            if isinstance(stage.part.module, variants.LocalSteps):
                stage.part.module.set_out()
            with torch.autocast("cpu", enabled=flags.autocast):
                work = stage.step()
            with (OUT / f"{NAME}.steps").open("a") as record:
                print(time.time(), work.step, work.stage, len(work.microbatches), bool(work.receipt), file=record)
            if work.receipt and stage.steps % flags.judge_every == 0:
                offer(stage, work.stage)


def offer(stage: Stage, index: int) -> None:
    """The first replica to reach a step saves its weights, for the organiser to judge."""
    with contextlib.suppress(FileExistsError):
        (OUT / f".taken-{stage.steps}-{index}").touch(exist_ok=False)
        with getattr(stage, "run_weights", contextlib.nullcontext)():
            publish(f"step-{stage.steps}-{index}", functools.partial(torch.save, stage.part.parameters()))


def organise(flags: argparse.Namespace) -> None:
    run, parts = OUT / "coordinator", [build(flags, stage) for stage in range(job.STAGES)]
    whole = torch.nn.Sequential(*(part.module for part in parts))
    tensors = {name: weight.detach() for part in parts for name, weight in part.parameters().items()}
    first = whole[0](job.batch(0, flags.sequences, 0, 0)[0])
    pipeline = {"stages": job.STAGES, "microbatches": flags.microbatches, "deadline": "120s"}
    pipeline["activation_bytes"] = activation_bytes(first, flags.stage.get("codec"))
    safetensors.torch.save_file(tensors, weights := OUT / "first.safetensors")
    address = f"{os.environ['LAB_ADDRESS']}:7300"
    daemon.run("init", "--trial", dir=run, address=address, weights=weights, **pipeline | flags.init)
    coordinator = daemon.Daemon("coordinator", OUT / "coordinator.log", {}, dir=run)
    wait_for("up-*", VOLUNTEERS)
    publish("invite", lambda path: path.write_text(daemon.run("invite", dir=run)))
    began = time.time()
    for step in range(flags.judge_every, flags.steps + 1, flags.judge_every):
        files = wait_for(f"step-{step}-*", job.STAGES)
        at_s = max(file.stat().st_mtime for file in files) - began
        for file in files:
            for name, weight in torch.load(file).items():
                tensors[name].copy_(weight.detach())
            file.unlink()
        with (OUT / "curve.jsonl").open("a") as curve:
            print(json.dumps({"step": step, "s": round(at_s), "loss": round(job.held_out_loss(whole), 4)}), file=curve)
    wait_for("down-*", VOLUNTEERS)
    coordinator.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--init", type=json.loads, default={}, help="flags of `swarmweave init`, as JSON")
    parser.add_argument("--stage", type=json.loads, default={}, help="options of Stage, as JSON")
    parser.add_argument("--narrow", type=int, default=0, help="the width of a learned boundary (default: none)")
    parser.add_argument("--local-every", type=int, default=0, help="a peer's microbatches in a local step")
    parser.add_argument("--outer-momentum", type=float, default=0.6, help="with local steps")
    parser.add_argument("--microbatches", type=int, default=64)
    parser.add_argument("--sequences", type=int, default=2, help="in a microbatch")
    parser.add_argument("--autocast", action="store_true", help="compute in bfloat16")
    parser.add_argument("--judge-every", type=int, default=10, help="steps")
    parser.add_argument("--steps", type=int, default=120)
    parser.add_argument("--rate", type=float, default=1e-3)
    parser.add_argument("--seed", type=int, default=1)
    logging.basicConfig(format=f"%(asctime)s {NAME}: %(message)s")
    torch.set_num_threads(1)
    (organise if os.environ["RANK"] == "0" else volunteer)(parser.parse_args())
    (OUT / f"down-{NAME}").touch()


main()
