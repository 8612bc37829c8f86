# After a restore or a forced start, a trainer that named no history went on with lost weights

**Fixed.** WRONG. [The peer no longer remembers where it has led a trainer](../580-a-trainer-says-what-it-has.md).

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**Cause.** A `state` without a `history` was taken on trust as soon as its step had been decided again. And a running peer whose receipts had all been pruned was let in unchecked.

**Fix.** The ledger now knows [from which epoch on](lone-old-disk-carries-on.md) steps may have been decided twice. A nameless state of such a step is refused with `lost_history`,
unless the peer has itself led a trainer to that very history; it keeps the last 64 on disk. A running peer that has seen nothing since the loss, and nothing that can still be traced, is stranded.

**Tests.** `TestAStateWithoutAHistoryIsRefusedWhereAStepWasDecidedTwice`, `TestAPeerThatWasAwayThroughALossAndCannotBeCheckedIsNotHeard`.

**What failed.** At first a peer that restarted within a term waited for ever to be told of that term, so a nameless trainer's `save` hung. The audit's `restore` found it; `TestARestartedPeerKnowsItsTermFromItsDisk`.

**Cost.** In a run that was ever restored or forced, a nameless trainer that takes its own checkpoint to another peer must name its history, or reload. Its peer syncs once more in each step.

**What no fix can reach.** A peer never sees the weights of a trainer that sends no `state`, so it can check none, and cannot tell whether a rollback concerns them. That trainer is shown the aborted step and its `rollbacks`.
And a peer that has not yet reached the new ledger cannot tell a restore from a cut. What it answers until then was confirmed.

**Attacked** by somebody else: with a second forced start, and with an old disk that went on before it was noticed. [Both got through](doubts-are-forgotten.md).
