# A save without a sketch passed for vouched

**Fixed.** SECURITY

**Found by** the review of `394f3b0`.

**How it showed.** A peer that never counted saved any bytes without a sketch, and `export` gave them.

**Fix.** Receipts say whether the stage has sketches, and such a save is then `bad_input`. Against a changed binary, see [one key](one-key-false-state.md).

**Test.** `TestASaveWithoutASketchIsRefusedInAStageThatHasThem`. The first proof does not expect the refusal; a copy that ignores it passes.

**Cost.** A save without a sketch may read one receipt from the ledger.

**Attacked** by somebody else, by reading only. A step that aborts before any trainer has sent a sketch does not say that the stage has them, so a save of it is held only to the rules for one key's word.

**Why the first proof cannot pass as written.** It needs the false save to be accepted, which is the bug. Somebody else has checked that: it ends with that `bad_input`, before it judges anything.
With only that error caught, the export is the honest replicas' state, as it is in the control.
