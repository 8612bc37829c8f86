# The schedule published a model that the run had given up

**Fixed.** WRONG

**Found by** a model testing the operator's tools from outside.

**How it showed.** A publication was pending. The archive was stopped, the run rewound from 39 to 32, and the archive started. It published step 39.

**Cause.** It went by the receipts in its own folder, which lacked the rewind just then.

**Fix.** The ledger is asked just before each publication, and a command whose step is given up is ended. See [the rule](../306-the-model-that-was-asked-for.md).

**Tests.** `TestNothingIsPublishedThatTheRunHasLeftWhileTheArchiveWasOff`.

**Cost.** Nothing is published while no coordinator answers.
