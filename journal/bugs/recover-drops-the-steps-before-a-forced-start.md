# `recover` dropped the steps before a forced start

**Found by** a model testing `recover` from outside.

**It showed** as a success at step 9 of 41, after a `--force` that had lost nothing.

**Cause.** A pardon named only an epoch, so every earlier receipt counted as given up.

**Fix.** A pardon notes each stage's last step, and witnesses copy all pardons. An earlier release's noted none: its steps come back as far as later ones, or checkpoints, follow from them by their hashes.

**Test.** `TestEveryWayBackAgreesWithTheLedgerThatWasLost`.

**Cost.** Some 30 bytes a stage and pardon.
