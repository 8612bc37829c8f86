# A coordinator on a copy passed `/readyz` while it refused all calls

**Fixed.** PROMISE

**How it showed.** A lone coordinator on a copied folder waits for its peers without limit. `status` says `stalled`, but shows it as conducting, and `/readyz` passes.

**Found by** a tester of the ledger's fixes, on real processes.

**Cause.** Since [a roll call counts as ready](roll-call-fails-readyz.md), so did one that answers nobody.

**Fix.** Once a copy refuses calls, which is after 10 s, it stands by, and `/readyz` fails with the reason.

**Test.** `TestACopyThatWaitsForItsPeersIsNotReady`.

**Cost.** None.
