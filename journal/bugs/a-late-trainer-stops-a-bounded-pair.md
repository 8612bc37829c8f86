# With a bound, a stage of two aborts every step while one trainer is always late

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it shows.** In a run with `--max-norm`, one of a stage's two trainers hands in after the deadline each time. Every step aborts, and says what to do. Without a bound, the other goes on alone. By reading, two peers that are cut apart fare the same.

**Cause.** [One member may not commit alone](max-norm-lone-member.md) while another replica is at work. Each late hand-in shows anew that it is.

**Fix.** The late trainer's peer [attends](../269-waits-repairs-and-moves.md#attendants): it is sent the result and measures it, so the other can commit alone.
If the result does not reach it, or the two are cut apart, steps abort until the path is mended or one of them is stopped. That is the bound's price: it looks just like a liar that keeps its result to itself.

**What failed.** Giving up on the late one after some steps, with nobody to measure: a liar can make an honest trainer late by handing in at once.
Nor may it abort only once when the result does not arrive, as it did for a while: the next step then committed on one member's word.

**Cost.** A new field, `Seat.attends`, which earlier builds misread. A lone member now uploads its result before the commit, where a late peer is there to take it.

**Tests.** `TestAStageOfTwoGoesOnThoughOneTrainerIsAlwaysLate`, and `TestNoBoundRestsOnOneMembersWordWhileAnotherIsAtWork` for a result that does not arrive.

**Attacked** by somebody else, with changes of leader and several groups: [attendants were missed](attendants-are-missed.md).

**The changed test was checked** by somebody who did not write it. `TestNoBoundRestsOnOneMembersWordWhileAnotherIsAtWork` is as strict as at `4ce75f1` wherever no second peer has measured the result,
and now holds that for 24 steps, not one. A hung trainer must be given up after the same 8 steps, and now also no sooner. The old text also forbade a commit that the late peer had measured, which rests on two words.
The test fails if the abort is taken out, if a late hand-in does not count as work, or if a hung trainer is waited for without end. It does not cover a witness that is [put out for its disputes](a-witness-disputes-every-result.md).
