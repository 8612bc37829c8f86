# A leaver's answer stopped a model that follows the step

**Fixed.** HANG

**Found by** a model testing the reworked probe from outside.

**How it showed.** One of two honest trainers left, and the model changed within the minute. The other waited for good.

**Cause.** Its new answer tied with the leaver's precedent, which it would have inherited a minute later.

**Fix.** Once the leaver has no seat, a stage's only peer, or two that agree, inherit a precedent that they shared, unless anybody has given that answer since theirs changed.

**Test.** `TestTheLastTrainerInheritsALeaversAnswerUnlessThatWasBorneOutAgainstIt`.

**Cost.** One that goes bad just as its only fellow leaves trains on, as a lone one does. [A new leader still lets it wait](a-new-leader-forgets-a-precedents-heir.md).
