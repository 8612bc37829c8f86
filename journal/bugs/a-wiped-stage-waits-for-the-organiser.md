# A stage whose last steps are lost with all their holders waits for the organiser

**Open.** PROMISE: the cost of [a fix for lost data](away-holders-lose-steps.md)

**Found by** the check of the promises.

**How it shows.** All holders of a stage's last steps are gone for good, and the archive lacks those steps. Newcomers are stuck until the organiser runs `rollback`.
Everybody was to count again within a minute of the last fault, and a stage was to roll back by itself after a deadline for each step ([promises 33 and 69](../140-checking-checkpoints.md#the-promises)).

**Tests.** `TestAStageWhoseHoldersAreGoneForGoodGoesOnUnaided` is expected to fail.

**Why no fix is possible.** Holders that are gone look just like holders that are cut off, for as long as the cut lasts. A stage that rolls back in the one case does so in the other, and then gives up steps that were confirmed as saved.
The timer of `394f3b0` did that. Time may be lost and data may not, so the stage waits. `TestOnlyTheOrganisersWordGivesUpTheStepsOfSilentPeers` demands the opposite of the marked test, on the same reports.
