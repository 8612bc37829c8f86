# A restarted peer was let go before it had read its newest state

**Fixed.** LOSS

**How it showed.** A peer is stopped while it reads the states of its earlier life, which takes a while at 1 GB. It leaves with the only copy of the newest, and no warning. The export lacks the last step.

**Found by** a tester of the ledger's fixes, on real processes.

**Cause.** It asked to be let go once it had read the oldest, which the archive had. [It then waited](restarted-peer-leaves-in-a-roll-call.md) until it had read the rest, but went by that answer.

**Fix.** It asks only once it has read them all. If it leaves with a file that it could not read, it says to keep the folder.

**Test.** `TestAPeerAsksToBeLetGoOnlyOnceItHasReadAllItsStates` and `TestAPeerThatLeavesWithAFileUnreadSaysToKeepItsFolder`.

**Cost.** Once it has been told to stop, it offers none of its states until it has read all.
