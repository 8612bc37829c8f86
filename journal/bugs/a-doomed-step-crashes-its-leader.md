# A doomed step crashes its leader

**Fixed.** It was in no release.

**Found by** the simulator, under a planted bug that gave an open step another key than its passage.

**How it showed.** With overlap, a leader panicked if it inherited a step that was begun ahead, and the recipe or the history had been replaced since. Its successor would have too.

**Cause.** Such a step is doomed, and its passage has no table. The workers' clock asked whether anybody awaits it, which reads that table.

**Fix.** A step without a passage is awaited, so that it is cancelled.

**Test.** `TestAStepThatWasBegunAheadInAnotherShapeIsCancelled`.

**Cost.** None.
