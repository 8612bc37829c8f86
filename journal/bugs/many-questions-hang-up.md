# A coordinator hung up on an honest peer with many questions

**Fixed.** HANG

**Found by** a reviewer of [an earlier fix](redial-resets-limits.md).

**How it showed.** Sixty calls at once on one line all failed, and took the line with them. A peer that starts asks about all its states and stages at once, and an archive about all stages.

**Cause.** A coordinator closes the connection of a key with more than 32 calls, and nothing kept a peer below that.

**Fix.** A line has 16 calls open at most, and the others wait.

**Tests.** control: `TestAnHonestPeerWithManyQuestionsIsNotHungUpOn`.

**Cost.** None.
