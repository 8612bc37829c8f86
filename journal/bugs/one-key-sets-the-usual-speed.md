# One key's word for its speed could hold a pipeline's step for ever

**Fixed.** HANG

**Found by** a tester of security, by reading. A test then proved it.

**How it showed.** In a step in which most peers had not been timed, as in a run's first, one key claimed 10⁹ s for a microbatch. A stage's trainers did not come, and the step never ended.

**Cause.** The dealer takes an untimed peer to be as fast as the mean of the timed. So one word became that of the median peer, on which the bound of its patience rests.

**Fix.** That mean leaves out the slowest.

**Test.** `TestOnePeersWordForItsSpeedIsNotTakenForThatOfTheUntimed`.

**Cost.** Untimed peers are taken to be a little faster, and while only one has been timed, as if none had. Two keys together can still raise the mean.
