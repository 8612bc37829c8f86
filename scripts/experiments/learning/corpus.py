"""Turns a folder of text files into tokens, with a byte-level BPE that is trained on them.

    python scripts/experiments/learning/corpus.py FOLDER VOCABULARY tokens.npz [PATTERN]

One file in 40 is held out for tuning, and another for the final figures.
"""

import sys
from pathlib import Path

import numpy as np
import tokenizers


def main(folder: str, vocabulary: str, out: str, pattern: str = "*.txt") -> None:
    texts = [path.read_text(errors="replace") for path in sorted(Path(folder).rglob(pattern))]
    parts = {"tuning": texts[::40], "final": texts[20::40], "training": [t for n, t in enumerate(texts) if n % 20]}
    tokenizer = tokenizers.ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(parts["training"], int(vocabulary), show_progress=False)
    tokens = {
        name: np.concatenate([e.ids for e in tokenizer.encode_batch(own) if e.ids]) for name, own in parts.items()
    }
    np.savez_compressed(out, allow_pickle=False, **{name: ids.astype(np.uint16) for name, ids in tokens.items()})
    print({name: len(ids) for name, ids in tokens.items()})


if __name__ == "__main__":
    main(*sys.argv[1:])
