# A stage whose peers have all died gets no others for 30 s

**Open.** PROMISE

**Found by** the simulator: `disks` 5500061.

**How it shows.** All volunteers lose their disks, and are back under new keys within 2 s. All seven are placed in stage 1, and stage 0 aborts its steps with nobody.
The story ends 21 s later, so the archive lacks a last state of that stage. Its newest steps had been destroyed with the disks, while the archive was away. The wait costs only time.

**Cause.** The dead [keep their seats for 30 s](94-tenure-nat-and-the-crowd.md#a-joiner-takes-a-silent-peers-place), as they may only be restarting, and without microbatches placement counts on them meanwhile.
The newcomers came before the stage's last peer had been silent for 3 s, and nobody is moved for silence.

**What failed.** Placing joiners as if the silent were gone once all of a stage are silent: the seed fails as before, as no joiner comes that late.
Doing so whenever anybody is silent, as in a pipeline, passes it, but only because another seat of that stage had long been silent.
With seats kept for 10 s it passes too, but then a slow restart moves peers, and the waits for silent savers, which end with their seats, are cut short.

Moving a peer to a stage whose seats have all been silent for a deadline, and 10 s at least, was built too. The seed passes, and so do 300 others, with 590 moves for 564 and 233 rollbacks for 232.
It was not kept. The wait before a rollback begins once such a peer is stuck, so a stage that is only away would have up to 20 s less to come back with its newest steps.

**Test.** `TestAStageWhosePeersHaveAllDiedIsGivenOthersBeforeTheRunEnds`, marked as expected to fail.
