# Steps were given up though a peer of another stage had their results

**Fixed.** LOSS

**Found by** the simulator's sweep: `ring` 8155004296.

**How it showed.** A joiner replays a lone member's steps, restarts, and is placed in another stage. The member loses its disk. Its successor gets no result, and the organiser is offered a rollback to the first weights.

**Cause.** A result was sought only among the peers that its receipt names, those of the stage, and the archives.

**Fix.** A stuck peer is also told of up to 12 peers of other stages that have a result of that step. It asks by digest, so one that has another stage's just says no.

**Tests.** `TestAStuckPeerIsToldOfOtherStagesPeersThatMayHaveItsResult`, `TestARollbackGivesUpNoStepThatAMovedPeerHasReplayed`.

**Cost.** Each such result is found only after some seconds of being stuck. Protocol: `Advice.strays`.

**What failed.** At first a peer behind NAT was left out, and a tester lost 14 steps so on real processes. It is now asked through its relay, and that trial passes.
To count those results for every stage changed nothing: a stage goes no further than a trainer has got.
