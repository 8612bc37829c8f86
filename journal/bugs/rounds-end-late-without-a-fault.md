# Rounds end late beside slow joiners, and on an overloaded machine

**Open.** PROMISE

**Found by** a model reading [the project's records](../266-checking-the-poll.md) (K88, K89).

**How it shows.** One took 9.0 s for a deadline of 6, and some 17.5 s for a hard end of 14.
The audit's `slow-joiners` now passes, in two runs of two. But in two runs of `spares` in three, on a busy machine, three rounds took 9.1 to 12.3 s. The step after one of them aborted, as its slow members were behind.

**Cause.** In all three an owner lost its slices at the deadline, for parts or results that were overdue between it and members on 1 Mbit/s. By the forecast the round had 0.5 to 1.4 s left, and 2.0 to 3.8 s after that move.
An owner is blamed when more members wait for it than they do for owners, so two slow senders outvote a sound one. The logs do not show whether that is what happened.

**What failed.** [To go by the senders' margins](repairs-run-past-the-deadline.md) drops a sound sender of a slow owner. The forecast cannot decide either, as it knows no slow disk or processor.
Rounds past the hard end on an overloaded machine were not traced.

**Test.** `TestTwoSlowSendersCostNoSoundOwnerItsSlices` is expected to fail.
