# A pipeline rolled back too far, as a moved peer hid a result

**Fixed.** LOSS

**Found by** the simulator: `disks` 9900379.

**How it showed.** After two wipe-outs the organiser was offered a rollback to step 0, though every stage could reach step 2.

**Cause.** The only copy of one stage's result of step 2 was with a peer that had moved there, and had replayed it. It had taken step 2 in its old stage too, and listed one result for each step, as that old stage's.

**Fix.** It lists both.

**Test.** `TestAPipelineRollsBackNoFurtherForAResultThatOnlyAMovedPeerHasReplayed`.

**Cost.** None.

**Its siblings.** A moved peer could also [list a result as the wrong stage's](a-restarted-peer-mislabels-its-results.md), and after a restart it still does.
