# Files that are no prose, and models that cannot be counted

Two commands gave a wrong answer for the same reason: what they did not know, they took for the usual thing.

## `shard`

It packed as prose whatever was not JSON lines: `jq`'s output without `-c`, CSV, web archives, and the three lines that a clone without Git LFS has in the place of each Parquet file. It exited with 0.

| Option | Why not |
| --- | --- |
| Refuse a list of known data formats | That was the last fix, for JSON lines under other names. The next format passes again. |
| Take only `.txt` and `.md` | Pipes and `split`'s parts have no suffix, and the manual shows that they work. |
| A trained detector of file types | It needs a model and a runtime, and still guesses. |
| **Both the name and the start must allow prose** | Chosen. An unknown suffix is refused. A file with a prose suffix, or none, is refused if it begins like a table, JSON, XML or a pointer. `--format text` overrules all but the pointer. |

A pipe of some unknown data format still passes for prose, as it has no name. Prose with one comma in each line is told from a table by the space after it.

Since the readers had to be told apart anyway, it now reads Parquet, CSV, TSV, zstd, xz and bzip2. A bad record is counted and skipped, but a file with half of them bad is refused, as its column is then the wrong one.

**Special tokens.** `</s>` in HTML ended a Llama's document. `split_special_tokens` mends that for BPE. A unigram model has `</s>` among its words and finds it all the same, so those tokens are spelled out afterwards.
Corpora such as TinyStories mean their separators, so `shard` says how often the text spelled one, and names the flag.

## `plan --model`

It applied a Llama's formula to any `config.json`: 3.3B for ERNIE's 21.8B, whose key for experts it did not know, and 8.9B for Apertus's 7.0B.

We built each of transformers 5.23's causal families on the meta device, 173 of which build with their defaults, and varied their sizes. With the right number of feed-forward matrices, the formula is within 1% for the usual dense decoders, and 10 to 127% off for about 40 others.
Keys do not tell which: Apertus has a Llama's. So `plan` has a table of the families that it can count, with the defaults that a config may leave out, and refuses the rest. `test_plan.py` holds each to transformers' count within 2%.
