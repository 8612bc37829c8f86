# A leaver took the only copy of the checkpoint on which an edition began

**Fixed.** LOSS

**Found by** a model reading the code.

**How it showed.** In a scripted swarm without an archive it was let go, so the edition could no longer have been rewound.

**Cause.** A leaver answered only for the newest checkpoint.

**Fix.** It answers for those of the last editions too.

**Test.** `TestALeaverStaysUntilOthersHaveTheCheckpointOnWhichAnEditionBegan`.

**Cost.** It may wait for two more files to be copied.
