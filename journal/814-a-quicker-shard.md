# A quicker `shard`

**Problem.** [It made 51 to 59%](627-a-corpus-that-takes-days.md) of what its tokenizer makes alone, and from Parquet its memory grew with the file.

**Wrong guess:** that the workers' Python was the cost. In processor time they were not to be told from the tokenizer alone, and the process that reads and packs takes 5%. It was the start: torch was imported, by our own commands and by transformers, which does so whenever it finds it.

- `shard` and `merge` have a module of their own, and the command hides torch. Loading a tokenizer takes 2.1 s of processor time in place of 6.5, and 104 MB in place of 770. All 189 causal families of transformers 5.23 get the same classes of configuration and tokenizer without it.
- pyarrow no longer keeps what it has read ahead.

`scripts/benchmarks/shard_speed.py --form parquet`, on 12 reserved cores of a machine whose others had a load of about 100. One run each, with both changes together:

| | Of the tokenizer alone, with the start | Largest process |
| --- | --- | --- |
| Before, 500 MB | 65% | 1,096 MB |
| After, 500 MB | **79%** | 247 MB |
| After, 50 MB | 36% | 234 MB |

The aim is 80% on 16 cores. The start, about 5 s there, is most of what is missing, so a larger corpus should pass. That was not measured.
