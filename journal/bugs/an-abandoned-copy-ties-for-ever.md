# A copy that its trainer had left behind tied two sound replicas for good

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** In `ties` 118, once the simulator played on after wrong weights were copied. One replica copied a lone one's wrong state, they tied, and it recomputed from the first weights.
The other loaded that wrong state again in every step, and the tie never ended.

**Cause.** A tie spares one replica's word while every party's state rests on it. A copy that had once been loaded counted as that for ever.

**Fix.** A load takes that mark from every other copy.

**Test.** `TestACopyIsNoLongerTheRootOfATrainerThatHasBegunAnew`.
