# A restarted peer that had yet to hear a coordinator gave up at once when it was stopped

**Fixed.** PROMISE

**How it showed.** The coordinator is down for 2 s, in which a peer restarts and is stopped. It warns and leaves, though it should wait 10 s, and the archive lacks the last steps.

**Found by** a tester of the ledger's fixes, on real processes.

**Cause.** The silence was counted from when a coordinator was last heard, which was never.

**Fix.** It is then counted from the peer's start.

**Test.** `TestAPeerThatHasJustRestartedWaitsForACoordinatorBeforeItLeaves`.

**Cost.** With no coordinator, such a peer takes up to 10 s to stop. A second interrupt ends it at once.
