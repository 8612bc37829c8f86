# Pruning deleted the plan of a stage that had not begun

**Fixed.** HANG

**Found by** the review of `394f3b0`.

A stage without receipts was left out when the oldest step that needs a plan was found, so it could never store its first.

**Fix.** While a plan gives such a stage a peer, every plan that is in force for some step is kept. A stage without peers
aborts its way to the newest plan, and so has receipts.

**Test.** `TestAStageThatHasYetToBeginKeepsItsPlan`.

**Cost.** Plans pile up until the stage begins, as they already do for one that lags.

**Attacked** by somebody else: the end-to-end tests of pipelines passed with one plan kept, pruned every 0.4 s.
