# In a pipeline's stage of two, one collapsed uplink can abort a step

**Open**, but rarer. MINOR

**Found by** [the storms](../710-the-storms-of-the-new-step.md): `pipeline` 71303 at step 25, and then in one of 7 such falls, and with the new pacing in four of 9.

**How it shows.** One of a stage's two workers has an uplink that falls to 0.1 or 0.2 Mbit/s amid a step. It is fenced, and the other repairs its microbatches. It is then let in again with a weight of 0.
The round waits for its disk until the hard end, and aborts as "on 1 disks, and needed 2", though an archive runs. Nothing is lost.

**Causes.** Its reports trickled in, so it was not silent, and its disk stayed awaited. And as its stage's only owner it was never relieved.

**Fix.** [Four rules](../750-one-fault-no-abort.md#a-collapsed-uplink), with which one of 31 falls aborted a step, and a fifth for that one.

**What is left.** Later storms had one abort in 22 falls: `pipeline` 83002 at step 59. The trickler was let in again and made the only owner, as the sound peer's own link had just been slow, and seems to have been believed so still.
The archive's copy then came too late, and the abort's text blamed the archive. That case has no test.
[Two more causes have rules, and four have none](../908-a-stage-of-two.md#a-collapsed-uplink).
With [one clock](../1110-one-clock.md), one of five falls aborted a step, and none of nine once a late sum had only 3 s after the deadline. A trickler that is its stage's only owner still keeps its slices until the deadline, in step after step, so three steps took 14 to 67 s under a deadline of 10.

**Test.** `TestADiskBehindATrickleIsAwaitedOnlyUntilTheDeadline`, `TestOnlyAMemberThatHasHadAResultDisputesIt` and `TestAnOnlyOwnerThatSendsNoResultsMakesWayForAGuestAtTheDeadline`.
