# A key without a seat may be dealt samples

**Refuted.** SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

By reading, it stops nothing. The stream of samples is endless and each epoch is shuffled, so places that a key wastes are like those of a peer that leaves.
The count would wrap only after 2³² calls, which is five months at the most that one key may make of three coordinators. All who wait share one small write.
To ask for a seat would stop no key, as each gets one by saying hello, and would hold up a data loader that starts before its peer is placed.
