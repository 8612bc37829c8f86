# A large batch silences the workers

**Found by** a model testing the limits of `init` from outside.

**How it showed.** With 400,000 microbatches, where a million are allowed, a worker's peer held its lock for 12 to 16 s, and was fenced as absent. Every step aborted.

**Cause.** The worker kept the cells that wait for its trainer in one sorted list. An order inserted them one by one, at random places. Each later event scanned those that the window holds back, and each shed cell scanned them all.

**Fix.** Cells that wait for the window have lanes of their own, which an order fills from the front, and of which an event sees only the first. A seat's cells are in a list by number, and lie in memory in the order in which they are taken.
With a million cells on one worker, the first order takes 0.6 s, a later one 0.15 s, a heartbeat's request 0.1 s, and a report 0.03 s. On real processes nobody is fenced at that size.

**Test.** `TestAMillionMicrobatchesPassInTurnAndHalfAreShed` in `internal/step/worker` takes 2 s. Without the fix it runs into its timeout.

**Cost.** A pointer for each of the stage's cells, in each seat. A cell that is held still takes 300 bytes.
