# Weights that a trainer brought along could win a tie

**Fixed.** WRONG

**How it showed.** Two replicas were tied. A third trainer saved a copy of the faulty one's weights before it called `catch_up`. If its peer had been a member within the last 32 steps,
the copy had a vote, and the sound replica was given the faulty state.

**Cause.** Whether a state was computed from one that the peer gave was kept in memory. So after a restart, a late member's state was taken for a computed one.

**Fix.** That guess is gone. Each save records on disk whether it is the next step of a state that the peer gave (`.traced`), and on whose word that rests (`.word`).
The record is taken back if the state proves wrong, and a missing one means no vote. [A wider guess](restart-takes-a-true-vote.md) had failed.

**Also.** That held only for a peer that had restarted. One that ran on took whatever a new trainer named for the state that it had once given. **Found by** a tester of that fix, on real processes.
A state now loses its trace unless it is the one that was last given or named, or the next. The same tester then brought the next one, so that counts only once this peer has given that step's outcome. A trainer that swaps its weights at that very step cannot be told from one with a mishap.

**Tests.** `TestAStateOfAStepWhoseOutcomeThisPeerHasNotGivenHasNoVoteInATie`, `TestAStateThatANewTrainerBringsToARunningPeerHasNoVoteInATie`, `TestWeightsBroughtToAPeerThatWasLatelyAMemberWinNoTie`, `TestTheDiskRecordsWhereASavedStateCameFrom`, `TestTheTraceOfAStateInDoubtOutlastsARestartUntilItIsTakenBack`.

**Cost.** Format: two more kinds of record beside a state. A state that an older build saved has neither, and so votes in a tie only if its peer is a party.
