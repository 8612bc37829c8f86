# A second pause of a lone replica made a returner copy its wrong state

**Fixed.** WRONG

**Found by** a tester of [the fix for one pause](a-pause-makes-a-returner-copy.md), on real processes.

**How it showed.** A returner had fetched a lone replica's wrong state in vain, and was recomputing the true one. That replica was away for 8 s again.
After 3 s the returner loaded the copy, though every result was still there.

**Cause.** The returner knew the giver only from the states on offer, and those of a peer that is away are not.

**Fix.** It remembers the giver. It also waits for the replica that the receipt names as that step's lone voter, which it knows after a restart too. Neither needs a seat.

**Also.** With kills for pauses, two runs of nine still copied. The fetch struck those whom it could not reach from the very list by which the returner then judged who might answer. It now has its own.

**What failed.** Waiting for the lone voter while others offer later states: each of those renewed the wait (`TestADissentTiesNobodyWhoHasNotCopiedThatWord`).

**Test.** `TestAReturnerWaitsForALoneReplicaThatIsAwayAgain`.

**Cost.** Where that replica has gone for good and nobody else has the result, a returner waits 17 s more before it loads the copy.

[A newcomer waits as long](a-newcomer-waits-for-a-dead-lone-replica.md), and can miss a step for that.
