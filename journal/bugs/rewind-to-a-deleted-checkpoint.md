# A rewind went to a checkpoint that had just been deleted

**Fixed.** LOSS

**Found by** a model testing the operator's tools from outside.

**How it showed.** The archive thinned step 32 out as the rewind was given. Steps 33 to 179 went, and nobody could load the state.

**Cause.** The conductor believed the archive's last report.

**Fix.** [A rewind now takes two words](../305-a-rewind-in-two-words.md). A holder pins the file first, and says so in answer to that very rewind.

**Tests.** `TestARewindIsRefusedIfNoStayingHolderHasTheWay`, `TestARewindGoesOnceAndOnlyAlongAProvedWay`.

**Cost.** A second or two for each rewind.
