# A tie stalls its stage while a returner on a slow line recomputes

**Fixed.** PROMISE

**Found by** the simulator's sweep: `ties` 97101858 `--target --heavy`.

**How it shows.** One of two replicas is away for 52 steps, and the other meanwhile gets every update wrong. The returner recomputes, and its dissent ties the stage.
Its line brings a result in about two seconds, and every step aborts until it has them all. The stage needs 93 s after the last fault, where the simulator allows 90. It ends on the true weights.

**Cause.** That is the price of [hearing a dissent from far behind](a-dissent-from-far-behind-is-ignored.md). The time goes into the download alone.

**Why it stays.** The only shorter ways are to copy the wrong state, or to let the faulty replica train on, which makes more results than that line can bring. Both are worse.

**Test.** `TestATieWithAReturnerOnASlowLineEndsInTime`.

## The fix

[Checkpoints that the ledger names](../130-checkpoints-that-the-ledger-names.md) have replaced all of the above. A replica that is behind has no vote, so it causes no tie before it has arrived. The cost is that the faulty one [trains on until then](lone-replica-is-believed.md).

**Tests**, in place of those above: `TestCounts`, `TestTheFirstToHaveReplayedAfterATieWaitsForTheOther`.
