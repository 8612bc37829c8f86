"""Writes real gradients for trials of the coders: python gradients.py FOLDER.

Each file is some of SmolLM2-135M's tensors, end to end as float32, beside a list of where each row and tensor ends.
"""

import sys
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

MODEL, LENGTH = "HuggingFaceTB/SmolLM2-135M", 512
PARTS = {
    "first": ("layers.0.", "layers.1."),
    "middle": ("layers.11.", "layers.15."),
    "last": ("layers.29.",),
    "embedding": ("embed",),
}


def main(folder: Path) -> None:
    model = AutoModelForCausalLM.from_pretrained(MODEL, dtype=torch.float32)
    tokens = torch.tensor(AutoTokenizer.from_pretrained(MODEL)(" ".join(topics.values())[:200_000]).input_ids)
    for count, ids in enumerate(tokens.split(LENGTH)[:32:4], 1):
        model(ids[None], labels=ids[None]).loss.backward()
        if count in (1, 8):
            for part, marks in PARTS.items():
                chosen = [p.grad for name, p in model.named_parameters() if any(mark in name for mark in marks)]
                write(folder / f"{part}-{count}", chosen)


def write(path: Path, gradients: list[torch.Tensor]) -> None:
    matrices = [np.atleast_2d(gradient.numpy())[:12_000] for gradient in gradients]
    np.concatenate([matrix.ravel() for matrix in matrices]).tofile(path.with_suffix(".f32"))
    np.cumsum([len(row) for matrix in matrices for row in matrix]).astype("<u4").tofile(path.with_suffix(".rows"))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
