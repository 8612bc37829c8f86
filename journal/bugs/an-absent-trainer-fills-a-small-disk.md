# Results fill a small disk while a trainer without a state is away

**Open.** HANG

**Found by** a model reading [the project's records](results-fill-a-small-disk-without-a-state.md) (K83).

**How it shows.** They are its only way back, so a full disk keeps them, and steps abort.

**No fix is possible** once no member has room. A step commits while any has (`TestAPeerWithAFullDiskStaysAMember`), so there is no disk to pass them to. The trainer is promised 64 steps, and no smaller disk holds those.
To delete them [was tried](results-fill-a-small-disk-without-a-state.md), and turns a stall into a loss. The stall ends by itself once the trainer has been in no receipt for 96 steps, aborted ones included.
With room for ten results and a trainer gone after step 1, steps 13 to 98 aborted, and 99 to 170 all committed.

**Test.** `TestSmallDisksGoOnWhileATrainerWithoutAStateIsAway` is expected to fail.
