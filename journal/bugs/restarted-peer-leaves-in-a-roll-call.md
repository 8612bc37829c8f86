# A peer that had restarted left during a roll call, with the only copy of a state and no warning

**Fixed.** LOSS

**How it showed.** The coordinator and the last holder of a state restart, and the holder is told to stop before the roll call ends. It leaves in half a second. The archive lacks the last steps, and nothing says to keep the folder.

**Found by** a tester of the ledger's fixes, on real processes.

**Cause.** A peer took having had no advice for having been let go. Nor had it yet counted its files, which it first traces in the ledger. [The earlier fix](roll-call-outlasts-a-parting-peer.md) helped only a peer that had run all along.

**Fix.** A peer that started with saved states leaves the rounds at once, but waits until it has checked them and a conductor has said whether to stay. Then it parts as any other. After a minute, or 10 s without a coordinator, it gives up and warns.

**Test.** `TestAPeerThatHasRestartedWaitsOutARollCallForTheArchive`.

**Cost.** Such a peer takes longer to stop: the rest of the roll call, 5 s more in a run without an archive, and a minute at most before it begins to part. A second interrupt ends it at once.
