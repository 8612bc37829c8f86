# A stage whose peers have all died got no others for 30 s

**Fixed.** PROMISE

**Found by** the simulator: `disks` 5500061.

**How it showed.** All volunteers lose their disks, and are back under new keys within 2 s. All seven are placed in stage 1, and stage 0 aborts its steps with nobody.
The story ends 21 s later, so the archive lacks a last state of that stage. Its newest steps had been destroyed with the disks, while the archive was away. The wait costs only time.

**Cause.** The dead [keep their seats for 30 s](../94-tenure-nat-and-the-crowd.md#a-joiner-takes-a-silent-peers-place), as they may only be restarting, and without microbatches placement counts on them meanwhile.
The newcomers came before the stage's last peer had been silent for 3 s, and nobody is moved for silence.

**Fix.** A peer is off work, for placement, once its whole stage has been silent for 10 s. It stays so until it is heard, and keeps its seat.
The planner then finds a stage that nobody serves, and moves somebody. The silence counts only while another stage is heard, so a conductor that was cut off moves nobody.

**Cost.** A stage that is away for 10 to 30 s now causes a move, and its fetch of a state. The wait is still 30 s for trainers that name no state, whose work nobody else could do.
A run that ends during the wait still leaves the archive without that stage's last steps, if only the dead had them.

**What failed.** Placing joiners as if the silent were gone once all of a stage are silent: the seed fails as before, as no joiner comes that late.
Doing so whenever anybody is silent, as in a pipeline, passes it, but only because another seat of that stage had long been silent.
With seats kept for 10 s it passes too, but then a slow restart moves peers, and the waits for silent savers, which end with their seats, are cut short.

Moving a peer to a stage whose seats have all been silent for a deadline, and 10 s at least, was built too. The seed passes, and so do 300 others, with 590 moves for 564 and 233 rollbacks for 232.
It was not kept then. The wait before a rollback began once such a peer was stuck, so a stage that was only away had up to 20 s less to come back with its newest steps.
No timer gives up steps any more, so that reason is gone. Waiting for a deadline as well was dropped: the default is 2 minutes, so nothing would have changed.

**Tests.** `TestAStageWhosePeersHaveAllDiedIsGivenOthersBeforeTheirSeatsLapse`, which fails without the fix. It stands in for the seed, whose test went when the stories about states were rewritten.
`TestNobodyIsMovedForASilenceThatIsShortOrOfPartOfAStageOrOfAll`, `TestTheSilentPeersOfAStageThatWasGivenOthersKeepTheirSeats` and `TestAStageWhoseTrainersNameNoStateIsGivenNobodyWhileTheyHaveTheirSeats` bound it.
