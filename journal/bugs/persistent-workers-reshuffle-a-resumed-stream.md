# With persistent workers, a restart reshuffled a stream

**Fixed.** WRONG

**Found by** a model testing the connectors from outside.

**How it showed.** A stream called `torch.randperm` as it opened, in a persistent worker. After a kill in the second epoch, 6 of 24 samples were in the model three times, and 6 once.

**Cause.** Such a worker is seeded once, and draws on from epoch to epoch. A restart gave it a new seed.

**Fix.** A restart skips through every epoch since the loader was made. The workers start only once the epoch's generators are set.

**What lost.** New workers for each epoch. A dataset that counts its epochs in the worker would then repeat its first.

**Test.** `test_also_in_workers_that_outlast_an_epoch`.

**Cost.** With persistent workers, a restart reads all earlier epochs again, and each keeps its generators in the peer's folder. Under Lightning, a new loader starts its workers twice.
