# A hung script is never restarted

**Fixed.** HANG

**Found by** a model reading [the project's records](../../docs/volunteering.md) (K85).

**How it showed.** `volunteer` restarted only a script that exited, so a machine whose script hung gave nothing more.

**Fix.** It restarts one that has made no call for 30 minutes, if its stage has committed eight steps meanwhile, or the peer's disk has a checkpoint and every result since. One that has yet to make its first call gets six hours. [Its peer stays](a-timer-makes-a-peer-say-goodbye.md). That time doubles at each such restart, so a script that is only slow gets through.
An archive does so without those steps, as its script only waits within a call, and its disk has all that the state was made of. Each stage's script is timed by itself.
On real processes, one that slept and one that was sent SIGSTOP were restarted after 30 minutes, and caught up.
A script that has said `last` may take as long as it likes.

**What no rule can end.** A stage's only trainer that names no state, or whose disk has lost a result, has the only copy of the weights. A hang and a long step look alike, and a restart would destroy that copy.
After 30 minutes without a call, the volunteer's `status` says `stalled`, and to kill the script.

**Tests.** `TestOnlyATrainerThatHangsWhileTheRunGoesOnIsStartedAgain`, `TestAScriptThatIsKeptIsStartedAgainIfItHangs`, `TestOneStagesScriptHidesNoHangOfAnothers`, `TestATrainerIsAwayOnlyBetweenItsFirstCallAndItsLast`, `TestAStagesOnlyTrainerIsStartedAgainIfItHangs`, `TestAScriptThatNeverMakesACallIsStartedAgainAfterHours` and `TestAStateIsOnTheDiskOnlyWithItsCheckpointAndEveryResultSince`.

**Cost.** A script that does something else for half an hour in mid-run is interrupted, and so is an archive's installation of a new edition that takes as long. `status` has three more fields.
