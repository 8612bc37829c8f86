# One straggler held a round well past its deadline

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** With a deadline of 6 s, one throttled or cut peer held rounds for up to 10.5 s. In the simulator, an uplink that fell unnoticed was waited for until the last call, and then everybody was dropped (`dips` 600018).

**Cause.** A member got more time whenever its parts moved while the estimate of its link was still good, and kept it. Appeals then ran to that later time. A download was waited for as long as it kept moving.

**Fix.** Time beyond the deadline is given only after an owner has held the member up, slices have moved, or an attempt was given up. It is taken back from one that turns out slow, that is cut from most others,
or that falls 2 s behind the pace which the deadline asks of any link, whatever the estimate says. Appeals end at the deadline, and so does the wait for a last limping flow.
If nothing has disturbed a round, no download is waited for more than a second after it.

**Tests.** `TestAMemberThatKeepsSendingGetsNoTimeBeyondTheDeadline`, `TestAMemberThatTurnsOutSlowLosesTheTimeThatItWasGivenForAnOwner`, `TestAMemberThatSendsTooSlowlyIsLateWhateverIsBelievedOfItsLink`,
`TestNoDownloadIsWaitedForLongAfterTheDeadline`, and `TestAMemberWhoseLastFlowLimpsIsDroppedAtTheDeadline`, which replaces a test that demanded the wait.

**What failed.** Taking the time back by the estimate alone left one round of 12 at 8.9 s. Judging by the bytes sent since the hand-in let an early burst cover a stall.

**Cost.** More peers are dropped: with the first of these changes, 40 seeds of `dips` had 30 drops in place of 24. Slices move once more for a straggler that owned some, which takes time past the deadline.
Cuts that are found pair by pair were [another bug](pairs-cut-past-deadline.md).

**Attacked** by somebody else: the replaced test was held against the promise. The old one demanded a wait past the deadline, and the new one is the stricter.
