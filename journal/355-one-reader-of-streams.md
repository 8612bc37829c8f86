# One reader of Lightning's streams

## The problem

[341](341-a-streams-place.md) skipped a stream's old batches once, in a stand-in for one loader. Lightning went on counting batches and epochs from its own checkpoint, and made new iterators as it saw fit.
Five bugs came of those two accounts. Writing their tests found two more: a resume between epochs spent a whole epoch of `max_epochs` on skipping, and a loader's saved state was one batch ahead, as Lightning prefetches.

## The rule

The bookmark is asked about every batch, after the loaders are combined. Lightning's counts are set from the place, as `global_step` is from the run.

| Option | |
| --- | --- |
| Give the stand-in a length | It ends one bug of five. Not built. |
| Skip in `on_train_batch_start` | No hook can drop one batch: -1 ends the epoch. Not built. |
| Ignore a loader's `state_dict`, and read from the start | A loader that keeps its shuffle or reads on across epochs would repeat. Not built. |
| **Stand between the epoch's loop and its fetcher** | Built. A checkpoint names the place of the loaders' states, which are taken before the prefetch. |

All 15 cases of the new tests failed before, and pass now. They compare each batch's epoch, index and sample with those of an unbroken run.

## What it costs

It uses Lightning's private loop, and was tried with 2.6.6 only. An unsized loader with a `state_dict` is asked for that before every batch.
A loader's state that is ahead of the run, as after a rewind, leaves a gap. [570](570-a-stream-resumes-provably.md) ends that, and loads no states.
