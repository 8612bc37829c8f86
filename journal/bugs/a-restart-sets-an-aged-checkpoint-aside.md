# A restart set aside a checkpoint that was older than the receipts

**Fixed.** LOSS

**Found by** a model testing checkpoints from outside.

**How it showed.** At step 4,181 a run was rewound to 58. Its three peers restarted, each set that state aside, and the run stalled with none.

**Cause.** A volunteer traced its files only by receipts.

**Fix.** Where those are gone, it asks whether a checkpoint's record names the file.

**Test.** `TestARestartKeepsACheckpointThatIsOlderThanTheReceipts`.

**Cost.** A restart reads the records once for each such file.
