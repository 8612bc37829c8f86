# An archive that was off for long had nothing to export

**Fixed.** LOSS

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** An archive that was off for over 4,096 steps set its states aside and deleted its results. `export` then found no model.

**Cause and fix.** As in [aborts-outlive-receipts](aborts-outlive-receipts.md): they now go to `set-aside/too-old`, and `export` takes a model from there if there is no newer, with a warning.
The running stage cannot go on from them, as the receipts between are gone. That bound must stay, and so must [the one on missed results](missed-commit-is-lost.md).

**Test.** `TestStatesThatAreTooOldToTraceCanStillBeExported`.

**Cost.** Those files stay until somebody deletes them.

**Attacked** by somebody else: after a restore, files in `too-old` that were the only way to the backup's step stayed unused, and `export` took those of lost steps for the newest model.
The archive now traces them again at each start, and takes them back or sets them aside as lost (`TestARestoreDecidesWhatBecomesOfFilesThatWereTooOld`). That costs two reads of the ledger for each stage and kind.
