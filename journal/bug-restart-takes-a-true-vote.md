# A tie can stand although two disks have the true state

**Open.** HANG

**How it showed.** `lab sim --story ties --seed 3300437`. The faulty replica was revoked, and took the only copy of a result with it. Two others had saved the true state, and then lost power. Neither was offered, and the story ends with the stage still standing and no rollback.

**Cause.** A state votes in a tie only if it is traced to one that is vouched for, and a restart forgets that.

**Tried, and undone.** In `320396b` a state also voted if its disk had an earlier one that two replicas bore out, and none on one replica's word. That ended this tie.
But a disk that was still being read then voted for its copy of the wrong side (`TestADiskThatIsStillBeingReadWinsNoTie`), and so did [weights that a trainer brought along](bug-brought-weights-win-a-tie.md).
A wrong model is worse than a wait. The fix that is left to try is to keep the trace on disk.

**Test.** `TestAStateRecomputedFromAnAgreedOneVotesInATieAfterARestart`.
