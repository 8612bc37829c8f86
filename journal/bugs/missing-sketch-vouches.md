# A diverged state passed for vouched once its sketch's file was missing or unreadable

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

**Cause.** The doubt was recorded, and its absence meant trust.

**Fix.** A state that is saved with a sketch has `doubted-` in its name, and needs a record `.vouched`. Any failed read means doubt, and a state's records are removed after it.

**Tests.** `TestAStateWhoseSketchIsLostOrUnreadableStaysInDoubt`, `TestWhatHasBorneAStateOutOutlastsARestart`.

**Cost.** Format: new names and records. Older files are read as they were, and as one replica's word. Two syncs of a folder for each state, in the background.

**Attacked** by somebody else: a ledger, an archive and two peers' folders of the last release went on under this one, alone, in twos and with newcomers, and no step aborted.
