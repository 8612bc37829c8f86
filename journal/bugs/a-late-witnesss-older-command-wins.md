# A late witness's command won over a later one, or lost to none

**Fixed.** LOSS

**Found by** a model testing the dates of settings from outside.

**How it showed.** A run had been recovered without its archive, and had gone on.

- The organiser set the rate's factor to 0.5, which that ledger happened to have. When the archive returned, its older 4 came back.
- An edition from the backup came into force by itself, and a later `publish`, which the archive brought, was dropped.

**Cause.** A setting got a date whenever its value changed, and not whenever a command named it.

**Fix.** A command dates all that it names. The editions get a date only if another one is wanted. It costs nothing.

**Tests.** `TestACommandThatChangesNothingStillOverrulesAnEarlierOneOfAnotherBranch`, `TestAnEditionThatComesIntoForceOverrulesNoLaterOneOfAnotherBranch`.
