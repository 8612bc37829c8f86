# A stage whose vote on an edition's settings ties waits half an hour

**Fixed.** HANG

**Found by** a model reading the project's own records (K77), and by a run of the suite, in which a volunteer's month ran out just as code was published.

**How it shows.** No step commits, and `status` does not say why.

**Cause.** The settings need over half of the members of the stage's last commit.

**Fix.** A member that has lost its seat no longer counts. After 30 s, `status` says `stalled`, which peers have given which settings or none, and the command that ends it.

A true tie still waits for the organiser or a newcomer, and that is the price of safety. Nothing shows which side runs the signed code, and whoever won by lot or by speed [could choose the model](../232-published-codes-settings.md).

**Tests.** `TestAPollDoesNotWaitForAMemberThatHasLeft`, `TestAStageSaysForWhoseSettingsItWaits`.
