# A pipeline's aborted steps used their samples up

**Fixed.** WRONG

**Found** by a model trying the known bugs on real processes. N42, N108.

**It showed** as 66 to 96 aborts in 20 s of one machine's NaNs. A quarter of an epoch was never trained on, and nothing said so.

**Cause.** A step's samples followed from its number.

**Fix.** They follow from its place, which an abort leaves where it is: [entry 1041](../1041-the-ledger-counts-the-data.md). `status` and `history` count what is passed over.

**Test.** `test_an_aborted_steps_samples_come_again` and `TestSamplesComeAgainUntilTheyMayBeTheCause`.

**Cost.** Samples that really spoil a step cost four aborts and 3 s, not one abort. A pipeline that an older release began keeps its order of data, and so still passes over an aborted step's samples.
