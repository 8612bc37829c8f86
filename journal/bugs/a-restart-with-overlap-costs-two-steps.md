# With overlap, a trainer's restart costs two steps

**Open.** PROMISE

**Found by** a model reading [the project's records](../184-breaking-overlap-and-the-coders.md) (K94).

**How it shows.** It aborted a step in 4 trials of 4, and the next was computed on a false guess.

**Not tried yet.** Deal its microbatches again.

**Test.** None.
