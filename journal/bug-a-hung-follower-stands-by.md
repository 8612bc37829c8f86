# A follower whose disk hangs is shown as standing by

**Open.** HANG

**How it shows.** The run goes on with the other two, but `status` shows a spare that is none: one more failure stops it. No confirmed step is lost.

**Cause.** A follower counts as standing by while it asks the leader for its view of the run, and as up while its heartbeats arrive. Neither needs a disk. The watchdog times only a leader's writes.

**Also open.** A conductor that keeps turning and decides nothing is [shown as stalled](bug-coordinator-stalls-unseen.md), but not replaced. No way is known to bring that about, so it has no test.

**Not tried.** The leader could compare how far each follower's log reaches. Passing the lead on for every stall would also do so where the volunteers are its cause.

**Test**, expected to fail: `TestAFollowerWhoseDiskHangsIsNotTakenForSound`. It shows the ledger's view; that of `status` was seen by hand.
