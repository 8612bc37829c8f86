# A giver that dripped its state was passed over, and forgiven in the next instant

**Fixed.** SECURITY, HANG

**Found by** a tester of [the fix for a withheld state](a-withheld-state-keeps-joiners-out.md), on real processes.

**How it showed.** A member gave one chunk every 10 s. In about half the runs, a joiner or the archive had no state after 90 s, beside two honest ones of that step.

**Cause.** To pass a giver over doubled the time allowed at once. At the next look, before any advice could come, the same giver was in time again.

**Fix.** The time doubles only when the fetcher turns to another giver. In 3 of 3 such runs, both then had a state within 25 s.

**Test.** `TestAGiverThatDripsStaysPassedOverUntilAnotherIsAsked`.

**Cost.** A fetcher whose own link needs over an hour keeps its only giver passed over. If another state of that step appears late, it begins anew with that one.
