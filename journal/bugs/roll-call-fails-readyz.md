# A coordinator that waited for its peers called itself missing, and not ready

**Fixed.** PROMISE

**How it showed.** After a restart with all peers away, `/readyz` failed from about 10 s on, and `status` said that the run lacked a majority.

**Found by** a tester of the ledger's fixes, on real processes.

**Cause.** The glance that is shown during [a roll call](lone-old-disk-carries-on.md) never aged, so the record took each for the one that it had seen.

**Fix.** Each is given the time at which it is taken.

**Test.** `TestACoordinatorStaysReadyWhileNoPeerAnswersItsRoll`.

**Cost.** None.
