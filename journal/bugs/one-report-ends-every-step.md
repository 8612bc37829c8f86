# One member's report ended every step's microbatches before they began

**Fixed.** HANG

**Found by** a reviewer of [an earlier fix](neighbour-crashes-a-station.md).

**How it showed.** A peer that said that the step was closed, or that it had taken, settled or held all microbatches, left every stage with none finished. A hand-in that came at once
closed its stage too. It could do so in every step, and nothing named it.

**Cause.** The dealer took those figures for what an earlier dealer had done, also where there had been none. And the conductor took any hand-in for the end of the microbatches.

**Fix.** They count only in the one step that a new leader inherits. Otherwise a peer has taken and holds no more than it was dealt, and a stage is closed early only if nobody has a microbatch in it or on the way there.
A hand-in before the dealer's close starts the round, but not its clock.

**Tests.** `TestNoPeersWordEndsTheOthersMicrobatches` and `TestAHandInThatComesTooSoonEndsNoMicrobatches`.

**Cost.** None that was seen. A liar can still waste that inherited step, and [what it draws to itself](liar-swallows-microbatches.md).

**Attacked** by somebody else: read for changes of plan and leader and for false counts, and run through fresh seeds under [a judge that limits each stage's time](judges-excuse-the-wait-for-other-stages.md).
