# `export` gave a departed replica's wrong weights after a joiner had recomputed the true ones

**Fixed.** WRONG

**Found by** two testers of the states' fixes, on real processes.

**How it showed.** A lone replica has a mishap, and goes. A joiner recomputes those steps, and trains on the true weights. `export` gave the other's until the archive had a later state, which takes long while the departed keep their seats.

**Cause.** Only a tie took a replica's word back, and that needs both to be there. That the joiner's state had differed from the receipts was known, and was put to no use.

**Fix.** The conductor names the archive's states that rest on such a word, and the archive records that beside them. `export` passes them over until two replicas bear them out, and `status` says so. The run may still go on from them.

**Test.** `TestAnExportPassesOverADepartedReplicasStateThatAJoinerHasRecomputedOtherwise`.

**Cost.** Nothing shows which of the two is right, so a faulty joiner makes a sound state need `--trust`, as a tie would. Protocol and format: `opposed`.

**Limits.** A joiner is compared only at the steps that it saves, which is every 16th on its way. A mishap after the last of those is [believed](lone-replica-is-believed.md).
