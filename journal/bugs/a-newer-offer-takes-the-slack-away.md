# A replica that had replayed far was refused when a nearer state came on offer

**Fixed.** PROMISE

**Found by** the simulator's sweep: `archive` 7700028.

**How it showed.** After a loss of power, a replica beside a lone member replayed 29 steps. It was refused as diverged, though its weights differed only by rounding.

**Cause.** A replay earns slack only as far as the state on offer calls for one. The lone member's last state had just been borne out, a moment before the vote.

**Fix.** The offers of the open step and of the one before count.

**Test.** That seed, in `TestSeedsThatOnceFailed`.

**Cost.** A voter that says it has replayed far is believed for up to a step longer.
