# One key could fill a coordinator's memory with answers that it never read

**Fixed.** SECURITY, CRASH

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** Found while closing [decode-bomb](decode-bomb.md). A caller that gives its streams no room had 100 answers of 100 kB waiting on one connection, and nothing stopped it there.
At 100 calls a second and the receipts of a large stage, that is tens of megabytes a second.

**Cause.** The 32 calls of a key were counted until their handlers returned. gRPC keeps the answer until the caller takes it.

**Fix.** A connection has 64 streams at most, and a stream counts until its answer has left. That bound is one for a whole gRPC server, and a coordinator that relays needs more, so coordinators' connections go to a second server behind the same port.

**Test.** control: `TestFewAnswersWaitForAKeyThatDoesNotRead`.

**Cost.** None.
