# An archive that caught up across an old change of edition started over for ever

**Fixed.** HANG

**Found by** the simulator: `states` 7084 and 7126 with `--heavy --ahead --editions`.

**How it showed.** Its script replayed up to the change, gave way to the next edition's, and that began at step 0 again. Nothing was audited, so only an old export was offered.

**Cause.** The save for the next script had the bytes of a checkpoint before the floor, and the archive stopped counting any such file as its own.

**Fix.** Its last save stays its own.

**Test.** Seed 7126.

**Cost.** None.
