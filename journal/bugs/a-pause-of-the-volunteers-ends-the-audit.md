# A pause of the volunteers ended the audit

**Fixed.** WRONG

**Found by** a model testing the archive from outside.

**How it showed.** They were paused for 30 s while the archive recomputed their steps. It then loaded their wrong checkpoint.

**Cause.** Twenty seconds without a result were taken for its loss.

**Fix.** That time counts only while some volunteer that keeps results answers, or the last step has no checkpoint and needs the script.

**Test.** `TestTheSilenceOfAllVolunteersDoesNotEndAnAudit`.
