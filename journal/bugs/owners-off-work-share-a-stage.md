# Every step aborted while all the owners were in one stage, and none had a trainer

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In `hangs` 8400284 the three peers that could own had lost their trainers, and were all in stage 0. Stage 1 borrowed them. Stage 0 aborted every step: no peer could aggregate.

**Cause.** A peer that does not hand in owns nothing in its own stage, though it can be another's guest. Placement counted it as an owner anywhere.

**Fix.** A stage that has workers and all of the run's owners, none of them at work, has a flaw. It is worth a second site's copy of a state, and never the last copy.

**Test.** `TestNoStageKeepsAllTheOwnersWhileTheyAreOffWork`.

**Cost.** A paused peer may be moved for that. A run's only owner still needs a trainer, as the abort's reason says.
