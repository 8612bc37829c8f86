# `shard` on sixteen cores

**Problem.** [It made 79% of its tokenizer's rate on 12 cores](814-a-quicker-shard.md), and I expected a larger corpus to pass 80%. **It did not.**

`scripts/benchmarks/shard_speed.py --megabytes 1000`, on 16 cores of an otherwise idle EPYC. The start is included.

| | Alone, millions of tokens a second | `shard`'s share of that | Largest process, MB |
| --- | --- | --- | --- |
| Before, from JSON lines | 9.8, 11.0, 10.9 | 64, 73, 73% | 197 |
| Before, from Parquet | 11.0, 11.5, 10.1 | 61, 69, 79% | 285 |
| A thread in each worker, from Parquet | 6.9 | 88% | 282 |
| **And the two settings below** | 7.4, 7.4, 7.3 | **89, 93, 91%** | 283 |

The last two rows are from another, slower host, where the start weighs less: 3 s are 8% of such a run, and 11% on the quicker one.

A profile showed that the tokenizer spends 46% of its time in `malloc` and `free`. Its own threads each get a fresh heap. Our forked workers used the main one, which the imports had left in pieces.

| Tried, on one core | Processor time |
| --- | --- |
| **Tokenize in a new thread** | 12, 27 and 27% less, in shuffled turns |
| **Collect garbage less often** | The imports take 1.0 s, and not 1.5. |
| **Switch Python's threads every 0.2 ms**, for those that feed the workers | Not measured by itself |
| A larger thread cache in glibc | 12 to 77% *more*, and up to eight times the memory |
| Larger fast bins, or none | Within the noise |
| A larger cache of words | Within the noise |
| One document at a time | More |

## Other corpora, and other servers

Of 21 files in other forms, each gave the same shards as plain JSON lines, or was refused with its reason. Three refusals were mended: zstd with a window of 2 GiB, and a JSON line with a stray byte or with zeros, which is now skipped and counted.
Arrow files, Parquet under another suffix or with a binary column, and one JSON array are still refused.
A reader outlasted each of 14 passing faults of its server: nine statuses from 403 to 530, a reset, a short body, a challenge page, a flipped byte and an ignored range.
