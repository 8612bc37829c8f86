# A lone coordinator cannot tell that its log has lost its end

**Open.** LOSS

**Found by** a model reading [the project's records](../40-a-ledger-that-rots.md) (K2).

**How it shows.** A disk that drops its last 100 ms of synced writes leaves a log that looks whole. If no peer that saw those receipts calls, their steps are decided again.

**Not tried yet.** Only a second disk or a witness can tell. Three coordinators have one.

**Test.** None.
