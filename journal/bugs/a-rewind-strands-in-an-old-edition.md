# A rewind to a deleted checkpoint of an earlier edition stranded a healthy run

**Fixed.** HANG

**Found by** a model testing the operator's tools from outside.

**How it showed.** `rewind --to 16` gave 42 steps up. The trainer then could not "replay the steps of edition 0", and `status` said `idle`.

**Cause.** The guard asked only whether that step had a record. Its file had gone, so the way that was proved began at the first weights.

**Fix.** No way back passes a checkpoint of an earlier edition.

**Test.** `TestARewindIntoAnEarlierEditionIsRefusedIfItsCheckpointsFileHasGone`.

**Cost.** Such a rewind is refused even if the old code was published.
