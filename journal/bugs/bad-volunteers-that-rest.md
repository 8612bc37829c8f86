# The lab's bad volunteers rested, and so could not misbehave

**Fixed.** FLAKY

**Found** by a run of the whole suite at a load of 60 to 110.

**It showed** as two ejections in place of four, in `TestTheRealJobPutsOutItsBadVolunteersAndNobodyElse`. Two of the four never had the chance, and 14 of 16 peers were members with none dropped.

**Cause.** The planner rests peers whose links read low, as some do on a busy machine. The test took it that all work.

**Fix.** The test places its peers by chance, which rests nobody. It still demands all four ejections.
