# A stage that has lost its peers waits for a peer of a stage that is far behind

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it shows.** In a storm without microbatches, a stage lost both its peers. A plan gave it a peer of a stage that was 126 steps behind, and the next plan a newcomer.
It then decided nothing for 105 s, until the other stage had caught up, though the newcomer was ready. It cost only time.

**Cause.** A stage in which nobody can train aborts its steps up to the newest plan. But `mayTrain` gives an absent peer with a saved state one deadline from its last report to come back.
A peer that is still at work in its old stage has that stage's states, and keeps reporting.

**Fix.** An absent peer is waited for only if it has a saved state of the waiting stage, and follows no other.
And a peer that has over 20 steps left in its old stage moves at once if another trainer stays there, so the stage needs no newcomer.

**Tests.** `TestAnEmptyStageDoesNotWaitForAPeerOfAStageThatIsFarBehind` and `TestAnEmptyStageGetsAPeerOfAStageThatIsFarBehindAtOnce`.

**Cost.** The old stage's receipts list that peer as one that has left, until they reach the plan.

**Attacked** by somebody else, with 300 seeds of the story `lagging`, in which plans moved 126 peers. It stood.
