# Under several faults at once, a round can end over 2 s past its deadline

**Refuted.** PROMISE

**Found by** the check of the promises, in storms on real processes: 53 of 11,885 rounds. None passed the hard end.

**What is fixed.** Two waits were for stragglers: [for peers without a hand-in, after a change of leader](a-reprieve-shelters-the-absent.md), and [for a slow download](a-late-repair-excuses-every-download.md).

**What is left.** In the other late rounds that were traced, in six more storms, the time went to members that were sound:
- An owner is lost, or a path cut, around the deadline. It takes up to 3 s to notice that, and the members must then send those parts again. A second fault in that time adds as much.
- The leader is paused or cut off for under 3 s, which counts on the clock, or changes around the deadline. Its successor takes 1 s to hear the stage, and gives every member 2 s to say how far it has come.

**Why that is no bug.** It is the retry that the third promise names, and no wait for a straggler. Such a round has no result 2 s after its deadline. To end it then means to abort it, or to drop members for others' faults, and it is promised that the survivors of an owner's death get their result.
The round takes the time instead, up to its hard end.

**Test.** `TestARetryGoesOnPastTheDeadlineAndEndsByTheHardEnd`.

**The rate.** In eight later runs with faults on real processes, 15 of 4,983 rounds (0.30%) ended over 2 s past the deadline, and none past the hard end. The release had 70 of 16,335 (0.43%).
That shows no gain: the mix of faults differs, and the machine was so overloaded that the harness stalled in every run.

**Tried.** To blame a late part on its sender by [its margin](../340-stragglers-and-repairs.md) alone, in place of `isPunctual` and `trickles`. That drops the sound sender in `TestAnOwnerThatTakesItsSendersInTurnCostsTheLastNothing`, as a slow owner uses up its senders' margins. [Witnesses](../381-who-is-waited-for.md) have since replaced both, and the simulator's `checkStragglers` tells such a round from [a wait for a straggler](a-straggler-passes-for-a-repair.md).
