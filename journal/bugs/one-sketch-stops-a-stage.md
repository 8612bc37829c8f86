# One key's sketches could stop a stage, even after it was revoked

**Fixed.** SECURITY, HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In a run whose trainers send no sketches, one key sent one. All the others were then refused in every step. If it sent two that differed, it tied with itself, and every later step aborted, also once it was revoked.
In a stage with sketches, a key could show three that differ by a little more than the tolerance. Where a long replay widens that, they made a camp of three, which outvoted two sound replicas.

**Cause.** The ballot counted sketches and not keys, and took any one sketch to mean that the stage uses them.

**Fix.** Until two replicas have agreed on a sketch, [a single key's](mixed-clients-void-sketches.md) sketches and tie are void if more keys have handed in without one. A key has one vote in each camp.

**Tests.** conductor: `TestOneKeysSketchesDoNotStopAStageThatHasNone`, `TestOneKeyIsNoCampOfSeveral`. `TestHandInsWithoutSketchesAreRefusedInAStageThatHasAgreedOnOne` guards the old rule.

**Cost.** In a stage that has never agreed, a majority without sketches is no longer refused. The conductor sorts the votes twice for each count.

**Attacked** by somebody else, by reading: no sketch is void in a stage whose trainers all send one. A peer puts it in every report of the hand-in, and refuses one that is malformed, and the wrappers clip values that are not finite.
Where clients are mixed against the rule, a majority without sketches does switch the checks off, even for replicas that differ. An agreement in step 1 alone is remembered for only one step, as `agreed_step` is then 0.
