"""What each command does. Importing this takes seconds, as it brings torch and transformers."""

import argparse
import dataclasses
import sys
import tempfile
from pathlib import Path

from transformers import AutoTokenizer
from transformers.utils.logging import disable_progress_bar

from ..peer import Peer
from . import loops, merging, organiser, text, trial
from .documents import Reader
from .job import Job
from .model import fetch
from .shards import Index
from .tokens import Encoder

if not sys.stderr.isatty():
    disable_progress_bar()


def shard(flags: argparse.Namespace) -> None:
    reader = Reader(flags.format, flags.column)
    encoder = Encoder(fetch(AutoTokenizer, flags.model, revision=flags.revision), flags.special_tokens)
    index, lookalikes = text.shard(flags.files, reader, encoder, flags.to, flags.length, flags.held_out)
    print(f"Read {reader.tally.documents:,} documents.")
    if reader.tally.skipped:
        print(f"Skipped {reader.tally.skipped:,} bad records. The first: {reader.tally.first_skipped}.")
    if lookalikes and not flags.special_tokens:
        print(
            f"The text spells a special token {lookalikes.total():,} times, most often "
            f"{lookalikes.most_common(1)[0][0]!r}. It stays text, unless you give --special-tokens."
        )
    _describe(index)


def merge(flags: argparse.Namespace) -> None:
    _describe(merging.merge(flags.parts, flags.to))


def _describe(index: Index) -> None:
    training, held_out = (sum(shard.samples for shard in part) for part in (index.training, index.held_out))
    print(f"Wrote {training:,} samples of {index.length} tokens, and {held_out:,} held out. The settings can pin them:")
    print(f'data_sha256 = "{index.digest()}"')


def check(flags: argparse.Namespace) -> None:
    job = Job(flags.settings)
    job.tokenizer()
    job.check_data()
    with tempfile.TemporaryDirectory(prefix="swarmweave-weights-") as folder:
        trial.write_first(job, Path(folder), with_weights=False)
    counts = job.mixture.counts(job.settings.steps * job.settings.microbatches * job.settings.rows)
    epochs = " and ".join(f"{n / len(source.training):.2f}" for n, source in zip(counts, job.sources, strict=True))
    print(f"All is sound. {job.settings.steps:,} steps of {job.step_tokens:,} tokens make {epochs} epochs.")


def init(flags: argparse.Namespace) -> None:
    job = Job(dataclasses.replace(flags.settings, saved_config=""))  # a branch may have moved since an earlier run
    sys.exit(organiser.create(job, flags.file, flags.flags))


def run(flags: argparse.Namespace) -> None:
    job = Job(flags.settings)
    with Peer.start() as peer:
        loops.train(job, peer)


def evaluate(flags: argparse.Namespace) -> None:
    print(f"The held-out loss is {organiser.evaluate(Job(flags.settings), flags.export):.4f}")
