"""What the commands with a model do. Importing this takes seconds, as it brings torch and transformers."""

import argparse
import dataclasses
import sys
import tempfile
from pathlib import Path

from transformers.utils.logging import disable_progress_bar

from ..peer import Peer
from . import loops, organiser, trial
from .job import Job

if not sys.stderr.isatty():
    disable_progress_bar()


def check(flags: argparse.Namespace) -> None:
    job = Job(flags.settings)
    job.tokenizer()
    job.check_data()
    with tempfile.TemporaryDirectory(prefix="swarmweave-weights-") as folder:
        trial.write_first(job, Path(folder), with_weights=False)
    counts = job.mixture.counts(job.settings.microbatches_in(job.settings.steps) * job.settings.rows)
    epochs = " and ".join(f"{n / len(source.training):.2f}" for n, source in zip(counts, job.sources, strict=True))
    size = f"{'up to ' * bool(job.settings.phases)}{job.step_tokens:,}"
    print(f"All is sound. {job.settings.steps:,} steps of {size} tokens make {epochs} epochs.")


def init(flags: argparse.Namespace) -> None:
    job = Job(dataclasses.replace(flags.settings, saved_config=""))  # a branch may have moved since an earlier run
    sys.exit(organiser.create(job, flags.file, flags.flags))


def run(flags: argparse.Namespace) -> None:
    job = Job(flags.settings)
    with Peer.start() as peer:
        loops.train(job, peer)


def evaluate(flags: argparse.Namespace) -> None:
    print(f"The held-out loss is {organiser.evaluate(Job(flags.settings), flags.export):.4f}")
