"""Tries fresh draws, and prints a line for each."""

import argparse
import collections
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch

from .draws import Draw, draw
from .swarm import play


def attempt(drawn: Draw, keep: Path | None) -> str:
    began, why = time.monotonic(), ""
    try:
        outcome = play(drawn, keep and keep / str(drawn.seed))
    except Exception as error:
        outcome, why = "FAILED", f"\n    {type(error).__name__}: {error}"
    print(f"{outcome} in {time.monotonic() - began:.0f} s: {drawn}{why}\n", end="", flush=True)
    return outcome


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m differential", description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, help="to try again (default: fresh ones)")
    parser.add_argument("--draws", type=int, default=100, help="how many fresh ones")
    parser.add_argument("--jobs", type=int, default=4, help="swarms at a time")
    parser.add_argument("--keep", type=Path, help="a folder for the logs and records of those that fail")
    parser.add_argument("--coded", action="store_true", help="with --noise or --target, and with batch norms")
    flags, first = parser.parse_args(), secrets.randbelow(10**9)
    torch.set_num_threads(1)
    with ThreadPoolExecutor(flags.jobs) as pool:
        seeds = flags.seeds or range(first, first + flags.draws)
        outcomes = collections.Counter(pool.map(lambda seed: attempt(draw(seed, coded=flags.coded), flags.keep), seeds))
    print(", ".join(f"{count} {outcome}" for outcome, count in outcomes.items()))
    raise SystemExit("FAILED" in outcomes)


if __name__ == "__main__":
    main()
