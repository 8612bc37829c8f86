# A stage rolled back by itself, though somebody who was away had the steps

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](archive-restart-rolls-back.md).

**How it showed.** The members of the lost steps were revoked, and an archive lacked those steps. The stage gave them up at once, although a second archive
that was down had them, or a newcomer that had gone silent after or during its fetch.

**Cause.** The receipts were taken to name every holder. They name no archive, nor a peer that came after them. Those were only in one conductor's memory, and a volunteer only for a while.

**Fix.** A conductor rolls back unasked only over steps that it saw decided itself. It remembers how far each silent peer had come, or was fetching, and waits for that one too.
Nor does it roll back past a later state that an archive has, though a tie has put that in doubt.

**Test.** `TestNoStageRollsBackByItselfWhileSomebodyMayBeAwayWithTheSteps`.

**Cost.** After a change of leader, revoking the holders is not enough: the organiser runs `swarmweave rollback`.
