# A peer that was stopped stayed for as long as any key asked for one chunk

**Fixed.** HANG

**Found by** the simulator, in its first hundred seeds of `states` on [the peer's real core](../520-one-core-for-the-peer.md). Its own copy of the peer had left after a minute, whatever happened.

**How it showed.** A run ended, and a stage's only heir was a forger that never took the state. It asked a leaver for the first chunk of its save once a second. That peer never exited.

**Cause.** Any request for a file renewed the leaver's minute of patience, even for a chunk that had been sent already, or for a file that it lacked.

**Fix.** Only sending a fetcher a chunk that it has not had since the peer began to leave renews the minute. A request alone still does while a restarted peer reads its results.

**Test.** `TestALeaverStaysOnlyWhileAnHeirTakesMore`.

**Cost.** A bit for each chunk and fetcher, while a peer leaves. A key that takes one new chunk a minute still keeps it for long, as a very slow heir must. A second interrupt ends that.
