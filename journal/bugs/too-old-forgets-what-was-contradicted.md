# A state that became too old to trace was exported though it had been contradicted

**Fixed.** WRONG

**Found by** a tester of the archive's fixes, on real processes.

**How it showed.** `export` rightly passed over a lone replica's mishap. The archive was then off for over 4,096 steps, and moved its files to `set-aside/too-old`. From then on `export` gave the wrong weights.

**Cause.** What speaks for and against a state is recorded beside its first folder, and was looked for beside the new one.

**Fix.** The records of a file that is set aside are read where they were written. That also mends folders of earlier builds.

**Test.** `TestAStateThatIsTooOldToTraceKeepsWhatSpeaksForAndAgainstIt`.

**Cost.** None.
