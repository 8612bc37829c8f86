"""Plays a run's life: volunteers with only an invite train SmolLM2-135M in two stages, until it is published.

Meanwhile its code and its batch change, one volunteer reaches a cap, and one is banned.
"""

import argparse
import tempfile
from pathlib import Path

from .run import Run
from .story import Life, Size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="play in this new folder, and leave it there")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="life-") as scratch:
        (folder := (flags.keep or Path(scratch, "run")).absolute()).mkdir()
        (requirements := folder / "requirements").mkdir()
        (requirements / "requirements.txt").write_text("swarmweave[transformers]\n")
        size = Size(
            model="HuggingFaceTB/SmolLM2-135M",
            length=64,
            learning_rate=1e-4,
            link_mbit=2000,
            cap_gb=6,
            deadline="60s",
            export_every="30s",
            requirements=requirements,
        )
        with Run(folder) as run:
            Life(run, size).play()


if __name__ == "__main__":
    main()
