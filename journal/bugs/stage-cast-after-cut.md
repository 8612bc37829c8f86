# A stage that was cast after the cut crashed in its first pass

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

The stand-ins for other stages' weights kept the type that they had at the cut.

**The fix.** They follow every cast of the module.

**Tests.** `test_a_stage_may_be_cast_after_the_cut`.

**Cost.** None.
