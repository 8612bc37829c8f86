# A failed read at the archive deleted the files beside it

**Fixed.** LOSS

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** An archive lets a state go while it reads it again. If advice came meanwhile, it deleted the results that lead from that state to the last backup,
or another stage's part of the only model that could be exported. The state came back sound, and was of no use.

**Cause.** Pruning took a state that is not counted on for one that is not there.

**Fix.** The archive remembers the steps of states that it could not read, also at its start. They count for what is kept, and for nothing else.

**Test.** `TestAStateThatCannotBeReadTakesNothingWithIt`.

**Cost.** Beside a state that never comes back, those files stay until there is a newer model or backup.
