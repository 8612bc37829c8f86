# A lone member's result could be committed without its witness

**Fixed.** WRONG, PROMISE

**Found by** a reviewer of [the fix that has dropped seats attend](a-lone-liar-stores-nans.md), by reading and with scripted rounds.

**How it showed.**
- A new leader that heard the lone member first committed its result without the witness's word. It took a reserve's slices away likewise.
- Witnesses were called from a group without members, which is sent no result.
- An excerpt of a receipt left out an attendant's copy in another group, so nobody there could fetch it.
- A new leader let a peer back in whose hand-in the last had rejected for its norm or its digests.

**Cause.** An attendant had to have said hello to this leader, witnesses were counted by stage, and a handover kept only the findings of sketches.

**Fix.** An attendant keeps its role until it counts as gone. Each group has its own witnesses. Excerpts keep every copy. A handover keeps every finding against a named hand-in.

**Tests.** `TestANewLeaderWaitsForAWitnessThatItHasYetToHear`, `TestANewLeaderKeepsAReserveThatItHasYetToHear`, `TestAWitnessIsCalledFromTheLoneMembersGroup`,
`TestEveryExcerptOfAReceiptNamesAnAttendantsCopy` and `TestANewLeaderCallsNoPeerWhoseHandInTheLastHasRejected`.
The simulator had let any seat own that was dropped for its trainer. It now demands that the seat attends, and outside storms that no sound member could own.

**Cost.** After a change of leader, a lone member's commit waits up to 3 s for a witness that has died.
