# A misread downlink rests a peer for good

**Fixed.** Lost time

**Found by** a model reading the plans of a run of 640 volunteers.

**How it showed.** After the rehearsal, five lines of 100 to 1,000 Mbit/s read 1 to 4 Mbit/s down, and rested to the run's end. As somebody rested, so did every newcomer of the slowest kind at work.

**Cause.** Only a sleeper's uplink was probed, so nothing could correct its downlink. A peer that rested during a real fall would have fared alike. Why the rehearsal misreads them is not traced. A newcomer had to match the slowest quarter of the workers.

**Fix.** For its first minute, a downlink under a quarter of its uplink is taken to be as fast as that. A sleeper's downlink is probed if it is the slower way. A newcomer must match the slowest tenth.

**Test.** `TestADownlinkFarSlowerThanItsUplinkIsBelievedOnlyAfterItHasLasted`, `TestAProbeGoesOnWhileItMayShowMore` and `TestANewcomerOfTheSlowestKindAtWorkWorksThoughAnOutlierRests`.

**Cost.** A line that really is so lopsided works for a minute before it rests.
