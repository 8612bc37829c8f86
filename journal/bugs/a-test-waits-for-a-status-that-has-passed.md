# A test waited for a status that could have passed already

**Fixed.** MINOR, in a test

**Found by** a full run of the tests on a busy machine.

**How it showed.** `TestTheStepsBeforeAnyIsSavedOutliveTheDiskOfTheirOnlyMember` never saw that the archive "has a copy of 0 of 1 stage". The archive's log had it archive the first weights 0.2 s after its start.

**Cause.** The test waited for that status, to know that the archive was heard, after it had saved the first weights. The archive is right to fetch those at once, and the status then ends.

**Fix.** It waits before it saves them. The steps, kills and checks are the same. The two other tests with this wait make it while there is nothing to fetch.

**Cost.** None.
