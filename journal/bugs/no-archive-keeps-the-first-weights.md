# Without an archive, the first weights leave with their maker

**Open.** HANG

**Found by** a model reading [the project's records](first-weights-leave-with-their-maker.md) (K84).

**How it shows.** The run cannot begin until it returns or is revoked.

**Not tried yet.** Let its goodbye free them while no step has committed.

**Test.** `TestARunBeginsThoughTheMakerOfItsFirstWeightsIsGone` is expected to fail.
