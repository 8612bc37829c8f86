# One hung trainer of three filled the others' disks

**Fixed.** HANG

**Found by** the review of `394f3b0`.

**Cause.** Results were kept until three placed peers had saved, though one never would.

**Fix.** A peer that answers, is out of the last step, and is over three steps behind is not counted on to save.

**Test.** `TestNoResultIsKeptForAHungTrainerToSave`.

**Cost.** In a stage of up to three, a slow joiner gets only the results that any stage keeps for those who were away.

**Attacked** by somebody else, by reading only: two laggards of three, and slow joiners that pass for hung. Nothing was found beyond the cost above.
