# In a pipeline's stage of two, one collapsed uplink can abort a step

**Open.** MINOR

**Found by** [the storms](../710-the-storms-of-the-new-step.md): `pipeline` 71303 at step 25, and then in one of 7 such falls, and with the new pacing in four of 9.

**How it shows.** One of a stage's two workers has an uplink that falls to 0.1 or 0.2 Mbit/s amid a step. It is fenced, and the other repairs its microbatches. It is then let in again with a weight of 0.
The round waits for its disk until the hard end, and aborts as "on 1 disks, and needed 2", though an archive runs. Nothing is lost.

**Cause.** Not traced. Its reports trickle in, so it is not silent, and its disk stays awaited.

**Tried.** `blameDownloads` starts a member's timer again whenever it is quiet. Keeping the timer for one that keeps faltering did not help: four of 8 falls still aborted a step.

**Test.** None.
