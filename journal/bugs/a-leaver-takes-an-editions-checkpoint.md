# A leaver took the only copy of the checkpoint on which an edition began

**Fixed.** LOSS

**Found by** a model reading the code, and one testing from outside.

**How it showed.** Without an archive, its three holders left within 3 s, though three others stayed. The edition could no longer be rewound.

**Cause.** A leaver answered only for the newest checkpoint.

**Fix.** It answers for those of the last editions too.

**Test.** `TestALeaverStaysUntilOthersHaveTheCheckpointOnWhichAnEditionBegan`.

**Cost.** It may wait for two more files to be copied.
