# A machine's two trainers refused each other for ever

**Fixed.** HANG

**How it showed.** With `--trainers 2`, one trainer was late for two steps. The machine then counted in 0 of 30, with every process healthy.

**Found by** a model testing the clients from outside.

**Cause.** A lone `catch_up` had the other trainers' hand-ins refused. A refused trainer asks twice, so its second call was a lone one.

**Fix.** A lone `catch_up` on the very state of the others' calls is told `current`, unless they hand in microbatches of which it had a share. If that state is old, the peer tells them all.

**Test.** `TestOneTrainersNeedlessCatchUpCostsTheOthersNothing`.
