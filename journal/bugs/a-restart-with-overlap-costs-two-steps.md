# With overlap, a trainer's restart costs two steps

**Fixed.** PROMISE

**Found by** a model reading [the project's records](../184-breaking-overlap-and-the-coders.md) (K94).

**How it shows.** It aborted a step in 4 trials of 4, and the next was computed on a false guess.

**Fix.** The record was out of date: the dealer takes such a trainer's peer for gone, and deals its microbatches again. That any abort costs the next step's work too is [overlap's design](../../docs/pipeline.md), and stays.

**Tests.** `TestWithOverlapARestartedTrainersMicrobatchesAreDealtAgain`. In the audit's `restarts` on `61549ea2`, three restarts aborted no step. A stage's only trainer was not tried.
