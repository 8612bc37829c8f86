# Results fill a small disk while a trainer without a state is away

**Open.** HANG

**Found by** a model reading [the project's records](results-fill-a-small-disk-without-a-state.md) (K83).

**How it shows.** They are its only way back, so a full disk keeps them, and steps abort.

**Not tried yet.** Pass them to a disk with room. To delete them would turn a stall into a loss.

**Test.** `TestSmallDisksGoOnWhileATrainerWithoutAStateIsAway` is expected to fail.
