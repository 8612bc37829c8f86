# A corpus that takes days

**Problem.** `shard` made about two million tokens a second on 16 cores, showed nothing, and lost all its work if it was stopped. A trainer then made one request for each sample: 490 million for a trillion tokens.

## All cores

One process reads, packs and writes. Forked workers tokenize batches of 262,144 characters, and their results are taken in order, so the bytes are those of one core, and of the build before.
The tokenizer's own threads were not enough, as every token then passed through Python's one lock.

`scripts/benchmarks/shard_speed.py`, on 16 cores of a quiet EPYC, with SmolLM2's tokenizer and Python's library as the text. "Alone" is its quickest call, `encode_batch_fast`, on text in memory.

| Millions of tokens a second | 100 MB | 1 GB |
| --- | --- | --- |
| The tokenizer alone | 7 to 12 | |
| `825b2425`, with about 11 s to start | 0.8 to 1.1 | |
| `244e0308`, from JSON lines | 1.1 to 1.8 | 4.5 and 5.5 |
| The same, from Parquet | | 4.8 |

On 1 GB that is **51 to 59%** of the tokenizer alone, or about 67% without the start. The aim is 80%. A later change to the tokenizer's quickest call saves about 5%, and is not in the table.
Ten times the text left the memory at 1.21 GB from JSON lines, and took it from 1.31 to 1.54 GB from Parquet.

## Going on

After a shard, the folder notes the packer's whole state, the place in the files, and their sizes and dates. That takes 2% of the time at most. The file in which it stopped is read again, but not tokenized.
It also keeps the last place in an earlier file. So a file that proves to be cut short, and is fetched again, costs only its own work.

`merge` links the parts' shards under new names. It checks their sizes, and `check` their contents.

## Stretches

A sample's place was drawn by itself, so no two of a request could be neighbours.

| Option | |
| --- | --- |
| Several ranges in one request | Buckets and CDNs do not answer those. |
| Shuffle within each shard as it is written, and then read in long runs | The same text would give other shards than before. |
| Fetch the neighbours too, and keep them | In a large corpus they are never needed in time. |
| **Shuffle stretches of up to 16 samples** | One worker has a run of microbatches, so it uses all of a stretch. |

Neighbouring samples are often of one document. So `init` leaves a step 32 stretches at least, and sets none for a folder. What they cost in learning was not measured. A stored run has no `stretch`, and keeps its order.
