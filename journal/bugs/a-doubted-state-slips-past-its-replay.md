# A replica in doubt hands in without its replay

**Fixed.** WRONG

**Found by** the simulator, in `ties` 41685822, and by a model reading the trace of `ties --ahead` 610009324.

**How it showed.** A gradient was handed in on a state that a comparison had put in doubt, in two ways.

| Cause | Fix | Test |
| --- | --- | --- |
| Only a step's first hand-in was checked for doubt, even if that was refused for a NaN. | The next try is checked too. | `TestASecondTryAfterARefusedInputIsStaleIfItsStateHasComeIntoDoubt` |
| A move to another stage cancelled the replay, though the peer came back with the same live state. | The doubt stays with that state until it is replaced. | `TestAReplicaInDoubtStillReplaysIfItIsMovedAwayAndBack` |

**Cost.** The replay that was owed.
