# A stage whose vote on an edition's settings ties waits half an hour

**Open.** HANG

**Found by** a model reading the project's own records (K77), and by a run of the suite, in which a volunteer's month ran out just as code was published.

**How it shows.** No step commits, and `status` does not say why.

**Cause.** The settings need over half of the members of the stage's last commit.

**Fixed in part.** A member that has lost its seat no longer counts. `TestAPollDoesNotWaitForAMemberThatHasLeft` was marked for that, and now passes.

**Left.** A true tie waits for the poll's half hour, or for `set --recipe-from`. It has no marked test.
