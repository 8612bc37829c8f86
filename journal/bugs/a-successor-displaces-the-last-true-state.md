# A forger's successor made the archive delete the last true state

**Fixed.** LOSS

**Found by** the simulator's sweep: `lies` 8157000224.

**How it showed.** A stage had one honest member and a forger. The archive had the honest one's step 5 and the forger's step 6, under agreed sketches. Both lost their disks, and a new key trained alone.
When the archive took that one's state, it deleted step 5, and was left with only forgeries.

**Cause.** It kept the last state from another key than the *newest* was. But a later giver may only have gone on from [the forger's bytes](lying-member-feeds-joiners.md), and is no second witness.

**Fix.** It also keeps the last from another key than the last *agreed* state is.

**Tests.** `TestASuccessorsWordDisplacesNoStateOfAnotherKeyThanTheLastAgreed`. The seed passes.

**Cost.** One more state of a stage on the archive's disk, while its newest is one replica's word and no two keys held the last agreed bytes.

**What stays.** The export is still of the newest state. The true one is only there to go back to.
