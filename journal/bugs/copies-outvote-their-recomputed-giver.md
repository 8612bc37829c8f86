# Copies of wrong weights outvoted their giver after it had recomputed the true ones

**Fixed.** WRONG

**Found by** the simulator's sweep, after [the fix that made copies one voice](lone-replica-is-believed.md).

**How it showed.** `ties` 97206871. Two joiners copied a faulty lone replica, and outvoted it at its next error. Mended, it recomputed from the first weights and showed the true ones.
It was refused again, and the step committed on the copies' wrong weights.

**Cause.** A replica that had trained since the copies were made was no voice against them, though it no longer had that state.

**Fix.** That holds only until it is refused. If it then comes from an agreed state, it ties with them, and all recompute.

**Test.** `TestAGiverThatHasRecomputedSinceItWasOutvotedTiesWithItsCopies`.

**Cost.** A giver that stays faulty can tie its sound copies in the same way, until it is revoked.
