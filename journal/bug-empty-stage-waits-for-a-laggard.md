# A stage that has lost its peers waits for a peer of a stage that is far behind

**Open.** HANG

**How it shows.** In a storm without microbatches, a stage lost both its peers. A plan gave it a peer of a stage that was 126 steps behind, and the next plan a newcomer.
It then decided nothing for 105 s, until the other stage had caught up, though the newcomer was ready. It cost only time.

**Cause.** A stage in which nobody can train aborts its steps up to the newest plan. But `mayTrain` gives an absent peer with a saved state one deadline from its last report to come back.
A peer that is still at work in its old stage has that stage's states, and keeps reporting.

**Why it is open.** It was found in the last check, and no fix was tried. To count only states of the waiting stage may be enough.

**Test.** `TestAnEmptyStageDoesNotWaitForAPeerOfAStageThatIsFarBehind` is expected to fail.
