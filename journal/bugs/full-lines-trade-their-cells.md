# Workers on full lines trade their cells

**Found by** a run of `real-job-640`, on a build that was never released.

**How it showed.** Half of a step's cells moved, shares of equal lines swung from 53 to 355, and links stood half idle.

**Cause.** A worker was limited by a rate that it had shown for 1.2 s, and its fellows counted by their words. On full lines all show about half of that. Each move also made new neighbours, who looked slow as they connected.

**Fix.** [A first limit takes a collapse or a long lag](../1121-who-ends-first.md#the-rule), against what the fellows show. Only a seat with a limit, or with too many cells, sheds.

**Test.** `TestFullLinesThatAreAllRoughMoveFewCells` in `internal/lab/steptime`.

**Cost.** A line that has fallen is found 0.8 s later, and one that has fallen by under 2.5 times is not.
