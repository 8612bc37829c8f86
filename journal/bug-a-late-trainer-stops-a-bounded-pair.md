# With a bound, a stage of two aborts every step while one trainer is always late

**Open.** HANG

**How it shows.** In a run with `--max-norm`, one of a stage's two trainers hands in after the deadline each time. Every step aborts, and says what to do. Without a bound, the other goes on alone. By reading, two peers that are cut apart fare the same.

**Cause.** [One member may not commit alone](bug-max-norm-lone-member.md) while another replica is at work. Each late hand-in shows anew that it is.

**Why it is open.** A liar can make an honest trainer late by handing in at once. To give up on the late one after some steps would let that liar [commit a result that no trainer may have](bug-a-lone-liar-stores-nans.md), which stops the stage for good.
The late peer would have to measure the result without being a member, which the protocol lacks.

**Test.** `TestAStageOfTwoGoesOnThoughOneTrainerIsAlwaysLate` is expected to fail.
