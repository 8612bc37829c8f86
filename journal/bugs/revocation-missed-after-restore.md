# After a restore, a running peer could miss a revocation

**Fixed.** SECURITY

**Found by** the review of `394f3b0`.

**Cause.** A peer took a list of the revoked only if it was longer than its last. A restore can shorten the list.

**Fix.** It keeps the union of all lists. **Test.** `TestARevocationAfterARestoreReachesARunningPeer`.

**Cost.** A running peer goes on barring a key whose revocation a restore has lost, until it restarts.

**Attacked** by somebody else: the proof passes again.
