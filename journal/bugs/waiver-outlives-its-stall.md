# The organiser's word for a rollback was used in a later stall

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](away-holders-lose-steps.md).

**How it showed.** In a stopped or paused run, the holder came back just as the organiser gave the word, and `rollback` said that nothing was given up. The holder's next absence gave the steps up, with no question.

**Cause.** The word named steps, and stood in the ledger until another step committed.

**Fix.** It also names the stall, by the time at which the conductor found that, and lapses with it.

**Test.** `TestTheOrganisersWordLapsesWithTheStallThatItWasGivenFor`.

**Cost.** One more field. If the leader changes in the moment before the rollback, the command must be repeated, and says so.
