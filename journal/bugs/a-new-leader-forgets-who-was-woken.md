# A new leader forgot who had been woken

**Fixed.** PROMISE

**Found by** the simulator: `idling`, seed 7.

**How it showed.** A resting peer was woken, paused and dropped. After a takeover, the step's receipt had no word of it.

**Cause.** The new leader knew only those to be awake that had worked, or that the last receipt or the newest plan named.

**Fix.** Whoever does not rest by the inherited schedule is awake.

**Test.** `TestIdlingSeeds`.

**Cost.** None.
