# A tie stood although two disks had the true state

**Fixed.** STALL

**How it showed.** `lab sim --story ties --seed 3300437`. The faulty replica was revoked, and took the only copy of a result with it. Two others had saved the true state, and then lost power. Neither was offered.

**Cause.** A state votes in a tie only if it is traced to one that is vouched for, and a restart forgets that.

**Fix.** It votes too if its disk has an earlier state that two replicas bore out, and none on one replica's word.

**Test.** `TestAStateRecomputedFromAnAgreedOneVotesInATieAfterARestart`.

**Cost.** A trainer that brings one side's weights along by hand, to a peer with such a disk, [now has a vote](bug-brought-weights-win-a-tie.md).

**Attacked** by somebody else: a disk that was still being read had a vote before it had listed its copy of the wrong side. It now has none until it is read (`TestADiskThatIsStillBeingReadWinsNoTie`).
