# A command succeeds though no witness has copied it

**Open.** LOSS

**Found by** a model testing `recover` from outside.

**It shows** when every peer is frozen or away, `set` succeeds, and the coordinators' disks are lost before a peer is back. `recover` cannot bring the change back.

**Cause.** [A command waits for a witness](a-confirmed-change-reaches-no-witness.md) only if one answers within 8 s. Otherwise a run without peers could not be set up.
The command does not say which of the two happened.

**Test.** None is marked yet.
