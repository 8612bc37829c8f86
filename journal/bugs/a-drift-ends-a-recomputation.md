# A joiner that rounded differently gave up checking a lone replica

**Fixed.** WRONG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A joiner was recomputing the steps of a replica that had been alone, and had skipped step 24. At step 21 it loaded that replica's state of step 34 (`lab sim --story disks --seed 5200088 --target`, which later changes may retell).

**Cause.** A replica that has drifted by rounding reloads the stage's freshest state, whoever's word that rests on.

**Fix.** It does so for one replica's word only once its own trainer has come that far.

**Test.** `TestARecomputingReplicaThatDriftsDoesNotSkipAheadOnOneReplicasWord`.

**Cost.** Such a joiner replays all those steps, and its rounding adds up meanwhile.
