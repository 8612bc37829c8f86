# A late second archive kept its states unchecked

**Fixed.** WRONG

**Found by** a tester of the operator's tools, in 1 run of 13.

**How it showed.** Among machines that round differently, a second archive was started after a backup. It kept a state that no probe had checked, and the next `backup` failed.
With steps of 0.12 s, 35 of its 41 states were unchecked. A forgery would have passed in the same way.

**Cause.** It had copied the first archive's state of the backup's step, whose savers had long let theirs go, so that comparison stayed open for good.
A report names one file as being fetched, and named that one. Nothing then had the savers keep the step that was really being compared.

**Fix.** The conductor also has the step of the probe kept, and a file that is still being sketched is named as fetched. After a restart the newest state's probe is shown first; no test holds that order.
In the same run, 4 of 31 states then had no record of a check: the two copies of step 1, one that had only just arrived, and one that we took for a copy of the first archive's, but did not trace.

**Tests.** `TestSaversKeepTheStepThatAnArchiveComparesWhileAnOlderComparisonIsOpen`, `TestAFileThatIsBeingSketchedCountsAsFetchedThoughAnOlderComparisonIsOpen`.

**Cost.** Savers keep one more state for a moment. An archive still copies another's state once the savers' are gone, and does not count it as checked.

**What failed.** To name the newest file instead. Savers that came back from a pause could then have deleted the older step, on which a backup rests.
