# A parting peer left during a roll call, with a state that the archive lacked

**Fixed.** LOSS

**How it showed.** The coordinator restarts while a peer of its plan is gone, and the last holder of a state is told to stop. It leaves before the archive has copied that state, with a warning to keep its folder.

**Found by** a reviewer of [the roll call](lone-old-disk-carries-on.md), by reading.

**Cause.** A parting peer gave up after 10 s without a conductor, which is longer than a takeover but not than [a roll call](lone-old-disk-carries-on.md).

**Fix.** It gives up after 10 s without any coordinator's heartbeat, unless it has been told that the ledger is old. Its minute of patience still holds.

**Test.** `TestAPartingPeerWaitsOutARollCallForTheArchive`.

**Cost.** While coordinators answer but have no majority, a peer that the archive may need takes a minute to leave, not 10 s. A second interrupt ends it at once.
