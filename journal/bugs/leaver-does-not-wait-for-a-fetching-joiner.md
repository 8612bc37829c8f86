# A lone volunteer left while its joiner was still replaying

**Fixed.** LOSS

**Found by** a model testing the model's state from outside.

**How it showed.** It left within seconds of its Ctrl-C, and the joiner was stuck at step 7 of 12.

**Cause.** A leaver waited for results to be taken only if no replica stayed, and a joiner within 16 steps passed for one.

**Fix.** A leaver asks [the proof](../300-a-copy-goes-only-once-it-is-replaced.md) for its last step, whoever stays.

**Test.** `TestALeaverStaysUntilAJoinerHasSyncedItsSteps`.

**Cost.** A leaver may wait up to a minute after the last request for its files, and then exits with an error.
