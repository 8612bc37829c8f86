"""Times `swarmweave-train shard` beside its tokenizer alone, on the cores that it is given, and measures its memory."""

import argparse
import contextlib
import itertools
import json
import re
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

import pyarrow
from pyarrow import parquet
from transformers import AutoTokenizer

DOCUMENT_CHARACTERS, AT_ONCE = 4000, 8192


def corpus(megabytes: int) -> list[str]:
    """Python's own library, as often as it takes."""
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    text = "".join(path.read_text(errors="ignore") for path in files)
    documents = [text[at : at + DOCUMENT_CHARACTERS] for at in range(0, len(text), DOCUMENT_CHARACTERS)]
    return list(itertools.islice(itertools.cycle(documents), megabytes * 10**6 // DOCUMENT_CHARACTERS))


def run(command: list[str]) -> float:
    """Gives the peak of its largest process in MB. The kernel's own figure for a child is at least its parent's."""
    peak_kb = 0
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as child:
        while child.poll() is None:
            time.sleep(0.1)
            with contextlib.suppress(OSError):  # it has just ended
                for pid in [child.pid, *Path(f"/proc/{child.pid}/task/{child.pid}/children").read_text().split()]:
                    peaks = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
                    peak_kb = max([peak_kb, *map(int, peaks)])
    if child.returncode:
        raise subprocess.CalledProcessError(child.returncode, command)
    return peak_kb / 1e3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M")
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--form", choices=["jsonl", "parquet"], default="jsonl")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        documents, path = corpus(flags.megabytes), Path(folder, f"text.{flags.form}")
        batches = [documents[at : at + AT_ONCE] for at in range(0, len(documents), AT_ONCE)]
        if flags.form == "parquet":
            with parquet.ParquetWriter(path, pyarrow.schema({"text": "string"}), use_dictionary=False) as writer:
                for batch in batches:
                    writer.write_table(pyarrow.table({"text": batch}))
        else:
            with path.open("w") as file:
                file.writelines(json.dumps({"text": text}) + "\n" for text in documents)
        command = ["-m", "swarmweave.train", "shard", str(path), f"--model={flags.model}", f"--to={folder}/tokens"]
        began = time.monotonic()
        largest_mb, shard_s = run([sys.executable, *command]), time.monotonic() - began
    tokenizer, began = AutoTokenizer.from_pretrained(flags.model).backend_tokenizer, time.monotonic()
    tokens = sum(len(encoding) for batch in batches for encoding in tokenizer.encode_batch_fast(batch))
    alone_s = time.monotonic() - began
    print(
        f"{flags.form}, {tokens:,} tokens: alone {tokens / alone_s:,.0f} a second, and shard {tokens / shard_s:,.0f} "
        f"with its start, which is {100 * alone_s / shard_s:.0f}%. Its largest process had {largest_mb:.0f} MB."
    )


if __name__ == "__main__":
    main()
