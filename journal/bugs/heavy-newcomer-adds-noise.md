# A heavy newcomer's first bits stayed in the average

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A newcomer on fibre begins at 1 bit, since its uplink is unproven, and has sent most of its parts before it can be made finer.
So [one round of 24](../91-corrections.md) had an error of 0.034 in place of 0.03, with 160 s to spare.

**Cause.** A refinement never voided a part that had left.

**Fix.** A member sends everything again, as finely as its proven rate allows within the first quarter of the target, if that takes away more than a twentieth of the average's noise.

**What failed.** The first tries bounded only the new upload: by half the time left, half of the slowest upload's, or a tenth of that. But to send a part again also voids every result so far,
and takes half a second to order. With targets of a few seconds, steps then took twice their floor (`rough` 44, 49, 81 and 125), and in `dips` 32 a sound peer was dropped. What is voided
cannot have taken longer than the round so far, so the bound is now on when the new upload ends. Those seeds pass, with the rest of the first 150 of both stories.

**Tests.** `TestANewcomerWithRoomToSpareSendsEverythingAgain`, `TestNothingIsSentAgainLateInARoundOrWithoutProof`.

**Cost.** No format changes. Such a member uploads its first bits twice, and all download the results of that time again. A round that would have ended early can take up to a quarter of its target longer.
A link that is proven only later than that keeps its first bits. The round of 5 GB that showed it was not run again.
