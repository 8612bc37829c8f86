"""What `shard` and `merge` do. They need no torch, whose import would take longer than many a corpus."""

import argparse

from . import merging, text
from .documents import Reader
from .hub import fetch
from .shards import Index
from .tokens import Encoder


def shard(flags: argparse.Namespace) -> None:
    from transformers import AutoTokenizer  # which `merge` need not wait for

    reader = Reader(flags.format, flags.column, flags.quoting)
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
