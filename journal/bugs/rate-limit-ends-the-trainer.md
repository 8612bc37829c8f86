# A rate limit ended the trainer

**Fixed.** CRASH

**How it showed.** The shards' server answered 429 for 50 s, as the hub does for up to five minutes, and the trainer ended.

**Found by** a model testing the ready trainer from outside.

**Cause.** A 429 used up the tries of a server that is away, which last 30 s.

**Fix.** It is waited out, as often as it comes: for the seconds in `Retry-After` or `RateLimit`, or else 30. Each wait is logged.

**Test.** `test_a_rate_limit_is_waited_out`.

**Cost.** None.
