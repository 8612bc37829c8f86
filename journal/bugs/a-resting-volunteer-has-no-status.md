# A resting volunteer had no status

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. `status` and `/healthz` failed outside the hours.

**Cause.** Both lived only as long as the peer.

**Fix.** The metrics last as long as the command, and `rest.sock` answers while it rests or waits after a failure.

**Test.** `TestARestingVolunteerSaysSo`.
