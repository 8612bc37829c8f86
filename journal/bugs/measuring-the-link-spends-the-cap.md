# Measuring the link spent most of a monthly cap

**Fixed.** PROMISE

**Found by** the life script: at 2 Gbit/s, 5.2 GB of 6 went before the first step (K105, W12, W19).

**Cause.** A rehearsal fills every link for up to 15 s, and knew of no cap.

**Fix.** Once a peer has moved 5% of what its cap leaves, it says so, and rehearsals leave it out. The life script has its 2 Gbit/s and 6 GB back, but was not run at that size again. The figures are in [317](../317-a-volunteers-limits.md).

**Test.** `TestARehearsalSparesAPeerWithLittleOfItsCapLeft`.

**Left.** Each start of the command has that share anew. Probes within rounds are not bounded so.

**The doctor's month** was up to half too low while it was a mean over all peers. It has since gone by the busiest, and [was 13% too high](../317-a-volunteers-limits.md#a-whole-life) against a volunteer's cable. That was one stage, and no pipeline.
