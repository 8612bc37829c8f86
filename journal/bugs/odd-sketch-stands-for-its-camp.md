# After a change of leader, the replica that had drifted outvoted three others

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In `long` 91460010 four replicas agreed only with the slack of a long replay. The next leader had no slack, refused three of them, and committed the fourth alone.

**Cause.** The round's record gave a whole camp the sketch of its first voter, which may be its outlier.

**Fix.** It gives the camp's reference, which is nearest to its middle.

**Test.** `TestSeedsThatOnceFailed`.
