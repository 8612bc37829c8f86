# An archive that is started late cannot check a lone first volunteer, if the ledger names the first weights

**Open.** WRONG

**Found by** a tester of [the fix that keeps the way back](bug-no-way-back-to-the-first-weights.md), on real processes.

**How it showed.** A stage's first volunteer trains alone, has a mishap in step 5, and goes at step 45. The archive is started at step 30. The next volunteer is given the wrong state.

**Cause.** The archive begins with the state on offer. The conductor gives it the first weights only beside a deposit, and only while no later state is offered.

**Test.** `TestAnArchiveThatStartsLateTakesThemAlsoWhereTheLedgerNamesTheFirstWeights`, marked as expected to fail.

**Left.** [To begin with the results alone](bug-late-archive-skips-the-way-back.md) was tried, and mends only runs in which every trainer makes the first weights. Here they are no copy without that file, and the only usable state would wait for them.
The conductor would have to offer the first weights beside later states, and the archive to fetch them first. That has not been tried.
