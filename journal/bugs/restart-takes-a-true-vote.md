# A tie could stand although two disks had the true state

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** `lab sim --story ties --seed 3300437`. The faulty replica was revoked, and took the only copy of a result with it. Two others had saved the true state, and then lost power. Neither was offered, and the stage stood still.

**Cause.** A state votes in a tie only if it is traced to one that is vouched for, and a restart forgot that.

**Fix.** [The trace is on disk](brought-weights-win-a-tie.md). It names the word on which the state rests, so the conductor can tell whether a later tie has taken that back.

**Tried, and undone.** In `320396b` a state also voted if its disk had an earlier one that two replicas bore out, and none on one replica's word.
A disk that was still being read then voted for its copy of the wrong side (`TestADiskThatIsStillBeingReadWinsNoTie`), and so did weights that a trainer brought along.

**Tests.** `TestATieEndsByStatesThatWereRecomputedBeforeARestart` is that seed. `TestAStateRecomputedFromAnAgreedOneVotesInATieAfterARestart` asked for the guess: it gave the census
the very disk that `TestWeightsBroughtToAPeerThatHasAnAgreedStateWinNoTie` denies a vote. It now gives it the record.
