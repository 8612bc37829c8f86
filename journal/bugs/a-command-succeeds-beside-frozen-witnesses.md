# A command succeeded though no witness had copied it

**Fixed.** LOSS

**Found by** a model testing `recover` from outside.

**It showed** when every peer is frozen or away, `set` succeeds, and the coordinators' disks are lost before a peer is back. `recover` cannot bring the change back.

**Cause.** [A command waited for a witness](a-confirmed-change-reaches-no-witness.md) only if one answered within 8 s.

**Fix.** A peer counts as connected until its line closes. Beside one, only a copy makes the command succeed. With none, it succeeds at once, or a run without peers could not be set up.

**Test.** `TestNoTimeMakesACommandSucceedBesideASilentWitness`.

**Cost.** If every connected peer is frozen or cut off, the command fails after 20 s, and says that the change is stored.
