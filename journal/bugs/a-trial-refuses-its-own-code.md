# A backup's trial refused the run's published code

**Fixed.** PROMISE

**Found by** a model playing an organiser's week from outside.

**How it showed.** Every volunteer of the trial exited, as the code was not signed with the run's key.

**Cause.** A trial has a new key. Signing anew would change the bundle's digest, which is part of every receipt's history.

**Fix.** `restore --trial` puts a countersignature before each bundle, which keeps its name.

**Tests.** `TestATrialOpensOnlyWhatItHasCountersigned`.

**Cost.** None. The trial of a trial's backup still refuses its code.
