# A late dissent had two sound replicas refused at once

**Fixed.** Time

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**Cause.** A follower's dissent was held against whoever voted alone next, and all dissenters had to recompute.

**Fix.** A dissent names the replica that it contradicts. Dissenters that are not the only ones to differ keep their states.

**Tests.** `TestTwoFollowersThatDissentAreNotRefused`, and `ties` 2654, 41685822 and 41855858 in `TestSeedsThatOnceFailed`.
