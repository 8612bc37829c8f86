# A planted break of the sketches' check is not caught

**Fixed.** FLAKY

**Found by** running the simulator's tests with `-plant` (K114).

**How it showed.** With "a forger's sketch goes into the record", some seed failed for another reason before any showed the break.

**Cause.** It takes a forger that authors a true file under a false sketch. Nearly all tell another lie too, which gives them away first.

**Fix.** `TestForgersThatLieOnlyOfTheirSketches` tells only the seeds that draw such a forger.

**Test.** `TestPlantedSketchBug`, which the suite runs. The break is caught against invariant 3.
