# A tie went back to a state that one party had deleted

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** `lab sim --story ties --heavy`, seeds 5100267 and 5100295. A newcomer copied a lone replica's state, and later tied with it. Both had to recompute from the copy.
The lone replica had deleted its own, and was offered none, since the copier had never trained. Steps aborted for good.

**Cause.** The rule that takes no bytes from a key that has not trained. Until then, the replica had fetched its state back on the copier's word.

**Fix.** A replica keeps the oldest state on which a copier still rests. A new leader may not know of that copier, so receipts also name the last four such states, whose bytes then count as a member's.

**Tests.** `TestALoneReplicaKeepsTheStateOnWhichItsCopierRests`, `TestALoneReplicaIsGivenItsOwnStateBackInATie`.

**Cost.** One more state on a lone replica's disk, for as long as a copier has not saved. Protocol: `given`.
