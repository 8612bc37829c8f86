"""Trains a Hugging Face causal model with Swarmweave, from a settings file."""

import argparse
import gc
import importlib
import logging
import os
import sys
from collections.abc import Sequence
from pathlib import Path
from types import ModuleType
from typing import cast

from ..errors import Error
from . import settings
from .forms import Form


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="swarmweave-train", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def add(name: str, purpose: str) -> argparse.ArgumentParser:
        return commands.add_parser(name, help=purpose, description=purpose)

    def add_with_settings(name: str, purpose: str) -> argparse.ArgumentParser:
        (command := add(name, purpose)).add_argument("file", metavar="settings", type=Path, help="a TOML file")
        return command

    shard = add("shard", "Make token shards from text.")
    shard.add_argument("files", nargs="+", type=Path, help="each is a document, or has them as JSON lines or a table")
    shard.add_argument("--format", type=Form, choices=list(Form), help="of all files (default: by name and start)")
    shard.add_argument("--column", default="text", help="the key or column that has the text (default: text)")
    quoting = "whether a table's quotation marks enclose cells (default: in CSV, and in TSV that shows it)"
    shard.add_argument("--quoting", action=argparse.BooleanOptionalAction, help=quoting)
    shard.add_argument("--special-tokens", action="store_true", help="read text such as </s> as that special token")
    shard.add_argument("--model", required=True, help="whose tokenizer to use: a folder, or a name on Hugging Face")
    shard.add_argument("--revision", default="main", help="the model's branch or commit there")
    shard.add_argument("--to", required=True, type=Path, help="a new folder, or that of an unfinished try")
    shard.add_argument("--length", type=int, default=1024, help="the tokens in a sample (default: 1024)")
    shard.add_argument("--held-out", type=int, default=256, help="samples for evaluation, up to a tenth (default: 256)")
    merge = add("merge", "Join folders of shards, such as several machines have made.")
    merge.add_argument("parts", nargs="+", type=Path, help="the folders, in order")
    merge.add_argument("--to", required=True, type=Path, help="a new folder")
    add_with_settings("check", "Check the settings, and read every shard.")
    init = add_with_settings("init", "Create the run, with the model's weights, and print an invite.")
    init.add_argument("flags", nargs=argparse.REMAINDER, help="for `swarmweave init`, such as --dir and --address")
    run = add_with_settings("run", "Train. This is the command for volunteers and for the archive.")
    run.add_argument("--verbose", action="store_true", help="also log which microbatches this trainer has computed")
    evaluate = add_with_settings("evaluate", "Compute an export's held-out loss, and put it in its evaluation.json.")
    default, purpose = os.environ.get("SWARMWEAVE_EXPORT"), "default: $SWARMWEAVE_EXPORT, or else the first model"
    evaluate.add_argument("export", nargs="?", type=Path, default=default, help=purpose)
    return parser


def _tune_for_shard() -> None:
    # transformers imports torch if it finds it, which takes seconds and 700 MB, and else says that it is missing.
    sys.modules.setdefault("torch", cast(ModuleType, None))
    os.environ.setdefault("TRANSFORMERS_NO_ADVISORY_WARNINGS", "1")
    gc.set_threshold(100_000)  # or a third of the imports' time goes on looking for garbage
    sys.setswitchinterval(0.0002)  # the threads that feed the workers need Python's lock several times for each batch


def main(arguments: Sequence[str] | None = None) -> None:
    flags = (parser := _parser()).parse_args(arguments)
    if flags.command == "shard" and (flags.length < 2 or flags.held_out < 0):
        parser.error("--length must be 2 or more, and --held-out 0 or more")
    logging.basicConfig(format="%(message)s")
    logging.getLogger("swarmweave.train").setLevel(logging.DEBUG if vars(flags).get("verbose") else logging.INFO)
    try:
        if "file" in flags:  # before the slow imports, so that a typo is told at once
            flags.settings = settings.read(flags.file)
        module = ".corpus_commands" if flags.command in ("shard", "merge") else ".commands"
        if arguments is None and flags.command == "shard":  # the process is all its own
            _tune_for_shard()
        getattr(importlib.import_module(module, __package__), flags.command)(flags)
    except SystemExit:  # as `Stopped` is, though it is an `Error` too
        raise
    except KeyboardInterrupt:
        sys.exit(130)
    except ModuleNotFoundError as error:
        sys.exit(f'swarmweave-train: {error}: pip install "swarmweave[transformers]"')
    except (Error, OSError) as error:
        sys.exit(f"swarmweave-train: {error}")


if __name__ == "__main__":
    main()
