# Where a stream's place is kept

## The problem

A trainer's weights come from the run, but its place in an iterable dataset came from the framework's checkpoint. Four bugs followed:
a restart, an edition, a kill between two checkpoints and a second GPU each repeated samples, 9 to 20 of them in runs of 20 to 36 steps.

## The options

They were judged by argument, and only the last was built.

| Option | |
| --- | --- |
| Skip the run's steps times the batch | A peer misses steps, and under a global batch its share varies. |
| A counter in the ledger | A write for every peer and step, and a stream's shards mean nothing on another machine. |
| One number in the peer's folder | Written before a step, it skips what a kill or a rewind has undone. Written after, it repeats. |
| **A mark for each step, in the peer's folder** | It is written before the hand-in, under the count of committed steps that this will make. A new trainer takes the last mark that the model has reached. |

The marks are in SQLite, which makes a write whole or absent. If the peer holds a hand-in for the open step, that step's mark counts once the step is over.

The checkpoint keeps a copy of the place, which is read only if the folder has none: after an upgrade, or on a new machine. Without it, both would have begun anew.

## What it leaves

A gap is taken over a repeat, as with dealt samples. Those of a step that committed without this peer are skipped. A running trainer reads on through a rewind, while a restarted one goes back.
Streams are told apart only by `dataset_name`. A fingerprint of the first batch would fail with any random collator.
[355](355-one-reader-of-streams.md) mends what this got wrong under Lightning, and with another count of trainers.
