# A hostile owner could have honest members dropped as disputers

**Fixed.** SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** An owner sends a member other bytes than the rest get. That member's digest differs, and it was [dropped for it](one-peer-disputes-every-result.md).
Any member could do the same to an owner, by giving it parts under two names in three steps running.

**Cause.** Nothing tells a member's bad memory from an owner's bad bytes, and the member was always blamed.

**What failed.** Dropping disputers only while they are a minority stopped an owner from whittling a stage down, but not from framing a few.
Signed digests of slices were not built: an owner can sign the true digest and send other bytes, and it is again one word against another.

**Fix.** The two are kept apart, which needs no proof. From a round's first disagreement on, results come from their owners alone, and the drafts are thrown away.
If a member contradicts the others again, half of that attempt's owners are benched, and then the other half. It is dropped only if no one peer has owned in all the attempts that it disputed.
A conflict in an attempt that began before all hand-ins were named is no evidence. The bench ends after a step without a dispute.

A disputer must not stop the stage by benching it. So owners are cleared, too, if nobody else can own, or if a whole step aborts without them.
Such an owner can still have a member dropped, as it could by keeping its results from it.

**Tests.** `TestAMemberThatAnOwnerSendsOtherBytesKeepsItsPlace`, `TestNoOwnerCanFrameAMemberInAnyStep`, `TestNoMemberCanFrameAnOwnerWithTwoHandIns`,
`TestADisputerCannotBenchAnOwnerThatTheStageNeeds` and `TestAnOwnerCannotWhittleAStageDownWithDisputes`.

**Cost.** A peer with bad memory is dropped after four attempts and not three, two of which move slices, so a step may abort meanwhile. A disputed round has no stand-ins.
A new leader begins the inquiry anew. No message has changed.
