# Two branches tied after a second loss

**Fixed.** WRONG

**Found** by a model testing `recover` from outside.

**It showed** when an old disk published, trained four steps, and was lost too. An archive came with the other branch's edition 2, after more writes. After `recover`, the edition that had trained those steps named the other code.

**Cause.** An inventory said [how far the steps had gone](../1171-late-witnesses.md#two-branches-under-one-lineage) only when its stamp moved. Before the next checkpoint both branches said the same, and the revisions decided.

**Fix.** The first step under each stamp raises that figure too.

**Tests.** `TestAnEditionThatHasTrainedKeepsItsCodeThoughItsDiskIsLostBeforeAnyCheckpoint`, `TestStepsChangeAnInventoryOnlyOnceUnderAStamp`.

**Cost.** A witness stores one more inventory for each stamp, and no more pieces.

**Limit.** A witness copies about half a second after it has a receipt. If the disk is lost in that moment of the branch's first step, they still tie.
