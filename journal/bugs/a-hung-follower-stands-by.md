# A follower whose disk hung was shown as standing by

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** The run went on with the other two, but `status` showed a spare that was none. And a conductor that kept turning and decided nothing was [shown as stalled](coordinator-stalls-unseen.md), but not replaced.

**Cause.** A follower counted as standing by while it asked the leader for its view of the run, and as up while its heartbeats arrived. Neither needs a disk. The watchdog timed only a leader's own loops and writes.

**Fix.** Each second, every coordinator waits for its database's writer and syncs a byte of its own (`pulse.go`). After 3 s without an answer it logs so, and its heartbeats say so. It is then shown as missing,
is not handed the lead, and no other restarts itself in reliance on it. No volunteer can keep a round open beyond its hard end, so a conductor that does so for twice as long loses its term and the lead (`dawdling.go`).
A stage that waits for its volunteers has no open round, and costs no term.

**Tests.** `TestAFollowerWhoseDiskHangsIsNotTakenForSound`, `TestStatusShowsACoordinatorAsMissingWhileItsDiskHangs` and `TestOnlyARoundThatStaysOpenFarBeyondItsHardEndCostsTheConductorItsTerm`.
`TestAConductorThatLeavesARoundOpenIsReplacedAndTheStepDecided` stops a conductor's clock under real peers, with one coordinator and with three.

**Cost.** One small synced write a second, the file `pulse`, and a field in the coordinators' heartbeats.
