# A state that was emptied while the archive was off was removed without a word

**Fixed.** MINOR

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A fault cut a sealed state to 0 bytes. The archive removed it as half fetched, and `export` gave an older step. Neither it nor `status` spoke of damage, though the last backup may have lost its weights.

**Cause.** An empty file was taken for one that had only just been made.

**Fix.** A new file gets its length before anything else is written, and the archive and `export` call an empty one damaged.

**Tests.** `TestAStateThatIsEmptiedWhileTheArchiveIsOffIsCalledDamaged`.

**Cost.** A kill or a loss of power between those two system calls gives a false report of damage. The file is fetched again, and the report stays until `set-aside/damaged` is deleted.
