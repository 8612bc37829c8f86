# Two failures on an overloaded machine

**Fixed.** MINOR

**Found by** the suite on `fe0c0b5d`, with 160 to 500 tasks ready to run on 32 cores. No result was wrong. A model then traced both on starved cores.

**`TestARunGoesOnFromTheArchiveAfterItsLastBackupIsRestored`** dropped a founder after two minutes, for want of a hand-in. While an archive has connected but not reported, a first hand-in is told `unavailable`, which means "ask again". The test's trainer did not, and hid the error.
It now asks again, as the Python client does, and prints every other error. Aimed at that moment, 6 of 58 runs had that wait. That the first failure had this cause is inferred.

**`TestMicrobatchesGoThroughAndWeighTheAverage`** failed 29 times in 103, of which 12 were aborts. A slow worker gave up cells that it had begun, so the next stage had to repeat a pass, which trainers without `repeats` cannot.
Beside such a trainer a worker now keeps what it has begun. `TestATrainerThatSlowsDownCostsScriptsThatCannotRepeatNothing` forces that.
