# A trainer that freezes between requests is restarted only after 30 minutes

**Open.** MINOR

**Found by** the design of [one clock](../1110-one-clock.md#what-is-left).

**How it shows.** Its machine does no work for half an hour, unless the volunteer restarts it.

**Cause.** Between two requests, a frozen trainer looks like one that evaluates or saves.

**Fix.** None yet.

**Test.** None.
