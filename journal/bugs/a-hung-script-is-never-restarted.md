# A hung script is never restarted

**Open.** HANG

**Found by** a model reading [the project's records](../../docs/volunteering.md) (K85).

**How it showed.** `volunteer` restarted only a script that exited, so a machine whose script hung gave nothing more.

**In part fixed.** It restarts one that has made no call for 30 minutes, while its stage has committed eight steps. [Its peer stays](a-timer-makes-a-peer-say-goodbye.md). That time doubles at each such restart, so a script that is only slow gets through.
An archive does so without those steps, as its script only waits within a call, and its disk has all that the state was made of. Each stage's script is timed by itself.
On real processes, one that slept and one that was sent SIGSTOP were restarted after 30 minutes, and caught up.
A script that has said `last` may take as long as it likes.

**What is left.** With no steps of others to go by, a hang looks like a long step. So a stage's only trainer is left alone, and so are one that has yet to make its first call, and one that hangs with a call open.
No bound can be right there, as a restart may destroy the only copy of a state. After 30 minutes without a call, the volunteer's `status` says `stalled`, and to kill the script.
A peer without a trainer can have steps wait until their deadline.

**Tests.** `TestOnlyATrainerThatHangsWhileTheRunGoesOnIsStartedAgain`, `TestAScriptThatIsKeptIsStartedAgainIfItHangs`, `TestOneStagesScriptHidesNoHangOfAnothers` and `TestATrainerIsAwayOnlyBetweenItsFirstCallAndItsLast` pass. `TestAStagesOnlyTrainerIsStartedAgainIfItHangs` is expected to fail.

**Cost.** A script that does something else for half an hour in mid-run is interrupted, and so is an archive's installation of a new edition that takes as long. `status` has one more field, `trainer_away_s`.
