# A new leader forgot an archive that was away

**Fixed.** PROMISE

**Found by** a model testing the core from outside.

**How it showed.** The archive had computed 8 steps and no checkpoint when it was stopped. The coordinator restarted, and the archive later went on unaudited.

**Cause.** A new leader knew of a computing archive only by its checkpoints.

**Fix.** It also knows the maker of the first weights. An archive that has made neither is still unknown until it is heard.

**Test.** `TestANewLeaderHoldsResultsBackForTheArchiveThatMadeTheFirstWeights`.

**Cost.** None.
