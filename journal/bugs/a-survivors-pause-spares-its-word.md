# A pause of a tie's survivor gave it its own word back

**Fixed.** WRONG

**Found by** a tester of ties, by reading. A scripted test of the core then showed it.

**How it showed.** The other side of a tie was revoked while the survivor was silent, or reading its disk after a restart. The tie then spared all its states, though it could have recomputed and so undone a mishap.

**Cause.** The oldest state that leads on was sought only among those on offer just then, and a dispute never widens again.

**Fix.** The dispute stays as it is while no survivor answers, one has been silent for under 30 s, or one is reading its disk in its first minute.

**Test.** `TestAPauseOrRestartOfATiesSurvivorSparesNoneOfItsWord`.

**Cost.** Such a tie stands that much longer.
