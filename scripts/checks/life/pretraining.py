"""Pretrains a tiny Llama by a settings file alone, and holds the run and its history against one plain process.

It has two stages, two Parquet sources, Muon and a growing batch. In mid-run all its machines crash, and an edition
changes the mixture and orders the decay.

    PYTHONPATH=scripts/checks python -m life.pretraining NEW_FOLDER
"""

import argparse
import csv
import itertools
import json
import shlex
import sys
from pathlib import Path
from pydoc_data.topics import topics

import pyarrow
import pyarrow.parquet
import torch

from swarmweave.local_swarm import reserve_address
from swarmweave.train import organiser, settings
from swarmweave.train.__main__ import main as train
from swarmweave.train.job import Job

from . import tiny
from .run import Run

LENGTH, ROWS, RATE = 64, 2, 0.003
MICROBATCH = ROWS * (LENGTH - 1)
GROWTH, MICROBATCHES = [[8 * MICROBATCH, 2], [200 * MICROBATCH, 4]], 8
WARMUP, DECAY = 16, 80  # in microbatches
MOST_DIFFERENCE = 0.005
VOLUNTEERS = ("ada", "ben")


def write_code(folder: Path, name: str, **own: object) -> Path:
    given = {"model": f"{folder}/inputs/model", "pretrained": False, "stages": 2, "rows": ROWS}
    given |= {"data": [f"{folder}/inputs/{source}" for source in "ab"], "microbatches": MICROBATCHES, "growth": GROWTH}
    given |= {"optimizer": "muon", "learning_rate": RATE, "schedule": "wsd", "warmup_tokens": WARMUP * MICROBATCH}
    (code := folder / name).mkdir()
    (code / "requirements.txt").touch()
    (code / "train.toml").write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in (given | own).items()))
    return code / "train.toml"


def make_inputs(inputs: Path) -> None:
    tiny.save_model(inputs / "model")
    documents = sorted(set(topics.values()))
    for source, texts in zip("ab", [documents[::2], [text.upper() for text in documents[1::2]]], strict=True):
        pyarrow.parquet.write_table(pyarrow.table({"text": texts}), file := inputs / f"{source}.parquet")
        train(["shard", str(file), f"--model={inputs}/model", f"--to={inputs / source}", f"--length={LENGTH}"])


def history(run: Run) -> list[dict[str, str]]:
    return list(csv.DictReader(run.order("history").splitlines()))


def play(run: Run) -> Path:
    """Gives the last edition's settings, once its last step has been evaluated."""
    folder = run.folder
    make_inputs(folder / "inputs")
    first = write_code(folder, "first", mixture=[[0, 3, 1]], tokens=1e9, decay_tokens=0)
    flags = [f"--dir={folder / 'coordinator'}", f"--address={reserve_address(run)}"]
    assert organiser.create(Job(settings.read(first)), first, flags) == 0

    def publish(file: Path) -> None:
        run.order("publish", "--by=A lab", str(file.parent), "python", "-m", "swarmweave.train", "run", file.name)

    def start_coordinator() -> None:
        run.start("coordinator", "coordinator")
        run.until("the coordinator answers", lambda: run.ask("status"))

    def start_volunteers() -> None:
        for name in VOLUNTEERS:
            words = ["--accept-code", "--sandbox=any", "--no-ask-router", f"--allow={folder}/inputs", invite]
            run.start("volunteer", name, *words, name=name, port=0, own_python=sys.executable)

    start_coordinator()
    publish(first)
    invite, token = run.order("invite"), run.order("invite", "--archive")
    evaluate = shlex.join([sys.executable, "-m", "swarmweave.train", "evaluate", str(first)])
    start_volunteers()
    run.start(
        *("archive", "archive", "--published-code", f"--own-python={sys.executable}", f"--evaluate={evaluate}"),
        token=token,
        port=0,
        export_every="5s",
    )
    run.until("it has had 12 steps", lambda: len(history(run)) >= 12)
    run.order("pause")
    run.until("it is paused", lambda: run.ask("status")["health"]["verdict"] == "paused")
    for machine in ("coordinator", *VOLUNTEERS):
        run.daemons[machine].kill()
    start_coordinator()

    done = int(run.until("its history is back", lambda: history(run))[-1]["total_tokens"])
    lengths = {"tokens": done + (200 + DECAY) * MICROBATCH, "decay_tokens": DECAY * MICROBATCH}
    second = write_code(folder, "second", mixture=[[0, 3, 1], [done + 40 * MICROBATCH, 1, 2]], **lengths)
    publish(second)
    start_volunteers()
    run.order("resume")

    def is_evaluated() -> bool:
        last = history(run)[-1]
        return bool(last["held_out_loss"]) and int(last["total_tokens"] or 0) >= lengths["tokens"]

    run.until("its last step is evaluated", is_evaluated)
    return second


def plan(tokens: int) -> tuple[list[range], list[float]]:
    """Each step's microbatches and rate."""
    ends = [0]
    while (done := ends[-1] * MICROBATCH) < tokens:
        ends.append(ends[-1] + next((count for until, count in GROWTH if done < until), MICROBATCHES))
    falls_from = max(end for end in ends if end <= ends[-1] - DECAY)
    steps = list(itertools.starmap(range, itertools.pairwise(ends)))
    gone = [max(0, step.start - falls_from) / (ends[-1] - falls_from) for step in steps]
    return steps, [RATE * min(step.stop / WARMUP, 1 - 0.9 * part) for step, part in zip(steps, gone, strict=True)]


def judge(run: Run, job: Job) -> None:
    rows, (steps, rates), model = history(run), plan(job.settings.tokens), job.new_model()
    taken = [(r["place"]["first"], r["microbatches"]) for r in run.receipts() if r["stage"] == 0 and "place" in r]
    assert taken == [(step.start, len(step)) for step in steps], taken
    hidden = [weight for name, weight in model.named_parameters() if "_proj" in name]
    norms = [weight for name, weight in model.named_parameters() if "norm" in name]
    groups = [{"params": [model.lm_head.weight], "weight_decay": 0.1}, {"params": norms, "weight_decay": 0}]
    optimizers = torch.optim.Muon(hidden, adjust_lr_fn="match_rms_adamw"), torch.optim.AdamW(groups, betas=(0.9, 0.95))
    worst = 0.0
    for row, step, rate in zip(rows, steps, rates, strict=True):
        tokens = torch.cat([job.microbatch(number) for number in step])
        model.zero_grad()
        (loss := model(tokens, labels=tokens).loss).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
        for optimizer in optimizers:
            for group in optimizer.param_groups:
                group["lr"] = rate
            optimizer.step()
        assert all(figure for name, figure in row.items() if name != "held_out_loss"), row
        assert int(row["total_tokens"]) == step.stop * MICROBATCH, row
        assert abs(float(row["learning_rate"]) / rate - 1) < 1e-6, (row, rate)
        worst = max(worst, abs(float(row["loss"]) / loss.item() - 1))  # other samples would give another
    found, wanted = float(rows[-1]["held_out_loss"]), organiser.held_out_loss(job, model)
    run.tell(f"the losses of all {len(rows)} steps are within {worst:.3%} of one process's")
    run.tell(f"the held-out loss is {found:.4f}, and one process's {wanted:.4f}")
    assert max(worst, abs(found / wanted - 1)) < MOST_DIFFERENCE


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    (folder := parser.parse_args().folder.absolute()).mkdir()
    torch.set_num_threads(1)
    with Run(folder) as run:
        judge(run, Job(settings.read(play(run))))


if __name__ == "__main__":
    main()
