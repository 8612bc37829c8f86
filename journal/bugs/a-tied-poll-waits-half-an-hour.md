# A stage waits half an hour for an edition's settings

**Open.** HANG

**Found by** a model reading [the project's records](../232-published-codes-settings.md) (K77).

**How it shows.** It has lost half of its members at the change, or their votes tie. `status` does not say why it waits.

**Not tried yet.** Strike off those that have said goodbye, and name the others in `status`.

**Test.** `TestAPollDoesNotWaitForAMemberThatHasLeft` is expected to fail.
