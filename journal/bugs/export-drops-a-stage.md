# One flipped bit had `export` leave a stage out

**Fixed.** WRONG

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The archive's `stages.txt` turned from 3 to 2. `export` wrote a model of two stages, and said nothing.

**Cause.** That number has no checksum, and the files of later stages were passed over on its word.

**Fix.** The run has at least as many stages as the folder's states and results show, whether sound or set aside. A number that is too large already gave an error.

**Test.** `TestADamagedCountOfStagesLeavesNoneOutOfAnExport`.

**Cost.** None. A last stage of which the archive has no file at all still rests on that number.
