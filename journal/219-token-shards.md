# Token shards that are fetched by the sample

## The problem

Nothing delivered a run's data. A dataset of 100B tokens is 200 GB, and one of 640 volunteers reads at most a fortieth of it, at places that the dealer chooses as the run goes.
The order is one shuffle over all samples, so those places lie in every shard. And what is fetched must be checked: a damaged sample is a wrong gradient that no sketch or guard would see.

## The options

The costs are sums, for samples of 2,048 tokens (4 KB) and shards of 8,192. Only the last was built.

| Way | Fetched for one sample | What it proves |
| --- | --- | --- |
| Whole shards, each with a digest | 34 MB, until the volunteer has the whole dataset | everything |
| Whole shards, shuffled only within a few at a time | Every peer of the first and the last stage still needs each shard. | everything |
| A table of all samples' digests | 1.6 GB once, and then 4 KB | everything |
| A table in each shard | 260 KB more for each of a volunteer's first 6,000 shards | everything |
| A checksum after each sample | 4 KB | no rot; but not that the data is the organiser's |
| **A Merkle path after each sample** | **4,512 bytes, in one request** | everything |

The paths make a shard 10% larger at that length, and 81% larger at 256 tokens. In return a trainer has no cache, and the index of 100B tokens is 0.9 MB.
Its digest is in the recipe, and may be in the signed settings.

## Measured

One run each, on a machine whose load was 100 to 150 on 32 cores.

- `shard` made 31M tokens of 100 MB of Python source in 86 s, with 3 threads, 139 s of processor time and 1.3 GB.
- A checked sample took a median of 0.05 ms from a folder, and 2.1 ms from a Python server on loopback.
- Of 25 ways in which people save a settings file, 19 gave the same settings, five a refusal that names the line or the setting, and one, which lacked a line, its default.

## A wrong turn

A microbatch's samples were first found at `step * microbatches + microbatch`. Once the organiser can halve the microbatches, that goes back over half of all that was trained on.
A fixed stride or a hash needs no count, but draws with replacement: one epoch's worth then has only 63% of the samples.
So each plan now says how many microbatches all steps before its first had, and a task carries its *serial* number. An aborted step's samples are skipped.

## Fetching ahead

A stage first waited one round trip to the server for each microbatch. Now the thread that receives a task begins the fetch.
With a server that took 50 ms, forward passes of 50 ms, and two stages, a step of 40 microbatches took 5.1 to 5.4 s in place of 5.8 to 6.8 s.
Those are four steps each, by turns, at a load of over 100. It was not measured on a GPU.
